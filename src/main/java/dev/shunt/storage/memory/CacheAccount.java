package dev.shunt.storage.memory;

import java.util.concurrent.atomic.AtomicInteger;

/** One shard's part of the node's cache. A shard may take more than an equal part while others leave room. */
public final class CacheAccount implements AutoCloseable {
    /** Caches shrink only between epochs, so one long epoch must stop filling them at some point. */
    private static final double ADMISSION_LIMIT = 1.125;

    private final MemoryBudget.Pool pool;
    private final AtomicInteger accounts;
    private long bytes;
    private boolean closed;

    CacheAccount(MemoryBudget.Pool pool, AtomicInteger accounts) {
        this.pool = pool;
        this.accounts = accounts;
        accounts.incrementAndGet();
    }

    public synchronized void add(long change) {
        if (!closed) {
            bytes += change;
            pool.add(change);
        }
    }

    /** Whether entries that were merely read may be added. */
    public boolean admits() {
        return pool.share() < ADMISSION_LIMIT || !mustShrink();
    }

    public synchronized boolean mustShrink() {
        return pool.share() > 1 && bytes * accounts.get() > pool.limit();
    }

    @Override
    public synchronized void close() {
        if (!closed) {
            add(-bytes);
            closed = true;
            accounts.decrementAndGet();
        }
    }
}
