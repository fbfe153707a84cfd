/**
 * How each kind of store lies in a shard's state, and how it takes in an epoch's changes. A store's rows are in the
 * space that has the store's number, unless it is a {@linkplain dev.shunt.engine.table table}:
 *
 * <pre>
 * groups        group key                    -> the accumulators that are not empty, by id
 * index, check  key                          -> its rows and their counts, while they are few
 *               key, exact row               -> count, once they are many
 * ranking       partition, order, exact row  -> count
 * window        partition, last row of a page -> the page's rows and their results
 * </pre>
 *
 * <p>These entries lie over the {@linkplain dev.shunt.engine.segment segments} that the store's backfills built.
 *
 * <p>Inputs add rows up as {@link PartialAggregate partials}, one for each entry that they touch. Partial aggregates cross the exchange, and
 * an {@link Operator} applies them. While two fills run a count may be negative for a time; readers see that as no row.
 */
package dev.shunt.engine.store;
