package dev.shunt.coordinator;

import java.time.Duration;

/** Sizes epochs by how long the last ones took, so that a write appears soon however costly the graph is. */
final class Pace {
    /** A write waits for at most the running epoch and two more. */
    private static final Duration EPOCH_TARGET = Duration.ofMillis(1500);

    private static final Duration FILL_TARGET = Duration.ofMillis(800);
    private static final long LEAST_EPOCH_ROWS = 20_000;
    private static final long FIRST_EPOCH_ROWS = 100_000;
    private static final long LEAST_FILL_ROWS = 4_000;
    private static final long FIRST_FILL_ROWS = 25_000;

    private final Limits limits;
    private long epochRows;
    private long fillRows;

    Pace(Limits limits) {
        this.limits = limits;
        restart();
    }

    /** What was learnt of one dataflow says little about the next. */
    void restart() {
        epochRows = Math.min(FIRST_EPOCH_ROWS, limits.epochRows());
        fillRows = Math.min(FIRST_FILL_ROWS, limits.fillRowsPerShard());
    }

    long epochRows() {
        return epochRows;
    }

    long fillRowsPerShard() {
        return fillRows;
    }

    /** Writers wait beyond this, as more could not be shown within the promised time. */
    long unpublishedRows() {
        return 2 * epochRows;
    }

    void observe(Duration took, long rowsWritten, boolean scanned) {
        if (2 * rowsWritten >= epochRows) {
            epochRows = adjust(epochRows, took, EPOCH_TARGET, LEAST_EPOCH_ROWS, limits.epochRows());
        }
        if (scanned) {
            fillRows = adjust(fillRows, took, FILL_TARGET, LEAST_FILL_ROWS, limits.fillRowsPerShard());
        }
    }

    private static long adjust(long rows, Duration took, Duration target, long least, long most) {
        double factor = Math.clamp((double) target.toNanos() / Math.max(1, took.toNanos()), 0.5, 2);
        return Math.clamp((long) (rows * factor), Math.min(least, most), most);
    }
}
