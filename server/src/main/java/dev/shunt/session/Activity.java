package dev.shunt.session;

import java.time.Instant;

/** What one connection is doing, for others to see. Its own thread writes it, and any may read it. */
public final class Activity {
    private static final int MOST_QUERY_CHARACTERS = 1024;

    /** {@code query} is the running statement or else the last, and {@code since} is when {@code active} last changed. */
    public record State(
            boolean active,
            Session.Status status,
            String application,
            String query,
            Instant queryStart,
            Instant since) {}

    private final Instant connectedAt = Instant.now();
    private volatile State state = new State(false, Session.Status.IDLE, "", "", connectedAt, connectedAt);

    public Instant connectedAt() {
        return connectedAt;
    }

    public State state() {
        return state;
    }

    void running(String query) {
        Instant now = Instant.now();
        String shown = query.substring(0, Math.min(query.length(), MOST_QUERY_CHARACTERS));
        state = new State(true, state.status, state.application, shown, now, now);
    }

    void waiting(Session.Status status, String application) {
        state = new State(false, status, application, state.query, state.queryStart, Instant.now());
    }
}
