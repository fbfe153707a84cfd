package dev.shunt.pgwire;

import dev.shunt.pgwire.message.FatalException;
import dev.shunt.security.Login;
import dev.shunt.security.Role;
import dev.shunt.session.Activity;
import dev.shunt.session.Session;
import dev.shunt.value.SqlState;
import java.io.IOException;
import java.net.Socket;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;

/** The open connections: it limits their number, and finds the one that a cancel request means. */
final class OpenConnections {
    /** What a client must quote to cancel its statement. */
    record CancelKey(int process, int secret) {}

    /** Places beyond the limit, so that no number of other connections can lock an administrator out. */
    private static final int RESERVED_PLACES = 8;

    /** Most statements are over before anyone looks whether their client is still there. */
    private static final Duration UNWATCHED = Duration.ofSeconds(1);

    /** How long a cancelled statement waits for its client to read on, and so to hear of that. */
    private static final Duration BLOCKED_WHILE_CANCELLED = Duration.ofSeconds(3);

    /** As long as a client may be silent in a transaction. */
    private static final Duration BLOCKED_AT_MOST = Duration.ofMinutes(10);

    private record Member(CancelKey key, Socket socket, Line line, Session session, boolean reserved) {}

    private final int maxSessions;
    private final SecureRandom random = new SecureRandom();
    private final Set<Socket> sockets = new LinkedHashSet<>();
    private final Map<Socket, Member> members = new HashMap<>();

    private boolean closed;

    OpenConnections(int maxSessions) {
        this.maxSessions = maxSessions;
    }

    /**
     * Takes more sockets than sessions, so that a full server can still say so, and still hears cancel requests. Beyond
     * that the oldest that has not logged in makes way, or strangers could keep everyone out by saying nothing.
     */
    synchronized boolean arrive(Socket socket) {
        if (sockets.size() >= maxSessions + Math.max(maxSessions, members.size())) {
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

    CancelKey admit(Socket socket, Line line, Session session) {
        // Without credentials every client is the founder, so only the command line stands out.
        boolean administers = session.login() instanceof Login.Trusted
                ? session.settings().isCommandLine()
                : session.login().role().equals(Optional.of(Role.ADMIN));
        return admit(socket, line, session, administers);
    }

    private synchronized CancelKey admit(Socket socket, Line line, Session session, boolean administers) {
        boolean full =
                members.values().stream().filter(member -> !member.reserved).count() >= maxSessions;
        if (full && !(administers && makeReservedPlace())) {
            throw new FatalException(
                    SqlState.TOO_MANY_CONNECTIONS,
                    "this node already has " + maxSessions + " connections; try another node");
        }
        var key = new CancelKey(session.processId(), random.nextInt());
        members.put(socket, new Member(key, socket, line, session, full));
        return key;
    }

    /** If all are taken, the one that has been idle for longest makes way. */
    private boolean makeReservedPlace() {
        List<Socket> taken = members.keySet().stream()
                .filter(socket -> members.get(socket).reserved)
                .toList();
        if (taken.size() < RESERVED_PLACES) {
            return true;
        }
        Function<Socket, Activity.State> state =
                socket -> members.get(socket).session.activity().state();
        Optional<Socket> idlest = taken.stream()
                .filter(socket -> !state.apply(socket).active())
                .min(Comparator.comparing(state.andThen(Activity.State::since)));
        idlest.ifPresent(socket -> {
            members.remove(socket);
            expel(socket);
        });
        return idlest.isPresent();
    }

    /** Cancels the statements of clients that have gone. A thread that is working for one would not notice. */
    void cancelAbandoned() {
        Instant longAgo = Instant.now().minus(UNWATCHED);
        for (Member member : currentMembers()) {
            Activity.State state = member.session.activity().state();
            Duration patience = member.session.isCancelled() ? BLOCKED_WHILE_CANCELLED : BLOCKED_AT_MOST;
            if (member.line.backend().blockedFor().compareTo(patience) > 0) {
                // Nothing else ends a write to a socket, and the statement holds memory that others need.
                expel(member.socket);
            } else if (state.active() && state.since().isBefore(longAgo) && member.line.isHungUp()) {
                member.session.cancel();
            }
        }
    }

    private synchronized List<Member> currentMembers() {
        return List.copyOf(members.values());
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
