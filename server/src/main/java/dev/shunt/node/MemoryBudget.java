package dev.shunt.node;

import dev.shunt.coordinator.term.Limits;
import dev.shunt.database.Write;
import dev.shunt.memory.NodeShare;
import dev.shunt.topology.ClusterShape;

/**
 * Divides a node's one memory budget. After 256 MB for the JVM itself, the launcher gives the heap five eighths. The
 * rest is for the collector, for network buffers, and for the system's cache of the shards' files.
 * This derives the limits of the node's own work from its {@link NodeShare}s.
 */
record MemoryBudget(long heapBytes) {
    /** What an epoch holds for each written row, by the time it has passed through a deep graph. */
    private static final long HEAP_PER_WRITTEN_ROW = 4 << 10;

    /** Only loads come near this. Writes that pass through the coordinator are held to a number of bytes first. */
    private static final long EPOCH_ROWS_PER_NODE = 150_000;

    private static final long HEAP_PER_CHANGED_ENTRY = 1 << 10;

    /** About two seconds' work. */
    private static final long FAN_OUT_ENTRIES_PER_CORE = 500_000;

    /** Well above ordinary batches, behind which no view may be left. A load this large is acknowledged only once it shows. */
    private static final long LARGE_LOAD_ROWS = Write.ROWS_ACKNOWLEDGED_ONCE_VISIBLE * 3L / 2;

    /** Other writes still show in time if the rows of loads turn out to take 100 microseconds each, where the last took one. */
    private static final long LOADED_ROWS_PER_CORE = 50_000;

    static MemoryBudget ofThisProcess() {
        return new MemoryBudget(Runtime.getRuntime().maxMemory());
    }

    long shardHeapBytes() {
        return NodeShare.RUNS.limitBytes(heapBytes);
    }

    /** What epochs and backfills draw on. An epoch may pass its share by half, and all backfills together may take one more share. */
    long poolBytes() {
        return epochBytes() * 5 / 2;
    }

    /** The same, but less while the node's whole {@link dev.shunt.memory.MemoryPool} is overdrawn. */
    static long poolBytesBeforeSpills() {
        return NodeShare.EPOCH.allowedBytes() * 5 / 2;
    }

    long buildBytes() {
        return NodeShare.BACKFILLS.limitBytes(heapBytes);
    }

    long epochBytes() {
        return NodeShare.EPOCH.limitBytes(heapBytes);
    }

    long logBytes() {
        return NodeShare.LOG.limitBytes(heapBytes);
    }

    /** Half the backlog, so that a largest write always finds room once a checkpoint has passed. */
    long maxWriteBytes() {
        return backlogBytes() / 2;
    }

    Limits limits(ClusterShape shape) {
        long clusterHeapBytes = heapBytes * shape.staying().size();
        int cores = Runtime.getRuntime().availableProcessors();
        int coresOfAnEpoch = Math.min(cores * shape.staying().size(), shape.shardCount());
        return new Limits(
                backlogBytes(),
                Math.min(
                        Math.max(500_000, EPOCH_ROWS_PER_NODE * shape.staying().size()),
                        clusterHeapBytes / HEAP_PER_WRITTEN_ROW / 2),
                Integer.MAX_VALUE,
                Math.min(heapBytes / HEAP_PER_CHANGED_ENTRY, FAN_OUT_ENTRIES_PER_CORE * cores),
                LARGE_LOAD_ROWS,
                Math.max(LARGE_LOAD_ROWS, LOADED_ROWS_PER_CORE * coresOfAnEpoch));
    }

    private long backlogBytes() {
        return Math.min(NodeShare.BACKLOG.limitBytes(heapBytes), 512 << 20);
    }
}
