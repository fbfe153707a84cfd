package dev.shunt.estimate;

import dev.shunt.change.MigrationReport;
import dev.shunt.topology.ClusterShape;
import java.util.List;

/**
 * The disk and memory that a migration's stores take on the fullest of so many nodes.
 *
 * @param retainedBytes what one copy of the old version gains while it is retained
 */
record Footprint(WorkCount count, double retainedBytes, int shards, int nodes) {
    /** A compaction holds its files twice for a while. */
    private static final double COPIES = 2;
    /** The count is mostly of entries before compression, so it leaves room for most errors of a sample, and this for the rest. */
    static final double LEAST_DISK_DOUBT = 1.25 * COPIES;
    /** The plan in the log and its snapshots, and the few rows that no sample shows. */
    private static final long FIXED_BYTES = 1 << 20;

    /** The node that sorts rows spills them as they come and again in sorted runs, to a file that never shrinks. */
    private static final double TIMES_SPILLED = 2;

    /** A migration's first checkpoint also holds what was written to its stores for up to this long before it began. */
    private static final double SECONDS_SINCE_A_CHECKPOINT = 5;

    private static final int MIGRATIONS_REMEMBERED = 20;

    /** What is written stays in memory for about this much work: until a checkpoint is due, and then saved. */
    private static final double UNSAVED_SECONDS = 4;

    private static final double HEAP_PER_WRITTEN_ROW = 250;

    /** How many times larger rows are while they are sorted than when they are packed. */
    private static final double UNPACKING = 4;
    /** Down a chain of new views, about twice the counted rows get written. */
    private static final double MEMORY_DOUBT = 2;

    /** The caches in the heap and in RocksDB together. Nodes are taken to be like this one. */
    private static final double CACHE_BYTES = 0.45 * Runtime.getRuntime().maxMemory();

    /** The factor from counted bytes to their bound: enough to have covered each recent migration of this cluster. */
    static double diskDoubt(List<MigrationReport> history) {
        return history.reversed().stream()
                .filter(report -> report.estimate().basis().diskBytes() > FIXED_BYTES)
                .limit(MIGRATIONS_REMEMBERED)
                .mapToDouble(report ->
                        COPIES * report.diskBytes() / report.estimate().basis().diskBytes())
                .reduce(LEAST_DISK_DOUBT, Math::max);
    }

    /** As counted, if writers change the stores for so many seconds too. */
    double diskBytes(double seconds) {
        return count.total(work -> diskBytes(work, seconds));
    }

    /** What is only on the way is gone before a compaction copies the rest, so it needs no allowance for that. */
    double diskBytes(WorkCount.StoreWork work, double seconds) {
        return work.bytesWrittenIn(seconds) * replicatedShare(work) + bytesOnTheWay(work) / COPIES;
    }

    /** The most that is expected at any one time. */
    double peakBytes() {
        return count.total(work -> work.bytesWrittenIn(0) * replicatedShare(work) + bytesOnTheWay(work));
    }

    double spillBytes() {
        return count.total(this::spillBytes);
    }

    /** Each replica keeps the saved ranges until their segment is attached. */
    private double bytesOnTheWay(WorkCount.StoreWork work) {
        return spillBytes(work) + work.rangeBytes * replicatedShare(work);
    }

    private double spillBytes(WorkCount.StoreWork work) {
        return TIMES_SPILLED * work.shuffledBytes * Math.min(1, 1.0 / nodes + (work.skew - 1) / shards);
    }

    private double replicatedShare(WorkCount.StoreWork work) {
        return Math.min(1, evenShare() + (work.skew - 1) / shards);
    }

    long diskBound(double seconds, double doubt) {
        return FIXED_BYTES
                + (long) (doubt * (diskBytes(seconds + SECONDS_SINCE_A_CHECKPOINT) + retainedBytes * evenShare()));
    }

    private double evenShare() {
        return (double) Math.min(ClusterShape.REPLICAS, nodes) / nodes;
    }

    Footprint on(int otherNodes) {
        return new Footprint(count, retainedBytes, shards, otherNodes);
    }

    Footprint retainingNothing() {
        return new Footprint(count, 0, shards, nodes);
    }

    /** What is being built or is unsaved, and the new state that the caches may keep afterwards. */
    double memoryBound(double seconds, double workSeconds) {
        return count.total(work -> memoryBound(work, seconds, workSeconds))
                + Math.min(CACHE_BYTES, Math.max(peakBytes(), diskBytes(seconds)));
    }

    double memoryBound(WorkCount.StoreWork work, double seconds, double workSeconds) {
        double heap = (work.rowsWrittenIn(seconds) - work.rowsPacked) * HEAP_PER_WRITTEN_ROW
                + 2 * work.bytesWrittenIn(seconds)
                + UNPACKING * work.shuffledBytes;
        double unsaved = Math.min(1, UNSAVED_SECONDS / Math.max(1, workSeconds));
        return MEMORY_DOUBT * heap / nodes * unsaved;
    }
}
