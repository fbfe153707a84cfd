package dev.shunt.coordinator.epoch;

import java.time.Duration;

/**
 * How long writes that nobody waits for may gather, so that a migration's stages need not wait for their epoch. No backfill can be started or
 * attached during one, and under heavy traffic they take half the time. See journal/short-stages.md.
 */
final class StagesFirst {
    /** From the start of the last epoch of writes. Most changes end within this. */
    private static final Duration LONGEST_GATHERING = Duration.ofMillis(1_250);

    /** The rest is for the writes that come until these have been computed and saved. */
    private static final double MOST_OF_THE_WINDOW = 0.6;

    /** From the end of the last epoch of writes, even if that was long or the window is fuller. */
    private static final Duration LEAST_GAP = Duration.ofMillis(350);

    /** A plan that the nodes have been told to expect is mostly in force by then. */
    static final Duration UNTIL_A_START = Duration.ofMillis(600);

    private StagesFirst() {}

    /** Unless they make a full epoch. */
    static boolean letsWritesGather(Duration sinceTaken, Duration sinceComputed, WindowFill window) {
        return sinceComputed.compareTo(LEAST_GAP) < 0
                || (sinceTaken.compareTo(LONGEST_GATHERING) < 0 && window.share() < MOST_OF_THE_WINDOW);
    }
}
