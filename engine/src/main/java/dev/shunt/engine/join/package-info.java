/**
 * Joins of two stores that are partitioned alike. A join has no state: {@link JoinScan} lists its rows, and
 * {@link JoinDelta} finds its changes from those of the stores.
 */
package dev.shunt.engine.join;
