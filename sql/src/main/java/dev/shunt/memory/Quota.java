package dev.shunt.memory;

import java.util.concurrent.atomic.AtomicLong;

/** What one {@link ClientShare} holds of its pool. Safe from any thread. Within its guarantee it takes no lock. */
public final class Quota {
    private final MemoryPool pool;
    private final long limitBytes;
    private final long guaranteedBytes;
    private final AtomicLong usedBytes = new AtomicLong();

    Quota(MemoryPool pool, long limitBytes, long guaranteedBytes) {
        this.pool = pool;
        this.limitBytes = limitBytes;
        this.guaranteedBytes = guaranteedBytes;
    }

    /** One that competes with nothing, for work whose outcome must not depend on what clients do. */
    public static Quota apart(long limitBytes) {
        return new Quota(new MemoryPool(0), limitBytes, limitBytes);
    }

    public long limitBytes() {
        return limitBytes;
    }

    public long usedBytes() {
        return usedBytes.get();
    }

    /** The most that it could hold now, beside what the other shares do. */
    public long attainableBytes() {
        return Math.min(limitBytes, claimedBytes() + pool.unclaimedBytes());
    }

    /** False, with nothing taken, if there is no room. */
    public boolean tryTake(long bytes) {
        if (bytes == 0 || tryTakeWithin(bytes, guaranteedBytes)) {
            return true;
        }
        synchronized (pool) {
            return tryTakeWithin(bytes, attainableBytes());
        }
    }

    public void giveBack(long bytes) {
        if (bytes != 0) {
            usedBytes.addAndGet(-bytes);
        }
    }

    long claimedBytes() {
        return Math.max(guaranteedBytes, usedBytes());
    }

    private boolean tryTakeWithin(long bytes, long most) {
        return usedBytes.getAndUpdate(used -> used <= most - bytes ? used + bytes : used) <= most - bytes;
    }
}
