package dev.shunt.engine.guard;

import dev.shunt.dataflow.StoreId;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The processor time that one shard has spent on each store for one transaction, less what the store's rows explain. */
final class TimeSheet {
    /** Code that runs for the first time has to be loaded. */
    private static final long FREE_NANOS = 200_000_000;

    private final long mostNanos;
    private final Map<List<StoreId>, Line> lines = new HashMap<>();
    private long excessNanos;

    TimeSheet(Duration limit) {
        mostNanos = limit.toNanos();
    }

    Line lineOf(List<StoreId> stores) {
        return lines.computeIfAbsent(stores, _ -> new Line());
    }

    /** Present once the stores together have passed the limit. */
    Optional<StoreFailure> overrun() {
        if (excessNanos <= mostNanos) {
            return Optional.empty();
        }
        var excess = new HashMap<List<StoreId>, Long>();
        lines.forEach((stores, line) -> excess.put(stores, line.unexplained));
        return Optional.of(EpochGuard.blame(excess));
    }

    final class Line {
        private long unexplained = -FREE_NANOS;

        /** Negative for time that is explained. */
        void add(long nanos) {
            excessNanos -= Math.max(0, unexplained);
            unexplained += nanos;
            excessNanos += Math.max(0, unexplained);
        }
    }
}
