/**
 * Computes backfills in bulk, on threads of their own, while epochs go on. Nothing here writes a shard's state: it reads
 * snapshots, and leaves finished blocks for an epoch to store.
 *
 * <pre>
 * each shard's snapshot --ScanTask--> batches --ShuffleWriter--> chunks, by key, to every shard
 * each shard's chunks   --SegmentSort--> sorted runs --> merged blocks --> BuiltSegment --> an epoch
 * </pre>
 *
 * <p>Work comes in short steps that never block, and chunks go to disk once their share of the heap is full. A new generation
 * starts with none of this. So epochs also save the chunks in the shards' states, a {@linkplain
 * dev.shunt.engine.build.OpenRange range} at a time, and a backfill goes on after the last range that a checkpoint holds.
 */
package dev.shunt.engine.build;
