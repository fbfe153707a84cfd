package dev.shunt.batch;

import dev.shunt.value.vector.Vector;
import dev.shunt.value.vector.Vectors;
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

    private EncodedKeys encoded;
    private long[] hashes;
    private int hashedWidth;

    private Keys(RowOrder order, WeightedBatch values, int[] firstRows, int[] keyOfRow) {
        this.order = order;
        this.values = values;
        this.keyOfRow = keyOfRow;
        this.firstRows = firstRows;
    }

    /** From key columns in any order, for traces whose order starts with as many ascending keys that have NULL last. */
    public static Keys of(Vector[] columns, int rows) {
        return of(RowOrder.byKey(columns.length), columns.length, new WeightedBatch(columns, null, rows));
    }

    /** The first {@code width} parts of rows that are in any order, for traces whose order starts with parts of the same kinds. */
    public static Keys of(RowOrder order, int width, WeightedBatch rows) {
        RowOrder own = order.ofKeys(width);
        Vector[] columns = order.valuesOfParts(width, rows);
        Ranks ranks = RowSorter.rank(new WeightedBatch(columns, null, rows.size()), own);
        var firstRows = new int[ranks.count() + 1];
        for (int row = rows.size() - 1; row >= 0; row--) {
            firstRows[ranks.ofRow()[row]] = row;
        }
        firstRows[ranks.count()] = rows.size();
        return new Keys(own, pick(columns, firstRows, ranks.count()), firstRows, ranks.ofRow());
    }

    /** The same for rows that are already in that order. */
    public static Keys ofSorted(RowOrder order, int width, WeightedBatch rows) {
        int[] starts = order.keyStarts(width, rows);
        int count = starts.length - 1;
        int[] keyOfRow = count == rows.size() ? Vectors.newAscending(count) : new int[rows.size()];
        for (int row = 0, key = 0; count < keyOfRow.length && row < keyOfRow.length; row++) {
            key += row == starts[key + 1] ? 1 : 0;
            keyOfRow[row] = key;
        }
        Vector[] columns = order.valuesOfParts(width, rows);
        return new Keys(
                order.ofKeys(width),
                count == rows.size() ? new WeightedBatch(columns, null, count) : pick(columns, starts, count),
                starts,
                keyOfRow);
    }

    private static WeightedBatch pick(Vector[] columns, int[] rows, int count) {
        var picked = new Vector[columns.length];
        for (int column = 0; column < columns.length; column++) {
            picked[column] = columns[column] == null ? null : columns[column].select(rows, count);
        }
        return new WeightedBatch(picked, null, count);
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
        if (count == size()) {
            return this;
        }
        var first = new int[count + 1];
        var renumbered = new int[size() + 1];
        for (int key = 0; key < count; key++) {
            renumbered[keys[key] + 1] = key + 1;
            first[key] = firstRows[keys[key]];
        }
        var ofRow = new int[keyOfRow.length];
        first[count] = ofRow.length;
        for (int row = 0; row < ofRow.length; row++) {
            ofRow[row] = renumbered[keyOfRow[row] + 1] - 1;
        }
        return new Keys(order, pick(columns(), keys, count), first, ofRow);
    }

    /** As the positions of their rows start. */
    public EncodedKeys encoded() {
        encoded = encoded == null ? EncodedKeys.of(order, values) : encoded;
        return encoded;
    }

    /** The {@linkplain KeyHashes hash} of each key's first so many parts. */
    public long[] hashes(int parts) {
        if (hashes == null || hashedWidth != parts) {
            hashes = KeyHashes.of(order, parts, values);
            hashedWidth = parts;
        }
        return hashes;
    }

    /** Those in which no part is NULL, as a join needs them. */
    public Keys withoutNulls() {
        int[] kept = null;
        int count = size();
        for (Vector column : columns()) {
            if (column instanceof Vector.Longs longs && longs.nulls() == null) {
                continue;
            }
            kept = kept == null ? Vectors.newAscending(count) : kept;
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
