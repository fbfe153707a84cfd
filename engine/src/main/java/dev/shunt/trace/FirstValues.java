package dev.shunt.trace;

import dev.shunt.batch.BatchShape;
import dev.shunt.batch.Combine;
import dev.shunt.batch.Ranks;
import dev.shunt.batch.RowOrder;
import dev.shunt.batch.WeightedBatch;
import dev.shunt.value.vector.Vector;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * Adds up found rows for a reader that wants only the first value of each key, as a minimum does. That is the least of all runs' values,
 * and needs no sort. Only the rows of keys for which it may have been retracted are sorted and summed.
 */
final class FirstValues {
    private final long[] values;
    private final long[] weights;
    private final int[] keyOfRow;

    /** All ones if the order descends. */
    private final long inverted;

    // For each key: its least value of positive weight, a row that has it, and the weight of all that do.
    private final long[] least;
    private final int[] rowOfLeast;
    private final long[] weightOfLeast;

    private final boolean[] doubtful;

    private FirstValues(long[] values, boolean descending, long[] weights, Ranks keys) {
        this.values = values;
        this.weights = weights;
        keyOfRow = keys.ofRow();
        inverted = descending ? -1 : 0;
        least = new long[keys.count()];
        Arrays.fill(least, Long.MAX_VALUE);
        rowOfLeast = new int[keys.count()];
        weightOfLeast = new long[keys.count()];
        doubtful = new boolean[keys.count()];
    }

    /** Whether the rows are a multiset of a key of this width, and one more column. */
    static boolean suits(BatchShape shape, int keyWidth) {
        List<RowOrder.Part> parts = shape.order().parts();
        return shape.combine() instanceof Combine.AddWeights
                && parts.size() > keyWidth
                && parts.get(keyWidth) instanceof RowOrder.Key value
                && parts.subList(keyWidth, parts.size()).stream().allMatch(part -> part.column() == value.column());
    }

    /** The sum, but a key's rows may end with the first of positive weight. Null unless the values are plain longs. */
    static WeightedBatch trySum(BatchShape shape, int keyWidth, FoundRows found, BitSet columns) {
        var value = (RowOrder.Key) shape.order().parts().get(keyWidth);
        found.decodeWithKeys(columns);
        if (!(found.column(value.column()) instanceof Vector.Longs longs) || longs.nulls() != null) {
            return null;
        }
        WeightedBatch all = found.decode(columns);
        var firsts = new FirstValues(
                longs.values(), value.descending(), all.weights(), shape.order().rank(keyWidth, all));
        firsts.findLeast(all.size());
        return firsts.withDoubtful(all, found, columns);
    }

    private void findLeast(int size) {
        for (int row = 0; row < size; row++) {
            int key = keyOfRow[row];
            least[key] = Math.min(least[key], weights[row] > 0 ? values[row] ^ inverted : Long.MAX_VALUE);
        }
        for (int row = 0; row < size; row++) {
            int key = keyOfRow[row];
            if ((values[row] ^ inverted) <= least[key]) {
                doubtful[key] |= weights[row] < 0;
                rowOfLeast[key] = row;
                weightOfLeast[key] = Math.addExact(weightOfLeast[key], weights[row]);
            }
        }
    }

    private WeightedBatch withDoubtful(WeightedBatch all, FoundRows found, BitSet columns) {
        var summed = new int[all.size()];
        int count = 0;
        for (int row = 0; row < summed.length; row++) {
            summed[count] = row;
            count += doubtful[keyOfRow[row]] ? 1 : 0;
        }
        BatchShape.Combined sum = count == 0
                ? new BatchShape.Combined(WeightedBatch.EMPTY, summed)
                : found.select(summed, count).sum(columns);
        var rows = new int[least.length + sum.rows().size()];
        var sums = new long[rows.length];
        int size = 0;
        for (int key = 0, next = 0; key < least.length; key++) {
            rows[size] = rowOfLeast[key];
            sums[size] = weightOfLeast[key];
            size += doubtful[key] ? 0 : 1;
            for (; next < sum.rows().size() && keyOfRow[summed[sum.newest()[next]]] == key; next++) {
                rows[size] = summed[sum.newest()[next]];
                sums[size++] = sum.rows().weights()[next];
            }
        }
        return new WeightedBatch(all.select(rows, size).columns(), sums, size);
    }
}
