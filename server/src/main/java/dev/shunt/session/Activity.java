package dev.shunt.session;

import java.time.Instant;

/** What one connection is doing, for others to see. Its own thread writes it, and any may read it. */
public final class Activity {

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

        state = new State(true, state.status, state.application, query, now, now);
    }

    void waiting(Session.Status status, String application) {
        state = new State(false, status, application, state.query, state.queryStart, Instant.now());
    }
}
