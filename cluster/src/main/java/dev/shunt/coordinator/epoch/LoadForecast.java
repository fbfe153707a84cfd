package dev.shunt.coordinator.epoch;

import dev.shunt.dataflow.StoreId;
import java.time.Duration;
import java.util.Collection;
import java.util.Map;

/**
 * What the rest of a large load would cost in parts, going by one of them. Backfills compute each changed row once, where each part may change
 * it again. But they cost a few epochs and a checkpoint more, and gain little for stores that the load hardly writes. See journal/large-loads-as-backfills.md.
 *
 * @param rowsWritten by the part's epoch
 * @param repeatsItsWork whether each part costs about the same at any size, as when it computes one large group again
 */
record LoadForecast(long partRows, double busySeconds, Map<StoreId, Long> rowsWritten, boolean repeatsItsWork) {
    private static final double SECONDS_WORTH_A_ROUND = 3;

    /** A few joins and groups write fewer, and cost no more in parts. */
    private static final int ROWS_WRITTEN_FOR_EACH = 16;

    /** Backfills may get only an eighth of the cores. */
    private static final int TIMES_THE_PARTS = 8;

    private static final Duration LEAST_PATIENCE = Duration.ofMinutes(1);

    /** A short part is mostly fixed cost, and the next is larger. */
    boolean isLong(long rowsLeft) {
        return busySeconds >= PartSize.TARGET_SECONDS / 2 && secondsFor(rowsLeft) >= SECONDS_WORTH_A_ROUND;
    }

    boolean gainsByARoundOf(Collection<StoreId> stores) {
        return !stores.isEmpty() && (repeatsItsWork || fansOutIn(stores));
    }

    private boolean fansOutIn(Collection<StoreId> stores) {
        return stores.stream()
                        .mapToLong(store -> rowsWritten.getOrDefault(store, 0L))
                        .sum()
                >= ROWS_WRITTEN_FOR_EACH * partRows;
    }

    /** A round that takes longer has met rows that are far worse than the part's. An epoch with those would have passed its limit. */
    Duration patienceFor(long rowsLeft) {
        return LEAST_PATIENCE.plusMillis((long) (1000 * TIMES_THE_PARTS * secondsFor(rowsLeft)));
    }

    private double secondsFor(long rows) {
        return busySeconds * rows / partRows;
    }
}
