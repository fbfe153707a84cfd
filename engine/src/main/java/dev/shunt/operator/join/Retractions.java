package dev.shunt.operator.join;

import dev.shunt.batch.Keys;
import dev.shunt.batch.WeightedBatch;
import dev.shunt.value.LongForm;
import dev.shunt.value.vector.Vector;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;

/** The rows that an epoch has retracted under some keys, to be taken out of a stream of the rows that were there before it. */
final class Retractions {
    private final int keyWidth;
    private final RowTable table;
    private final boolean[] hasAny;

    /** For each row of the table, the weight that is still to be taken out. */
    private final long[] owed;

    private Retractions(int keyWidth, KeyedRows retracted, int keyCount) {
        this.keyWidth = keyWidth;
        Vector[] columns = identities(retracted);
        table = RowTable.ofRows(columns, retracted.size());
        hasAny = new boolean[keyCount];
        owed = new long[retracted.size()];
        int[] first = table.find(columns, retracted.size());
        for (int row = 0; row < first.length; row++) {
            owed[first[row]] -= retracted.rows().weights()[row];
            hasAny[retracted.keys()[row]] = true;
        }
    }

    /**
     * Those under the first {@code count} of the asked keys, or null if there are none.
     *
     * @param changedKeys for each key, its index in {@code ofChanges}, or -1
     */
    static Retractions of(SideChanges changes, Keys ofChanges, int[] changedKeys, int[] asked, int count) {
        int[] starts = ofChanges.firstRows();
        var rows = new IntArrayList();
        var keys = new IntArrayList();
        for (int index = 0; index < count; index++) {
            int changed = changedKeys[asked[index]];
            for (int row = changed < 0 ? 0 : starts[changed]; changed >= 0 && row < starts[changed + 1]; row++) {
                if (changes.rows.weights()[row] < 0) {
                    rows.add(row);
                    keys.add(asked[index]);
                }
            }
        }
        if (rows.isEmpty()) {
            return null;
        }
        var retracted = new KeyedRows(changes.rows.select(rows.elements(), rows.size()), keys.elements());
        return new Retractions(changes.side.keyWidth, retracted, changedKeys.length);
    }

    KeyedRows subtractFrom(KeyedRows before) {
        var places = new int[before.size()];
        int count = 0;
        for (int row = 0; row < places.length; row++) {
            places[count] = row;
            count += hasAny[before.keys()[row]] ? 1 : 0;
        }
        if (count == 0) {
            return before;
        }
        int[] found = table.find(identities(before.select(places, count)), count);
        long[] weights = Arrays.copyOf(before.rows().weights(), before.size());
        for (int index = 0; index < count; index++) {
            if (found[index] >= 0) {
                long taken = Math.min(owed[found[index]], weights[places[index]]);
                owed[found[index]] -= taken;
                weights[places[index]] -= taken;
            }
        }
        count = 0;
        for (int row = 0; row < places.length; row++) {
            places[count] = row;
            count += weights[row] > 0 ? 1 : 0;
        }
        return new KeyedRows(new WeightedBatch(before.rows().columns(), weights, weights.length), before.keys())
                .select(places, count);
    }

    /** The side's own columns, and the key's index in the place of its values, which a lookup need not give. */
    private Vector[] identities(KeyedRows rows) {
        Vector[] all = rows.rows().columns();
        Vector[] columns = Arrays.copyOfRange(all, keyWidth, all.length + 1);
        var keys = new long[rows.size()];
        for (int row = 0; row < keys.length; row++) {
            keys[row] = rows.keys()[row];
        }
        columns[columns.length - 1] = new Vector.Longs(LongForm.INTEGER, keys, null);
        return columns;
    }
}
