package dev.shunt.security;

import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.SequencedMap;

/**
 * Slows down the guessing of passwords. Failures count against an address and a user together, so that nobody can lock
 * out a user who comes from elsewhere, and more leniently against the address alone, for those who try many names.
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

    LoginThrottle(InstantSource clock) {
        this.clock = clock;
    }

    /** Throws if this client has to wait. */
    synchronized void admit(String address, String user) {
        Instant now = clock.instant();
        for (Key key : keys(address, user)) {
            Allowance allowance = key.allowance();
            Instant open = forgivenAt.getOrDefault(key, now).minus(allowance.interval.multipliedBy(allowance.free - 1));
            if (open.isAfter(now)) {
                throw new SqlException(
                        SqlState.INVALID_AUTHORIZATION,
                        "too many failed logins; try again in %d s"
                                .formatted(Duration.between(now, open).toSeconds() + 1));
            }
        }
    }

    /** Throws as {@link #admit} does, whatever the outcome, so that guesses made side by side gain nothing. */
    synchronized void record(String address, String user, boolean proved) {
        admit(address, user);
        if (proved) {
            return;
        }
        Instant now = clock.instant();
        for (Key key : keys(address, user)) {
            Instant earlier = Objects.requireNonNullElse(forgivenAt.remove(key), now);
            forgivenAt.put(key, Collections.max(List.of(earlier, now)).plus(key.allowance().interval));
            if (forgivenAt.size() > MOST_REMEMBERED) {
                forgivenAt.pollFirstEntry();
            }
        }
    }

    private static List<Key> keys(String address, String user) {
        return List.of(new Key(address, OptionalInt.of(user.hashCode())), new Key(address, OptionalInt.empty()));
    }
}
