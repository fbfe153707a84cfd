package dev.shunt.estimate;

import dev.shunt.change.MigrationReport;
import dev.shunt.topology.ClusterShape;
import java.util.HashMap;
import java.util.List;

/**
 * The disk and memory that a migration's stores take on the fullest of so many nodes.
 *
 * <p>A backfill saves a run for each pile of rows that it sorts, and at least one a second. If that makes several, they are merged, and so
 * saved once more. The first copy is gone soon after the store's stage has ended.
 *
 * @param retainedBytes what one copy of the old version gains while it is retained
 */
record Footprint(WorkCount count, double retainedBytes, int shards, int nodes) {
    /** For the errors of a sample. */
    static final double LEAST_DISK_DOUBT = 1.75;

    /** The plan in the log and its snapshots, and the few rows that no sample shows. */
    private static final long FIXED_BYTES = 1 << 20;

    private static final double SECONDS_SINCE_A_CHECKPOINT = 5;

    /** The writes that have gathered when a migration begins reach its stores too. */
    private static final double SECONDS_OF_EARLIER_WRITES = 1;

    private static final int MIGRATIONS_REMEMBERED = 20;

    /** The next migration may be off by a little more than the worst so far. */
    private static final double MARGIN_OF_DOUBT = 1.25;

    /** A changed row is retracted and inserted, in a small run that is then merged. */
    private static final double COPIES_OF_A_CHANGE = 2;

    /** A smaller store may owe its rows to the writes that are yet to come. */
    private static final double LEAST_ROWS = 1_000;

    /** How many times larger rows are while they are sorted than when they are packed. */
    private static final double UNPACKING = 10;

    /** Nodes are taken to be like this one. */
    private static final double HEAP_BYTES = Runtime.getRuntime().maxMemory();

    private static final double PILE_BYTES = Math.min(64 << 20, HEAP_BYTES / 256) / 3;

    /** The factor from counted bytes to their bound: enough to have covered each recent migration of this cluster. */
    static double diskDoubt(List<MigrationReport> history) {
        return history.reversed().stream()
                .filter(report -> report.estimate().basis().diskBytes() > FIXED_BYTES)
                .limit(MIGRATIONS_REMEMBERED)
                .mapToDouble(report -> MARGIN_OF_DOUBT
                        * report.diskBytes()
                        / report.estimate().basis().diskBytes())
                .reduce(LEAST_DISK_DOUBT, Math::max);
    }

    /** The most at any one time with what writers change, if the migration takes so many seconds. */
    double diskBytes(double seconds) {
        return peakBytes(seconds) + count.total(work -> changedBytes(work, seconds) * replicatedShare(work));
    }

    double diskBytes(WorkCount.StoreWork work, double seconds) {
        return (work.storedBytes + bytesOnTheWay(work, seconds) + changedBytes(work, seconds)) * replicatedShare(work);
    }

    double changelogBytes(WorkCount.StoreWork work) {
        return work.changelogBytes * evenShare();
    }

    /** The same without writers. */
    double peakBytes(double seconds) {
        var onTheWay = new HashMap<Integer, Double>();
        count.stores()
                .values()
                .forEach(work ->
                        onTheWay.merge(work.stage, bytesOnTheWay(work, seconds) * replicatedShare(work), Double::sum));
        return count.total(work -> work.storedBytes * replicatedShare(work))
                + onTheWay.values().stream().reduce(0.0, Math::max);
    }

    private double bytesOnTheWay(WorkCount.StoreWork work, double seconds) {
        double runs = 1 + work.shuffledBytes / shards / PILE_BYTES + seconds * count.partOfTheTime(work.stage);
        double merged = Math.clamp((runs - 2) / 2, 0, 1);
        // Keys that come in turn, as a counter's do, are in every run that has room for them.
        double inRuns = Math.min(Math.max(work.fedBytes, work.storedBytes), runs * work.storedBytes);
        return inRuns - (1 - merged) * work.storedBytes;
    }

    /** What writers change meanwhile. A checkpoint holds a row once, however often it was written, and there is about one a second. */
    private static double changedBytes(WorkCount.StoreWork work, double seconds) {
        return COPIES_OF_A_CHANGE
                * work.rowBytes
                * (SECONDS_OF_EARLIER_WRITES + seconds)
                * Math.min(work.changesPerSecond, Math.max(work.rows, LEAST_ROWS));
    }

    private double replicatedShare(WorkCount.StoreWork work) {
        return work.skew.ofFullestNode(evenShare(), nodes);
    }

    long diskBound(double seconds, double doubt) {

        return FIXED_BYTES
                + (long) (doubt
                        * (diskBytes(seconds)
                                + (retainedBytes + count.total(work -> work.changelogBytes)) * evenShare()));
    }

    /** Of the node with the most shards. */
    private double evenShare() {
        return (double) Math.ceilDiv(Math.min(ClusterShape.REPLICAS, nodes) * shards, nodes) / shards;
    }

    Footprint on(int otherNodes) {
        return new Footprint(count, retainedBytes, shards, otherNodes);
    }

    Footprint retainingNothing() {
        return new Footprint(count, 0, shards, nodes);
    }

    /** What is being sorted or is unsaved, and the new files that the system may cache afterwards. */
    double memoryBound(double seconds) {
        return Math.min(HEAP_BYTES / 3, count.total(work -> memoryBound(work, seconds)))
                + Math.min(HEAP_BYTES / 2, diskBytes(seconds));
    }

    /** Backfills have an eighth of the heap, and unsaved changes a fifth. */
    double memoryBound(WorkCount.StoreWork work, double seconds) {
        double unsaved = changedBytes(work, Math.min(seconds, SECONDS_SINCE_A_CHECKPOINT));
        return Math.min(HEAP_BYTES / 8, UNPACKING * work.shuffledBytes * work.skew.ofFullestShard(shards) / nodes)
                + Math.min(HEAP_BYTES / 5, UNPACKING * unsaved / nodes);
    }
}
