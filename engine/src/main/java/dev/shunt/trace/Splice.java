package dev.shunt.trace;

import dev.shunt.batch.BatchShape;
import dev.shunt.batch.Combine;
import dev.shunt.batch.Positions;
import dev.shunt.batch.RowOrder;
import dev.shunt.batch.ValueOrder;
import dev.shunt.batch.WeightedBatch;
import dev.shunt.value.vector.Vector;
import java.util.Arrays;
import java.util.BitSet;

/**
 * Adds up found rows of which one run has nearly all, as the oldest run of most traces does. Only the other runs' rows, and those of the
 * main run that have the same leading key, are sorted and summed. The result is then put among the rest.
 */
final class Splice {
    /** The other runs may have one in so many of the rows. */
    private static final int SHARE_OF_OTHERS = 4;

    /** The same if each costs a binary search. */
    private static final int SHARE_OF_SEARCHED = 12;

    private final long[] keys;
    private final int mainFrom;
    private final int mainUntil;

    /** The found rows that are summed. */
    private final int[] summed;

    private int summedCount;

    /** For each key of the other runs, where the main run's rows of it start and end. */
    private final long[] metKeys;

    private final int[] metFrom;
    private final int[] metUntil;
    private int metCount;

    private Splice(long[] keys, int mainFrom, int mainUntil, int size) {
        this.keys = keys;
        this.mainFrom = mainFrom;
        this.mainUntil = mainUntil;
        summed = new int[size];
        metKeys = Arrays.copyOf(keys, size - mainUntil + mainFrom);
        System.arraycopy(keys, mainUntil, metKeys, mainFrom, size - mainUntil);
        Arrays.sort(metKeys);
        metFrom = new int[metKeys.length];
        metUntil = new int[metKeys.length];
    }

    /** Null unless the rows are of that kind. They must be of several runs, and cannot be read again once there is a sum.
     *
     * @param needsTombstones if not, it may leave some out
     */
    static WeightedBatch trySum(BatchShape shape, FoundRows found, BitSet columns, boolean needsTombstones) {
        int[] main = found.rowsOfRunAt(found.size() / 2);
        if (SHARE_OF_OTHERS * (found.size() - main[1] + main[0]) > found.size()) {
            return null;
        }
        found.decodeWithKeys(columns);
        long[] keys = leadingKeys(shape, found, main);
        if (keys == null) {
            return null;
        }
        var splice = new Splice(keys, main[0], main[1], found.size());
        splice.divide();
        if (2 * splice.summedCount > found.size()) {
            return null;
        }
        // A row that is summed needs all its totals, as it goes if they come to nothing.
        WeightedBatch all = found.decodeOnly(columns);
        BatchShape.Combined sum =
                found.select(splice.summed, splice.summedCount).sum(columns);
        for (int column = shape.width() - shape.totals(); column < shape.width(); column++) {
            // A total has outgrown its longs.
            if (columns.get(column)
                    && !(all.columns()[column] instanceof Vector.Longs
                            && sum.rows().columns()[column] instanceof Vector.Longs)) {
                return null;
            }
        }
        return splice.putTogether(shape, all, sum, !needsTombstones && shape.combine() instanceof Combine.KeepLatest);
    }

    /** Longs that are in the order of the first part in which the rows differ. */
    private static long[] leadingKeys(BatchShape shape, FoundRows found, int[] main) {
        for (RowOrder.Part part : shape.order().parts()) {
            if (!(part instanceof RowOrder.Key key)) {
                return null;
            }
            Vector values = found.column(key.column());
            if (key.descending() || !(values instanceof Vector.Longs longs) || longs.nulls() != null) {
                return SHARE_OF_SEARCHED * (found.size() - main[1] + main[0]) > found.size()
                        ? null
                        : placesAmong(key, values, main[0], main[1], found.size());
            }
            if (!Arrays.equals(longs.values(), 1, found.size(), longs.values(), 0, found.size() - 1)) {
                return longs.values();
            }
        }
        return null;
    }

    /** For other values, such as texts. A row of the main run stands for its place, and the others are searched for among those. */
    private static long[] placesAmong(RowOrder.Key key, Vector values, int mainFrom, int mainUntil, int size) {
        var places = new long[size];
        for (int row = mainFrom; row < mainUntil; row++) {
            places[row] = 2L * row + 1;
        }
        for (int index = 0; index < size - mainUntil + mainFrom; index++) {
            int other = index < mainFrom ? index : index + mainUntil - mainFrom;
            int first = Positions.first(
                    mainFrom, mainUntil, row -> ValueOrder.compare(key, values, row, values, other) >= 0);
            places[other] = 2L * first;
            for (int row = first;
                    row < mainUntil
                            && places[row] != places[other]
                            && ValueOrder.compare(key, values, row, values, other) == 0;
                    row++) {
                places[row] = places[other];
            }
        }
        return places;
    }

    private void divide() {
        int row = 0;
        int count = 0;
        while (row < mainFrom) {
            summed[count++] = row++;
        }
        for (long other : metKeys) {
            if (metCount == 0 || other != metKeys[metCount - 1]) {
                while (row < mainUntil && keys[row] < other) {
                    row++;
                }
                metKeys[metCount] = other;
                metFrom[metCount] = row;
                while (row < mainUntil && keys[row] == other) {
                    summed[count++] = row++;
                }
                metUntil[metCount++] = row;
            }
        }
        for (row = mainUntil; row < summed.length; row++) {
            summed[count++] = row;
        }
        summedCount = count;
    }

    private WeightedBatch putTogether(
            BatchShape shape, WeightedBatch all, BatchShape.Combined sum, boolean dropsNegatives) {
        WeightedBatch sums = sum.rows();
        var moves = new RowMoves(metCount + 1, sums.size());
        var places = new int[sums.size()];
        int next = mainFrom;
        for (int key = 0, row = 0; key < metCount; next = metUntil[key++]) {
            moves.addStretch(next, metFrom[key]);
            for (; row < places.length && keys[summed[sum.newest()[row]]] == metKeys[key]; row++) {
                places[row] = dropsNegatives && sums.weights()[row] < 0 ? -1 : moves.addRow(summed[sum.newest()[row]]);
            }
        }
        moves.addStretch(next, mainUntil);
        WeightedBatch result = moves.apply(all);
        overwrite(result.weights(), places, sums.weights());
        for (int column = shape.width() - shape.totals(); column < shape.width(); column++) {
            if (result.columns()[column] instanceof Vector.Longs totals) {
                overwrite(totals.values(), places, ((Vector.Longs) sums.columns()[column]).values());
            }
        }
        return result;
    }

    private static void overwrite(long[] target, int[] places, long[] values) {
        for (int row = 0; row < places.length; row++) {
            if (places[row] >= 0) {
                target[places[row]] = values[row];
            }
        }
    }
}
