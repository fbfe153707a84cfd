package dev.shunt.coordinator.epoch;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;

/**
 * How long a new generation would take to show all that has been acknowledged: the writes that the recorded checkpoint
 * lacks, computed or not. Writers wait while that is too long.
 */
final class ReplayDebt {
    /** A replay is one long epoch, and an epoch of eight times the writes takes about four times as long. */
    static final double CONSOLIDATION = 1.5;

    /** A write may have waited for a second when a node falls silent, that takes 3.5 s to mend, and the replay may be four times slower. */
    private static final double MOST_SECONDS = 1.2;

    /** A checkpoint that takes longer must not stop ingest. */
    private static final Duration LONGEST_HOLD = Duration.ofSeconds(3);

    /** The time of some epochs if they are run one by one, and if they are run as one. */
    private record Work(double secondsApart, double secondsTogether) {
        static final Work NONE = new Work(0, 0);

        static Work of(Duration epoch) {
            return new Work(epoch.toNanos() / 1e9, epoch.toNanos() / 1e9);
        }

        Work plus(Work other) {
            double sum = Math.pow(secondsTogether, CONSOLIDATION) + Math.pow(other.secondsTogether, CONSOLIDATION);
            return new Work(secondsApart + other.secondsApart, Math.pow(sum, 1 / CONSOLIDATION));
        }
    }

    private final BooleanSupplier fitsOneEpoch;
    private Work beingSaved = Work.NONE;
    private Work sinceCut = Work.NONE;
    private Optional<Duration> heldSince = Optional.empty();

    /** @param fitsOneEpoch whether all the rows that the checkpoint lacks do */
    ReplayDebt(BooleanSupplier fitsOneEpoch) {
        this.fitsOneEpoch = fitsOneEpoch;
    }

    /** Both times are upper bounds: a short epoch is mostly overhead, and the pace may allow for costlier rows. */
    void computed(Duration took, Duration atThePace) {
        sinceCut = sinceCut.plus(Work.of(Collections.min(List.of(took, atThePace))));
    }

    void cut() {
        beingSaved = sinceCut;
        sinceCut = Work.NONE;
    }

    void recorded() {
        beingSaved = Work.NONE;
        heldSince = Optional.empty();
    }

    /** @param waiting what the writes that no epoch has computed yet will take */
    boolean isTooHigh(Duration waiting) {
        return secondsToReplay(beingSaved.plus(sinceCut).plus(Work.of(waiting))) >= MOST_SECONDS;
    }

    boolean holdsWriters(Duration waiting, Duration now) {
        heldSince = isTooHigh(waiting) ? heldSince.or(() -> Optional.of(now)) : Optional.empty();
        return heldSince
                .filter(since -> now.minus(since).compareTo(LONGEST_HOLD) < 0)
                .isPresent();
    }

    /** Early enough that it can be saved before anybody has to wait. */
    boolean wantsACheckpoint() {
        return secondsToReplay(sinceCut) >= MOST_SECONDS / 2;
    }

    private double secondsToReplay(Work work) {
        return fitsOneEpoch.getAsBoolean() ? work.secondsTogether : work.secondsApart;
    }
}
