/**
 * Segments: sorted, immutable runs of column blocks, which is how a bulk build leaves its result.
 *
 * <p>A segment has a space of its own in the shard's state, with an entry for each block and one for the index of the
 * blocks. So checkpoints, replicas and snapshots need to know nothing of it. {@link dev.shunt.engine.segment.SegmentCatalog}
 * says which segments lie under each store. A fork names the same ones as its origin, and copies nothing.
 */
package dev.shunt.engine.segment;
