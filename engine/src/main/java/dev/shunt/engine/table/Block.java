package dev.shunt.engine.table;

import dev.shunt.value.ByteWriter;
import dev.shunt.value.LongForm;
import dev.shunt.value.vector.PackedColumns;
import dev.shunt.value.vector.Vector;
import dev.shunt.value.vector.VectorBuilder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Rows in key order, packed by slot. Each keeps its width, since a row that is older than a slot shows the table's
 * missing value there. Keys are not stored, as the key's slots give them. For one thread.
 */
final class Block {
    /** The rows' widths are the first column, and their slots the others. */
    private static final int FIRST_SLOT = 1;

    private final PackedColumns columns;
    private final int size;
    private final int leastWidth;
    private final int mostWidth;
    private final List<Integer> keySlots;
    private final ByteWriter scratch = new ByteWriter();

    Block(byte[] packed, List<Integer> keySlots) {
        this.keySlots = keySlots;
        columns = new PackedColumns(packed);
        size = columns.rows();
        leastWidth = (int) columns.least(0);
        mostWidth = columns.width() - FIRST_SLOT;
    }

    /** There is a vector for each slot of the widest row. Narrower rows have NULL in the others. */
    static byte[] pack(long[] widths, List<Vector> slots) {
        var columns = new ArrayList<>(slots);
        columns.addFirst(new Vector.Longs(LongForm.INTEGER, widths, null));
        return PackedColumns.pack(columns, widths.length);
    }

    int size() {
        return size;
    }

    int bytes() {
        return columns.sizeInBytes();
    }

    int width(int row) {
        return (int) columns.getLong(0, row);
    }

    /** The row with this key, or else the complement of the first row after it. No row before {@code from} is. */
    int find(byte[] key, int from) {
        int low = from;
        int high = size - 1;
        while (low <= high) {
            int middle = (low + high) >>> 1;
            writeKey(middle);
            int order = Arrays.compareUnsigned(scratch.array(), 0, scratch.size(), key, 0, key.length);
            if (order == 0) {
                return middle;
            } else if (order < 0) {
                low = middle + 1;
            } else {
                high = middle - 1;
            }
        }
        return ~low;
    }

    /** The first row whose key is at least this one. */
    int ceiling(byte[] key) {
        int found = find(key, 0);
        return found < 0 ? ~found : found;
    }

    byte[] key(int row) {
        writeKey(row);
        return scratch.toByteArray();
    }

    private void writeKey(int row) {
        scratch.reset();
        for (int part = 0; part < keySlots.size(); part++) {
            columns.writeKey(FIRST_SLOT + keySlots.get(part), row, scratch);
        }
    }

    /** The very bytes that the row was written as. */
    byte[] row(int row) {
        int width = width(row);
        scratch.reset();
        scratch.writeVarLong(width);
        for (int slot = 0; slot < width; slot++) {
            columns.write(FIRST_SLOT + slot, row, scratch);
        }
        return scratch.toByteArray();
    }

    Object value(int slot, int row, Object missing) {
        return slot < width(row) ? columns.get(FIRST_SLOT + slot, row) : missing;
    }

    Vector select(int slot, int[] rows, int count, Object missing) {
        if (slot < leastWidth || (missing == null && slot < mostWidth)) {
            return columns.select(FIRST_SLOT + slot, rows, count);
        }
        if (slot >= mostWidth) {
            return Vector.repeating(missing);
        }
        var values = new VectorBuilder(count);
        for (int index = 0; index < count; index++) {
            values.add(value(slot, rows[index], missing));
        }
        return values.build();
    }
}
