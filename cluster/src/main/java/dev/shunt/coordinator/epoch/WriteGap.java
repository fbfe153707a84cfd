package dev.shunt.coordinator.epoch;

import java.time.Duration;
import java.util.Optional;

/**
 * Limits how long committed writes wait for their epoch, so that a migration which misses all writes can draw level and swap. All views
 * lag meanwhile. So a gap is short, and writes then have their way for as long.
 */
final class WriteGap {
    /** A failed epoch and its replay must still fit into the 10 s. */
    private static final Duration LONGEST = Duration.ofSeconds(4);

    private Optional<Duration> openedAt = Optional.empty();
    private Optional<Duration> nextFrom = Optional.empty();

    /** For writes that are due. Returns whether they may wait. */
    boolean extendTo(Duration now) {
        if (openedAt.isEmpty()
                && nextFrom.filter(from -> now.compareTo(from) < 0).isEmpty()) {
            openedAt = Optional.of(now);
        }
        return openedAt.filter(at -> now.minus(at).compareTo(LONGEST) < 0).isPresent();
    }

    boolean isOpen() {
        return openedAt.isPresent();
    }

    /** An epoch takes the writes. */
    void close(Duration now) {
        openedAt.ifPresent(at -> nextFrom = Optional.of(now.plus(now.minus(at))));
        openedAt = Optional.empty();
    }
}
