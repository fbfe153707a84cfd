package dev.shunt.storage.memory;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/** The heap that all the shards led by one node share, divided by purpose. */
public final class ShardMemory {
    private final Pool unsaved;
    private final Pool pinned;
    private final Pool mirrors;
    private final Pool cache;
    private final BlockCache blocks;
    private final AtomicInteger caches = new AtomicInteger();

    public ShardMemory(long bytes) {
        unsaved = new Pool(bytes * 30 / 100);
        pinned = new Pool(bytes * 20 / 100);
        // Mirrors take twice this for a moment, while an install makes new ones.
        mirrors = new Pool(bytes * 6 / 100);
        cache = new Pool(bytes * 44 / 100);
        blocks = new BlockCache(cache.limit * 2 / 3, cache);
    }

    /** Sealed changes that no installed checkpoint holds. Only whoever schedules work can keep this in bounds. */
    public Pool unsaved() {
        return unsaved;
    }

    /** Runs that only open snapshots keep alive. Only whoever holds the snapshots can keep this in bounds. */
    public Pool pinned() {
        return pinned;
    }

    /** Copies of small layers that are read often. They keep themselves in bounds, as the caches do. */
    public Pool mirrors() {
        return mirrors;
    }

    public BlockCache blocks() {
        return blocks;
    }

    public ShardCache openShardCache() {
        return new ShardCache(cache, caches);
    }

    /** Bytes in use for one purpose. Nothing is ever refused, so they can pass the limit. */
    public static final class Pool {
        private final long limit;
        private final AtomicLong used = new AtomicLong();

        private final AtomicLong lent = new AtomicLong();

        private Pool(long limit) {
            this.limit = Math.max(1, limit);
        }

        public void add(long bytes) {
            used.addAndGet(bytes);
        }

        /** 1 at the limit. */
        public double share() {
            return (double) used.get() / limit();
        }

        /** Lowers the limit by what another purpose takes. */
        void lend(long bytes) {
            lent.addAndGet(bytes);
        }

        long limit() {
            return Math.max(1, limit - lent.get());
        }
    }
}
