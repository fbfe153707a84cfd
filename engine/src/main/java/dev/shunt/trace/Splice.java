package dev.shunt.trace;

import dev.shunt.batch.BatchShape;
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

    /** The found rows that are summed, and those of the main run that stay as they are. */
    private final int[] summed;

    private final int[] untouched;
    private int summedCount;
    private int untouchedCount;

    private Splice(long[] keys, int mainFrom, int mainUntil, int size) {
        this.keys = keys;
        this.mainFrom = mainFrom;
        this.mainUntil = mainUntil;
        summed = new int[size];
        untouched = new int[mainUntil - mainFrom];
    }

    /** Null unless the rows are of that kind. They must be of several runs. */
    static WeightedBatch trySum(BatchShape shape, FoundRows found, BitSet columns) {
        int[] main = found.rowsOfRunAt(found.size() / 2);
        long[] keys = SHARE_OF_OTHERS * (found.size() - main[1] + main[0]) > found.size()
                ? null
                : leadingKeys(shape, found, main);
        if (keys == null) {
            return null;
        }
        var splice = new Splice(keys, main[0], main[1], found.size());
        splice.divide();
        if (2 * splice.summedCount > found.size()) {
            return null;
        }
        WeightedBatch all = found.decode(columns);
        return splice.putTogether(
                shape, all, found.select(splice.summed, splice.summedCount).sum(columns));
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
        long[] others = Arrays.copyOf(keys, summed.length - untouched.length);
        System.arraycopy(keys, mainUntil, others, mainFrom, summed.length - mainUntil);
        Arrays.sort(others);
        int row = 0;
        int count = 0;
        int passed = 0;
        while (row < mainFrom) {
            summed[count++] = row++;
        }
        for (long other : others) {
            while (row < mainUntil && keys[row] < other) {
                untouched[passed++] = row++;
            }
            while (row < mainUntil && keys[row] == other) {
                summed[count++] = row++;
            }
        }
        while (row < mainUntil) {
            untouched[passed++] = row++;
        }
        while (row < summed.length) {
            summed[count++] = row++;
        }
        summedCount = count;
        untouchedCount = passed;
    }

    /** Null if a total has outgrown its longs. */
    private WeightedBatch putTogether(BatchShape shape, WeightedBatch all, BatchShape.Combined sum) {
        var places = new int[sum.rows().size()];
        var sources = new int[untouchedCount + places.length];
        int passed = 0;
        for (int row = 0; row < places.length; row++) {
            int source = summed[sum.newest()[row]];
            for (; passed < untouchedCount && keys[untouched[passed]] < keys[source]; passed++) {
                sources[passed + row] = untouched[passed];
            }
            places[row] = passed + row;
            sources[passed + row] = source;
        }
        System.arraycopy(untouched, passed, sources, passed + places.length, untouchedCount - passed);
        WeightedBatch result = all.select(sources, sources.length);
        overwrite(result.weights(), places, sum.rows().weights());
        for (int column = shape.width() - shape.totals(); column < shape.width(); column++) {
            if (!(result.columns()[column] instanceof Vector.Longs totals)
                    || !(sum.rows().columns()[column] instanceof Vector.Longs sums)) {
                return null;
            }
            overwrite(totals.values(), places, sums.values());
        }
        return result;
    }

    private static void overwrite(long[] target, int[] places, long[] values) {
        for (int row = 0; row < places.length; row++) {
            target[places[row]] = values[row];
        }
    }
}
