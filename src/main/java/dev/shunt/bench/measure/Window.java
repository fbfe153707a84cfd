package dev.shunt.bench.measure;

/** A stretch of a run, by {@link System#nanoTime}. */
public record Window(long startNanos, long endNanos) {
    public static Window since(long startNanos) {
        return new Window(startNanos, System.nanoTime());
    }

    boolean contains(long nanos) {
        return nanos - startNanos >= 0 && nanos - endNanos < 0;
    }

    public double seconds() {
        return (endNanos - startNanos) / 1e9;
    }
}
