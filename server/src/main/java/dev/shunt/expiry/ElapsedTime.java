package dev.shunt.expiry;

import dev.shunt.admin.ExpiryState;
import java.util.OptionalLong;
import java.util.function.LongSupplier;

/**
 * Bounds the time that rows may expire by, whatever the wall clocks say. Safe from any thread.
 *
 * <p>Safety: a logged time was no further ahead of the last confirmation than had really passed. Adding what this node's monotonic clock has
 * measured since it saw that time keeps this true. Every node watches the log, so the seconds of a failover are not lost. Those in which
 * no node ran are.
 */
final class ElapsedTime {
    private final LongSupplier monotonicMillis;
    private OptionalLong confirmedAt = OptionalLong.empty();

    /** The most by which a logged time has been ahead of the monotonic clock. */
    private long offset;

    /** The same for the wall clock as this node started, or for any time that has been logged since. */
    private long offsetSinceStart;

    ElapsedTime(LongSupplier monotonicMillis, long startedAtMillis) {
        this.monotonicMillis = monotonicMillis;
        offsetSinceStart = startedAtMillis - monotonicMillis.getAsLong();
    }

    /** Takes note of a logged state, and gives the latest time, in milliseconds, that can have come by now. */
    synchronized long after(ExpiryState logged) {
        long now = monotonicMillis.getAsLong();
        boolean isSameCount = confirmedAt.equals(OptionalLong.of(logged.confirmedAt()));
        offset = isSameCount ? Math.max(offset, logged.time() - now) : logged.time() - now;
        offsetSinceStart = Math.max(offsetSinceStart, offset);
        confirmedAt = OptionalLong.of(logged.confirmedAt());
        return now + offset;
    }

    /** The same while the log has no time. */
    synchronized long sinceStart() {
        return monotonicMillis.getAsLong() + offsetSinceStart;
    }
}
