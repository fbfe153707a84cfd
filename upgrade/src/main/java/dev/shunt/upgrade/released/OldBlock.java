package dev.shunt.upgrade.released;

import dev.shunt.value.ByteReader;
import dev.shunt.value.Date;
import dev.shunt.value.KeyCodec;
import dev.shunt.value.RowCodec;
import dev.shunt.value.Timestamp;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;

/**
 * A table's rows, packed by column. The first column has each row's number of slots, and the others are the slots.
 *
 * <p>The bytes start with the numbers of rows and of columns, and a header for each column. A column is either longs, stored as
 * bit-packed multiples of a stride above their least, or bit-packed codes into a dictionary of values.
 */
final class OldBlock {
    private static final int FIRST_HEADER = 8;
    private static final int HEADER_BYTES = 32;

    // Where a header's fields lie. A dictionary has no least, stride or NULLs, and uses their places for its own.
    private static final int BITS = 1;
    private static final int START = 4;
    private static final int LEAST = 8;
    private static final int STRIDE = 16;
    private static final int NULLS_START = 24;
    private static final int ENTRY_COUNT = 8;
    private static final int ENTRIES_START = 16;

    // A header's first byte. From NUMERIC on, it also has the scale.
    private static final int DICTIONARY = -1;
    private static final int INTEGER = 0;
    private static final int BOOLEAN = 1;
    private static final int DATE = 2;
    private static final int TIMESTAMP = 3;
    private static final int DOUBLE = 4;
    private static final int NUMERIC = 5;

    private final ByteBuffer bytes;

    OldBlock(byte[] packed) {
        bytes = ByteBuffer.wrap(packed);
    }

    /** Gives each row's key and its slots, as they were written. */
    void forEach(List<Integer> keySlots, BiConsumer<byte[], byte[]> action) {
        int rows = bytes.getInt(0);
        var columns = new Object[bytes.getInt(Integer.BYTES)][];
        Arrays.setAll(columns, column -> column(FIRST_HEADER + column * HEADER_BYTES, rows));
        for (int index = 0; index < rows; index++) {
            int row = index;
            var slots = new Object[Math.toIntExact((Long) columns[0][row])];
            Arrays.setAll(slots, slot -> columns[1 + slot][row]);
            var key = new Object[keySlots.size()];
            Arrays.setAll(key, part -> slots[keySlots.get(part)]);
            action.accept(KeyCodec.encode(key), RowCodec.encode(slots));
        }
    }

    private Object[] column(int header, int rows) {
        int form = bytes.get(header);
        int bits = bytes.get(header + BITS);
        int start = bytes.getInt(header + START);
        var values = new Object[rows];
        if (form == DICTIONARY) {
            var input = new ByteReader(bytes.array(), bytes.getInt(header + ENTRIES_START));
            var entries = new Object[bytes.getInt(header + ENTRY_COUNT)];
            Arrays.setAll(entries, _ -> RowCodec.read(input));
            Arrays.setAll(values, row -> entries[(int) unpack(start, bits, row)]);
        } else {
            long least = bytes.getLong(header + LEAST);
            long stride = bytes.getLong(header + STRIDE);
            int nulls = bytes.getInt(header + NULLS_START);
            Arrays.setAll(
                    values,
                    row -> nulls != 0 && unpack(nulls, 1, row) != 0
                            ? null
                            : valueOf(form, least + stride * unpack(start, bits, row)));
        }
        return values;
    }

    private static Object valueOf(int form, long bits) {
        return switch (form) {
            case INTEGER -> Long.valueOf(bits);
            case BOOLEAN -> Boolean.valueOf(bits != 0);
            case DATE -> new Date((int) bits);
            case TIMESTAMP -> new Timestamp(bits);
            case DOUBLE -> Double.valueOf(Double.longBitsToDouble(bits < 0 ? bits ^ Long.MAX_VALUE : bits));
            default -> BigDecimal.valueOf(bits, form - NUMERIC);
        };
    }

    /** Reads a whole word, for which eight bytes of padding follow the last column. */
    private long unpack(int start, int bits, int index) {
        int bit = index * bits;
        return bits == 0 ? 0 : bytes.getLong(start + (bit >>> 3)) << (bit & 7) >>> (Long.SIZE - bits);
    }
}
