package dev.shunt.operator.join;

import dev.shunt.batch.Keys;
import dev.shunt.batch.WeightedBatch;
import java.util.Arrays;

/** @param keys for each row, the index of its key among some {@link Keys}, or -1 if it has none of them. Null for rows of a scan */
record KeyedRows(WeightedBatch rows, int[] keys) {
    static final KeyedRows EMPTY = new KeyedRows(WeightedBatch.EMPTY, new int[0]);

    int size() {
        return rows.size();
    }

    /** The first {@code count} of these rows, which ascend. */
    KeyedRows select(int[] places, int count) {
        return count == size() ? this : new KeyedRows(rows.select(places, count), select(keys, places, count));
    }

    KeyedRows slice(int from, int until) {
        if (until - from == size()) {
            return this;
        }
        return from == until
                ? EMPTY
                : new KeyedRows(rows.slice(from, until), keys == null ? null : Arrays.copyOfRange(keys, from, until));
    }

    /** The numbers at the first {@code count} of these places. */
    static int[] select(int[] numbers, int[] places, int count) {
        var selected = new int[count];
        for (int index = 0; index < count; index++) {
            selected[index] = numbers[places[index]];
        }
        return selected;
    }
}
