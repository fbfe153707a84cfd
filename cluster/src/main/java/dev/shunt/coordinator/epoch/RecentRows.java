package dev.shunt.coordinator.epoch;

import dev.shunt.dataflow.StoreId;
import java.time.Duration;

/** The rows that each table has been written in the last two to four seconds. */
final class RecentRows {
    private static final long PERIOD_MILLIS = 2_000;

    private PendingRows earlier = new PendingRows();
    private PendingRows current = new PendingRows();
    private long period;

    void add(WriteSize size, Duration now) {
        turnTo(now);
        current.add(size);
    }

    long of(StoreId table, Duration now) {
        turnTo(now);
        return earlier.byTable().getOrDefault(table, 0L) + current.byTable().getOrDefault(table, 0L);
    }

    private void turnTo(Duration now) {
        long next = Math.floorDiv(now.toMillis(), PERIOD_MILLIS);
        if (next != period) {
            earlier = next == period + 1 ? current : new PendingRows();
            current = new PendingRows();
            period = next;
        }
    }
}
