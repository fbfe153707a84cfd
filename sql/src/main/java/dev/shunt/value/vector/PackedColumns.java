package dev.shunt.value.vector;

import dev.shunt.value.ByteReader;
import dev.shunt.value.ByteWriter;
import dev.shunt.value.KeyCodec;
import dev.shunt.value.LongForm;
import dev.shunt.value.RowCodec;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;

/**
 * Vectors of one length as they are stored and sent. Every value is kept exactly, and can be read in place. Threads may
 * share the bytes, but not this reader.
 *
 * <p>The bytes start with the numbers of rows and of columns, and a header of fixed size for each column. So reading one
 * row of many columns touches the headers, which lie together, and one place in each column. A column is either
 * <em>longs</em>, stored as bit-packed multiples of a stride above their least, or bit-packed codes into a
 * <em>dictionary</em> of values.
 */
public final class PackedColumns implements Columns {
    static final VarHandle INT = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
    static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

    static final int FIRST_HEADER = 2 * Integer.BYTES;
    static final int HEADER_BYTES = 32;

    // Where a header's fields lie. A dictionary has no least, stride or NULLs, and uses their places for its own.
    static final int FORM = 0;
    static final int BITS = 1;
    static final int OFFSET_BITS = 2;
    static final int START = 4;
    static final int LEAST = 8;
    static final int STRIDE = 16;
    static final int NULLS_START = 24;
    static final int ENTRY_COUNT = 8;
    static final int OFFSETS_START = 12;
    static final int ENTRIES_START = 16;

    /** In the place of a form's number. */
    static final byte DICTIONARY = -1;

    private final byte[] bytes;
    private Object[][] dictionaries;

    public PackedColumns(byte[] bytes) {
        this.bytes = bytes;
    }

    /** Packs the first {@code rows} values of each vector. */
    public static byte[] pack(List<Vector> columns, int rows) {
        return new ColumnPacker(columns.size(), rows).pack(columns);
    }

    public int rows() {
        return intAt(0);
    }

    public int width() {
        return intAt(Integer.BYTES);
    }

    public int sizeInBytes() {
        return bytes.length;
    }

    @Override
    public Object get(int column, int row) {
        int header = header(column);
        if (bytes[header] == DICTIONARY) {
            return entry(header, (int) code(header, row));
        }
        return isNull(header, row) ? null : form(header).toValue(longAt(header, row));
    }

    /** Whether a column has integers, and no NULL. */
    public boolean hasIntegers(int column) {
        return bytes[header(column)] == LongForm.INTEGER.number() && intAt(header(column) + NULLS_START) == 0;
    }

    /** For a column of ascending longs with no NULL: the first row that has this value or more, or else the number of rows. */
    public int ceiling(int column, long value) {
        int header = header(column);
        long least = (long) LONG.get(bytes, header + LEAST);
        long stride = (long) LONG.get(bytes, header + STRIDE);
        int start = intAt(header + START);
        int bits = bytes[header + BITS];
        int low = 0;
        for (int length = rows(); length > 0; ) {
            int half = length >>> 1;
            boolean less = least + stride * unpack(start, bits, low + half) < value;
            low = less ? low + half + 1 : low;
            length = less ? length - half - 1 : half;
        }
        return low;
    }

    /** For a column of longs. */
    public long least(int column) {
        return (long) LONG.get(bytes, header(column) + LEAST);
    }

    /** For a column of longs with no NULL. */
    public long getLong(int column, int row) {
        return longAt(header(column), row);
    }

    @Override
    public void writeKey(int column, int row, ByteWriter out) {
        int header = header(column);
        if (bytes[header] == DICTIONARY || isNull(header, row)) {
            KeyCodec.write(out, get(column, row));
        } else {
            KeyCodec.write(out, form(header), longAt(header, row));
        }
    }

    @Override
    public void write(int column, int row, ByteWriter out) {
        int header = header(column);
        if (bytes[header] == DICTIONARY) {
            int code = (int) code(header, row);
            int start = entryStart(header, code);
            out.writeBytes(bytes, start, entryStart(header, code + 1) - start);
        } else if (isNull(header, row)) {
            RowCodec.write(out, null);
        } else {
            RowCodec.write(out, form(header), longAt(header, row));
        }
    }

    /** The values of the first {@code count} of these rows. */
    public Vector select(int column, int[] rows, int count) {
        int header = header(column);
        int start = intAt(header + START);
        int bits = bytes[header + BITS];
        if (bytes[header] == DICTIONARY) {
            var codes = new int[count];
            for (int index = 0; bits > 0 && index < count; index++) {
                codes[index] = (int) unpack(start, bits, rows[index]);
            }
            return new Vector.Coded(dictionary(column), codes);
        }
        long least = (long) LONG.get(bytes, header + LEAST);
        long stride = (long) LONG.get(bytes, header + STRIDE);
        var values = new long[count];
        for (int index = 0; index < count; index++) {
            values[index] = least + stride * unpack(start, bits, rows[index]);
        }
        boolean[] nulls = intAt(header + NULLS_START) == 0 ? null : new boolean[count];
        for (int index = 0; nulls != null && index < count; index++) {
            nulls[index] = isNull(header, rows[index]);
        }
        return new Vector.Longs(form(header), values, nulls);
    }

    private Object[] dictionary(int column) {
        dictionaries = dictionaries == null ? new Object[width()][] : dictionaries;
        if (dictionaries[column] == null) {
            var entries = new ByteReader(bytes, intAt(header(column) + ENTRIES_START));
            dictionaries[column] = new Object[intAt(header(column) + ENTRY_COUNT)];
            Arrays.setAll(dictionaries[column], _ -> RowCodec.read(entries));
        }
        return dictionaries[column];
    }

    private Object entry(int header, int code) {
        return RowCodec.read(new ByteReader(bytes, entryStart(header, code)));
    }

    private int entryStart(int header, int code) {
        return intAt(header + ENTRIES_START)
                + (int) unpack(intAt(header + OFFSETS_START), bytes[header + OFFSET_BITS], code);
    }

    private static int header(int column) {
        return FIRST_HEADER + column * HEADER_BYTES;
    }

    private LongForm form(int header) {
        return LongForm.numbered(bytes[header]);
    }

    private boolean isNull(int header, int row) {
        int start = intAt(header + NULLS_START);
        return start != 0 && unpack(start, 1, row) != 0;
    }

    private long longAt(int header, int row) {
        return (long) LONG.get(bytes, header + LEAST) + (long) LONG.get(bytes, header + STRIDE) * code(header, row);
    }

    private long code(int header, int row) {
        return unpack(intAt(header + START), bytes[header + BITS], row);
    }

    /** Reads a whole word, so eight bytes of padding follow the last column. */
    private long unpack(int start, int bits, int index) {
        int bit = index * bits;
        long word = (long) LONG.get(bytes, start + (bit >>> 3));
        return bits == 0 ? 0 : word << (bit & 7) >>> (Long.SIZE - bits);
    }

    private int intAt(int position) {
        return (int) INT.get(bytes, position);
    }
}
