/**
 * Runs a dataflow incrementally over the shards' state, an epoch at a time, and reads flows back from snapshots.
 *
 * <p>An epoch goes down the dataflow in levels. At each, every shard applies what it was sent to that level's stores,
 * finds how the sources over them changed, and adds those changes up as partial aggregates for the stores further down. A round of
 * the exchange then carries the next level's partial aggregates to their shards. Each sub-package uses only those below it:
 *
 * <ul>
 *   <li>{@code shard} is one shard's work, with its spaces and its backfills;
 *   <li>{@code build} runs backfills in the background: it shuffles, sorts and packs what they scan;
 *   <li>{@code scan} reads stores and joins from a snapshot, in column batches;
 *   <li>{@code exchange} packs partial aggregates, and gathers the peers' messages;
 *   <li>{@code program} sorts a dataflow into levels;
 *   <li>{@code join} lists joins and finds their changes;
 *   <li>{@code store} has each kind of store's format and upkeep;
 *   <li>{@code segment} has the sorted column blocks that backfills leave under a store;
 *   <li>{@code row} has changes, scans and projections.
 * </ul>
 */
package dev.shunt.engine;
