package dev.shunt.engine.guard;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Foresees how long one store's changes will take to pass through all its readers. Each reader has its own allowance of time, and
 * many together can need more than other writes may wait. They take each batch in turn, so the first batches tell of them all.
 */
final class PassForecast {
    private static final int FIRST_ROWS = 128;
    private static final int LEAST_ROWS = 32;
    private static final long BATCH_NANOS = 50_000_000;

    /** Of the limit on a transaction. A pass that is shorter leaves the other views fresh, and should be let finish. */
    private static final double MOST_LIMITS = 3.5;

    /** The quickest of these counts, as a few costly rows say nothing of the rest. */
    private static final int BATCHES_JUDGED = 3;

    private final long limitNanos;
    private final double[] nanosPerRow = new double[BATCHES_JUDGED];
    private int batches;
    private int rowsLeft;
    private int batchRows = FIRST_ROWS;
    private long spentNanos;

    PassForecast(int rows, Duration limit) {
        rowsLeft = rows;
        limitNanos = limit.toNanos();
    }

    /** The same rows, beginning with so many that were evenly spread. The others keep their order. */
    static <T> List<T> withSampleFirst(List<T> rows, int count) {
        var sample = new ArrayList<T>(rows.size());
        var others = new ArrayList<T>(rows.size() - count);
        for (int index = 0; index < rows.size(); index++) {
            // The middles of equal parts.
            boolean chosen = sample.size() < count && index == (2L * sample.size() + 1) * rows.size() / (2L * count);
            (chosen ? sample : others).add(rows.get(index));
        }
        sample.addAll(others);
        return sample;
    }

    int nextRows() {
        return Math.min(rowsLeft, batchRows);
    }

    /** The batch of {@link #nextRows} has been computed. */
    void took(long nanos) {
        int rows = nextRows();
        rowsLeft -= rows;
        spentNanos += nanos;
        nanosPerRow[batches++ % BATCHES_JUDGED] = (double) nanos / rows;
        batchRows = Math.clamp(rows * BATCH_NANOS / Math.max(1, nanos), LEAST_ROWS, EpochGuard.ROWS_BETWEEN_COUNTS);
    }

    /** Whether it is worth noting where the time goes. */
    boolean isCostly() {
        return spentNanos > limitNanos / 8;
    }

    /** Not before the limit has been spent, by when the code is compiled, and not if starting again would take longer. */
    boolean isTooLong() {
        if (spentNanos <= limitNanos) {
            return false;
        }
        double left = rowsLeft * Arrays.stream(nanosPerRow).min().orElseThrow();
        return left > limitNanos && spentNanos + left > MOST_LIMITS * limitNanos;
    }
}
