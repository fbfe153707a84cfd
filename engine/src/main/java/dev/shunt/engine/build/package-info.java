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
 * starts with none of this, and so does again each backfill that no checkpoint holds attached.
 */
package dev.shunt.engine.build;
