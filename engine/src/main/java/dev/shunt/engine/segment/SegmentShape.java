package dev.shunt.engine.segment;

import dev.shunt.value.vector.Vector;
import dev.shunt.value.vector.Vectors;
import java.util.Arrays;
import java.util.List;

/**
 * What one segment of a store holds, and how its rows add up.
 *
 * <pre>
 * index, check          the rows                                      weights add up
 * ranking               the rows, then the values that order them     weights add up
 * totals of groups      the key, then one column for each total       the totals add up, and each weight is 1
 * a MINIMUM or MAXIMUM  the key, then a value, most extreme first     weights add up
 * </pre>
 *
 * @param partitionWidth how many leading columns decide a row's shard
 * @param totals how many of the last columns are totals
 * @param accumulators for groups, the ids of those that the columns after the key belong to
 */
public record SegmentShape(RowOrder order, int width, int partitionWidth, int totals, List<Integer> accumulators) {
    public WeightedRows concatenate(List<WeightedRows> pieces) {
        if (pieces.size() == 1) {
            return pieces.getFirst();
        }
        int[] sizes = pieces.stream().mapToInt(WeightedRows::size).toArray();
        var columns = new Vector[width];
        var parts = new Vector[sizes.length];
        for (int column = 0; column < width; column++) {
            for (int piece = 0; piece < parts.length; piece++) {
                parts[piece] = pieces.get(piece).columns()[column];
            }
            columns[column] =
                    column < width - totals ? Vectors.concatenate(parts, sizes) : Totals.concatenate(parts, sizes);
        }
        var weights = new long[Arrays.stream(sizes).sum()];
        for (int piece = 0, offset = 0; piece < sizes.length; offset += sizes[piece++]) {
            System.arraycopy(pieces.get(piece).weights(), 0, weights, offset, sizes[piece]);
        }
        return new WeightedRows(columns, weights, weights.length);
    }

    /** Sorts the rows, adds up those of one position, and leaves out the ones that then add nothing. */
    public WeightedRows consolidate(WeightedRows rows) {
        var sorter = new RowSorter(rows, order);
        int[] sorted = sorter.order();
        var firsts = new int[sorted.length];
        var targets = new int[sorted.length];
        int count = 0;
        for (int place = 0; place < sorted.length; place++) {
            if (!sorter.repeats(place)) {
                firsts[count++] = sorted[place];
            }
            targets[place] = count - 1;
        }
        var columns = new Vector[width];
        for (int column = 0; column < width; column++) {
            columns[column] = column < width - totals
                    ? rows.columns()[column].select(firsts, count)
                    : Totals.sum(rows.columns()[column], sorted, targets, count);
        }
        var weights = new long[count];
        for (int place = 0; place < sorted.length; place++) {
            weights[targets[place]] =
                    totals > 0 ? 1 : Math.addExact(weights[targets[place]], rows.weights()[sorted[place]]);
        }
        return withoutEmptyRows(new WeightedRows(columns, weights, count));
    }

    private WeightedRows withoutEmptyRows(WeightedRows rows) {
        var adds = new boolean[rows.size()];
        for (int column = width - totals; column < width; column++) {
            Totals.flagNonZero(rows.columns()[column], adds);
        }
        var kept = new int[rows.size()];
        int count = 0;
        for (int row = 0; row < kept.length; row++) {
            kept[count] = row;
            count += (totals > 0 ? adds[row] : rows.weights()[row] != 0) ? 1 : 0;
        }
        return count == rows.size() ? rows : rows.select(kept, count);
    }
}
