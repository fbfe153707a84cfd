package dev.shunt.batch;

import dev.shunt.value.vector.Vector;
import dev.shunt.value.vector.Vectors;
import java.util.Arrays;
import java.util.List;

/**
 * The distinct keys of some rows, in ascending order, to be looked up in any number of traces. A key is the first so many parts of
 * a position. As in GROUP BY, 1.0 and 1.00 are one key, and NULL is a key like any other. For one thread at a time.
 */
public final class Keys {
    private final RowOrder order;
    private final WeightedBatch values;
    private final int[] keyOfRow;
    private final int[] firstRows;

    private Keys(RowOrder order, Vector[] columns, int[] firstRows, int size, int[] keyOfRow) {
        this.order = order;
        this.keyOfRow = keyOfRow;
        this.firstRows = firstRows;
        var selected = new Vector[columns.length];
        for (int column = 0; column < columns.length; column++) {
            selected[column] = columns[column] == null ? null : columns[column].select(firstRows, size);
        }
        values = new WeightedBatch(selected, null, size);
    }

    /** From key columns in any order, for traces whose order starts with as many ascending keys that have NULL last. */
    public static Keys of(Vector[] columns, int rows) {
        return of(RowOrder.byKey(columns.length), columns.length, new WeightedBatch(columns, null, rows));
    }

    /** The first {@code width} parts of rows that are in any order, for traces whose order starts with parts of the same kinds. */
    public static Keys of(RowOrder order, int width, WeightedBatch rows) {
        RowOrder own = order.ofKeys(width);
        Vector[] columns = columnsOf(order, width, rows);
        var sorter = new RowSorter(new WeightedBatch(columns, null, rows.size()), own);
        int[] sorted = sorter.order();
        var keyOfRow = new int[rows.size()];
        var firstRows = new int[rows.size() + 1];
        int count = 0;
        for (int place = 0; place < keyOfRow.length; place++) {
            if (!sorter.repeats(place)) {
                firstRows[count++] = sorted[place];
            }
            keyOfRow[sorted[place]] = count - 1;
        }
        firstRows[count] = rows.size();
        return new Keys(own, columns, firstRows, count, keyOfRow);
    }

    /** The same for rows that are already in that order. */
    public static Keys ofSorted(RowOrder order, int width, WeightedBatch rows) {
        int[] starts = order.keyStarts(width, rows);
        var keyOfRow = new int[rows.size()];
        for (int row = 0, key = 0; row < keyOfRow.length; row++) {
            key += row == starts[key + 1] ? 1 : 0;
            keyOfRow[row] = key;
        }
        return new Keys(order.ofKeys(width), columnsOf(order, width, rows), starts, starts.length - 1, keyOfRow);
    }

    private static Vector[] columnsOf(RowOrder order, int width, WeightedBatch rows) {
        var columns = new Vector[width];
        for (int part = 0; part < width; part++) {
            int column = order.parts().get(part).column();
            columns[part] = column < 0 ? null : rows.size() == 0 ? Totals.ZEROS : rows.columns()[column];
        }
        return columns;
    }

    public int size() {
        return values.size();
    }

    /** How many parts a key has. */
    public int width() {
        return values.columns().length;
    }

    /** A vector for each part, with a row for each key. Of values that are equal as keys, it has the first row's. */
    public Vector[] columns() {
        return values.columns();
    }

    /** For each of the rows that these were made from, the index of its key, or -1 if that has been left out. */
    public int[] keyOfRow() {
        return keyOfRow;
    }

    /**
     * For each key, the first row that has it, and then the number of rows. So if the rows were sorted, and no key has been left
     * out, key {@code k} has those from {@code firstRows[k]} up to {@code firstRows[k + 1]}.
     */
    public int[] firstRows() {
        return firstRows;
    }

    /** The first {@code count} of these keys, which ascend. They are numbered anew. */
    public Keys select(int[] keys, int count) {
        return count == size() ? this : new Keys(this, keys, count);
    }

    private Keys(Keys all, int[] keys, int count) {
        order = all.order;
        values = new Keys(order, all.columns(), keys, count, null).values;
        firstRows = new int[count + 1];
        var renumbered = new int[all.size() + 1];
        for (int key = 0; key < count; key++) {
            renumbered[keys[key] + 1] = key + 1;
            firstRows[key] = all.firstRows[keys[key]];
        }
        keyOfRow = new int[all.keyOfRow.length];
        firstRows[count] = keyOfRow.length;
        for (int row = 0; row < keyOfRow.length; row++) {
            keyOfRow[row] = renumbered[all.keyOfRow[row] + 1] - 1;
        }
    }

    /** Those in which no part is NULL, as a join needs them. */
    public Keys withoutNulls() {
        int[] kept = Arrays.copyOf(Vectors.ascending(size()), size());
        int count = size();
        for (Vector column : columns()) {
            int before = count;
            count = 0;
            for (int index = 0; index < before; index++) {
                kept[count] = kept[index];
                count += column != null && column.isNull(kept[index]) ? 0 : 1;
            }
        }
        return select(kept, count);
    }

    /** A range for each key. It makes objects for each, so a lookup is much cheaper. */
    public List<PositionRange> ranges() {
        return PositionRange.ofKeys(order, width(), values, size());
    }
}
