package dev.shunt.trace;

import dev.shunt.batch.BatchCursor;
import dev.shunt.batch.BatchShape;
import dev.shunt.batch.EncodedKeys;
import dev.shunt.batch.KeyHashes;
import dev.shunt.batch.Keys;
import dev.shunt.batch.RowOrder;
import dev.shunt.batch.Sizes;
import dev.shunt.batch.WeightedBatch;
import dev.shunt.value.vector.Vector;
import dev.shunt.value.vector.Vectors;
import dev.shunt.work.WorkContext;
import java.util.Arrays;
import java.util.BitSet;

/** A run that is one batch, as it was given. It is packed only if it lives until a checkpoint. */
final class HeapRun extends Run {
    /** In the units of {@link #searchCost}. A key costs a quarter, and one more if it passes the filter. */
    private static final int COST_OF_A_SEARCH = 32;

    private final BatchShape shape;
    private final WeightedBatch batch;
    private final Sizes sizes;
    private final long bytes;

    /** Threads may lose each other's counts. */
    private long searchCost;

    /** Made at the first lookup. */
    private volatile BloomFilter filter;

    /** For the low bits of a key's hash, the first row that has them. It is made only for keys that are slow to compare. */
    private volatile int[] rowOfHash;

    HeapRun(BatchShape shape, WeightedBatch rows, Sizes sizes) {
        this.shape = shape;
        this.sizes = sizes;
        var columns = new Vector[shape.width()];
        for (int column = 0; column < columns.length && rows.size() > 0; column++) {
            columns[column] = Vectors.trimmed(rows.columns()[column], rows.size());
        }
        batch = new WeightedBatch(columns, rows.weights(), rows.size());
        bytes = batch.heapBytes();
    }

    /** All its rows, in a trace of some width. If they make one batch, that shares their arrays. */
    BatchCursor scan(int width, BitSet wanted, WorkContext work) {
        var columns = new Vector[width];
        for (int column = wanted.nextSetBit(0); column >= 0 && column < width; column = wanted.nextSetBit(column + 1)) {
            columns[column] = column < shape.width() ? batch.columns()[column] : Vectors.nulls(batch.size());
        }
        BatchCursor batches = BatchCursor.of(
                new WeightedBatch(columns, batch.weights(), batch.size()),
                Math.min(work.sizes().batchRows(), whole().rowsOfStep()));
        return () -> {
            WeightedBatch rows = batches.next();
            if (rows != null) {
                work.check();
                work.countRead(rows.size());
            }
            return rows;
        };
    }

    private RunBlock whole() {
        return new RunBlock(this, batch, batch.size(), shape.width(), Math.max(1, bytes));
    }

    @Override
    public long rows() {
        return batch.size();
    }

    @Override
    public long retractions() {
        return shape.retractionsIn(batch);
    }

    @Override
    public long bytes() {
        return bytes;
    }

    @Override
    public long heapBytes() {
        return bytes;
    }

    @Override
    public RunSummary writeTo(RunWriter.Output output, RunFormat format) {
        var writer = new RunWriter(shape, sizes, format, output);
        writer.add(batch);
        return writer.finish();
    }

    @Override
    byte[] firstPosition() {
        return shape.order().position(batch, 0);
    }

    @Override
    int blockCount() {
        return 1;
    }

    @Override
    long rowsBefore(int block) {
        return block == 0 ? 0 : batch.size();
    }

    @Override
    RunBlock block(int block, BlockBuffer buffer) {
        return whole();
    }

    @Override
    public long searchCost() {
        return searchCost;
    }

    @Override
    int blockOf(RowOrder order, EncodedKeys bound) {
        searchCost += COST_OF_A_SEARCH;
        return 0;
    }

    @Override
    boolean mayGoOn(int block, Keys keys, int key) {
        return false;
    }

    @Override
    int likelyRow(Keys keys, int key) {
        if (keys.width() != shape.keyWidth()) {
            return -1;
        }
        int[] table = rowOfHash;
        if (table == null) {
            long[] hashes = KeyHashes.of(shape.order(), shape.keyWidth(), batch);
            table = new int[4 * Integer.highestOneBit(hashes.length)];
            for (int row = hashes.length - 1; row >= 0; row--) {
                table[(int) hashes[row] & (table.length - 1)] = row;
            }
            rowOfHash = table;
        }
        return table[(int) keys.hashes(shape.keyWidth())[key] & (table.length - 1)];
    }

    @Override
    void narrow(RowOrder order, Candidates candidates) {
        searchCost += COST_OF_A_SEARCH + candidates.count / 4;
        // Making a filter costs more than one search for about as many keys as there are rows, and an epoch's additions
        // see no other.
        boolean dense = filter == null && candidates.count >= batch.size() / 4 && candidates.count / 2 <= batch.size();
        if (candidates.keys.width() >= shape.keyWidth() && !dense) {
            BloomFilter own = filter;
            if (own == null) {
                own = new BloomFilter(KeyHashes.of(shape.order(), shape.keyWidth(), batch), batch.size());
                filter = own;
            }
            candidates.filter(own, shape.keyWidth());
        }
        searchCost += candidates.count;
        Arrays.fill(candidates.blocks, 0, candidates.count, 0);
    }
}
