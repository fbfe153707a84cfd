package dev.shunt.security;

import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import java.time.Duration;
import java.util.Optional;

/** A client that was let in. It may be kept for long, as its role is looked up each time that it is needed. */
public sealed interface Login {
    String name();

    /** Empty once the user has been dropped. */
    Optional<Role> role();

    /** Throws unless this user may do {@code action}, which is named in the error. */
    default void require(Role needed, String action) {
        Role held = role().orElseThrow(() ->
                new SqlException(SqlState.INVALID_AUTHORIZATION, "user \"" + name() + "\" has been dropped"));
        if (!held.includes(needed)) {
            throw new SqlException(
                    SqlState.INSUFFICIENT_PRIVILEGE,
                    "permission denied: %s needs the role %s, and user \"%s\" has the role %s"
                            .formatted(action, needed.sqlName(), name(), held.sqlName()));
        }
    }

    /** The founder, on a node that has no credentials and so listens only on loopback. */
    record Trusted() implements Login {
        @Override
        public String name() {
            return Users.FOUNDER;
        }

        @Override
        public Optional<Role> role() {
            return Optional.of(Role.ADMIN);
        }
    }

    /** One that knew the password of the account created in version {@code since}. */
    record Proved(String name, long since, UserSource source) implements Login {
        /** How long a connection that is open can keep a role that has been taken away. */
        private static final Duration REVOCATION_DELAY = Duration.ofSeconds(1);

        @Override
        public Optional<Role> role() {
            return source.noOlderThan(REVOCATION_DELAY)
                    .find(name)
                    .filter(account -> account.since() == since)
                    .map(Users.Account::role);
        }
    }
}
