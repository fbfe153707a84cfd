package dev.shunt.trace;

import java.lang.ref.Cleaner;
import java.lang.ref.SoftReference;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The filter of some neighbouring blocks of a run. It is read from the file only once the blocks that were read in vain have cost
 * about as much. So a run in which nearly every lookup finds its key, as a trace's oldest often is, keeps no filter on the heap. If the
 * heap runs short, the collector takes it back.
 */
final class StoredFilter {
    /** Reading this much of a filter costs about what one probe does. */
    private static final int BYTES_PER_MISS = 2 << 10;

    /** The collector takes filters back only once it has long been struggling. So beyond this, for all runs, only small ones are read. */
    private static final long MOST_LOADED_BYTES = Runtime.getRuntime().maxMemory() / 8;

    private static final int SMALL_BYTES = 8 << 10;
    private static final AtomicLong LOADED_BYTES = new AtomicLong();
    private static final Cleaner CLEANER = Cleaner.create();

    private final Extent extent;
    private final int untilBlock;
    private volatile SoftReference<BloomFilter> loaded;

    /** Threads may lose each other's counts. */
    private int misses;

    StoredFilter(Extent extent, int untilBlock) {
        this.extent = extent;
        this.untilBlock = untilBlock;
    }

    Extent extent() {
        return extent;
    }

    /** The first block that it does not cover. */
    int untilBlock() {
        return untilBlock;
    }

    void countMiss() {
        misses++;
    }

    private static void count(BloomFilter filter, int bytes) {
        if (bytes > SMALL_BYTES) {
            LOADED_BYTES.addAndGet(bytes);
            CLEANER.register(filter, () -> LOADED_BYTES.addAndGet(-bytes));
        }
    }

    /** Null while it is not worth reading. */
    BloomFilter get(PackedRun run) {
        SoftReference<BloomFilter> reference = loaded;
        BloomFilter filter = reference == null ? null : reference.get();
        if (filter == null
                && misses >= extent.length() / BYTES_PER_MISS
                && (extent.length() <= SMALL_BYTES || LOADED_BYTES.get() < MOST_LOADED_BYTES)) {
            filter = new BloomFilter(run.readChecked(extent));
            count(filter, extent.length());
            loaded = new SoftReference<>(filter);
            misses = 0;
        }
        return filter;
    }
}
