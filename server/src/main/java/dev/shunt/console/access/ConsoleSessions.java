package dev.shunt.console.access;

import dev.shunt.console.http.HttpRefusal;
import dev.shunt.console.http.Request;
import dev.shunt.console.http.Status;
import dev.shunt.security.Login;
import dev.shunt.security.Logins;
import dev.shunt.security.Users;
import dev.shunt.security.scram.ScramVerifier;
import java.nio.charset.StandardCharsets;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Base64;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.Semaphore;

/**
 * Finds the user of a request. A page logs in once and then sends a token; a script sends its password each time.
 *
 * <p>The token is not a cookie. A browser would send a cookie unasked, and to every port of the same machine.
 */
public final class ConsoleSessions {
    static final Duration LIFETIME = Duration.ofHours(12);
    static final int MOST_PER_USER = 32;

    private static final int TOKEN_BYTES = 32;

    private record Session(Login login, Instant end) {}

    private final Logins logins;
    private final InstantSource clock;
    private final SecureRandom random = new SecureRandom();
    private final SequencedMap<String, Session> byToken = new LinkedHashMap<>();

    /** Hashing a password is slow on purpose, and whoever is guessing must not get more than one core for it. */
    private final Semaphore hashing = new Semaphore(1, true);

    public ConsoleSessions(Logins logins, InstantSource clock) {
        this.logins = logins;
        this.clock = clock;
    }

    /** Gives the token. */
    public String open(String user, String password, String client) {
        Login login = check(user, password, client);
        var bytes = new byte[TOKEN_BYTES];
        random.nextBytes(bytes);
        String token = HexFormat.of().formatHex(bytes);
        remember(token, login);
        return token;
    }

    public synchronized void close(Request request) {
        credential(request, "Bearer").ifPresent(byToken::remove);
    }

    public Login userOf(Request request) {
        return credential(request, "Basic")
                .map(encoded -> checkBasic(encoded, request.client()))
                .or(() -> credential(request, "Bearer").flatMap(this::find))
                .or(() -> logins.trusted(Users.FOUNDER))
                .orElseThrow(() -> new HttpRefusal(Status.UNAUTHORIZED, "Log in first."));
    }

    private synchronized void remember(String token, Login login) {
        byToken.values().removeIf(this::hasEnded);
        List<String> own = byToken.entrySet().stream()
                .filter(session -> session.getValue().login.name().equals(login.name()))
                .map(Map.Entry::getKey)
                .toList();
        if (own.size() >= MOST_PER_USER) {
            byToken.remove(own.getFirst());
        }
        byToken.put(token, new Session(login, clock.instant().plus(LIFETIME)));
    }

    private synchronized Optional<Login> find(String token) {
        return Optional.ofNullable(byToken.get(token))
                .filter(session -> !hasEnded(session))
                .map(Session::login);
    }

    private boolean hasEnded(Session session) {
        return !clock.instant().isBefore(session.end);
    }

    private Login checkBasic(String encoded, String client) {
        String[] pair;
        try {
            pair = new String(Base64.getDecoder().decode(encoded), StandardCharsets.UTF_8).split(":", 2);
        } catch (IllegalArgumentException _) {
            throw wrongPassword();
        }
        if (pair.length < 2) {
            throw wrongPassword();
        }
        return check(pair[0], pair[1], client);
    }

    private Login check(String user, String password, String client) {
        return logins.trusted(user)
                .or(() -> logins.check(user, verifier -> matches(verifier, password), client))
                .orElseThrow(ConsoleSessions::wrongPassword);
    }

    private boolean matches(ScramVerifier verifier, String password) {
        hashing.acquireUninterruptibly();
        try {
            return verifier.matches(password);
        } finally {
            hashing.release();
        }
    }

    private static Optional<String> credential(Request request, String scheme) {
        return request.header("authorization")
                .filter(value -> value.regionMatches(true, 0, scheme + " ", 0, scheme.length() + 1))
                .map(value -> value.substring(scheme.length()).strip());
    }

    private static HttpRefusal wrongPassword() {
        return new HttpRefusal(Status.UNAUTHORIZED, "The user or the password is wrong.");
    }
}
