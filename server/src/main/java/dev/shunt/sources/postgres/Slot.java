package dev.shunt.sources.postgres;

import dev.shunt.sources.sink.Halt;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.postgresql.PGConnection;
import org.postgresql.replication.LogSequenceNumber;

/** The replication slot, which makes the server keep its log from the last place that was confirmed. */
record Slot(Server server, String name) {
    static final String PLUGIN = "pgoutput";

    private static final int EVICTION_TRIES = 50;
    private static final Duration EVICTION_PAUSE = Duration.ofMillis(50);

    /**
     * Makes the slot if nothing depends on it yet, and otherwise checks that it still has all after the position.
     * Gives the place that it has confirmed.
     */
    long takeOver(Position position) throws SQLException {
        evict();
        boolean isInvalidated = isInvalidated();
        if (isInvalidated && !position.hasFollowed()) {
            drop();
        }
        Optional<Long> found = confirmed();
        if (position.hasFollowed()) {
            if (isInvalidated) {
                throw Halt.stopped(("the server has invalidated slot %s, as it does past max_slot_wal_keep_size, so the"
                                + " changes after %s are lost; shunt reset-source copies the tables again")
                        .formatted(name, Server.show(position.lsn())));
            } else if (found.isEmpty() || (position.hasCopies() && found.get() > position.lsn())) {
                throw Halt.stopped(("slot %s is gone or has been moved on, so the changes after %s are lost;"
                                + " shunt reset-source copies the tables again")
                        .formatted(name, Server.show(position.lsn())));
            }
        } else if (found.isEmpty()) {
            try (Connection connection = server.connectToReplicate()) {
                connection
                        .unwrap(PGConnection.class)
                        .getReplicationAPI()
                        .createReplicationSlot()
                        .logical()
                        .withSlotName(name)
                        .withOutputPlugin(PLUGIN)
                        .make();
            }
        }
        return found.isPresent()
                ? found.get()
                : confirmed().orElseThrow(() -> Halt.retrying("slot " + name + " is not ready"));
    }

    /**
     * For when a stream holds it. Until then anybody can advance it, as all through a copy, and the server then begins there without a
     * word. The next run finds out whether the committed position has lost anything by that.
     */
    void requireAt(long takenOverAt) throws SQLException {
        if (!confirmed().equals(Optional.of(takenOverAt))) {
            throw Halt.restarting("slot %s was moved before its stream began".formatted(name));
        }
    }

    /** The column came with PostgreSQL 13, hence the detour through JSON. */
    private boolean isInvalidated() throws SQLException {
        String sql =
                "SELECT 1 FROM pg_replication_slots s WHERE slot_name = ? AND to_jsonb(s) ->> 'wal_status' = 'lost'";
        return !server.query(sql, name).isEmpty();
    }

    private Optional<Long> confirmed() throws SQLException {
        return server.query("SELECT confirmed_flush_lsn FROM pg_replication_slots WHERE slot_name = ?", name).stream()
                .flatMap(row -> Stream.ofNullable(row[0]))
                .map(lsn -> LogSequenceNumber.valueOf(lsn).asLong())
                .findFirst();
    }

    /** The copy has the place that this slot has been confirmed up to. False if there is nothing to copy. */
    boolean copyTo(String copy) throws SQLException {
        String exists = "SELECT 1 FROM pg_replication_slots WHERE slot_name = ?";
        return !server.query(exists, copy).isEmpty()
                || !server.query(
                                "SELECT pg_copy_logical_replication_slot(slot_name, ?::name) FROM pg_replication_slots WHERE slot_name = ?",
                                copy,
                                name)
                        .isEmpty();
    }

    void drop() throws SQLException {
        evict();
        server.query("SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE slot_name = ?", name);
    }

    /** A node that froze or was cut off would hold the slot until the server timed it out. */
    private void evict() throws SQLException {
        String sql = "SELECT pg_terminate_backend(active_pid) FROM pg_replication_slots WHERE slot_name = ? AND active";
        for (int tries = 0; !server.query(sql, name).isEmpty(); tries++) {
            if (tries == EVICTION_TRIES) {
                throw Halt.retrying("slot " + name + " is in use");
            }
            LockSupport.parkNanos(EVICTION_PAUSE.toNanos());
        }
    }
}
