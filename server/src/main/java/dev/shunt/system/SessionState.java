package dev.shunt.system;

import java.time.Instant;
import java.util.List;
import java.util.Optional;

/** What the system's tables and functions show of the connection that asks, and what they can do through it. */
public interface SessionState {
    record Parameter(String name, String value, String initialValue) {}

    /** A connection to this node. {@code own} marks the one that asks. */
    record Backend(
            int processId,
            boolean own,
            String user,
            String application,
            Instant connectedAt,
            Instant queryStart,
            Instant stateChange,
            String state,
            String query) {}

    List<Parameter> settings();

    void set(String name, Optional<String> value, boolean untilTransactionEnds);

    List<Backend> backends();

    /** False if this node has no such connection. */
    boolean cancel(long processId);
}
