package dev.shunt.engine.build;

import dev.shunt.batch.Sizes;
import dev.shunt.engine.guard.NodeLimit;
import dev.shunt.topology.NodeId;
import dev.shunt.work.WorkContext;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;

/**
 * What a node lends to its backfills.
 *
 * @param threads how many tasks the executor runs at once
 * @param heapBytes for their rows between the scans and the runs
 * @param limit which holds for its epochs too
 * @param pool the memory that both draw on
 * @param outbox carries messages to another node's {@link BulkBuilder#receive}, apart from those that epochs wait for
 */
public record BuildResources(
        Executor executor,
        int threads,
        long heapBytes,
        NodeLimit limit,
        WorkContext pool,
        BiConsumer<NodeId, byte[]> outbox) {
    /** A larger buffer only misses the processor's cache more. */
    private static final long MOST_BUFFERED_BYTES = 32 << 20;

    /** For a node whose generation, which knows how to send, has yet to start. */
    public BuildResources(Executor executor, int threads, long heapBytes) {
        this(executor, threads, heapBytes, NodeLimit.NONE, WorkContext.ofNode(Long.MAX_VALUE, Sizes.STANDARD), null);
    }

    public Sizes sizes() {
        return pool.sizes();
    }

    public BuildResources within(NodeLimit other) {
        return new BuildResources(executor, threads, heapBytes, other, pool, outbox);
    }

    public BuildResources drawingOn(WorkContext other) {
        return new BuildResources(executor, threads, heapBytes, limit, other, outbox);
    }

    /** With a pool of its own, which has no limit. */
    public BuildResources sized(Sizes other) {
        return drawingOn(WorkContext.ofNode(Long.MAX_VALUE, other));
    }

    public BuildResources sendingBy(BiConsumer<NodeId, byte[]> sender) {
        return new BuildResources(executor, threads, heapBytes, limit, pool, sender);
    }

    /** What a scan runs below. Its batches are long, unless those of all threads would take over a quarter of the limit. */
    WorkContext forScanOf(long bytesOfARow, WorkContext parent) {
        return bytesOfARow * sizes().scanRows() <= limit.bytes() / 4 / threads ? parent.forScans() : parent;
    }

    /** For the rows that one piece of a scan gathers before it sends them. */
    long bufferBytes() {
        return Math.min(MOST_BUFFERED_BYTES, heapBytes / 4 / threads);
    }
}
