package dev.shunt.bench.measure;

/** A stretch of a run, by {@link System#nanoTime}. */
public record TimeSpan(long startNanos, long endNanos) {
    public static TimeSpan since(long startNanos) {
        return new TimeSpan(startNanos, System.nanoTime());
    }

    boolean contains(long nanos) {
        return nanos - startNanos >= 0 && nanos - endNanos < 0;
    }

    public double seconds() {
        return (endNanos - startNanos) / 1e9;
    }
}
