package dev.shunt.trace;

import dev.shunt.batch.ValueBounds;
import dev.shunt.memory.MemoryPool;
import dev.shunt.memory.NodeShare;
import dev.shunt.value.ByteReader;
import java.util.BitSet;

/** A few hundred neighbouring blocks of a run, with their filter and their {@link IndexPage}. Those two are on the heap only while a cache has room. */
final class RunSegment {
    private static final ClockCache PAGES = new ClockCache(NodeShare.INDEX_PAGES::allowedBytes);
    private static final ClockCache FILTERS = new ClockCache(NodeShare.FILTERS::allowedBytes);

    static {
        MemoryPool.OF_PROCESS.count(() -> PAGES.keptBytes() + FILTERS.keptBytes());
    }

    /** Reading this much of a filter costs about what one probe does. */
    private static final int BYTES_PER_MISS = 2 << 10;

    final int firstBlock;
    final long rowsBefore;
    final Extent storedFilter;
    final Extent storedPage;
    final Extent storedZones;

    /** Its {@link ValueRanges} as they are stored, unless this is empty. */
    private final byte[] ranges;

    private final ClockCache.Slot<IndexPage> page = new ClockCache.Slot<>();
    private final ClockCache.Slot<BloomFilter> filter = new ClockCache.Slot<>();

    /** Threads may lose each other's counts. */
    private int misses;

    RunSegment(
            int firstBlock,
            long rowsBefore,
            Extent storedFilter,
            Extent storedPage,
            Extent storedZones,
            byte[] ranges) {
        this.storedZones = storedZones;
        this.ranges = ranges;
        this.firstBlock = firstBlock;
        this.rowsBefore = rowsBefore;
        this.storedFilter = storedFilter;
        this.storedPage = storedPage;
    }

    IndexPage page(PackedRun run) {
        IndexPage read = page.get();
        if (read == null) {
            read = new IndexPage(run.readChecked(storedPage), run.format(), firstBlock, rowsBefore);
            PAGES.offer(page, read, read.heapBytes());
        }
        return read;
    }

    Screen screen(PackedRun run, RunIndex index, ValueBounds bounds) {
        int until = index.endOf(this);
        var excluded = new BitSet();
        if (ranges.length > 0
                && ValueRanges.read(new ByteReader(ranges), index.width).exclude(bounds)) {
            excluded.set(0, until - firstBlock);
        } else if (storedZones.length() > 0) {
            excluded = Zones.excluded(run.readChecked(storedZones), index.width, bounds);
        }
        return new Screen(firstBlock, until, excluded);
    }

    /** Notes that a block was read in vain. */
    void countMiss() {
        misses++;
    }

    /** Null until such blocks have cost about as much as reading it. So a run in which nearly every lookup finds its key, as a trace's oldest often is, needs none. */
    BloomFilter filter(PackedRun run) {
        BloomFilter read = filter.get();
        if (read == null && misses >= storedFilter.length() / BYTES_PER_MISS) {
            read = new BloomFilter(run.readChecked(storedFilter));
            FILTERS.offer(filter, read, storedFilter.length());
            misses = 0;
        }
        return read;
    }
}
