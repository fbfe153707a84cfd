package dev.shunt.admin;

import java.util.List;
import java.util.Locale;
import java.util.Optional;

/**
 * How one source is doing.
 *
 * @param detail where it has got to, or what is in its way
 * @param changes the rows that it has written or deleted, in all
 * @param rejected the records that it has put in its table of rejects, in all
 * @param lag what it has yet to read: records of Kafka, or bytes of PostgreSQL's log
 * @param lagSeconds how long ago its tables last had all that their origin had
 * @param feeds its tables and the views that depend on them, unless it has been removed
 */
public record SourceStatus(
        String name,
        SourceSpec.Kind kind,
        State state,
        String detail,
        long changes,
        long rejected,
        Optional<Long> lag,
        double lagSeconds,
        List<String> tables,
        List<String> feeds) {
    /** The time within which a write must appear. */
    public static final double FRESH_SECONDS = 10;

    /** Whether it has stopped following its origin, though it is declared. */
    public boolean hasFailed() {
        return state == State.STOPPED || state == State.RETRYING;
    }

    /** Why the tables and views that it feeds are not fresh, if they are not. */
    public Optional<String> staleness() {
        return switch (state) {
            case REMOVED -> Optional.empty();
            case STREAMING -> Optional.of("source behind").filter(_ -> lagSeconds > FRESH_SECONDS);
            case STARTING, COPYING, RETRYING, STOPPED ->
                Optional.of("source " + state.name().toLowerCase(Locale.ROOT));
        };
    }

    public enum State {
        STARTING,
        /** Its tables do not yet stand at one point of the database that they come from. */
        COPYING,
        STREAMING,
        /** Something is out of reach, and it keeps trying. */
        RETRYING,
        /** It needs a person. All that came before the trouble is committed, and nothing after. */
        STOPPED,
        /** No longer declared. It keeps its position until it is reset. */
        REMOVED
    }
}
