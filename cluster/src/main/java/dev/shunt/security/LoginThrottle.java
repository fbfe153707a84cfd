package dev.shunt.security;

import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.SequencedMap;
import java.util.stream.Stream;

/**
 * Slows down the guessing of passwords. Failures count against an address and a user together, so that nobody can lock
 * out a user who comes from elsewhere, and more leniently against the address alone, for those who try many names. The latter spares a user who
 * has logged in from that address before, as all clients behind a proxy share one.
 */
final class LoginThrottle {
    private static final Allowance FOR_ONE_USER = new Allowance(10, Duration.ofSeconds(5));
    private static final Allowance FOR_ALL_USERS = new Allowance(100, Duration.ofSeconds(1));
    private static final int MOST_REMEMBERED = 10_000;

    /** So many failures are free, and after them one for each interval. */
    private record Allowance(int free, Duration interval) {}

    /** The name is hashed, as it may be long, or a password typed in the wrong place. */
    private record Key(String address, OptionalInt user) {
        Allowance allowance() {
            return user.isPresent() ? FOR_ONE_USER : FOR_ALL_USERS;
        }
    }

    private final InstantSource clock;

    /** When all of a key's failures will have been forgiven. The key that failed longest ago comes first. */
    private final SequencedMap<Key, Instant> forgivenAt = new LinkedHashMap<>();

    /** The same for those that have logged in, which no flood of other names can push out. */
    private final SequencedMap<Key, Instant> regulars = new LinkedHashMap<>();

    /** The same for names that a waiting address has tried. They come at any rate, and must push out nothing else. */
    private final SequencedMap<Key, Instant> triedWhileRefused = new LinkedHashMap<>();

    LoginThrottle(InstantSource clock) {
        this.clock = clock;
    }

    /** Throws if this user has to wait at this address. The address's own limit is left for later, or this would tell who has logged in from there. */
    synchronized void admit(String address, String user) {
        refusalOf(new Key(address, OptionalInt.of(user.hashCode()))).ifPresent(refusal -> {
            throw refusal;
        });
    }

    /** Throws if the client has to wait, whatever the outcome, so that guesses made side by side gain nothing. */
    synchronized void record(String address, String user, boolean proved) {
        var ofUser = new Key(address, OptionalInt.of(user.hashCode()));
        var ofAddress = new Key(address, OptionalInt.empty());
        admit(address, user);
        Optional<SqlException> refusal = refusalOf(ofAddress);
        if (proved && (refusal.isEmpty() || regulars.containsKey(ofUser))) {
            remember(regulars, ofUser, whenForgiven(ofUser));
            return;
        }
        // Also for a right password that is refused, which could otherwise be told from a wrong one.
        countFailure(ofUser, refusal.isPresent() ? triedWhileRefused : forgivenAt);
        if (refusal.isPresent()) {
            throw refusal.get();
        }
        countFailure(ofAddress, forgivenAt);
    }

    private Optional<SqlException> refusalOf(Key key) {
        Instant now = clock.instant();
        Allowance allowance = key.allowance();
        Instant open = whenForgiven(key).minus(allowance.interval.multipliedBy(allowance.free - 1));
        return !open.isAfter(now)
                ? Optional.empty()
                : Optional.of(new SqlException(
                        SqlState.INVALID_AUTHORIZATION,
                        "too many failed logins; try again in %d s"
                                .formatted(Duration.between(now, open).toSeconds() + 1)));
    }

    private void countFailure(Key key, SequencedMap<Key, Instant> tableIfNew) {
        Instant from = Collections.max(List.of(whenForgiven(key), clock.instant()));
        remember(tableOf(key).orElse(tableIfNew), key, from.plus(key.allowance().interval));
    }

    private Instant whenForgiven(Key key) {
        return tableOf(key).orElse(triedWhileRefused).getOrDefault(key, Instant.EPOCH);
    }

    private Optional<SequencedMap<Key, Instant>> tableOf(Key key) {
        return Stream.of(regulars, forgivenAt)
                .filter(table -> table.containsKey(key))
                .findFirst();
    }

    private static void remember(SequencedMap<Key, Instant> table, Key key, Instant forgiven) {
        table.putLast(key, forgiven);
        if (table.size() > MOST_REMEMBERED) {
            table.pollFirstEntry();
        }
    }
}
