package dev.shunt.bench.measure;

import dev.shunt.bench.report.Report.Latency;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.stream.IntStream;

/** Waits, each kept whole so that percentiles are exact. */
final class Samples {
    private final LongArrayList starts = new LongArrayList();
    private final LongArrayList ends = new LongArrayList();

    synchronized void add(TimeSpan wait) {
        starts.add(wait.startNanos());
        ends.add(wait.endNanos());
    }

    /** A wait counts wherever it began, however late it ended. */
    synchronized Latency within(TimeSpan window) {
        double[] millis = IntStream.range(0, starts.size())
                .mapToObj(i -> new TimeSpan(starts.getLong(i), ends.getLong(i)))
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
