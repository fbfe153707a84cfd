package dev.shunt.storage.memory;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * One shard's tables, and its part of the node's cache: more than an equal part while others leave room. It shrinks by
 * the clock algorithm, a page at a time and oldest first across all tables, so that no pause grows with a table's size.
 *
 * <p>Pages of tables that are hardly ever read again, such as a base table that is appended to, go first. They keep a
 * small part, within which such a table can prove itself. For the shard's thread, but for {@link #close}.
 */
public final class ShardCache implements AutoCloseable {
    /** Caches shrink only between epochs, so one long epoch must stop filling them at some point. */
    private static final double ADMISSION_LIMIT = 1.125;
    /** If nearly everything is in use, one round of second chances would copy the whole cache and free nothing. */
    private static final long MOST_BYTES_SPARED_AT_ONCE = 16 << 20;

    private static final int BYTES_FOR_EACH_ON_PROBATION = 8;

    /** Filters cannot be evicted, so they get only this part of a shard's share. */
    private static final int PART_FOR_FILTERS = 4;

    private final ShardMemory.Pool pool;
    private final AtomicInteger caches;
    private final PageQueue proven = new PageQueue();
    private final PageQueue onProbation = new PageQueue();
    private boolean hasDroppedOwners;
    private long bytes;
    private long filterBytes;
    private boolean closed;

    ShardCache(ShardMemory.Pool pool, AtomicInteger caches) {
        this.pool = pool;
        this.caches = caches;
        caches.incrementAndGet();
    }

    /** Whether entries that were merely read may be added. */
    public boolean admits() {
        return pool.share() < ADMISSION_LIMIT || !isTooLarge();
    }

    /** Brings the cache back within its budget. No table may have open writes. */
    public void shrink(long epoch) {
        if (hasDroppedOwners) {
            proven.removeDropped();
            onProbation.removeDropped();
            hasDroppedOwners = false;
        }
        long spared = 0;
        while (proven.bytes + onProbation.bytes > 0 && isTooLarge()) {
            boolean probation = onProbation.bytes * BYTES_FOR_EACH_ON_PROBATION > proven.bytes;
            Page page = probation ? onProbation.take() : proven.take();
            if (probation && !page.owner().isRarelyReused()) {
                // Every table is on probation while it is first filled.
                proven.add(page);
            } else {
                spared += page.owner().evictPage(page.number(), epoch, spared < MOST_BYTES_SPARED_AT_ONCE);
            }
        }
    }

    void pageAdded(EntryTable owner, int number, int pageBytes) {
        (owner.isRarelyReused() ? onProbation : proven).add(new Page(owner, number, pageBytes));
    }

    void tableDropped() {
        hasDroppedOwners = true;
    }

    boolean hasRoomForFilter(long more) {
        return (filterBytes + more) * caches.get() * PART_FOR_FILTERS <= pool.limit();
    }

    void chargeFilter(long change) {
        if (change != 0) {
            filterBytes += change;
            charge(change);
        }
    }

    synchronized void charge(long change) {
        if (!closed) {
            bytes += change;
            pool.add(change);
        }
    }

    private synchronized boolean isTooLarge() {
        return pool.share() > 1 && bytes * caches.get() > pool.limit();
    }

    @Override
    public synchronized void close() {
        if (!closed) {
            charge(-bytes);
            closed = true;
            caches.decrementAndGet();
        }
    }

    private record Page(EntryTable owner, int number, int bytes) {}

    private static final class PageQueue {
        private final Deque<Page> oldestFirst = new ArrayDeque<>();
        private long bytes;

        void add(Page page) {
            oldestFirst.addLast(page);
            bytes += page.bytes();
        }

        Page take() {
            Page page = oldestFirst.removeFirst();
            bytes -= page.bytes();
            return page;
        }

        void removeDropped() {
            oldestFirst.removeIf(page -> page.owner().isDropped());
            bytes = oldestFirst.stream().mapToLong(Page::bytes).sum();
        }
    }
}
