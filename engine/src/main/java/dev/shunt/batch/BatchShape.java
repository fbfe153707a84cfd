package dev.shunt.batch;

import dev.shunt.value.ByteWriter;
import dev.shunt.value.KeyCodec;
import dev.shunt.value.KeyHash;
import dev.shunt.value.vector.Vector;
import dev.shunt.value.vector.VectorBuilder;
import dev.shunt.value.vector.Vectors;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * How the batches of one trace are ordered, spread and added up.
 *
 * @param partitionWidth how many leading parts of the order decide a row's shard
 * @param keyWidth how many leading parts a lookup usually gives. Runs keep filters of those, so a lookup by fewer is slower
 * @param spread if not 0, rows that share their first part lie on so many shards; see {@link dev.shunt.algebra.IndexOrder}
 */
public record BatchShape(RowOrder order, int width, int partitionWidth, Combine combine, int keyWidth, int spread) {
    public BatchShape(RowOrder order, int width, int partitionWidth, Combine combine, int keyWidth) {
        this(order, width, partitionWidth, combine, keyWidth, 0);
    }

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
        return new BatchShape(order, width, partitionWidth, combine, parts, spread);
    }

    /** How many of the last columns are totals. */
    public int totals() {
        return combine instanceof Combine.AddTotals(int columns) ? columns : 0;
    }

    /** How many of these rows may cancel an older one. A group that loses rows has a negative count, which is its first total. */
    public long retractionsIn(WeightedBatch rows) {
        return totals() > 0 && rows.size() > 0 && rows.columns()[width - totals()] instanceof Vector.Longs counts
                ? new WeightedBatch(rows.columns(), counts.values(), rows.size()).negativeWeights()
                : rows.negativeWeights();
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
            sample = piece.size() > sample.size() ? piece : sample;
            size = Math.addExact(size, piece.size());
        }
        if (size == sample.size()) {
            return sample;
        }
        var columns = new Vector[width];
        for (int column = 0; column < width; column++) {
            VectorBuilder values = newColumn(column, size);
            for (WeightedBatch piece : pieces) {
                values.expect(2 * piece.size() > sample.size() ? piece.columns()[column] : null);
            }
            columns[column] = concatenate(pieces, column, values);
        }
        var weights = new long[size];
        int offset = 0;
        for (WeightedBatch piece : pieces) {
            System.arraycopy(piece.weights(), 0, weights, offset, piece.size());
            offset += piece.size();
        }
        return new WeightedBatch(columns, weights, size);
    }

    private static Vector concatenate(List<WeightedBatch> pieces, int column, VectorBuilder values) {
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
        if (rows.size() == 0) {
            return rows;
        }
        RowSorter sorter = RowSorter.sort(rows, order);
        int[] sorted = sorter.order();
        if (sorted == null || totals() > 0) {
            return combine(rows, sorter.ranks()).rows();
        }
        // Going by places writes in order, where going by ranks would miss the cache for each row.
        boolean[] repeats = sorter.repeats();
        var weights = new long[sorted.length];
        boolean adds = combine instanceof Combine.AddWeights;
        int last = -1;
        for (int place = 0; place < sorted.length; place++) {
            last += repeats[place] ? 0 : 1;
            sorted[last] = sorted[place];
            weights[last] = Math.addExact(adds ? weights[last] : 0, rows.weights()[sorted[last]]);
        }
        return withoutZeros(rows, sorted, weights, new Vector[width]).rows();
    }

    /**
     * Rows that were combined from others.
     *
     * @param newest for each of them, the last of those that it came from
     */
    public record Combined(WeightedBatch rows, int[] newest) {}

    /** Consolidates rows whose order is known. Of their columns it needs only the totals. */
    public Combined combine(WeightedBatch rows, Ranks ranks) {
        int[] rankOfRow = ranks.ofRow();
        var newest = new int[ranks.count()];
        var weights = new long[ranks.count()];
        boolean adds = combine instanceof Combine.AddWeights;

        for (int row = 0; row < rows.size(); row++) {
            int rank = rankOfRow[row];
            newest[rank] = row;
            weights[rank] = adds ? Math.addExact(weights[rank], rows.weights()[row]) : rows.weights()[row];
        }
        var columns = new Vector[width];
        if (combine instanceof Combine.AddTotals) {
            addTotals(rows, ranks, columns, weights);
        }
        return withoutZeros(rows, newest, weights, columns);
    }

    /** @param columns has the totals, and gets the rest */
    private Combined withoutZeros(WeightedBatch rows, int[] newest, long[] weights, Vector[] columns) {
        var kept = new int[weights.length];
        int count = 0;
        int moved = 0;
        for (int rank = 0; rank < kept.length; rank++) {
            long weight = weights[rank];
            kept[count] = rank;
            moved |= rank ^ newest[rank];
            newest[count] = newest[rank];
            weights[count] = weight;
            count += weight == 0 ? 0 : 1;
        }
        boolean unchanged = moved == 0 && count == rows.size();
        for (int column = 0; column < width; column++) {
            Vector values = rows.columns()[column];
            if (isTotal(column)) {
                columns[column] = count == kept.length ? columns[column] : columns[column].select(kept, count);
            } else {
                columns[column] = values == null || unchanged ? values : values.select(newest, count);
            }
        }
        return new Combined(new WeightedBatch(columns, weights, count), newest);
    }

    /** Gives each rank its totals, and a weight of 1 unless those are all 0. */
    private void addTotals(WeightedBatch rows, Ranks ranks, Vector[] columns, long[] weights) {
        var adds = new boolean[weights.length];
        boolean allAdd = false;
        for (int column = width - totals(); column < width; column++) {
            columns[column] = Totals.sum(rows.columns()[column], rows.size(), ranks);
            allAdd = allAdd || Totals.flagNonZero(columns[column], adds);
        }
        for (int rank = 0; rank < adds.length; rank++) {
            weights[rank] = adds[rank] ? 1 : 0;
        }
    }

    /** Consolidated rows as a reader sees them, once nothing older lies under them. */
    public WeightedBatch withoutTombstones(WeightedBatch rows) {
        return combine instanceof Combine.KeepLatest && rows.hasNegativeWeight()
                ? rows.whereWeight(weight -> weight > 0)
                : rows;
    }

    /** Each shard's rows, in their order, or null where it gets none. */
    public WeightedBatch[] partition(WeightedBatch rows, int shardCount) {

        int[] shards = shardsOf(rows, shardCount);
        var counts = new int[shardCount];
        for (int shard : shards) {
            counts[shard]++;
        }
        if (shards.length > 0 && counts[shards[0]] == shards.length) {
            var parts = new WeightedBatch[shardCount];
            parts[shards[0]] = rows;
            return parts;
        }
        var rowsOfShard = new int[shardCount][];
        for (int shard = 0; shard < shardCount; shard++) {
            rowsOfShard[shard] = counts[shard] == 0 ? null : new int[counts[shard]];
        }
        for (int row = shards.length - 1; row >= 0; row--) {
            rowsOfShard[shards[row]][--counts[shards[row]]] = row;
        }
        return rows.selectEach(rowsOfShard);
    }

    /** Each row's shard. */
    public int[] shardsOf(WeightedBatch rows, int shardCount) {
        var shards = new int[rows.size()];
        if (shardCount == 1 || shards.length == 0) {
            return shards;
        }
        if (shards.length > 1 && isOneLong(rows)) {
            Arrays.fill(shards, shardsOf(new WeightedBatch(rows.columns(), rows.weights(), 1), shardCount)[0]);
            return shards;
        }
        long[] hashes = hashesOfFirstPart(rows);
        boolean inTwoSteps = spread > 0 && partitionWidth > 1;
        if (inTwoSteps) {
            advance(shards, hashes, shardCount, shardCount);
        }
        for (int part = 1; part < partitionWidth; part++) {
            addToHashes(order.parts().get(part), rows, hashes);
        }
        advance(shards, hashes, inTwoSteps ? Math.min(spread, shardCount) : shardCount, shardCount);
        return shards;
    }

    /** Moves each row on by fewer than {@code steps} shards, as its hash says. */
    private static void advance(int[] shards, long[] hashes, int steps, int shardCount) {
        for (int row = 0; row < shards.length; row++) {
            int shard = shards[row] + KeyHash.shardOf(KeyHash.finish(hashes[row]), steps);
            shards[row] = shard < shardCount ? shard : shard - shardCount;
        }
    }

    /** The hash takes a step for each byte, so a text that repeats is hashed once. */
    private long[] hashesOfFirstPart(WeightedBatch rows) {
        var hashes = new long[rows.size()];
        Arrays.fill(hashes, KeyHash.START);
        if (partitionWidth == 0) {
            return hashes;
        }
        Vector values = order.valuesOfParts(1, rows)[0];
        if (rows.size() <= Vector.USUAL_ROWS
                || values == null
                || Vectors.longsOf(values) != null
                || !Vectors.repeats(values, rows.size())) {
            addToHashes(order.parts().getFirst(), rows, hashes);
            return hashes;
        }
        Vectors.Distinct distinct = Vectors.distinctValues(values, rows.size());
        long[] ofCode = Arrays.copyOf(hashes, distinct.count());
        addToHashes(
                order.ofKeys(1).parts().getFirst(),
                new WeightedBatch(new Vector[] {distinct.values()}, null, ofCode.length),
                ofCode);
        for (int row = 0; row < hashes.length; row++) {
            hashes[row] = ofCode[distinct.codes()[row]];
        }
        return hashes;
    }

    /** Whether all rows are spread by the same long, as those that stay at their home are. */
    private boolean isOneLong(WeightedBatch rows) {
        return partitionWidth == 1
                && order.parts().getFirst() instanceof RowOrder.Key key
                && rows.columns()[key.column()] instanceof Vector.Longs longs
                && longs.nulls() == null
                && Arrays.equals(longs.values(), 1, rows.size(), longs.values(), 0, rows.size() - 1);
    }

    private static void addToHashes(RowOrder.Part part, WeightedBatch rows, long[] hashes) {
        if (part instanceof RowOrder.Key key
                && !key.descending()
                && rows.columns()[key.column()] instanceof Vector.Longs longs
                && longs.nulls() == null
                && KeyCodec.tryAddToHashes(longs.form(), longs.values(), hashes)) {
            return;
        }
        var bytes = new ByteWriter();
        Vector values = part.column() < 0 ? null : rows.columns()[part.column()];
        long previous = 0;
        for (int row = 0; row < hashes.length; row++) {
            // Neighbours often have the same key.
            if (row > 0
                    && hashes[row] == previous
                    && (values == null || ValueOrder.isIdentical(values, row - 1, row))) {
                hashes[row] = hashes[row - 1];
            } else {
                previous = hashes[row];
                bytes.reset();
                part.write(rows, row, bytes);
                hashes[row] = KeyHash.add(previous, bytes.array(), 0, bytes.size());
            }
        }
    }
}
