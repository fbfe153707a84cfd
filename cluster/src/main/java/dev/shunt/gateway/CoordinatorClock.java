package dev.shunt.gateway;

import dev.shunt.protocol.Lease;
import java.time.Duration;
import java.util.Optional;

/** The coordinator's clock, as its probes show it. They take time to come, so this is behind it, and a lease ends there no later than here. */
final class CoordinatorClock {
    /** The two clocks are taken to run alike to within one part in so many. */
    private static final long DRIFT_DIVISOR = 100;

    private record Reading(long term, long nanos, long heardAtNanos) {
        long at(long localNanos) {
            long passed = localNanos - heardAtNanos;
            return nanos + passed - passed / DRIFT_DIVISOR;
        }
    }

    private volatile Optional<Reading> best = Optional.empty();

    /** From one thread. Of two readings, the one that was less delayed is kept. */
    void learn(long term, long nanos) {
        long now = System.nanoTime();
        if (best.filter(known -> known.term == term && known.at(now) > nanos).isEmpty()) {
            best = Optional.of(new Reading(term, nanos, now));
        }
    }

    /** One that begins now. Empty while the cluster's feature level has no leases. */
    Optional<Lease> lease(long id, Duration length) {
        return best.map(known -> new Lease(id, known.term, known.at(System.nanoTime()) + length.toNanos()));
    }

    /** A coordinator that has a successor can commit nothing. */
    boolean hasLapsed(Lease lease) {
        Reading known = best.orElseThrow();
        return known.term != lease.term() || known.at(System.nanoTime()) >= lease.untilNanos();
    }
}
