package dev.shunt.engine.table;

import dev.shunt.value.ByteReader;
import dev.shunt.value.ByteWriter;
import dev.shunt.value.LongForm;
import dev.shunt.value.vector.PackedColumn;
import dev.shunt.value.vector.Vector;
import dev.shunt.value.vector.VectorBuilder;
import java.util.Arrays;
import java.util.List;

/**
 * Rows in key order, packed by slot. Each keeps its width, since a row that is older than a slot shows the table's
 * missing value there. Keys are not stored, as the key's slots give them. For one thread.
 */
final class Block {
    private final int size;
    private final int bytes;
    private final int leastWidth;
    private final PackedColumn widths;
    private final PackedColumn[] slots;
    private final List<Integer> keySlots;
    private final ByteWriter scratch = new ByteWriter();

    Block(byte[] packed, List<Integer> keySlots) {
        var in = new ByteReader(packed);
        this.keySlots = keySlots;
        bytes = packed.length;
        size = in.readVarInt();
        leastWidth = in.readVarInt();
        slots = new PackedColumn[in.readVarInt()];
        widths = PackedColumn.open(packed, in, size);
        Arrays.setAll(slots, _ -> PackedColumn.open(packed, in, size));
    }

    /** There is a vector for each slot of the widest row. Narrower rows have NULL in the others. */
    static byte[] pack(long[] widths, List<Vector> slots) {
        var out = new ByteWriter(4 * widths.length * slots.size());
        out.writeVarLong(widths.length);
        out.writeVarLong(Arrays.stream(widths).min().orElse(0));
        out.writeVarLong(slots.size());
        PackedColumn.pack(out, new Vector.Longs(LongForm.INTEGER, widths, null), widths.length);
        slots.forEach(slot -> PackedColumn.pack(out, slot, widths.length));
        return Arrays.copyOf(out.array(), out.size() + PackedColumn.PADDING);
    }

    int size() {
        return size;
    }

    int bytes() {
        return bytes;
    }

    int width(int row) {
        return leastWidth == slots.length ? leastWidth : ((Long) widths.get(row)).intValue();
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
            slots[keySlots.get(part)].writeKey(row, scratch);
        }
    }

    /** The very bytes that the row was written as. */
    byte[] row(int row) {
        int width = width(row);
        scratch.reset();
        scratch.writeVarLong(width);
        for (int slot = 0; slot < width; slot++) {
            slots[slot].write(row, scratch);
        }
        return scratch.toByteArray();
    }

    Object value(int slot, int row, Object missing) {
        return slot < width(row) ? slots[slot].get(row) : missing;
    }

    Vector select(int slot, int[] rows, int count, Object missing) {
        if (slot < leastWidth || (missing == null && slot < slots.length)) {
            return slots[slot].select(rows, count);
        }
        if (slot >= slots.length) {
            return Vector.repeating(missing);
        }
        var values = new VectorBuilder(count);
        for (int index = 0; index < count; index++) {
            values.add(value(slot, rows[index], missing));
        }
        return values.build();
    }
}
