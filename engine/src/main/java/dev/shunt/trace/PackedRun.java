package dev.shunt.trace;

import dev.shunt.batch.EncodedKeys;
import dev.shunt.batch.Keys;
import dev.shunt.batch.Positions;
import dev.shunt.batch.RowOrder;
import dev.shunt.value.vector.PackedColumns;
import dev.shunt.work.WorkFailure;
import java.util.List;
import java.util.function.IntFunction;

/**
 * A run as a {@link RunWriter} packed it: blocks of {@link PackedColumns}, a Bloom filter after every few hundred, and a {@link RunIndex}.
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
        RunIndex index = index();
        int block = 0;
        for (StoredFilter filter : index.filters) {
            while (block < filter.untilBlock()) {
                copy(index.block(block++), output);
            }
            copy(filter.extent(), output);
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
        return index().rowsBefore(block);
    }

    @Override
    RunBlock block(int block, BlockBuffer buffer) {
        RunIndex index = index();
        Extent extent = index.block(block);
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
        index.locate(indexes, offsets, lengths);
        int taken = 1;
        int bytes = lengths[0];
        while (taken < count && lengths[taken] <= MOST_BYTES_FETCHED - bytes) {
            bytes += lengths[taken++];
        }
        int at = buffer.allocate(bytes);
        read(offsets, lengths, taken, buffer.array(), at);
        for (int block = 0; block < taken; at += lengths[block++]) {
            Extent extent = index.block(indexes[block]);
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
        return index().fences.blockOf(bound, firstPositions(order));
    }

    private IntFunction<byte[]> firstPositions(RowOrder order) {
        return block ->
                order.position(new PackedColumns(readChecked(index().block(block)), 0, index().commonValues), 0);
    }

    @Override
    boolean mayGoOn(int block, Keys keys, int key) {
        return index().fences.mayStartWith(block + 1, keys.encoded(), key);
    }

    /** Where one filter covers the run, only the keys that pass it are searched for among the fences. */
    @Override
    void narrow(RowOrder order, Candidates candidates) {
        RunIndex index = index();
        boolean filters = candidates.keys.width() >= index.keyWidth;
        if (filters && index.filters.size() == 1) {
            candidates.count = filter(index.filters.getFirst(), candidates, 0, candidates.count, 0);
        }
        if (candidates.count > 0) {
            index.fences.narrow(candidates, firstPositions(order));
        }
        if (filters && index.filters.size() > 1) {
            int kept = 0;
            for (int from = 0, until = 0; from < candidates.count; from = until) {
                StoredFilter stored = filterOf(candidates.blocks[from]);
                while (until < candidates.count && candidates.blocks[until] < stored.untilBlock()) {
                    until++;
                }
                kept = filter(stored, candidates, from, until, kept);
            }
            candidates.count = kept;
        }
    }

    private int filter(StoredFilter stored, Candidates candidates, int from, int until, int target) {
        BloomFilter filter = stored.get(this);
        return filter == null
                ? candidates.move(from, until, target)
                : candidates.filter(filter, index().keyWidth, from, until, target);
    }

    @Override
    void countMiss(int block) {
        filterOf(block).countMiss();
    }

    private StoredFilter filterOf(int block) {
        List<StoredFilter> filters = index().filters;
        return filters.get(
                Positions.first(0, filters.size(), each -> filters.get(each).untilBlock() > block));
    }
}
