package dev.shunt.operator.ranking;

import dev.shunt.batch.BatchCursor;
import dev.shunt.batch.WeightedBatch;
import dev.shunt.value.vector.Vector;
import dev.shunt.value.vector.Vectors;
import java.util.Arrays;

/** A stack's results for the rows of a slice. Each row gives one update at most. */
final class StackResults extends Results {
    /**
     * The results before the update or after it.
     *
     * @param places for each row of the slice, and for its end, how many of those before it are shown
     * @param columns by place. Only those of calls matter
     */
    @SuppressWarnings("ArrayRecordComponent") // They are never compared.
    record Side(int[] places, Vector[] columns) {
        static int[] placesOf(long[] weights, int size) {
            var places = new int[size + 1];
            for (int row = 0; row < size; row++) {
                places[row + 1] = places[row] + (weights[row] > 0 ? 1 : 0);
            }
            return places;
        }

        boolean shows(int row) {
            return places[row + 1] > places[row];
        }

        int size() {
            return places[places.length - 1];
        }
    }

    private final Side old;
    private final Side now;
    private final boolean[] changed;

    /** For each call, its old results and then its new ones, once they have been needed. */
    private final Vector[] both;

    StackResults(PartitionSlice slice, RankingPass pass, Side old, Side now) {
        super(slice, pass);
        this.old = old;
        this.now = now;
        both = new Vector[pass.width()];
        changed = new boolean[slice.size()];
        for (int row = 0; row < changed.length; row++) {
            changed[row] = old.shows(row) != now.shows(row);
        }
        for (int column = pass.resultColumn(); old.size() > 0 && column < pass.width(); column++) {
            if (pass.given().get(column) && now.columns[column] != null) {
                flagChanges(old.columns[column], now.columns[column]);
            }
        }
    }

    /** From the rows of one range of a partition to those that it has later. Each has its results, and all fed columns if both have rows. */
    static BatchCursor between(RankingPass pass, WeightedBatch before, WeightedBatch after) {
        PartitionSlice merged = PartitionSlice.merge(pass.shape(), once(before), once(after));
        var shown = new long[merged.size()];
        Arrays.setAll(shown, row -> after.size() == 0 ? 0 : merged.after()[row] - merged.before()[row]);
        var slice = new PartitionSlice(merged.order(), merged.rows(), merged.before(), shown, merged.starts());
        return new StackResults(
                        slice,
                        pass,
                        sideOf(before, slice.before(), slice.size(), pass),
                        sideOf(after, shown, slice.size(), pass))
                .changes(0, slice.size());
    }

    private static WeightedBatch once(WeightedBatch rows) {
        var ones = new long[rows.size()];
        Arrays.fill(ones, 1);
        return new WeightedBatch(rows.columns(), ones, rows.size());
    }

    private static Side sideOf(WeightedBatch rows, long[] weights, int size, RankingPass pass) {
        return new Side(Side.placesOf(weights, size), rows.size() == 0 ? new Vector[pass.width()] : rows.columns());
    }

    private void flagChanges(Vector before, Vector after) {
        for (int row = 0; row < changed.length; row++) {
            changed[row] = changed[row]
                    || (old.shows(row) && !Vectors.areAlike(before, old.places[row], after, now.places[row]));
        }
    }

    @Override
    long updates(int row) {
        return changed[row] ? 1 : 0;
    }

    @Override
    long count(int row, long update, boolean isNew) {
        return (isNew ? now : old).shows(row) ? 1 : 0;
    }

    @Override
    Vector values(int column, int[] rows, long[] updates, long[] weights, int count) {
        if (both[column] == null) {
            Vector before = old.columns[column];
            Vector after = now.columns[column];
            both[column] = before == null || after == null
                    ? (before == null ? after : before)
                    : Vectors.concatenate(new Vector[] {before, after}, new int[] {old.size(), now.size()});
        }
        if (both[column] == null) {
            return Vectors.nulls(count);
        }
        if (old.size() == 0 && rows[count - 1] == count - 1) {
            return both[column];
        }
        var places = new int[count];
        for (int index = 0; index < count; index++) {
            places[index] = weights[index] > 0 ? old.size() + now.places[rows[index]] : old.places[rows[index]];
        }
        return both[column].select(places, count);
    }
}
