package dev.shunt.sources.postgres;

import dev.shunt.admin.SourceStatus.State;
import dev.shunt.sources.postgres.Position.Copy;
import dev.shunt.sources.sink.Halt;
import dev.shunt.sources.sink.Sink;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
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
    private final TableFills fills;
    private final Optional<StopAhead> stop;

    /** The place before the {@link #stop}, once the stream has passed it and is read only to explain the catalog. */
    private Optional<Position> beforeStop = Optional.empty();

    private Position position;
    /** The beginning of a transaction that the server's queries cannot see yet. */
    private Optional<PgOutputMessage> deferred = Optional.empty();

    private long lastTickAt = System.nanoTime() - TICK.toNanos();
    private boolean hasCommitted;

    private State reported = State.STARTING;

    ChangeStream(
            Server server,
            Sink sink,
            Position position,
            List<Origin> origins,
            Changes changes,
            GapWatch gaps,
            TableFills fills,
            Optional<StopAhead> stop) {
        this.server = server;
        this.sink = sink;
        this.position = position;
        this.changes = changes;
        this.origins = origins;
        this.gaps = gaps;
        this.fills = fills;
        this.stop = stop;
    }

    void follow(long from) throws SQLException {
        Connection connection = server.connectToReplicate();
        try {
            if (stop.isPresent()) {
                MessageLimit.clip(connection, sink.maxRecordBytes());
            } else {
                MessageLimit.impose(connection, sink.maxRecordBytes());
            }
            PGReplicationStream opened = open(connection, from);
            new Slot(server, position.slot()).requireAt(from);
            try (var stream = new SlotStream(opened)) {
                while (true) {
                    step(stream);
                }
            }
        } catch (CopyNeeded need) {
            Copy copy = position.tables().get(need.table());
            throw abandon(position.with(need.table(), copy.unfinished()), need.getMessage());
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
                        "publication_names",
                        Connections.quote(server.publication()).replace("'", "''"))
                .withStatusInterval((int) TICK.toMillis(), TimeUnit.MILLISECONDS)
                // Otherwise the driver confirms places of its own accord, which the log may never learn of.
                .withAutomaticFlush(false)
                .start();
    }

    private void step(SlotStream stream) throws SQLException {
        boolean idle = !take(stream);
        boolean tick = System.nanoTime() - lastTickAt > TICK.toNanos();
        boolean commits = !changes.inTransaction()
                && changes.mayCommit()
                && (fill(idle, stream) || commitIfWorthIt(idle, tick, stream));
        if (idle && !commits) {
            LockSupport.parkNanos(IDLE_PAUSE.toNanos());
        }
        if (tick || state() != reported) {
            report();
            lastTickAt = System.nanoTime();
        }
    }

    /** True if it has had rows to commit. */
    private boolean fill(boolean idle, SlotStream stream) throws SQLException {
        return fills.isDue()
                && hasCommitted
                && gaps.awaited().isEmpty()
                && stop.isEmpty()
                && fills.step(position, changes.appliedUpTo(), idle, next -> {
                    position = next;
                    commit(stream);
                });
    }

    private boolean commitIfWorthIt(boolean idle, boolean tick, SlotStream stream) throws SQLException {
        boolean isWorthIt = isWorthCommitting(idle, tick);
        if (isWorthIt) {
            commit(stream);
        }
        return isWorthIt;
    }

    private boolean isWorthCommitting(boolean idle, boolean tick) {
        if (gaps.awaited().isPresent()) {
            return gaps.awaited().get() <= changes.appliedUpTo();
        } else if (!hasCommitted) {
            return true;
        } else if (sink.hasPending()) {
            return (idle && gaps.isRested()) || sink.isDue();
        }
        // A position alone is worth committing now and then, or the server would keep the log of all its other tables.
        return changes.appliedUpTo() > position.lsn()
                ? tick || (idle && !position.isConsistent())
                : tick && sink.isTimeDue();
    }

    private State state() {
        return !position.isConsistent() ? State.COPYING : hasCommitted ? State.STREAMING : State.STARTING;
    }

    private void report() throws SQLException {
        server.requireNotToBeAwaited();
        long now = System.currentTimeMillis();
        long end = server.endOfLog();
        sink.noteEnd(now, () -> state() == State.STREAMING && position.lsn() >= end);
        reported = state();
        sink.report(
                reported,
                "slot %s at %s".formatted(position.slot(), Server.show(position.lsn())) + fills.describe(),
                Optional.of(Math.max(0, end - position.lsn())));
    }

    /** False if no message was ready. */
    private boolean take(SlotStream stream) throws SQLException {
        Optional<PgOutputMessage> message;
        try {
            message = deferred.isPresent() ? deferred : stream.poll();
        } catch (Halt halt) {
            throw commitBefore(halt, stream);
        }
        if (message.isEmpty()) {
            changes.heardOf(stream.lastHeardOf());
            return false;
        }
        // Neither a copy nor a reading of the catalog says anything of the transactions after its place.
        if (message.get() instanceof PgOutputMessage.Begin begin
                && gaps.awaited()
                        .or(this::heldCopy)
                        .filter(lsn -> lsn <= begin.commitLsn())
                        .isPresent()) {
            changes.heardOf(begin.commitLsn());
            commit(stream);
        }
        if (message.get() instanceof PgOutputMessage.Begin begin && beforeStop.isEmpty() && isStop(begin.commitLsn())) {
            stopBefore(begin, stream);
        }
        if (message.get() instanceof PgOutputMessage.Begin begin && !gaps.admits(begin.transaction())) {
            deferred = message;
            return false;
        }
        deferred = Optional.empty();
        try {
            changes.apply(message.get());
        } catch (Halt halt) {
            throw commitBefore(halt, stream);
        }
        return true;
    }

    private boolean isStop(long commitLsn) {
        return stop.filter(ahead -> ahead.isAt(commitLsn)).isPresent();
    }

    /** Whether transactions or a copy before the one that stops the source wait for the catalog to be judged. */
    private boolean isKeptBackBy(Halt halt) {
        return halt.state() == State.STOPPED
                && beforeStop.isEmpty()
                && changes.inTransaction()
                && changes.mayCommit()
                && gaps.awaited().isPresent()
                && (!changes.last().equals(position.last()) || heldCopy().isPresent());
    }

    /** Does nothing if a copy lies beyond this transaction, as that may have passed over its record. */
    private void stopBefore(PgOutputMessage.Begin begin, SlotStream stream) throws SQLException {
        changes.heardOf(begin.commitLsn());
        if (changes.mayCommit()) {
            beforeStop = Optional.of(position.at(changes.appliedUpTo(), changes.last()));
            changes.applyNoMore();
            commit(stream);
        }
    }

    /** The place of a copy that is yet to be committed. */
    private Optional<Long> heldCopy() {
        return Optional.of(changes.holdUntil()).filter(lsn -> lsn > position.lsn());
    }

    private RuntimeException commitBefore(Halt halt, SlotStream stream) throws SQLException {
        if (halt.state() == State.STOPPED && changes.mayCommit()) {
            commit(stream);
        }
        return isKeptBackBy(halt) && !isStop(changes.commitLsn()) ? new StopAhead(changes.commitLsn(), halt) : halt;
    }

    /** Does nothing if the catalog cannot be judged yet. */
    private void commit(SlotStream stream) throws SQLException {
        // A copy is committed at its own place, or changes that come faster than copies would keep every one from
        // landing. That is past if the stream has gone on meanwhile, to a reading's place.
        long lsn = heldCopy().filter(_ -> gaps.awaited().isEmpty()).orElse(changes.appliedUpTo());
        // Before a stop, all up to the later place has been judged, so files and partitions may be noted early.
        Optional<Position> next = gaps.review(position.at(lsn, changes.last()))
                .map(judged -> beforeStop
                        .map(place -> place.withTables(judged.tables()))
                        .orElse(judged));
        if (next.isEmpty()) {
            return;
        } else if (next.get().isBroken()) {
            throw abandon(next.get(), "a table has changed on the server in a way that the stream does not tell");
        }
        sink.commit(next.get());
        position = next.get();
        hasCommitted = true;
        stream.confirm(position.lsn());
        if (beforeStop.isPresent()) {
            throw stop.orElseThrow().halt();
        }
    }

    /** Drops all that is not committed, as any of it may have come after the trouble, and notes the broken tables. */
    private Halt abandon(Position broken, String why) {
        Position committed = sink.record().positionAs(Position.class).orElseThrow();
        // A table's copy may be spoilt while it waits for the others, time after time. One of them all waits for
        // nothing.
        boolean again = false;
        for (Map.Entry<Integer, Copy> table : broken.tables().entrySet()) {
            again |= table.getValue().lsn().isEmpty()
                    && committed.tables().get(table.getKey()).lsn().isEmpty();
        }
        for (Map.Entry<Integer, Copy> table : broken.tables().entrySet()) {
            if (table.getValue().isBroken()) {
                committed = committed.with(table.getKey(), table.getValue());
            } else if (again) {
                committed = committed.with(table.getKey(), table.getValue().unfinished());
            }
        }
        sink.rollBack();
        sink.commit(committed);
        GapWatch.requireNone(committed, origins);
        return Halt.restarting(why);
    }
}
