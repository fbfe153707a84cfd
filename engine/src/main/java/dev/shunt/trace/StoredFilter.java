package dev.shunt.trace;

import java.lang.ref.SoftReference;

/**
 * The filter of some neighbouring blocks of a run. It is read from the file only once the blocks that were read in vain have cost
 * about as much. So a run in which nearly every lookup finds its key, as a trace's oldest often is, keeps no filter on the heap. If the
 * heap runs short, the collector takes it back.
 */
final class StoredFilter {
    /** Reading this much of a filter costs about what one probe does. */
    private static final int BYTES_PER_MISS = 2 << 10;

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

    /** Null while it is not worth reading. */
    BloomFilter get(PackedRun run) {
        SoftReference<BloomFilter> reference = loaded;
        BloomFilter filter = reference == null ? null : reference.get();
        if (filter == null && misses >= extent.length() / BYTES_PER_MISS) {
            filter = new BloomFilter(run.readChecked(extent));
            loaded = new SoftReference<>(filter);
            misses = 0;
        }
        return filter;
    }
}
