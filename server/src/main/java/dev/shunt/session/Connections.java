package dev.shunt.session;

import dev.shunt.security.Login;
import dev.shunt.security.Role;
import dev.shunt.session.transaction.Cancellation;
import dev.shunt.system.SessionState;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;

/** The open connections of one node, as their clients may see and cancel each other's. Safe from any thread. */
final class Connections {
    private static final String HIDDEN = "<insufficient privilege>";

    private final AtomicInteger lastProcessId = new AtomicInteger();
    private final Map<Integer, Connection> open = new ConcurrentSkipListMap<>();

    Connection open(Login login, Settings settings, Cancellation cancellation) {
        var connection = new Connection(lastProcessId.incrementAndGet(), login, settings, cancellation);
        open.put(connection.processId, connection);
        return connection;
    }

    /** All but its activity is for its own thread. */
    final class Connection implements SessionState, AutoCloseable {
        private final int processId;
        private final Login login;
        private final Settings settings;
        private final Cancellation cancellation;
        private final Activity activity = new Activity();

        private Connection(int processId, Login login, Settings settings, Cancellation cancellation) {
            this.processId = processId;
            this.login = login;
            this.settings = settings;
            this.cancellation = cancellation;
        }

        int processId() {
            return processId;
        }

        Activity activity() {
            return activity;
        }

        @Override
        public List<Parameter> settings() {
            return Stream.of(Setting.values())
                    .map(setting -> new Parameter(setting.sqlName(), settings.get(setting), settings.initial(setting)))
                    .toList();
        }

        @Override
        public void set(String name, Optional<String> value, boolean untilTransactionEnds) {
            settings.set(name, value, untilTransactionEnds);
        }

        @Override
        public List<Backend> backends() {
            return open.values().stream().map(this::describe).toList();
        }

        @Override
        public boolean cancel(long otherId) {
            Optional<Connection> other = open.values().stream()
                    .filter(each -> each.processId == otherId)
                    .findAny();
            other.ifPresent(target -> {
                if (!isOwn(target)) {
                    login.require(Role.ADMIN, "cancelling another user's statement");
                }
                target.cancellation.request();
            });
            return other.isPresent();
        }

        @Override
        public void close() {
            open.remove(processId);
        }

        /** Not if it is a dropped user's who had the same name. */
        private boolean isOwn(Connection other) {
            return other.login.name().equals(login.name()) && other.login.since() == login.since();
        }

        private Backend describe(Connection other) {
            Activity.State state = other.activity.state();
            boolean visible = isOwn(other) || login.role().equals(Optional.of(Role.ADMIN));
            String waiting = switch (state.status()) {
                case IDLE -> "idle";
                case IN_TRANSACTION -> "idle in transaction";
                case FAILED -> "idle in transaction (aborted)";
            };
            return new Backend(
                    other.processId,
                    other.processId == processId,
                    other.login.name(),
                    state.application(),
                    other.activity.connectedAt(),
                    state.queryStart(),
                    state.since(),
                    state.active() ? "active" : waiting,
                    visible ? state.query() : HIDDEN);
        }
    }
}
