package dev.shunt.security;

import dev.shunt.security.scram.ScramVerifier;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** A client that was let in. It may be kept for long, as its role is looked up each time that it is needed. */
public sealed interface Login {
    String name();

    /** That of the {@linkplain Users.Account account} that logged in. */
    long since();

    /** Empty once the user has been dropped, or has another password. */
    Optional<Users.Account> account();

    default Optional<Role> role() {
        return account().map(Users.Account::role);
    }

    /** Throws if there is none. */
    default Users.Account requireAccount() {
        return account().orElseThrow(this::ended);
    }

    private SqlException ended() {
        return new SqlException(
                SqlState.INVALID_AUTHORIZATION, "user \"" + name() + "\" has been dropped, or has a new password");
    }

    /** Throws unless this user may do {@code action}, which is named in the error. */
    default void require(Role needed, String action) {
        check(role(), needed, action);
    }

    private void check(Optional<Role> role, Role needed, String action) {
        Role held = role.orElseThrow(this::ended);
        if (!held.includes(needed)) {
            throw new SqlException(
                    SqlState.INSUFFICIENT_PRIVILEGE,
                    "permission denied: %s needs the role %s, and user \"%s\" has the role %s"
                            .formatted(action, needed.sqlName(), name(), held.sqlName()));
        }
    }

    /**
     * As {@link #require}, but never by what a node remembers from before an outage. A statement that was let in on that would
     * wait for the coordinator, and then run with rights that are long gone.
     */
    default void requireConfirmed(Role needed, String action, Duration patience) {
        require(needed, action);
    }

    /** As {@link #require}, but this node may have missed a change that another has not. */
    default void requireAmongNodes(Role needed, String action) {
        check(roleAmongNodes(), needed, action);
    }

    default Optional<Role> roleAmongNodes() {
        return role();
    }

    /** The founder, on a node that has no credentials and so listens only on loopback. */
    record Trusted() implements Login {
        @Override
        public String name() {
            return Users.FOUNDER;
        }

        @Override
        public long since() {
            return requireAccount().since();
        }

        @Override
        public Optional<Users.Account> account() {
            return Optional.of(Users.AT_FIRST.accounts().getFirst());
        }
    }

    /** One that knew an account's password. It lasts for as long as the account has that password. */
    final class Proved implements Login {
        /** How long a connection that is open can keep a role that has been taken away. */
        private static final Duration REVOCATION_DELAY = Duration.ofSeconds(1);

        /** The command line waits 4 s for an answer. */
        private static final Duration PATIENCE_BEFORE_REFUSING = Duration.ofSeconds(1);

        private final Users.Account proved;
        private final UserSource source;

        /** The one that was proved, and those that this very login has set since. */
        private final Set<Optional<ScramVerifier>> verifiers = ConcurrentHashMap.newKeySet();

        Proved(Users.Account proved, UserSource source) {
            this.proved = proved;
            this.source = source;
            verifiers.add(proved.verifier());
        }

        @Override
        public String name() {
            return proved.name();
        }

        @Override
        public long since() {
            return proved.since();
        }

        @Override
        public Optional<Users.Account> account() {
            return accountIn(source.noOlderThan(REVOCATION_DELAY));
        }

        @Override
        public Optional<Role> roleAmongNodes() {
            return accountIn(source.newestAmongNodes()).map(Users.Account::role);
        }

        private Optional<Users.Account> accountIn(Users users) {
            return users.find(name())
                    .filter(account -> account.since() == proved.since() && verifiers.contains(account.verifier()));
        }

        /** It refuses by what this node remembers only if no coordinator can be asked. */
        @Override
        public void require(Role needed, String action) {
            if (role().filter(held -> held.includes(needed)).isPresent()) {
                return;
            }
            try {
                source.confirm(REVOCATION_DELAY, PATIENCE_BEFORE_REFUSING);
            } catch (SqlException failure) {
                if (failure.state() != SqlState.CLUSTER_UNAVAILABLE) {
                    throw failure;
                }
            }
            Login.super.require(needed, action);
        }

        @Override
        public void requireConfirmed(Role needed, String action, Duration patience) {
            source.confirm(REVOCATION_DELAY, patience);
            require(needed, action);
        }

        /** Whoever changes their own password stays logged in. */
        public void changedPasswordTo(ScramVerifier verifier) {
            verifiers.add(Optional.of(verifier));
        }
    }
}
