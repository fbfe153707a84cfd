package dev.shunt.coordinator.epoch;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;

/**
 * How long a new generation would take to show all that has been acknowledged: the writes that the recorded checkpoint
 * lacks, computed or not. Writers wait while that is too long.
 */
final class ReplayDebt {
    /** A write may have waited for two epochs when a node falls silent, and the silence takes 3 s to notice. */
    static final Duration MOST = Duration.ofSeconds(3);

    /** A checkpoint that takes longer must not stop ingest. */
    private static final Duration LONGEST_HOLD = Duration.ofSeconds(3);

    private Duration beingSaved = Duration.ZERO;
    private Duration sinceCut = Duration.ZERO;
    private Optional<Duration> heldSince = Optional.empty();

    /** Both times are upper bounds: a short epoch is mostly overhead, and the pace may allow for costlier rows. */
    void computed(Duration took, Duration atThePace) {
        sinceCut = sinceCut.plus(Collections.min(List.of(took, atThePace)));
    }

    void cut() {
        beingSaved = sinceCut;
        sinceCut = Duration.ZERO;
    }

    void recorded() {
        beingSaved = Duration.ZERO;
        heldSince = Optional.empty();
    }

    /** @param waiting what the writes that no epoch has computed yet will take */
    boolean holdsWriters(Duration waiting, Duration now) {
        heldSince = owed(waiting).compareTo(MOST) < 0 ? Optional.empty() : heldSince.or(() -> Optional.of(now));
        boolean ranOut = heldSince
                .filter(since -> now.minus(since).compareTo(LONGEST_HOLD) >= 0)
                .isPresent();
        return isHolding() && !ranOut;
    }

    boolean isHolding() {
        return heldSince.isPresent();
    }

    private Duration owed(Duration waiting) {
        return beingSaved.plus(sinceCut).plus(waiting);
    }
}
