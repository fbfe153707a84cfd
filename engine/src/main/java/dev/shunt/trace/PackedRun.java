package dev.shunt.trace;

import dev.shunt.batch.EncodedKeys;
import dev.shunt.batch.Keys;
import dev.shunt.batch.Positions;
import dev.shunt.batch.RowOrder;
import dev.shunt.value.vector.PackedColumns;
import dev.shunt.work.WorkFailure;
import java.util.function.IntFunction;

/**
 * A run as a {@link RunWriter} packed it: blocks of {@link PackedColumns}, a Bloom filter and an {@link IndexPage} after every few hundred, and a {@link RunIndex}.
 * Each of those is checked against its checksum every time that it is read, so damage never passes for an absent key.
 */
public abstract class PackedRun extends Run {
    private static final int MOST_BYTES_FETCHED = 96 << 10;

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
    public RunSummary writeTo(RunWriter.Output output) {
        for (RunSegment segment : index().segments) {
            IndexPage page = segment.page(this);
            for (int block = page.firstBlock; block < page.untilBlock; block++) {
                copy(page.block(block), output);
            }
            copy(segment.storedFilter, output);
            copy(segment.storedPage, output);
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

    private void readChecked(Extent extent, byte[] into, int at) {
        read(extent.offset(), into, at, extent.length());
        check(extent, into, at);
    }

    private void check(Extent extent, byte[] into, int at) {
        if (Extent.checksum(into, at, extent.length()) != extent.checksum()) {
            throw damage(extent.offset());
        }
    }

    private RunIndex index() {
        RunIndex index = loaded;
        if (index == null) {
            index = new RunIndex(readChecked(summary.index()));
            loaded = index;
        }
        return index;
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
        RunIndex index = index();
        Extent extent = pageOf(block).block(block);
        int at = buffer.allocate(extent.length());
        readChecked(extent, buffer.array(), at);
        return blockAt(index, extent, buffer.array(), at);
    }

    private RunBlock blockAt(RunIndex index, Extent extent, byte[] bytes, int at) {
        var columns = new PackedColumns(bytes, at, index.commonValues);
        return new RunBlock(this, columns, columns.rows(), index.width, extent.length());
    }

    @Override
    int blocks(int[] indexes, int count, BlockBuffer buffer, RunBlock[] into) {
        RunIndex index = index();
        var offsets = new long[count];
        var lengths = new int[count];
        var extents = new Extent[count];
        IndexPage page = pageOf(indexes[0]);
        for (int place = 0; place < count; place++) {
            page = indexes[place] < page.untilBlock ? page : pageOf(indexes[place]);
            extents[place] = page.block(indexes[place]);
            offsets[place] = extents[place].offset();
            lengths[place] = extents[place].length();
        }
        int taken = 1;
        int bytes = lengths[0];
        while (taken < count && lengths[taken] <= MOST_BYTES_FETCHED - bytes) {
            bytes += lengths[taken++];
        }
        int at = buffer.allocate(bytes);
        read(offsets, lengths, taken, buffer.array(), at);
        for (int block = 0; block < taken; at += lengths[block++]) {
            Extent extent = extents[block];
            check(extent, buffer.array(), at);
            into[block] = blockAt(index, extent, buffer.array(), at);
        }
        return taken;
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
        return block -> order.position(
                new PackedColumns(readChecked(page.block(page.firstBlock + block)), 0, index().commonValues), 0);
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
        if (single) {
            candidates.count = filter(index.segments[0], candidates, 0, candidates.count, 0);
        }
        if (candidates.count > 0) {
            index.fences.narrow(candidates, firstPositions(order));
        }
        int kept = 0;
        for (int from = 0, until = 0; from < candidates.count; from = until) {
            int number = candidates.blocks[from];
            while (until < candidates.count && candidates.blocks[until] == number) {
                until++;
            }
            int first = kept;
            kept = single ? until : filter(index.segments[number], candidates, from, until, kept);
            if (kept > first) {
                IndexPage page = index.segments[number].page(this);
                page.fences.locate(candidates, first, kept, firstPositions(order, page));
                for (int place = first; place < kept; place++) {
                    candidates.blocks[place] += page.firstBlock;
                }
            }
        }
        candidates.count = kept;
    }

    private int filter(RunSegment segment, Candidates candidates, int from, int until, int target) {
        BloomFilter filter = candidates.keys.width() < index().keyWidth ? null : segment.filter(this);
        return filter == null
                ? candidates.move(from, until, target)
                : candidates.filter(filter, index().keyWidth, from, until, target);
    }

    @Override
    void countMiss(int block) {
        index().segmentOf(block).countMiss();
    }
}
