package dev.shunt.protocol;

import dev.shunt.value.Since;
import java.time.Duration;

/**
 * Leave to carry out one try of a request, until a time on the clock of this term's coordinator. The gateway renews it for as long as the client
 * waits. So a try that is held up in a queue, a socket or a paused process lapses by itself. See journal/leases-on-requests.md.
 */
@Since(Lease.LEVEL)
public record Lease(long id, long term, long untilNanos) {
    public static final int LEVEL = 5;
    public static final Duration USUAL = Duration.ofSeconds(1);

    /** For a request whose shorter leases have lapsed while its client was waiting. */
    public static final Duration LONGEST = Duration.ofSeconds(8);

    public Lease revoked() {
        return new Lease(id, term, Long.MIN_VALUE);
    }
}
