package dev.shunt.engine.build;

import dev.shunt.batch.Sizes;
import dev.shunt.engine.guard.NodeLimit;
import dev.shunt.topology.NodeId;
import dev.shunt.work.WorkContext;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Supplier;

/**
 * What a node lends to its backfills.
 *
 * @param threads how many tasks the executor runs at once
 * @param limit which holds for its epochs too
 * @param sizes and so do these
 * @param outbox carries messages to another node's {@link BulkBuilder#receive}, apart from those that epochs wait for
 */
public record BuildResources(
        Executor executor,
        int threads,
        long heapBytes,
        Supplier<SpillFile> spillFiles,
        NodeLimit limit,
        Sizes sizes,
        BiConsumer<NodeId, byte[]> outbox) {
    /** Larger sorts only miss the processor's cache more. */
    private static final long MOST_TASK_BYTES = 96 << 20;

    private static final long MOST_UNACKNOWLEDGED_BYTES = 24 << 20;

    /** For a node whose generation, which knows how to send, has yet to start. */
    public BuildResources(Executor executor, int threads, long heapBytes, Supplier<SpillFile> spillFiles) {
        this(executor, threads, heapBytes, spillFiles, NodeLimit.NONE, Sizes.STANDARD, null);
    }

    public WorkContext pool() {
        return WorkContext.ofNode(Long.MAX_VALUE, sizes);
    }

    public BuildResources within(NodeLimit other) {
        return new BuildResources(executor, threads, heapBytes, spillFiles, other, sizes, outbox);
    }

    public BuildResources sized(Sizes other) {
        return new BuildResources(executor, threads, heapBytes, spillFiles, limit, other, outbox);
    }

    public BuildResources sendingBy(BiConsumer<NodeId, byte[]> sender) {
        return new BuildResources(executor, threads, heapBytes, spillFiles, limit, sizes, sender);
    }

    /** For the packed rows that wait to be sorted or stored. */
    long chunkBytes() {
        return heapBytes / 2;
    }

    /** For the unpacked rows of one task, which holds about two copies of them. */
    long taskBytes() {
        return Math.min(MOST_TASK_BYTES, heapBytes / 2 / threads) / 2;
    }

    /** For messages on their way. */
    long windowBytes() {
        return Math.min(MOST_UNACKNOWLEDGED_BYTES, heapBytes / 8);
    }

    /** For the blocks that one epoch stores, on all shards together. */
    long epochBytes() {
        return heapBytes / 8;
    }
}
