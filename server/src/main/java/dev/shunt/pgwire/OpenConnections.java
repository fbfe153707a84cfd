package dev.shunt.pgwire;

import dev.shunt.pgwire.message.FatalException;
import dev.shunt.session.Session;
import dev.shunt.value.SqlState;
import java.io.IOException;
import java.net.Socket;
import java.security.SecureRandom;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The open connections: it limits their number, and finds the one that a cancel request means. */
final class OpenConnections {
    /** What a client must quote to cancel its statement. */
    record CancelKey(int process, int secret) {}

    private record Member(CancelKey key, Session session) {}

    private final int maxSessions;
    private final SecureRandom random = new SecureRandom();
    private final Set<Socket> sockets = new LinkedHashSet<>();
    private final Map<Socket, Member> members = new HashMap<>();
    private int lastProcess;
    private boolean closed;

    OpenConnections(int maxSessions) {
        this.maxSessions = maxSessions;
    }

    /**
     * Takes more sockets than sessions, so that a full server can still say so, and still hears cancel requests. Beyond
     * that the oldest that has not logged in makes way, or strangers could keep everyone out by saying nothing.
     */
    synchronized boolean arrive(Socket socket) {
        if (sockets.size() >= 2 * maxSessions) {
            sockets.stream()
                    .filter(other -> !members.containsKey(other))
                    .findFirst()
                    .ifPresent(this::expel);
        }
        return !closed && sockets.add(socket);
    }

    synchronized void expel(Socket socket) {
        sockets.remove(socket);
        try {
            socket.close();
        } catch (IOException _) {
            // It is unusable either way.
        }
    }

    synchronized CancelKey admit(Socket socket, Session session) {
        if (members.size() >= maxSessions) {
            throw new FatalException(
                    SqlState.TOO_MANY_CONNECTIONS,
                    "this node already has " + maxSessions + " connections; try another node");
        }
        var key = new CancelKey(++lastProcess, random.nextInt());
        members.put(socket, new Member(key, session));
        return key;
    }

    synchronized void leave(Socket socket) {
        sockets.remove(socket);
        members.remove(socket);
    }

    synchronized void cancel(CancelKey key) {
        members.values().stream()
                .filter(member -> member.key().equals(key))
                .forEach(member -> member.session().cancel());
    }

    synchronized void close() {
        closed = true;
        members.values().forEach(member -> member.session().cancel());
        List.copyOf(sockets).forEach(this::expel);
    }
}
