/**
 * Joins of two stores that are partitioned alike. A join has no state: {@link JoinScan} lists its rows, and
 * {@link JoinDelta} finds its changes from those of the stores.
 *
 * <p>A joined row has the position of its outer row, so a fill can stop within a hot key. In a full join, where either
 * row may be missing, the position is the join key.
 */
package dev.shunt.engine.join;
