package dev.shunt.sources.compare;

/** How a comparison spends the time between its steps. Either method may end it by throwing. */
public interface Pace {
    /** After each piece of work. */
    void rest() throws InterruptedException;

    /** Gives the stream a moment to bring more. */
    void awaitMore() throws InterruptedException;

    /** Something differs from the origin, unless the stream mends it before it has reached this end. */
    default void noteAwaited(LogEnd end) {}

    /** Whether a difference has outlasted one such wait, and is being confirmed. */
    default void noteConfirming(boolean isConfirming) {}

    /** That of the rows which are compared. */
    StreamProgress progress();
}
