package dev.shunt.coordinator.epoch;

import java.time.Duration;

/** How long writes are gathered for an epoch while nobody waits for them. An epoch of twice the writes costs each a fifth less. */
final class EpochInterval {
    private static final long LEAST_MILLIS = 250;
    private static final long MOST_MILLIS = 500;

    /** A write waits for the interval and then for its epoch. This leaves room for a slow one within a second. */
    private static final long USUAL_LAG_MILLIS = 700;

    /** Fewer cost too little to be worth more lag. */
    private static final long MANY_ROWS = 4_000;

    private EpochInterval() {}

    /** @param epoch what one has been taking */
    static Duration of(long waitingRows, Duration epoch) {
        return Duration.ofMillis(
                waitingRows < MANY_ROWS
                        ? LEAST_MILLIS
                        : Math.clamp(USUAL_LAG_MILLIS - epoch.toMillis(), LEAST_MILLIS, MOST_MILLIS));
    }
}
