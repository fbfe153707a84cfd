package dev.shunt.security;

import dev.shunt.security.scram.ScramVerifier;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Optional;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides who is let in to one node. Its methods may block for a moment, and throw as {@link UserSource} does. */
public final class Logins {
    private static final Logger LOG = LoggerFactory.getLogger(Logins.class);

    private final LoginThrottle throttle = new LoginThrottle(InstantSource.system());
    private final UserSource source;
    private final Optional<ScramVerifier> firstPassword;

    /** {@code firstPassword} is the founder's. A node without one lets the founder in unasked. */
    public Logins(UserSource source, Optional<ScramVerifier> firstPassword) {
        this.source = source;
        this.firstPassword = firstPassword;
    }

    /** Present if this user needs no password here. */
    public Optional<Login> trusted(String name) {
        return firstPassword.isEmpty() && name.equals(Users.FOUNDER)
                ? Optional.of(new Login.Trusted())
                : Optional.empty();
    }

    /** Whether there is no such user, and no need to hide that, as the founder is let in unasked. */
    public boolean isKnownToBeMissing(String name) {
        return firstPassword.isEmpty() && account(name).isEmpty();
    }

    /** A stranger is put to the same {@code test} against a decoy, so that nobody can find out which users there are. Throws if too many logins from {@code origin}, an address without a port, have failed. */
    public Optional<Login> check(String name, Predicate<ScramVerifier> test, String origin) {
        throttle.admit(origin, name);
        Optional<Users.Account> account = account(name);
        ScramVerifier verifier = account.flatMap(known -> known.verifier().or(() -> firstPassword))
                .orElseGet(() -> ScramVerifier.decoy(name, firstPassword));
        boolean proved = test.test(verifier) && account.isPresent();
        throttle.record(origin, name, proved);
        if (proved) {
            return Optional.of(new Login.Proved(account.get(), source));
        }
        // An unknown name is left out, as it is often a password typed in the wrong place.
        LOG.warn("refused a login from {} as {}", origin, account.isPresent() ? name : "an unknown user");
        return Optional.empty();
    }

    private Optional<Users.Account> account(String name) {
        return source.noOlderThan(Duration.ZERO).find(name);
    }
}
