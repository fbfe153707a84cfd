package dev.shunt.sources.sink;

import dev.shunt.admin.SourceStatus.State;
import java.util.Collection;
import java.util.List;

/** Ends one run of a source, and says what the source is until the next. The message is shown, so it holds no secret. */
public final class Halt extends RuntimeException {
    private static final int LONGEST_MESSAGE = 1_000;

    private final State state;

    private final transient List<String> lostOrigins;

    private final boolean failsFill;

    private Halt(State state, String message) {
        this(state, message, List.of(), false);
    }

    private Halt(State state, String message, List<String> lostOrigins, boolean failsFill) {
        super(Rejects.clip(message, LONGEST_MESSAGE), null, false, false);
        this.state = state;
        this.lostOrigins = lostOrigins;
        this.failsFill = failsFill;
    }

    /** The trouble will not pass by itself. */
    public static Halt stopped(String why) {
        return new Halt(State.STOPPED, why);
    }

    /**
     * Changes are lost, and a later run might not see that: a topic that went back may have grown again. So this stop is saved.
     *
     * @param origins the tables or topics that have lost them, as the declaration names those
     */
    public static Halt untilReset(Collection<String> origins, String why) {
        return new Halt(State.STOPPED, why, List.copyOf(origins), false);
    }

    /** Hidden columns have been given values that are not the origin's, so they must never go live. */
    public static Halt failingFill(String why) {
        return new Halt(State.STOPPED, why, List.of(), true);
    }

    public boolean failsFill() {
        return failsFill;
    }

    /** Whether it lasts {@link #untilReset}. */
    public boolean isLoss() {
        return !lostOrigins.isEmpty();
    }

    List<String> lostOrigins() {
        return lostOrigins;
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
