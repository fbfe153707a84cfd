package dev.shunt.engine.build;

import java.time.Duration;

/**
 * How many times as long a node's scans take as their processor time would on all its threads. Neighbours, epochs and sorts take the
 * rest. Safe from any thread.
 */
final class ScanSlowdown {
    /** Backfills keep that part of the cores whatever else there is to do. */
    private static final double MOST = 8;

    private final int threads;
    private Duration observedAt = Duration.ZERO;
    private boolean isScanning;
    private long elapsedNanos;
    private long processorNanos;

    ScanSlowdown(int threads) {
        this.threads = threads;
    }

    /** Says whether scans may run from now on. */
    synchronized void observe(boolean scansFromNow, Duration now) {
        elapsedNanos += isScanning ? now.minus(observedAt).toNanos() : 0;
        observedAt = now;
        isScanning = scansFromNow;
    }

    synchronized void spent(long nanos) {
        processorNanos += nanos;
    }

    /** The scans that follow are judged by themselves. */
    synchronized void forget() {
        elapsedNanos = 0;
        processorNanos = 0;
    }

    synchronized double factor() {
        return processorNanos == 0 ? 1 : Math.clamp((double) elapsedNanos * threads / processorNanos, 1, MOST);
    }
}
