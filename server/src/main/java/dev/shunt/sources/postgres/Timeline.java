package dev.shunt.sources.postgres;

import dev.shunt.sources.sink.Halt;
import java.sql.Connection;
import java.sql.SQLException;
import org.postgresql.replication.LogSequenceNumber;

/**
 * Which history of which database a place in the log belongs to. A standby that is promoted begins a new timeline, and
 * from there on uses the same places as its former primary did, for other transactions.
 *
 * @param system drawn when the database was made, and kept by all its physical copies
 */
record Timeline(String system, long number) {
    /** Gives the server's timeline, and stops the source unless that has the same log as the position has read. */
    static Timeline continuing(Position position, Server server) throws SQLException {
        try (Connection replication = server.connectToReplicate()) {
            String[] identity = Server.ask(replication, "IDENTIFY_SYSTEM");
            var now = new Timeline(identity[0], Long.parseLong(identity[1]));
            if (position.hasFollowed()) {
                Timeline before = position.timeline().orElse(now);
                if (!before.system.equals(now.system)) {
                    throw diverged("it is another database system");
                }
                long shared = before.equals(now) ? server.endOfLog() : now.branchFrom(before, replication);
                if (shared < position.furthestLsn()) {
                    throw diverged("it has the log only up to %s, and %s had been read"
                            .formatted(Server.show(shared), Server.show(position.furthestLsn())));
                }
            }
            return now;
        }
    }

    static Halt diverged(String how) {
        return Halt.stopped(("the server has been replaced, or has gone back to an older copy: %s. The tables here may"
                        + " have rows that it has lost; shunt reset-source replaces them with the server's")
                .formatted(how));
    }

    /** Each line of a history file has an ancestor, and the place at which that was left. 0 if this is no descendant. */
    private long branchFrom(Timeline ancestor, Connection replication) throws SQLException {
        if (number < ancestor.number) {
            return 0;
        }
        return Server.ask(replication, "TIMELINE_HISTORY " + number)[1]
                .lines()
                .map(line -> line.split("\t", -1))
                .filter(fields -> fields[0].equals(Long.toString(ancestor.number)))
                .mapToLong(fields -> LogSequenceNumber.valueOf(fields[1]).asLong())
                .findFirst()
                .orElse(0);
    }
}
