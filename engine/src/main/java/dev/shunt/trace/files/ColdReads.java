package dev.shunt.trace.files;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Says who has the disk while a node leads shards that it has yet to bring into memory: first their lookups, then the reading in order,
 * and last merges and copies. Safe from any thread. See journal/landing-warm.md.
 */
public final class ColdReads {
    /** About the time between two batches of an epoch's lookups. */
    private static final Duration QUIET = Duration.ofMillis(5);

    /** After so long without a miss, lookups that are running are taken to find all in memory. */
    private static final Duration LONGEST_BATCH = Duration.ofMillis(400);

    /** Longer than a slow epoch, so that a copy does not speed up while that waits for another node. */
    private static final Duration LATELY = Duration.ofSeconds(10);

    public static final ColdReads OF_NODE = new ColdReads();

    /** It ends when it is closed, once. */
    public interface Period extends AutoCloseable {
        @Override
        void close();
    }

    private final AtomicInteger periods = new AtomicInteger();
    private final AtomicInteger batches = new AtomicInteger();
    private final AtomicLong bytes = new AtomicLong();
    private volatile long waitedAt = System.nanoTime() - LONGEST_BATCH.toNanos();

    private volatile long lookedUpAt = System.nanoTime() - LATELY.toNanos();
    private volatile long missedAt = lookedUpAt;

    void manyWereLookedUp() {
        lookedUpAt = System.nanoTime();
    }

    void lookupsMissed() {
        missedAt = System.nanoTime();
    }

    /** Whether this node has lately looked up many rows in files, cached or not. */
    public boolean leadersAreAtWork() {
        return System.nanoTime() - lookedUpAt < LATELY.toNanos();
    }

    /** Whether they need the disk too. */
    public boolean leadersUseTheDisk() {
        return areUnderWay() || (leadersAreAtWork() && System.nanoTime() - missedAt < LATELY.toNanos());
    }

    Period begin() {
        periods.incrementAndGet();
        return periods::decrementAndGet;
    }

    public boolean areUnderWay() {
        return periods.get() > 0;
    }

    void lookupsBegin() {
        batches.incrementAndGet();
    }

    void lookupsEnd(long bytesRead) {
        if (bytesRead > 0) {
            bytes.addAndGet(bytesRead);
            waitedAt = System.nanoTime();
        }
        batches.decrementAndGet();
    }

    /** All that lookups have had the disk read in such periods. */
    public long bytesOfLookups() {
        return bytes.get();
    }

    public boolean lookupsAreWaiting() {
        return lookupsWaitedWithin(batches.get() > 0 ? LONGEST_BATCH : QUIET);
    }

    boolean lookupsWaitedWithin(Duration time) {
        return areUnderWay() && System.nanoTime() - waitedAt < time.toNanos();
    }
}
