package dev.shunt.sources.compare;

import java.sql.SQLException;

/** Orders a comparison's readings of the origin with the stream. No clock is involved. */
record Waits(OriginServer server, Pace pace) {
    void rest() throws InterruptedException {
        pace.rest();
    }

    /** Until the rows here have all that queries of the origin have seen. */
    void awaitStream() throws SQLException, InterruptedException {
        LogEnd end = server.endOfLog();
        pace.noteAwaited(end);
        pace.rest();
        while (!pace.progress().hasReached(end)) {
            pace.awaitMore();
        }
    }

    /** Whether it lacks a transaction that is here, as a replica or a deposed primary may. Its rows then prove nothing. */
    boolean isOriginBehind() throws SQLException {
        return pace.progress().isBeyond(server.endOfLog());
    }
}
