package dev.shunt.pgwire;

import dev.shunt.database.Database;
import dev.shunt.pgwire.message.FatalException;
import dev.shunt.pgwire.message.MessageMemory;
import dev.shunt.security.Logins;
import dev.shunt.security.tls.Credentials;
import dev.shunt.session.Sessions;
import dev.shunt.value.SqlException;
import java.io.IOException;
import java.net.Socket;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Takes each socket through its handshake and its conversation, and tells the client if either has to end. */
final class Reception {
    /** For the whole handshake, so that sending a byte now and then does not keep a place. */
    private static final Duration HANDSHAKE_LIMIT = Duration.ofSeconds(30);

    private static final int MESSAGE_HEAP_SHARE_DIVISOR = 8;
    private static final Duration MEMORY_PATIENCE = Duration.ofSeconds(30);

    private final Sessions sessions;
    private final Logins logins;
    private final Optional<Credentials> credentials;
    private final OpenConnections roster;
    private final MessageMemory memory =
            new MessageMemory(Runtime.getRuntime().maxMemory() / MESSAGE_HEAP_SHARE_DIVISOR, MEMORY_PATIENCE);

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
                    new ClientConnection(line)
                            .serve(sessions, guest.get(), session -> roster.admit(socket, line, session));
                }
            } catch (FatalException e) {
                new Replies(line.backend()).fatal(e.state(), e.getMessage());
            } catch (SqlException e) {
                new Replies(line.backend()).fatal(e.state(), e.getMessage());
            }
        }
    }

    private Optional<Handshake.Guest> greet(Socket socket, Line line) throws IOException {
        var greeted = new CompletableFuture<Void>();
        var _ = greeted.orTimeout(HANDSHAKE_LIMIT.toMillis(), TimeUnit.MILLISECONDS)
                .exceptionally(_ -> {
                    roster.expel(socket);
                    return null;
                });
        try {
            return new Handshake(line, logins, credentials).perform(roster);
        } finally {
            greeted.complete(null);
        }
    }
}
