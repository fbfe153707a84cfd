/**
 * Computes backfills in bulk, on threads of their own, while epochs go on. Nothing here writes a shard's state: it reads
 * snapshots, and leaves finished runs for an epoch to attach.
 *
 * <pre>
 * each piece of a snapshot --ScanTask--> batches --ShuffleWriter--> chunks, by key, to every shard
 * each shard's chunks      --SortTask--> runs --FinishTask--> traces --> an epoch
 * </pre>
 *
 * <p>A follower that is well ahead {@linkplain dev.shunt.engine.build.LoanMessage borrows} some of a leader that is behind.
 *
 * <p>Work comes in short steps that never block, and chunks are sorted into a run once their share of the heap is full. A new
 * generation starts with none of this. So epochs also put the runs into the shards' states, a {@linkplain
 * dev.shunt.engine.build.ScanRange range} at a time, and a backfill goes on after the last range that a checkpoint holds.
 */
package dev.shunt.engine.build;
