package dev.shunt.sources.postgres;

import dev.shunt.admin.SourceStatus.State;
import dev.shunt.sources.sink.Halt;
import dev.shunt.sources.sink.Sink;
import java.nio.ByteBuffer;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.postgresql.PGConnection;
import org.postgresql.replication.LogSequenceNumber;
import org.postgresql.replication.PGReplicationStream;

/** Reads the slot, commits between the server's transactions, and confirms to the server only what has committed. */
final class ChangeStream {
    private static final Duration IDLE_PAUSE = Duration.ofMillis(5);
    private static final Duration TICK = Duration.ofMillis(500);

    private final Server server;
    private final Sink sink;
    private final Changes changes;
    private final List<Origin> origins;
    private final GapWatch gaps;
    private final String caveat;
    private Position position;
    private long lastTickAt = System.nanoTime();

    ChangeStream(Server server, Sink sink, Position position, List<Origin> origins) {
        this.server = server;
        this.sink = sink;
        this.position = position;
        changes = new Changes(sink, position, origins);
        this.origins = origins;
        gaps = new GapWatch(server, origins);
        caveat = caveat(position, origins);
    }

    void follow() throws SQLException {
        Connection connection = server.connectToReplicate();
        try {
            MessageLimit.impose(connection, sink.maxRecordBytes());
            PGReplicationStream stream = open(connection);
            while (true) {
                step(stream);
            }
        } finally {
            // Closing in good order would first read all that the server has yet to send of its transaction.
            connection.abort(Runnable::run);
        }
    }

    private static String caveat(Position position, List<Origin> origins) {
        List<String> added = origins.stream()
                .flatMap(origin -> origin.columns().stream()
                        .filter(column ->
                                !position.copyOf(origin.target()).columns().contains(column))
                        .map(column -> origin.target().name() + "." + column))
                .toList();
        return added.isEmpty() ? "" : "; rows unchanged since before " + added + " came hold the default there";
    }

    private PGReplicationStream open(Connection connection) throws SQLException {
        return connection
                .unwrap(PGConnection.class)
                .getReplicationAPI()
                .replicationStream()
                .logical()
                .withSlotName(position.slot())
                .withStartPosition(LogSequenceNumber.valueOf(position.lsn()))
                .withSlotOption("proto_version", 1)
                .withSlotOption(
                        "publication_names", Server.quote(server.publication()).replace("'", "''"))
                .withStatusInterval((int) TICK.toMillis(), TimeUnit.MILLISECONDS)
                // Otherwise the driver confirms places of its own accord, which the log may never learn of.
                .withAutomaticFlush(false)
                .start();
    }

    private void step(PGReplicationStream stream) throws SQLException {
        boolean idle = !take(stream);
        boolean tick = System.nanoTime() - lastTickAt > TICK.toNanos();
        // A position alone is worth committing now and then, or the server would keep the log of all its other tables.
        boolean worthCommitting = sink.hasPending() ? idle || sink.isDue() : tick;
        if (worthCommitting && !changes.inTransaction() && changes.appliedUpTo() > position.lsn()) {
            commit();
            stream.setFlushedLSN(LogSequenceNumber.valueOf(position.lsn()));
            stream.setAppliedLSN(LogSequenceNumber.valueOf(position.lsn()));
        } else if (idle) {
            LockSupport.parkNanos(IDLE_PAUSE.toNanos());
        }
        if (tick) {
            lookForGaps();
            lastTickAt = System.nanoTime();
            sink.report(
                    position.isConsistent() ? State.STREAMING : State.COPYING,
                    "slot %s at %s".formatted(position.slot(), Server.show(position.lsn())) + caveat,
                    Optional.of(Math.max(0, server.endOfLog() - position.lsn())));
        }
    }

    /** New partitions are noted with the next commit, and a gap at once. */
    private void lookForGaps() throws SQLException {
        position = gaps.review(position);
        if (position.hasGaps()) {
            commit();
            GapWatch.requireNone(position, origins);
        }
    }

    /** False if no message was waiting. */
    private boolean take(PGReplicationStream stream) throws SQLException {
        try {
            ByteBuffer bytes = stream.readPending();
            if (bytes == null) {
                changes.heardOf(stream.getLastReceiveLSN().asLong());
                return false;
            }
            PgOutputMessage message = PgOutputMessage.decode(bytes);
            changes.apply(message);
            if (message instanceof PgOutputMessage.Truncate(List<Long> oids)) {
                position = gaps.truncated(position, oids, changes.transaction());
            }
            return true;
        } catch (Halt halt) {
            if (halt.state() == State.STOPPED) {
                commit();
            }
            throw halt;
        }
    }

    private void commit() {
        position = position.at(changes.appliedUpTo());
        sink.commit(position);
    }
}
