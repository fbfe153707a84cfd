package dev.shunt.coordinator.epoch;

import java.time.Duration;
import java.util.Optional;

/**
 * Bounds what a failover can cost a generation's scans: they pause once they have run for so long since the last recorded checkpoint
 * was cut. A new generation may be one of many that fail within seconds. So its scans begin with a short range, and see that
 * recorded before they read on. That wait is two epochs and a checkpoint on all nodes, which a generation that has lasted is spared.
 */
final class ScanWindow {
    /** Scans keep their full speed while a checkpoint takes under half of this. */
    private static final Duration WIDEST = Duration.ofSeconds(10);

    private static final Duration FIRST_RANGE = Duration.ofMillis(500);

    /** Time enough for a quick checkpoint of the first range. */
    private static final Duration NARROWEST = FIRST_RANGE.plusMillis(250);

    /** A checkpoint follows each range. */
    private static final Duration OVERDUE = OpenRanges.RANGE.multipliedBy(2);

    private final Duration generationBeganAt;
    private Optional<Duration> recordedAt = Optional.empty();
    private Duration width = NARROWEST;
    private Duration updatedAt = Duration.ZERO;
    private boolean scanning;

    // Readings of a clock that runs only while scans do.
    private Duration scanned = Duration.ZERO;
    private Duration scannedAtCut = Duration.ZERO;
    private Duration recorded = Duration.ZERO;

    private boolean hasFinishedAStep;
    private boolean cutHasAStep;

    ScanWindow(Duration now) {
        generationBeganAt = now;
    }

    /** No migration is being built, so the next scans are first ones again. */
    void narrow() {
        width = NARROWEST;
        recorded = scanned;
        scannedAtCut = scanned;
        hasFinishedAStep = false;
        cutHasAStep = false;
    }

    /** How long the first range of a backfill that starts now should be. */
    Duration firstRange() {
        return hasFinishedAStep ? OpenRanges.RANGE : FIRST_RANGE;
    }

    /** Says whether any scan runs from now on. */
    void scanning(boolean fromNow, Duration now) {
        scanned = scannedAt(now);
        if (scanned.equals(recorded) && now.minus(generationBeganAt).compareTo(WIDEST) >= 0) {
            width = WIDEST;
        }
        updatedAt = now;
        scanning = fromNow;
    }

    void stepFinished() {
        hasFinishedAStep = true;
    }

    void checkpointCut(Duration now) {
        scannedAtCut = scannedAt(now);
        cutHasAStep = hasFinishedAStep;
    }

    void checkpointRecorded(Duration now) {
        recordedAt = Optional.of(now);
        recorded = scannedAtCut;
        width = cutHasAStep ? WIDEST : width;
    }

    /** Whether what the last checkpoint left unsaved can be expected to be saved at once. */
    boolean checkpointsKeepUp(Duration now) {
        return recordedAt.filter(at -> now.minus(at).compareTo(OVERDUE) < 0).isPresent();
    }

    boolean isFull(Duration now) {
        return scannedAt(now).minus(recorded).compareTo(width) >= 0;
    }

    private Duration scannedAt(Duration now) {
        return scanning ? scanned.plus(now.minus(updatedAt)) : scanned;
    }
}
