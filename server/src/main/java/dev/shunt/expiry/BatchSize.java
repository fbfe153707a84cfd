package dev.shunt.expiry;

import java.time.Duration;

/**
 * How many rows of a table expire in one transaction. A transaction begins only once the last has been computed, so at most one is ever in
 * the write window beside those of clients.
 */
final class BatchSize {
    static final int FIRST = 1 << 10;

    /** Up to here the log knows the deleted keys one by one, so no client's DELETE has to count its rows again. */
    static final int AMPLE = 1 << 16;

    /** The keys that were read must fit one entry of the log. */
    static final int MOST = 3 << 16;

    /** While writes show this soon, the shards have room for more. */
    private static final Duration QUICK = Duration.ofSeconds(1);

    /** From here on expiry gives way, even if it then falls behind. */
    private static final Duration SLOW = Duration.ofSeconds(3);

    private int rows = FIRST;

    int rows() {
        return rows;
    }

    /** Some of the rows or their totals were written meanwhile, or they took too much memory. */
    void wasTooLarge(int tried) {
        rows = Math.max(1, Math.min(rows, tried) / 2);
    }

    /** Twice as many would not have fitted in memory. */
    void wasLargeEnough(int count) {
        rows = Math.min(rows, count);
    }

    /**
     * @param waited how long it took until all earlier writes had been computed
     * @param isNeeded whether rows expire less than twice as fast as they come due
     */
    void committed(int count, Duration waited, boolean isNeeded) {
        boolean isQuick = waited.compareTo(QUICK) < 0;
        if (waited.compareTo(SLOW) >= 0 || (!isQuick && !isNeeded)) {
            rows = Math.min(rows, Math.max(FIRST, rows - rows / 4));
        } else if (isFilledBy(count)) {
            rows = Math.max(rows, Math.min(isNeeded ? MOST : AMPLE, 2 * rows));
        }
    }

    /** Shards have their shares only on average, so a full batch has somewhat fewer rows than were asked for. */
    boolean isFilledBy(int count) {
        return 4L * count >= 3L * rows;
    }
}
