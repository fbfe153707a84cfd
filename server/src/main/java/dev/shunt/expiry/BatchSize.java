package dev.shunt.expiry;

import java.time.Duration;

/**
 * How many rows of a table expire in one transaction. A transaction begins only once the last has been computed, so at most one is ever in
 * the write window beside those of clients.
 */
final class BatchSize {
    static final int FIRST = 1 << 10;

    /** The log knows so many keys one by one, so it finds a conflict only where there is one. */
    static final int MOST = 1 << 16;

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

    /**
     * @param waited how long it took until all earlier writes had been computed
     * @param isFallingBehind whether rows have come due faster than they expired
     */
    void committed(int count, Duration waited, boolean isFallingBehind) {
        boolean isQuick = waited.compareTo(QUICK) < 0;
        if (waited.compareTo(SLOW) >= 0 || (!isQuick && !isFallingBehind)) {
            rows = Math.min(rows, Math.max(FIRST, rows - rows / 4));
        } else if (isFilledBy(count)) {
            rows = Math.min(MOST, 2 * rows);
        }
    }

    /** Shards have their shares only on average, so a full batch has somewhat fewer rows than were asked for. */
    boolean isFilledBy(int count) {
        return 4L * count >= 3L * rows;
    }
}
