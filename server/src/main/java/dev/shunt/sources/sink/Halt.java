package dev.shunt.sources.sink;

import dev.shunt.admin.SourceStatus.State;

/** Ends one run of a source, and says what the source is until the next. The message is shown, so it holds no secret. */
public final class Halt extends RuntimeException {
    private static final int LONGEST_MESSAGE = 1_000;

    private final State state;

    private Halt(State state, String message) {
        super(Rejects.clip(message, LONGEST_MESSAGE), null, false, false);
        this.state = state;
    }

    /** The trouble will not pass by itself. */
    public static Halt stopped(String why) {
        return new Halt(State.STOPPED, why);
    }

    public static Halt retrying(String why) {
        return new Halt(State.RETRYING, why);
    }

    /** The next run begins at once. */
    public static Halt restarting(String why) {
        return new Halt(State.STARTING, why);
    }

    static Halt superseded() {
        return new Halt(State.STARTING, "the source or its tables were redefined, or another node has taken over");
    }

    public State state() {
        return state;
    }
}
