package dev.shunt.admin;

import java.util.List;

/**
 * A step of a migration, as the log recorded it. The time is that of the coordinator of {@code term}, and only for show.
 *
 * @param times how many such steps in a row this stands for; it has the time of the last
 * @param rows those read and written that checkpoints held by then
 */
public record Milestone(Kind kind, long atMillis, long term, int times, long rows) {
    public enum Kind {
        QUEUED,
        /** It ended without having begun: it was cancelled or refused, or had nothing left to do. */
        LEFT_QUEUE,
        BEGAN,
        /** A checkpoint holds more of the fills. */
        SAVED,
        /** A checkpoint holds all of them. */
        FILLED,
        /** The shards went back to the last checkpoint, and have caught up again. */
        RESUMED,
        HELD,
        /** A rebuild was told to roll back, which takes fills of its own. */
        TURNED_BACK,
        SWAPPED,
        LIVE,
        ROLLED_BACK
    }

    /** Oldest first. Empty for a migration that is not remembered. */
    public record Steps(List<Milestone> steps) {}
}
