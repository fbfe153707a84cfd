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
    private double factorBefore = 1;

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

    /** Borrowed pieces delay this node's own without showing that it is slow. */
    synchronized void spentForOthers(long nanos) {
        processorNanos += isScanning ? nanos : 0;
    }

    /** The scans that follow are judged by themselves, once they have run for the time of a piece. */
    synchronized void forget() {
        factorBefore = factor();
        elapsedNanos = 0;
        processorNanos = 0;
    }

    /** Pieces count only as wholes, so after three on each thread the factor is within a third. */
    synchronized boolean isKnown() {
        return processorNanos >= 3 * threads * PieceSize.NANOS_OF_A_PIECE;
    }

    synchronized double factor() {
        return processorNanos < PieceSize.NANOS_OF_A_PIECE
                ? factorBefore
                : Math.clamp((double) elapsedNanos * threads / processorNanos, 1, MOST);
    }
}
