package dev.shunt.engine.guard;

import dev.shunt.batch.BatchCursor;
import dev.shunt.batch.WeightedBatch;
import dev.shunt.value.vector.Vector;
import it.unimi.dsi.fastutil.ints.IntArrayList;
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
    private long rowsDone;
    private long rowsLeft;
    private int batchRows = FIRST_ROWS;
    private long spentNanos;

    PassForecast(long rows, Duration limit) {
        rowsLeft = rows;
        limitNanos = limit.toNanos();
    }

    /** About a batch of the rows that are left, evenly spread. {@code all} starts at the first of the pass. */
    List<WeightedBatch> sampleOfRest(BatchCursor all) {
        long stride = Math.max(1, rowsLeft / batchRows);
        long next = rowsDone + stride / 2;
        var sample = new ArrayList<WeightedBatch>();
        for (WeightedBatch batch = all.next(); batch != null; batch = all.next()) {
            var chosen = new IntArrayList();
            for (; next < batch.size(); next += stride) {
                chosen.add((int) next);
            }
            next -= batch.size();
            if (!chosen.isEmpty()) {
                sample.add(batch.select(chosen.elements(), chosen.size()));
            }
        }
        return sample;
    }

    int nextRows() {
        return batchRows;
    }

    /** The next so many rows have been computed. */
    void took(int rows, long nanos) {
        rowsDone += rows;
        rowsLeft -= rows;
        tried(rows, nanos);
    }

    /** So many have been computed, but are still left. */
    void tried(int rows, long nanos) {
        spentNanos += nanos;
        nanosPerRow[batches++ % BATCHES_JUDGED] = (double) nanos / Math.max(1, rows);
        batchRows = Math.clamp(rows * BATCH_NANOS / Math.max(1, nanos), LEAST_ROWS, Vector.USUAL_ROWS);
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
