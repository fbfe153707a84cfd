package dev.shunt.operator.join;

import dev.shunt.batch.KeyHashes;
import dev.shunt.batch.RowOrder;
import dev.shunt.batch.WeightedBatch;
import dev.shunt.value.KeyCodec;
import dev.shunt.value.vector.Vector;
import dev.shunt.value.vector.Vectors;
import java.util.Objects;
import java.util.stream.IntStream;

/** A hash table of some rows, which stay in their columns. NULL equals NULL. Once it is built, any threads may search it. */
final class RowTable {
    private final Vector[] columns;
    private final RowOrder hashed;
    private final boolean asKeys;
    private final int shift;

    /** The low half of a row's hash, and then one more than its index. An empty slot is 0. */
    private final long[] slots;

    private RowTable(Vector[] columns, int size, boolean asKeys) {
        this.columns = columns;
        this.asKeys = asKeys;
        hashed = new RowOrder(IntStream.range(0, columns.length)
                .filter(column -> columns[column] != null)
                .<RowOrder.Part>mapToObj(RowOrder.Exact::new)
                .toList());
        shift = Long.numberOfLeadingZeros(size + size / 2L + 1);
        slots = new long[1 << (Long.SIZE - shift)];
        long[] hashes = hashes(columns, size);
        for (int row = 0; row < size; row++) {
            int slot = slotOf(hashes[row], columns, row);
            if (slots[slot] == 0) {
                slots[slot] = hashes[row] << Integer.SIZE | (row + 1);
            }
        }
    }

    /** In this one 1.0 equals 1.00. */
    static RowTable ofKeys(Vector[] columns, int size) {
        return new RowTable(columns, size, true);
    }

    /** In this one values are equal only if they are written alike. Columns that are null do not count. */
    static RowTable ofRows(Vector[] columns, int size) {
        return new RowTable(columns, size, false);
    }

    /** For each of these rows, the first of the table's that equals it, or -1. */
    int[] find(Vector[] rows, int size) {
        long[] hashes = hashes(rows, size);
        var found = new int[size];
        for (int row = 0; row < size; row++) {
            found[row] = (int) slots[slotOf(hashes[row], rows, row)] - 1;
        }
        return found;
    }

    /** The slot of an equal row, or else an empty one. */
    private int slotOf(long hash, Vector[] rows, int row) {
        int slot = (int) (hash >>> shift);
        while (slots[slot] != 0
                && ((int) (slots[slot] >>> Integer.SIZE) != (int) hash || !equal((int) slots[slot] - 1, rows, row))) {
            slot = (slot + 1) & (slots.length - 1);
        }
        return slot;
    }

    private boolean equal(int own, Vector[] rows, int row) {
        for (int column = 0; column < columns.length; column++) {
            Vector mine = columns[column];
            if (mine != null
                    && !Vectors.areAlike(mine, own, rows[column], row)
                    && !(asKeys
                            && Objects.equals(
                                    KeyCodec.canonical(mine.get(own)), KeyCodec.canonical(rows[column].get(row))))) {
                return false;
            }
        }
        return true;
    }

    private long[] hashes(Vector[] rows, int size) {
        return KeyHashes.of(hashed, hashed.parts().size(), new WeightedBatch(rows, null, size));
    }
}
