package dev.shunt.storage.memory;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/** The heap that all the shards led by one node share, divided by purpose. */
public final class MemoryBudget {
    private final Pool unsaved;
    private final Pool pinned;
    private final Pool cache;
    private final AtomicInteger cacheAccounts = new AtomicInteger();

    public MemoryBudget(long bytes) {
        unsaved = new Pool(bytes * 30 / 100);
        pinned = new Pool(bytes * 20 / 100);
        cache = new Pool(bytes * 50 / 100);
    }

    /** Sealed changes that no installed checkpoint holds. Only whoever schedules work can keep this in bounds. */
    public Pool unsaved() {
        return unsaved;
    }

    /** Runs that only open snapshots keep alive. Only whoever holds the snapshots can keep this in bounds. */
    public Pool pinned() {
        return pinned;
    }

    /** The hash tables, which keep themselves in bounds. */
    public Pool cache() {
        return cache;
    }

    public CacheAccount openCacheAccount() {
        return new CacheAccount(cache, cacheAccounts);
    }

    /** Bytes in use for one purpose. Nothing is ever refused, so they can pass the limit. */
    public static final class Pool {
        private final long limit;
        private final AtomicLong used = new AtomicLong();

        private Pool(long limit) {
            this.limit = Math.max(1, limit);
        }

        public void add(long bytes) {
            used.addAndGet(bytes);
        }

        /** 1 at the limit. */
        public double share() {
            return (double) used.get() / limit;
        }

        long limit() {
            return limit;
        }
    }
}
