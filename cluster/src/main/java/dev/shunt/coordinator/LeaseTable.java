package dev.shunt.coordinator;

import dev.shunt.protocol.Lease;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.Supplier;

/** The last renewal of each lease, which may come before the request itself does. Safe from any thread, so that a busy loop delays none. */
final class LeaseTable {
    private record Renewal(Lease lease, Duration heardAt) {}

    private final Supplier<Duration> clock;
    private final SequencedMap<Long, Renewal> renewals = new LinkedHashMap<>();
    private long term;

    LeaseTable(Supplier<Duration> clock) {
        this.clock = clock;
    }

    synchronized void beginTerm(long number) {
        term = number;
    }

    synchronized void renew(Lease lease) {
        Duration now = clock.get();
        renewals.putLast(lease.id(), new Renewal(lease, now));
        // By then the request's own copy has lapsed too.
        while (now.minus(renewals.firstEntry().getValue().heardAt).compareTo(Lease.LONGEST) > 0) {
            renewals.pollFirstEntry();
        }
    }

    synchronized boolean holds(Lease lease) {
        Renewal renewal = renewals.get(lease.id());
        return lease.term() == term && clock.get().toNanos() < (renewal == null ? lease : renewal.lease).untilNanos();
    }
}
