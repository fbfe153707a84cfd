package dev.shunt.subscription;

import dev.shunt.query.operator.MemoryAllowance;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;

/** The part of the queries' memory that some open reads of changelogs may hold. Further reads wait their turn. One always fits. */
final class ReadShare {
    private static final Duration POLL = Duration.ofMillis(1);

    private final MemoryAllowance pool;
    private final long limitBytes;
    private final AtomicLong heldBytes = new AtomicLong();

    /** Its holder is first in line. */
    private final ReentrantLock line = new ReentrantLock(true);

    /** What that one waits for, or 0. */
    private volatile long wantedBytes;

    ReadShare(MemoryAllowance pool, long limitBytes) {
        this.pool = pool;
        this.limitBytes = limitBytes;
    }

    /** False if there was no room in that time. */
    boolean take(long bytes, Duration patience) throws InterruptedException {
        long deadline = System.nanoTime() + patience.toNanos();
        if (!line.tryLock(patience.toNanos(), TimeUnit.NANOSECONDS)) {
            return false;
        }
        try {
            while (!fits(bytes)) {
                if (System.nanoTime() - deadline > 0) {
                    return false;
                }
                wantedBytes = bytes;
                Thread.sleep(POLL);
            }
            heldBytes.addAndGet(bytes);
            return true;
        } finally {
            wantedBytes = 0;
            line.unlock();
        }
    }

    void giveBack(long bytes) {
        heldBytes.addAndGet(-bytes);
    }

    /** Whether a read waits that cannot begin until another has ended. */
    boolean isShort() {
        long wanted = wantedBytes;
        return wanted > 0 && !fits(wanted);
    }

    /** A read of very wide rows holds more than it has taken here, which only the pool shows. */
    private boolean fits(long bytes) {
        long held = heldBytes.get();
        return held == 0 || (held + bytes <= limitBytes && pool.usedBytes() <= pool.attainableBytes() / 2);
    }
}
