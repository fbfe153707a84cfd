/**
 * Joins of two stores that are partitioned alike. A join has no state: {@link JoinScan} lists its rows, and
 * {@link JoinDelta} finds its changes from those of the stores. A joined row's position is its join key.
 */
package dev.shunt.engine.join;
