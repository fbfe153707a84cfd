package dev.shunt.bench.measure;

import dev.shunt.workload.Traffic.Commit;
import java.time.Duration;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The changes a second that were acknowledged. */
final class HeldRate {
    private static final long STRETCH_NANOS = Duration.ofSeconds(10).toNanos();
    private static final double SHARE_OVERALL = 0.99;
    private static final double SHARE_IN_A_STRETCH = 0.95;

    private final NavigableMap<Long, Long> changesByNanos = new TreeMap<>();

    synchronized void add(Commit commit) {
        changesByNanos.merge(commit.acknowledgedNanos(), (long) commit.changes(), Long::sum);
    }

    synchronized double over(TimeSpan window) {
        return changesBetween(window.startNanos(), window.endNanos()) / window.seconds();
    }

    /** Over any ten seconds. Writers make up for a stall by hurrying, so the mean would hide it. */
    synchronized double lowestWithin(TimeSpan window) {
        long start = window.startNanos();
        long lastStart = window.endNanos() - STRETCH_NANOS;
        if (lastStart <= start) {
            return over(window);
        }
        long changes = changesBetween(start, start + STRETCH_NANOS);
        long lowest = changes;
        // The sum falls only as a transaction leaves the stretch.
        for (long leaving : changesByNanos.subMap(start, lastStart).keySet()) {
            long next = leaving + 1;
            changes += changesBetween(start + STRETCH_NANOS, next + STRETCH_NANOS) - changesBetween(start, next);
            lowest = Math.min(lowest, changes);
            start = next;
        }
        return lowest / (STRETCH_NANOS / 1e9);
    }

    boolean holds(int rate, TimeSpan window) {
        return over(window) >= SHARE_OVERALL * rate && lowestWithin(window) >= SHARE_IN_A_STRETCH * rate;
    }

    private long changesBetween(long fromNanos, long toNanos) {
        return changesByNanos.subMap(fromNanos, toNanos).values().stream()
                .mapToLong(Long::longValue)
                .sum();
    }
}
