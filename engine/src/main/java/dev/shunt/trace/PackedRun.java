package dev.shunt.trace;

import dev.shunt.batch.EncodedKeys;
import dev.shunt.batch.Keys;
import dev.shunt.batch.Positions;
import dev.shunt.batch.RowOrder;
import dev.shunt.batch.ValueBounds;
import dev.shunt.value.vector.PackedColumns;
import dev.shunt.work.WorkFailure;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntFunction;

/**
 * A run as a {@link RunWriter} packed it: blocks of {@link PackedColumns}, a Bloom filter, an {@link IndexPage} and {@link Zones} after every few hundred, and a {@link RunIndex}.
 * Each of those is checked against its checksum every time that it is read, so damage never passes for an absent key.
 */
public abstract class PackedRun extends Run {
    private static final int MOST_BYTES_FETCHED = 96 << 10;

    private static final int MOST_BYTES_AHEAD = 4 << 20;

    /** Pages or filters that the cache has declined cannot be collected meanwhile. */
    private static final int MOST_PAGES_HELD = 32;

    private final RunSummary summary;

    /** Read when it is first needed. */
    private volatile RunIndex loaded;

    protected PackedRun(RunSummary summary) {
        this.summary = summary;
    }

    /** Copies some of the run's bytes, whether or not they are intact. */
    protected abstract void read(long offset, byte[] into, int at, int length);

    /** The same for the first {@code count} of some parts, which it puts one after another. It may change the offsets. */
    protected void read(long[] offsets, int[] lengths, int count, byte[] into, int at) {
        for (int part = 0, next = at; part < count; next += lengths[part++]) {
            read(offsets[part], into, next, lengths[part]);
        }
    }

    /** Starts to bring such parts from the disk, and does not wait for them. */
    protected void willRead(long[] offsets, int[] lengths, int count) {}

    protected abstract WorkFailure damage(long offset);

    @Override
    public long rows() {
        return summary.rows();
    }

    @Override
    public long retractions() {
        return summary.retractions();
    }

    @Override
    public long bytes() {
        return summary.bytes();
    }

    @Override
    public RunSummary writeTo(RunWriter.Output output, RunFormat format) {
        for (RunSegment segment : index().segments) {
            IndexPage page = segment.page(this);
            var parts = new ArrayList<>(List.of(segment.storedFilter, segment.storedPage, segment.storedZones));
            for (int block = page.firstBlock; block < page.untilBlock; block++) {
                for (int stripe = 0; stripe < page.stripes.count(); stripe++) {
                    parts.add(page.part(block, stripe));
                }
            }
            parts.removeIf(part -> part.length() == 0);
            parts.sort(Comparator.comparingLong(Extent::offset));
            long start = parts.getFirst().offset();
            int ahead = (int) Math.min(parts.getLast().end() - start, MOST_BYTES_AHEAD);
            willRead(new long[] {start}, new int[] {ahead}, 1);
            parts.forEach(part -> copy(part, output));
        }
        copy(summary.index(), output);
        return summary;
    }

    private void copy(Extent extent, RunWriter.Output output) {
        output.append(readChecked(extent), 0, extent.length());
    }

    byte[] readChecked(Extent extent) {
        var bytes = new byte[extent.length()];
        readChecked(extent, bytes, 0);
        return bytes;
    }

    void readChecked(Extent extent, byte[] into, int at) {
        read(extent.offset(), into, at, extent.length());
        check(extent, into, at);
    }

    void check(Extent extent, byte[] into, int at) {
        if (Extent.checksum(into, at, extent.length()) != extent.checksum()) {
            throw damage(extent.offset());
        }
    }

    RunIndex index() {
        RunIndex index = loaded;
        if (index == null) {
            index = new RunIndex(readChecked(summary.index()));
            loaded = index;
        }
        return index;
    }

    RunFormat format() {
        return index().format;
    }

    private IndexPage pageOf(int block) {
        return index().segmentOf(block).page(this);
    }

    @Override
    byte[] firstPosition() {
        return index().fences.first();
    }

    @Override
    int blockCount() {
        return index().blockCount;
    }

    @Override
    long rowsBefore(int block) {
        return block == blockCount() ? rows() : pageOf(block).rowsBefore(block);
    }

    @Override
    int blockOfRow(long row) {
        RunSegment[] segments = index().segments;
        IndexPage page =
                segments[Positions.first(1, segments.length, each -> segments[each].rowsBefore > row) - 1].page(this);
        return Positions.first(page.firstBlock + 1, page.untilBlock, block -> page.rowsBefore(block) > row) - 1;
    }

    @Override
    RunBlock block(int block, BlockBuffer buffer) {
        var only = new RunBlock[1];
        blocks(new int[] {block}, 1, buffer, only);
        return only[0];
    }

    @Override
    int blocks(int[] indexes, int count, BlockBuffer buffer, RunBlock[] into) {
        IndexPage[] pages = pagesOf(indexes, count);
        int taken = 1;
        int bytes = pages[0].length(indexes[0]);
        while (taken < count && pages[taken].length(indexes[taken]) <= MOST_BYTES_FETCHED - bytes) {
            bytes += pages[taken].length(indexes[taken++]);
        }
        int at = buffer.allocate(bytes + Long.BYTES);
        new BlockFetch(indexes, pages, taken, buffer.columns).read(this, buffer.array(), at, bytes, into);
        return taken;
    }

    private IndexPage[] pagesOf(int[] blocks, int count) {
        var pages = new IndexPage[count];
        for (int place = 0; place < count; place++) {
            pages[place] =
                    place > 0 && blocks[place] < pages[place - 1].untilBlock ? pages[place - 1] : pageOf(blocks[place]);
        }
        return pages;
    }

    @Override
    void readAhead(int[] indexes, BitSet columns) {
        for (int from = 0, until; from < indexes.length; from = until) {
            int end = index().endOf(index().segmentOf(indexes[from]));
            until = Positions.first(from, indexes.length, place -> indexes[place] >= end);
            int[] some = Arrays.copyOfRange(indexes, from, until);
            var fetch = new BlockFetch(some, pagesOf(some, some.length), some.length, columns);
            willRead(fetch.offsets, fetch.lengths, fetch.stretches);
        }
    }

    @Override
    Screen screen(int block, ValueBounds bounds) {
        return index().segmentOf(block).screen(this, index(), bounds);
    }

    @Override
    boolean mayOverlap(EncodedKeys start, EncodedKeys end) {
        return rows() > 0
                && !index().fences.isAfter(start, 0)
                && (end == null || !index().fences.isBefore(end, 0));
    }

    @Override
    int blockOf(RowOrder order, EncodedKeys bound) {
        RunSegment[] segments = index().segments;
        IndexPage page =
                segments[segments.length == 1 ? 0 : index().fences.blockOf(bound, firstPositions(order))].page(this);
        return page.firstBlock + page.fences.blockOf(bound, firstPositions(order, page));
    }

    /** Those of the segments. */
    private IntFunction<byte[]> firstPositions(RowOrder order) {
        return segment ->
                firstPositions(order, index().segments[segment].page(this)).apply(0);
    }

    private IntFunction<byte[]> firstPositions(RowOrder order, IndexPage page) {
        return block -> {
            int[] index = {page.firstBlock + block};
            int length = page.length(index[0]);
            var only = new RunBlock[1];
            new BlockFetch(index, new IndexPage[] {page}, 1, new BitSet())
                    .read(this, new byte[length + Long.BYTES], 0, length, only);
            return order.position(only[0].columns(), 0);
        };
    }

    @Override
    boolean mayGoOn(int block, Keys keys, int key) {
        if (block + 1 == blockCount()) {
            return false;
        }
        IndexPage page = pageOf(block + 1);
        return page.fences.mayStartWith(block + 1 - page.firstBlock, keys.encoded(), key);
    }

    /** Only the keys that pass a segment's filter are searched for in its page, which is not even read if none does. */
    @Override
    void narrow(RowOrder order, Candidates candidates) {
        RunIndex index = index();
        boolean single = index.segments.length == 1;
        boolean filters = candidates.keys.width() >= index.keyWidth;
        BloomFilter only = single && filters ? index.segments[0].filter(this) : null;
        if (only != null) {
            candidates.filter(only, index.keyWidth);
        }
        if (candidates.count > 0) {
            index.fences.narrow(candidates, firstPositions(order));
        }
        if (!single && filters) {
            filterBySegment(index, candidates);
        }
        for (int from = 0; from < candidates.count; from += MOST_PAGES_HELD) {
            locate(order, index, candidates, from, Math.min(candidates.count - from, MOST_PAGES_HELD));
        }
    }

    private void filterBySegment(RunIndex index, Candidates candidates) {
        int[] segments = candidates.blocks;
        var filters = new BloomFilter[Math.min(candidates.count, MOST_PAGES_HELD)];
        for (int from = 0; from < candidates.count; from += filters.length) {
            int count = Math.min(filters.length, candidates.count - from);
            for (int place = 0; place < count; place++) {
                filters[place] = place > 0 && segments[from + place] == segments[from + place - 1]
                        ? filters[place - 1]
                        : index.segments[segments[from + place]].filter(this);
            }
            candidates.test(filters, index.keyWidth, from, count);
        }
        candidates.keepPassed();
    }

    /** Turns the segments of so many candidates, from one on, into their blocks. */
    private void locate(RowOrder order, RunIndex index, Candidates candidates, int from, int count) {
        int[] blocks = candidates.blocks;
        if (blocks[from] == blocks[from + count - 1]) {
            IndexPage page = index.segments[blocks[from]].page(this);
            page.fences.locate(candidates, from, from + count, firstPositions(order, page));
            for (int place = from; place < from + count; place++) {
                blocks[place] += page.firstBlock;
            }
            return;
        }
        var pages = new IndexPage[count];
        for (int place = 0; place < count; place++) {
            pages[place] = index.segments[blocks[from + place]].page(this);
        }
        var fences = new Fences[count];
        for (int place = 0; place < count; place++) {
            fences[place] = pages[place].fences;
        }
        Fences.locateEach(candidates, from, fences, place -> firstPositions(order, pages[place]));
        for (int place = 0; place < count; place++) {
            blocks[from + place] += pages[place].firstBlock;
        }
    }

    @Override
    void countMiss(int block) {
        index().segmentOf(block).countMiss();
    }
}
