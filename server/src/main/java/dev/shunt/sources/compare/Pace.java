package dev.shunt.sources.compare;

/** How a comparison spends the time between its steps. Either method may end it by throwing. */
public interface Pace {
    /** After each piece of work. */
    void rest() throws InterruptedException;

    /** Gives the stream a moment to bring more. */
    void awaitMore() throws InterruptedException;

    /** That of the rows which are compared. */
    StreamProgress progress();
}
