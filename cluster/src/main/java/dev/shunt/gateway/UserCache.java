package dev.shunt.gateway;

import dev.shunt.protocol.ToCoordinator;
import dev.shunt.security.UserSource;
import dev.shunt.security.Users;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;

/**
 * The users as this node last heard of them. It falls back on those while no coordinator answers, so that a failover
 * keeps nobody from logging in. Whatever reads or changes anything must {@link #confirm} them first.
 */
final class UserCache implements UserSource {
    /** Below the time that the command line allows for a login. */
    private static final Duration PATIENCE = Duration.ofSeconds(1);

    private record Heard(Users users, long askedAtNanos, long heardAtNanos) {
        Heard(Users users, long askedAtNanos) {
            this(users, askedAtNanos, System.nanoTime());
        }

        /** Only answers that crossed go by their versions, as a vouch can take the version back. */
        boolean isNewerThan(Heard other) {
            return heardAtNanos - other.askedAtNanos > 0 && users.version() > other.users.version();
        }
    }

    private final CoordinatorLink coordinator;
    private final AtomicReference<Optional<Heard>> newest = new AtomicReference<>(Optional.empty());

    UserCache(CoordinatorLink coordinator) {
        this.coordinator = coordinator;
    }

    @Override
    public Users noOlderThan(Duration age) {
        long now = System.nanoTime();
        if (isOlderThan(age)) {
            coordinator
                    .attempt(ToCoordinator.USERS, null)
                    .ifPresent(call -> call.thenAccept(users -> hear(new Heard(users, now)))
                            .completeOnTimeout(null, PATIENCE.toMillis(), TimeUnit.MILLISECONDS)
                            .exceptionally(_ -> null)
                            .join());
        }
        return newest.get()
                .orElseThrow(() -> new SqlException(
                        SqlState.CLUSTER_UNAVAILABLE,
                        "the cluster is unavailable: this node has yet to hear from a coordinator who the users are"))
                .users;
    }

    @Override
    public void confirm(Duration age, Duration patience) {
        if (isOlderThan(age)) {
            var _ = fetch(patience);
        }
    }

    /** As they were at some moment during this call. */
    Users fetch(Duration patience) {
        long now = System.nanoTime();
        Users users = coordinator.ask(ToCoordinator.USERS, null, patience);
        hear(new Heard(users, now));
        return users;
    }

    private boolean isOlderThan(Duration age) {
        return newest.get()
                .filter(known -> System.nanoTime() - known.askedAtNanos < age.toNanos())
                .isEmpty();
    }

    private void hear(Heard heard) {
        newest.updateAndGet(
                known -> known.filter(earlier -> earlier.isNewerThan(heard)).or(() -> Optional.of(heard)));
    }
}
