/**
 * Joins, which keep nothing of their own: they read the stores of their sides as those were before an epoch, and as they are after it.
 *
 * <p>{@link dev.shunt.operator.join.JoinOperator} pairs the rows of two stores that lie in the order of the join key.
 * {@link dev.shunt.operator.join.LookupOperator} takes each row of one store through any number of lookups, which each find at most one row.
 *
 * <p>An epoch's changes of the sides are held in memory. Stored rows are only ever streamed, so a key may have any number.
 */
package dev.shunt.operator.join;
