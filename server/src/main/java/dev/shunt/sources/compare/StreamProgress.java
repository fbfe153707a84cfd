package dev.shunt.sources.compare;

/** How far the rows here had got in the origin's log at some moment. */
public interface StreamProgress {
    /** Whether they have every change that was sent of the log up to there. */
    boolean hasReached(LogEnd end);

    /** Whether they have a transaction that this log lacked. */
    boolean isBeyond(LogEnd end);
}
