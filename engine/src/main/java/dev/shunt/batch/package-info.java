/**
 * The one form of rows in the engine: column vectors with a weight for each row, as a Z-set is in DBSP.
 *
 * <p>A {@link dev.shunt.batch.WeightedBatch} holds the rows. A {@link dev.shunt.batch.BatchShape} says how those of one
 * store are ordered, spread over the shards and added up. A {@link dev.shunt.batch.BatchCursor} is a stream of batches
 * that does a bounded piece of work at each call.
 */
package dev.shunt.batch;
