package dev.shunt.trace;

import dev.shunt.batch.BatchShape;
import dev.shunt.batch.KeyHashes;
import dev.shunt.batch.RowOrder;
import dev.shunt.batch.Sizes;
import dev.shunt.batch.WeightedBatch;
import dev.shunt.value.ByteWriter;
import dev.shunt.value.vector.ColumnPacker;
import dev.shunt.value.vector.Vector;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Packs consolidated rows, which come in order, into the bytes of one {@link PackedRun}. */
public final class RunWriter {
    /** A probe copies and checks a whole block, while a scan pays for each column of each block. See journal/run-format.md. */
    private static final int BLOCK_BYTES = 3 << 10;

    private static final int MOST_BLOCK_ROWS = 128;
    private static final int LEAST_BLOCK_ROWS = 16;

    /** Rows that take more of the heap than this are never in one block, however few they are. */
    private static final int MOST_BLOCK_HEAP_BYTES = 96 << 10;

    private static final int BLOCKS_PER_SEGMENT = 512;

    public interface Output {
        void append(byte[] bytes, int offset, int length);
    }

    private final BatchShape shape;
    private final Sizes sizes;
    private final RunFormat format;
    private final RunOutput output;
    private final ColumnPacker packer;
    private final RunIndex.Builder index;
    private final ByteWriter packed = new ByteWriter(1024);
    private final ByteWriter before = new ByteWriter();
    private final ByteWriter after = new ByteWriter();
    private final List<WeightedBatch> waiting = new ArrayList<>();
    private int waitingRows;
    private long waitingBytes;

    /** Those of the keys in the blocks since the last filter. */
    private long[] hashes = {};

    private int hashCount;
    private int blockRows = MOST_BLOCK_ROWS / 2;
    private WeightedBatch last;
    private int lastRow;
    private long rows;
    private long retractions;

    /** Null before its first block. */
    private SegmentWriter segment;

    public RunWriter(BatchShape shape, Sizes sizes, RunFormat format, Output output) {
        this.shape = shape;
        this.sizes = sizes;
        this.format = format;
        this.output = new RunOutput(output);
        index = new RunIndex.Builder(format, Math.min(BLOCKS_PER_SEGMENT, sizes.blockRows()));
        packer = ColumnPacker.ofSeries(shape.width() + 1);
    }

    public void add(WeightedBatch batch) {
        // In slices, so that each stays in the processor's cache while it is hashed and packed.
        int slices = Math.max(1, batch.size() / Vector.USUAL_ROWS);
        for (long slice = 0; slice < slices && batch.size() > 0; slice++) {
            addSlice(batch.slice((int) (slice * batch.size() / slices), (int) ((slice + 1) * batch.size() / slices)));
        }
    }

    private void addSlice(WeightedBatch batch) {
        waiting.add(batch);
        waitingRows += batch.size();
        waitingBytes += batch.heapBytes();
        if (2L * waitingRows >= sizes.blockRows() || waitingBytes >= 2 * MOST_BLOCK_HEAP_BYTES) {
            writeWaiting();
        }
    }

    private void writeWaiting() {
        WeightedBatch batch = shape.concatenate(waiting);
        packer.load(batch.withWeights(shape.width()), batch.size());
        long[] ofRow = KeyHashes.of(shape.order(), shape.keyWidth(), batch);
        ValueRanges ranges = ValueRanges.of(batch, shape.width());
        int most = Math.clamp((long) MOST_BLOCK_HEAP_BYTES * waitingRows / waitingBytes, 1, sizes.blockRows());
        for (int from = 0; from < batch.size(); ) {
            int left = batch.size() - from;
            int until = from + Math.ceilDiv(left, Math.ceilDiv(left, Math.min(most, blockRows)));
            writeBlock(batch, ofRow, ranges, from, until);
            from = until;
        }
        rows += batch.size();
        retractions += shape.retractionsIn(batch);
        waiting.clear();
        waitingRows = 0;
        waitingBytes = 0;
    }

    private void writeBlock(WeightedBatch batch, long[] ofRow, ValueRanges ranges, int from, int until) {
        int fenceLength = encodeFence(batch, from);
        if (segment != null && index.isPageFull()) {
            // A key after a fence that was cut short is looked for from the block before, in that one's filter.
            remember(ofRow, from, from + 1);
            endSegment(fenceLength);
        }
        packer.pack(from, until, packed);
        blockRows = Math.clamp((long) BLOCK_BYTES * (until - from) / packed.size(), LEAST_BLOCK_ROWS, MOST_BLOCK_ROWS);
        byte[] block = packed.toByteArray();
        packed.reset();
        segment = segment == null ? new SegmentWriter(shape, sizes, format, output, packed) : segment;
        segment.addBlock(block, ranges, after.array(), fenceLength);
        index.addBlock(after.array(), fenceLength);
        remember(ofRow, from, until);
        last = batch;
        lastRow = until - 1;
    }

    /** Leaves in {@link #after} a prefix of a row's position, and returns how much of that tells it from the last block's. */
    private int encodeFence(WeightedBatch batch, int row) {
        before.reset();
        after.reset();
        for (RowOrder.Part part : shape.order().parts()) {
            part.write(batch, row, after);
            if (last != null) {
                part.write(last, lastRow, before);
                int differs = Arrays.mismatch(before.array(), 0, before.size(), after.array(), 0, after.size());
                if (differs >= 0) {
                    return differs + 1;
                }
            }
            if (after.size() >= Fences.MOST_BYTES) {
                break;
            }
        }
        return after.size();
    }

    private void remember(long[] ofRow, int from, int until) {
        hashes = LongArrays.grow(hashes, hashCount + until - from, hashCount);
        for (int row = from; row < until; row++) {
            hashes[hashCount] = ofRow[row];
            hashCount += row == from || ofRow[row] != ofRow[row - 1] ? 1 : 0;
        }
    }

    /** So many bytes of {@link #after} are the fence that follows it. */
    private void endSegment(int fenceLength) {
        index.addSegment(segment.finish(new BloomFilter(hashes, hashCount), after.array(), fenceLength));
        segment = null;
        hashCount = 0;
    }

    public RunSummary finish() {
        if (waitingRows > 0) {
            writeWaiting();
        }
        if (last != null) {
            shape.order().write(last, lastRow, after);
            endSegment(after.size());
        }
        index.write(shape, after, packer, packed);
        Extent written = output.append(packed);
        return new RunSummary(rows, retractions, output.size(), written.length(), written.checksum());
    }
}
