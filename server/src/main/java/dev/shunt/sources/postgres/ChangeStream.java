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

    private Position position;
    private long lastTickAt = System.nanoTime() - TICK.toNanos();
    private State reported = State.STARTING;

    ChangeStream(Server server, Sink sink, Position position, List<Origin> origins, Changes changes) {
        this.server = server;
        this.sink = sink;
        this.position = position;
        this.changes = changes;
        this.origins = origins;
        gaps = new GapWatch(server, origins);
    }

    void follow(long from) throws SQLException {
        Connection connection = server.connectToReplicate();
        try {
            MessageLimit.impose(connection, sink.maxRecordBytes());
            PGReplicationStream stream = open(connection, from);
            while (true) {
                step(stream);
            }
        } finally {
            // Closing in good order would first read all that the server has yet to send of its transaction.
            connection.abort(Runnable::run);
        }
    }

    private PGReplicationStream open(Connection connection, long from) throws SQLException {
        return connection
                .unwrap(PGConnection.class)
                .getReplicationAPI()
                .replicationStream()
                .logical()
                .withSlotName(position.slot())
                .withStartPosition(LogSequenceNumber.valueOf(from))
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
        if (isWorthCommitting(idle, tick) && !changes.inTransaction() && changes.mayCommit()) {
            commit();
            stream.setFlushedLSN(LogSequenceNumber.valueOf(position.lsn()));
            stream.setAppliedLSN(LogSequenceNumber.valueOf(position.lsn()));
        } else if (idle) {
            LockSupport.parkNanos(IDLE_PAUSE.toNanos());
        }
        if (tick || state() != reported) {
            lookForGaps();
            report();
            lastTickAt = System.nanoTime();
        }
    }

    private boolean isWorthCommitting(boolean idle, boolean tick) {
        if (sink.hasPending()) {
            return idle || sink.isDue();
        }
        // A position alone is worth committing now and then, or the server would keep the log of all its other tables.
        return changes.appliedUpTo() > position.lsn()
                ? tick || (idle && !position.isConsistent())
                : tick && sink.isTimeDue();
    }

    private State state() {
        return !position.isConsistent() ? State.COPYING : changes.mayCommit() ? State.STREAMING : State.STARTING;
    }

    private void report() throws SQLException {
        long now = System.currentTimeMillis();
        long end = server.endOfLog();
        sink.noteEnd(now, () -> state() == State.STREAMING && position.lsn() >= end);
        reported = state();
        sink.report(
                reported,
                "slot %s at %s".formatted(position.slot(), Server.show(position.lsn())),
                Optional.of(Math.max(0, end - position.lsn())));
    }

    /** New partitions are noted with the next commit, and a gap at once. */
    private void lookForGaps() throws SQLException {
        position = gaps.review(position);
        if (position.isBroken()) {
            commit();
            GapWatch.requireNone(position, origins);
            throw Halt.restarting("a table has changed on the server in a way that the stream does not tell");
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
        if (changes.mayCommit()) {
            Position next = position.at(changes.appliedUpTo(), changes.last());
            sink.commit(next);
            position = next;
        }
    }
}
