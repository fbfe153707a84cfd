/**
 * Runs a dataflow incrementally over the shards' state, an epoch at a time, and reads flows back from snapshots.
 *
 * <p>An epoch goes down the dataflow in levels. At each, every shard applies what it was sent to that level's stores,
 * finds how the sources over them changed, and makes of those changes the rows for the stores further down. A round of
 * the exchange then carries the next level's rows to their shards. Each sub-package uses only those below it:
 *
 * <ul>
 *   <li>{@code shard} is one shard's work, with its spaces and its backfills;
 *   <li>{@code build} runs backfills in the background: it shuffles, sorts and packs what they scan;
 *   <li>{@code exchange} routes and packs rows, and gathers the peers' messages;
 *   <li>{@code program} sorts a dataflow into levels, and compiles its {@linkplain dev.shunt.operator operators};
 *   <li>{@code guard} holds work to its limits, and names the stores that pass them.
 * </ul>
 */
package dev.shunt.engine;
