package dev.shunt.bench.measure;

import dev.shunt.bench.report.Report.Latency;
import java.util.ArrayList;
import java.util.List;

/** Waits, each kept whole so that percentiles are exact. */
final class Samples {
    private final List<TimeSpan> waits = new ArrayList<>();

    synchronized void add(TimeSpan wait) {
        waits.add(wait);
    }

    /** A wait counts wherever it began, however late it ended. */
    synchronized Latency within(TimeSpan window) {
        double[] millis = waits.stream()
                .filter(wait -> window.contains(wait.startNanos()))
                .mapToDouble(wait -> 1000 * wait.seconds())
                .sorted()
                .toArray();
        return new Latency(millis.length, percentile(millis, 50), percentile(millis, 99), percentile(millis, 100));
    }

    private static double percentile(double[] sorted, int percent) {
        return sorted.length == 0 ? 0 : sorted[(int) Math.ceilDiv((long) sorted.length * percent, 100) - 1];
    }
}
