package dev.shunt.batch;

import dev.shunt.dataflow.Partitioner;
import dev.shunt.value.ByteWriter;
import dev.shunt.value.vector.Vector;
import dev.shunt.value.vector.VectorBuilder;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * How the batches of one trace are ordered, spread and added up.
 *
 * @param partitionWidth how many leading parts of the order decide a row's shard
 * @param keyWidth how many leading parts a lookup usually gives. Runs keep filters of those, so a lookup by fewer is slower
 */
public record BatchShape(RowOrder order, int width, int partitionWidth, Combine combine, int keyWidth) {
    /** A multiset is looked up by the parts that decide the shard, and other rows by their whole position. */
    public BatchShape(RowOrder order, int width, int partitionWidth, Combine combine) {
        this(
                order,
                width,
                partitionWidth,
                combine,
                combine instanceof Combine.AddWeights
                        ? partitionWidth
                        : order.parts().size());
    }

    public BatchShape withKeyWidth(int parts) {
        return new BatchShape(order, width, partitionWidth, combine, parts);
    }

    /** How many of the last columns are totals. */
    public int totals() {
        return combine instanceof Combine.AddTotals(int columns) ? columns : 0;
    }

    /** The columns without which rows cannot be added up: those of the order, and the totals. */
    public BitSet essentialColumns() {
        BitSet columns = order.columns();
        columns.set(width - totals(), width);
        return columns;
    }

    /** There must be at least one piece. The result has the columns that all pieces with rows have. */
    public WeightedBatch concatenate(List<WeightedBatch> pieces) {
        if (pieces.size() == 1) {
            return pieces.getFirst();
        }
        int size = 0;
        WeightedBatch sample = pieces.getFirst();
        for (WeightedBatch piece : pieces) {
            sample = size == 0 ? piece : sample;
            size = Math.addExact(size, piece.size());
        }
        if (size == sample.size()) {
            return sample;
        }
        var columns = new Vector[width];
        for (int column = 0; column < width; column++) {
            columns[column] = concatenate(pieces, column, size);
        }
        var weights = new long[size];
        int offset = 0;
        for (WeightedBatch piece : pieces) {
            System.arraycopy(piece.weights(), 0, weights, offset, piece.size());
            offset += piece.size();
        }
        return new WeightedBatch(columns, weights, size);
    }

    private Vector concatenate(List<WeightedBatch> pieces, int column, int size) {
        VectorBuilder values = newColumn(column, size);
        for (WeightedBatch piece : pieces) {
            if (piece.size() > 0) {
                if (piece.columns()[column] == null) {
                    return null;
                }
                values.add(piece.columns()[column], 0, piece.size());
            }
        }
        return values.build();
    }

    /** Collects one column's values. Totals are brought to one scale. */
    public VectorBuilder newColumn(int column, int rows) {
        return isTotal(column) ? VectorBuilder.ofAmounts(rows) : new VectorBuilder(rows);
    }

    private boolean isTotal(int column) {
        return column >= width - totals();
    }

    /** Sorts the rows, combines those of one position, and leaves out the ones that then add nothing. Later rows are newer. */
    public WeightedBatch consolidate(WeightedBatch rows) {
        var sorter = new RowSorter(rows, order);
        int[] sorted = sorter.order();
        var newest = new int[sorted.length];
        var targets = new int[sorted.length];
        int count = 0;
        for (int place = 0; place < sorted.length; place++) {
            count += sorter.repeats(place) ? 0 : 1;
            newest[count - 1] = Math.max(newest[count - 1], sorted[place]);
            targets[place] = count - 1;
        }
        var columns = new Vector[width];
        for (int column = 0; column < width; column++) {
            Vector values = rows.columns()[column];
            if (values != null) {
                columns[column] =
                        isTotal(column) ? Totals.sum(values, sorted, targets, count) : values.select(newest, count);
            }
        }
        var weights = new long[count];
        switch (combine) {
            case Combine.AddWeights _ -> {
                for (int place = 0; place < sorted.length; place++) {
                    weights[targets[place]] = Math.addExact(weights[targets[place]], rows.weights()[sorted[place]]);
                }
            }
            case Combine.AddTotals _ -> markNonZero(columns, weights);
            case Combine.KeepLatest _ -> Arrays.setAll(weights, row -> rows.weights()[newest[row]]);
        }
        return new WeightedBatch(columns, weights, count).whereWeight(weight -> weight != 0);
    }

    private void markNonZero(Vector[] columns, long[] weights) {
        var adds = new boolean[weights.length];
        for (int column = width - totals(); column < width; column++) {
            Totals.flagNonZero(columns[column], adds);
        }
        Arrays.setAll(weights, row -> adds[row] ? 1 : 0);
    }

    /** Consolidated rows as a reader sees them, once nothing older lies under them. */
    public WeightedBatch withoutTombstones(WeightedBatch rows) {
        return combine instanceof Combine.KeepLatest ? rows.whereWeight(weight -> weight > 0) : rows;
    }

    /** Each shard's rows, in their order, or null where it gets none. */
    public WeightedBatch[] partition(WeightedBatch rows, int shardCount) {
        var shards = new int[rows.size()];
        var ends = new int[shardCount + 1];
        var key = new ByteWriter();
        for (int row = 0; row < shards.length; row++) {
            order.writeLeading(partitionWidth, rows, row, key);
            shards[row] = Partitioner.shardOf(key.array(), key.size(), shardCount);
            ends[shards[row] + 1]++;
        }
        for (int shard = 1; shard <= shardCount; shard++) {
            ends[shard] += ends[shard - 1];
        }
        var places = new int[shards.length];
        for (int row = 0; row < shards.length; row++) {
            places[ends[shards[row]]++] = row;
        }
        WeightedBatch byShard = rows.select(places, places.length);
        var parts = new WeightedBatch[shardCount];
        for (int shard = 0, start = 0; shard < shardCount; start = ends[shard++]) {
            parts[shard] = start == ends[shard] ? null : byShard.slice(start, ends[shard]);
        }
        return parts;
    }
}
