package dev.shunt.pgwire;

import dev.shunt.database.Database;
import dev.shunt.memory.ClientShare;
import dev.shunt.memory.MemoryPool;
import dev.shunt.memory.Quota;
import dev.shunt.pgwire.message.FatalException;
import dev.shunt.pgwire.message.MessageMemory;
import dev.shunt.security.Logins;
import dev.shunt.security.tls.Credentials;
import dev.shunt.session.Sessions;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import java.io.IOException;
import java.net.Socket;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** Takes each socket through its handshake and its conversation, and tells the client if either has to end. */
final class Reception {
    /** For the whole handshake, so that sending a byte now and then does not keep a place. */
    private static final Duration HANDSHAKE_LIMIT = Duration.ofSeconds(30);

    /** Its buffers, those of TLS, its session, and the few kilobytes that each of its accounts has free. */
    private static final long CONNECTION_BYTES = 96 << 10;

    private static final long HANDSHAKE_BYTES = 48 << 10;
    private static final MemoryPool POOL = MemoryPool.OF_PROCESS;
    /** Strangers could keep everyone out if this were refused. {@link OpenConnections} limits their number. */
    private static final AtomicLong HELD_BY_HANDSHAKES = new AtomicLong();

    static {
        POOL.count(HELD_BY_HANDSHAKES::get);
    }

    private static final Duration MEMORY_PATIENCE = Duration.ofSeconds(30);

    private final Sessions sessions;
    private final Logins logins;
    private final Optional<Credentials> credentials;
    private final OpenConnections roster;
    private final MessageMemory memory = new MessageMemory(POOL, MEMORY_PATIENCE);

    Reception(Database database, Logins logins, Optional<Credentials> credentials, OpenConnections roster) {
        this.sessions = new Sessions(database);
        this.logins = logins;
        this.credentials = credentials;
        this.roster = roster;
    }

    void serve(Socket socket) throws IOException {
        try (var line = new Line(socket, memory)) {
            try {
                Optional<Handshake.Guest> guest = greet(socket, line);
                if (guest.isPresent()) {
                    converse(socket, line, guest.get());
                }
            } catch (FatalException e) {
                new Replies(line.backend()).fatal(e.state(), e.getMessage());
            } catch (SqlException e) {
                new Replies(line.backend()).fatal(e.state(), e.getMessage());
            }
        }
    }

    private void converse(Socket socket, Line line, Handshake.Guest guest) {
        Quota buffers = POOL.quota(ClientShare.CONNECTIONS);
        if (!buffers.tryTake(CONNECTION_BYTES)) {
            throw new FatalException(
                    SqlState.TOO_MANY_CONNECTIONS,
                    "this node has no memory for another connection; try another node, or give it more --memory");
        }
        try {
            new ClientConnection(line, POOL).serve(sessions, guest, session -> roster.admit(socket, line, session));
        } finally {
            buffers.giveBack(CONNECTION_BYTES);
        }
    }

    private Optional<Handshake.Guest> greet(Socket socket, Line line) throws IOException {
        var greeted = new CompletableFuture<Void>();
        var _ = greeted.orTimeout(HANDSHAKE_LIMIT.toMillis(), TimeUnit.MILLISECONDS)
                .exceptionally(_ -> {
                    roster.expel(socket);
                    return null;
                });
        HELD_BY_HANDSHAKES.addAndGet(HANDSHAKE_BYTES);
        try {
            return new Handshake(line, logins, credentials).perform(roster);
        } finally {
            HELD_BY_HANDSHAKES.addAndGet(-HANDSHAKE_BYTES);
            greeted.complete(null);
        }
    }
}
