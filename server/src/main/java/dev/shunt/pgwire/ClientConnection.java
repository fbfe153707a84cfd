package dev.shunt.pgwire;

import dev.shunt.memory.MemoryPool;
import dev.shunt.pgwire.format.Formats;
import dev.shunt.pgwire.message.Backend;
import dev.shunt.pgwire.message.FatalException;
import dev.shunt.pgwire.message.Frontend;
import dev.shunt.pgwire.message.FrontendMessage;
import dev.shunt.pgwire.message.MessageMemory;
import dev.shunt.session.Arguments;
import dev.shunt.session.Client;
import dev.shunt.session.Prepared;
import dev.shunt.session.Result;
import dev.shunt.session.Session;
import dev.shunt.session.Sessions;
import dev.shunt.value.RowCursor;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import dev.shunt.value.Type;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One connection after its handshake: each message in turn, until the client leaves. */
final class ClientConnection implements Client {
    private static final Logger LOG = LoggerFactory.getLogger(ClientConnection.class);

    private final Line line;
    private final Frontend frontend;
    private final Backend backend;
    private final Replies replies;
    private final StatementMemory memory;
    private final PreparedStatements statements;
    private long warningsSent;

    ClientConnection(Line line, MemoryPool pool) {
        this.memory = new StatementMemory(pool);
        this.statements = new PreparedStatements(memory);
        this.line = line;
        this.frontend = line.frontend();
        this.backend = line.backend();
        this.replies = new Replies(backend);
    }

    void serve(Sessions sessions, Handshake.Guest guest, Function<Session, OpenConnections.CancelKey> admission) {
        try (memory;
                Session session = sessions.open(this, guest.login(), guest.settings())) {
            replies.welcome(session, admission.apply(session));
            frontend.room().assignTo(new RoomHolder(session));
            converse(session);
        }
    }

    @Override
    public void warn(SqlState state, String message) {
        warningsSent++;
        replies.warning(state, message);
    }

    @Override
    public void flush() {
        backend.flush();
    }

    @Override
    public boolean hasGone() {
        return line.isHungUp();
    }

    @Override
    public boolean tryBorrow(long bytes) {
        return frontend.room().tryBorrow(bytes);
    }

    @Override
    public long timesTold() {
        return warningsSent + backend.flushes();
    }

    @Override
    public InputStream requestCopyData(int columnCount) {
        replies.copyResponse('G', columnCount, false);
        backend.flush();
        return new CopyData(frontend);
    }

    @Override
    public RowCursor requestBinaryRows(List<Type> types) {
        replies.copyResponse('G', types.size(), true);
        backend.flush();
        return new BinaryCopyRows(new CopyData(frontend), types);
    }

    @Override
    public void deallocate(Optional<String> name) {
        statements.deallocate(name);
    }

    private record RoomHolder(Session session) implements MessageMemory.Holder {
        @Override
        public boolean isOverdrawn() {
            return session.isOverdrawn();
        }

        @Override
        public void awaitInterruptibly(Runnable wait) {
            session.awaitInterruptibly(wait);
        }
    }

    private void converse(Session session) {
        var extended = new ExtendedProtocol(session, statements, memory, backend, replies);

        // After an error in the extended protocol, the rest of the batch is ignored.
        boolean skippingToSync = false;
        boolean betweenBatches = true;
        boolean clientMayHaveWaited = true;
        for (FrontendMessage next = next(session, true, true);
                next.type() != 'X';
                next = next(session, betweenBatches, clientMayHaveWaited)) {
            FrontendMessage message = next;
            betweenBatches = message.type() == 'S' || (message.type() == 'Q' && !skippingToSync);
            clientMayHaveWaited = betweenBatches || message.type() == 'H';
            if (betweenBatches) {
                skippingToSync = false;
                attempt(
                        session,
                        message.type() == 'S'
                                ? session::endBatch
                                : () -> simpleQuery(session, extended, message.readString()));
                memory.messageEnded(extended.keptBytes() + session.keptBytes());
                statements.batchEnded();
                replies.ready(session);
            } else if (!skippingToSync) {
                skippingToSync = !attempt(session, () -> handle(session, extended, message));
                memory.messageEnded(extended.keptBytes() + session.keptBytes());
            }
            message.discard();
        }
    }

    /** Only a client that holds nothing, not even part of a batch or of a message, may be silent for ever. */
    private FrontendMessage next(Session session, boolean betweenBatches, boolean clientMayHaveWaited) {
        Duration limit = session.settings().idleTransactionLimit();
        if (clientMayHaveWaited) {
            frontend.release();
            frontend.allowSilence(betweenBatches && session.status() == Session.Status.IDLE ? Duration.ZERO : limit);
            var _ = frontend.peekType();
            // A later request is meant for this message, which may have to wait for memory.
            session.forgetCancel();
        }
        frontend.allowSilence(limit);
        return frontend.read();
    }

    private void handle(Session session, ExtendedProtocol extended, FrontendMessage message) {
        switch (message.type()) {
            case 'P' -> extended.parse(message);
            case 'B' -> extended.bind(message);
            case 'D' -> extended.describe(message);
            // No client can wait for a reply before it has sent Sync or Flush, so looking ahead cannot hang.
            case 'E' -> extended.execute(message, frontend.peekType() == 'S');
            case 'C' -> extended.close(message);
            case 'H' -> {
                session.countDeletions();
                backend.flush();
            }
            case 'd', 'c', 'f' -> LOG.trace("Dropping the rest of a COPY that has failed");
            default ->
                throw new FatalException(
                        SqlState.PROTOCOL_VIOLATION, "invalid frontend message type " + (int) message.type());
        }
        countIfRepliesWait(session);
    }

    private void countIfRepliesWait(Session session) {
        if (backend.isFull()) {
            session.countDeletions();
        }
    }

    private void simpleQuery(Session session, ExtendedProtocol extended, String script) {
        session.countDeletions();
        extended.closeUnnamed();
        var waiting = new ArrayDeque<>(Prepared.parse(script, List.of(), memory::reserve, session::makeRoomToBind));
        // The first is parsed before anything has run in any case.
        waiting.stream().skip(1).forEach(session::checkSyntax);
        while (!waiting.isEmpty()) {
            Result result = session.execute(waiting.remove(), Arguments.none(), waiting.isEmpty());
            if (result instanceof Result.Rows rows) {
                replies.rowDescription(rows.fields(), Formats.TEXT);
            }
            Runnable completion =
                    replies.content(result, Formats.TEXT, session.settings().timeZone());
            if (waiting.isEmpty()) {
                // The last tag tells the client that all went well, so it must follow the commit.
                session.endBatch();
            }
            completion.run();
            countIfRepliesWait(session);
        }
    }

    /** False if the work failed, which the session and the client have then been told. */
    private boolean attempt(Session session, Runnable work) {
        Optional<SqlException> error = failureOf(session, work);
        if (error.isPresent() && session.hasUncountedDeletions()) {
            // The client hears of earlier DELETEs first. If they fail only for this error, it is theirs.
            Optional<SqlException> earlier = failureOf(session, session::countDeletions)
                    .filter(own -> own.state() != SqlState.IN_FAILED_TRANSACTION);
            error = earlier.isPresent() ? earlier : error;
        }
        error.map(session::fail).ifPresent(replies::error);
        return error.isEmpty();
    }

    private static Optional<SqlException> failureOf(Session session, Runnable work) {
        try {
            session.supervise(work);
            return Optional.empty();
        } catch (SqlException e) {
            return Optional.of(e);
        } catch (FatalException | UncheckedIOException e) {
            throw e;
        } catch (StackOverflowError _) {
            return Optional.of(new SqlException(SqlState.LIMIT_EXCEEDED, "the statement is nested too deeply"));
        } catch (RuntimeException e) {
            LOG.error("A statement failed unexpectedly", e);
            return Optional.of(new SqlException(SqlState.INTERNAL_ERROR, "internal error: " + e));
        }
    }
}
