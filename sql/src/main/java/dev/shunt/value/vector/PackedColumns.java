package dev.shunt.value.vector;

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
 * <p>The bytes are the numbers of rows and of columns, where each column starts, the columns, and eight bytes of padding. A column is
 * a byte for its kind, and then lists of {@link PackedIntegers}:
 *
 * <ul>
 *   <li>a form's number: the longs, a bit for each row if some are NULL, and each row's scale if those differ;
 *   <li>{@code PLAIN}: the count and the length of the values, the length and bytes of a prefix that is cut off all texts, the values in {@link RowCodec}, and where each starts;
 *   <li>{@code DICTIONARY}: a code for each row, and then the distinct values in that way;
 *   <li>{@code COMMON}: codes into {@link CommonValues}, which are stored elsewhere.
 * </ul>
 */
public final class PackedColumns implements SortedColumns {
    static final VarHandle INT = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
    static final int STARTS = 2 * Integer.BYTES;

    static final int COMMON = 61;
    static final int DICTIONARY = 62;
    static final int PLAIN = 63;
    static final int HAS_NULLS = 64;
    static final int HAS_SCALES = 128;

    /** The length of a prefix is stored in a byte, as so many of these. */
    static final int PREFIX_UNIT = 2;

    private static final long NO_TEXT = -1;
    private static final int FEW_ROWS = 8;

    private final byte[] bytes;
    private final int offset;
    private final int rows;
    private final Object[][] common;

    /** Null if the block lies whole at the offset. */
    private final Locator locator;

    /** The open column's first list, unless it is plain. */
    private final PackedIntegers integers;

    private int openColumn = -1;
    private int kind;
    private int start;
    private Values values;

    /** Finds the columns of a block that has been taken apart. */
    public interface Locator {
        int startOf(int column);
    }

    public PackedColumns(byte[] bytes) {
        this(bytes, 0, null);
    }

    /** @param common for each column, the {@linkplain ColumnPacker#commonValues common values} of the series that this is one of */
    public PackedColumns(byte[] bytes, int offset, Object[][] common) {
        this(bytes, offset, intAt(bytes, offset), common, null);
    }

    /** One of a series, whose columns lie anywhere in the bytes but for the last eight. */
    public PackedColumns(byte[] bytes, int rows, Object[][] common, Locator locator) {
        this(bytes, -1, rows, common, locator);
    }

    private PackedColumns(byte[] bytes, int offset, int rows, Object[][] common, Locator locator) {
        this.bytes = bytes;
        this.offset = offset;
        this.rows = rows;
        this.common = common;
        this.locator = locator;
        integers = new PackedIntegers(bytes);
    }

    /** For a block that fills its array, as are the next two. */
    public static int rowsIn(byte[] block) {
        return intAt(block, 0);
    }

    public static int startIn(byte[] block, int column) {
        return intAt(block, STARTS + Integer.BYTES * column);
    }

    public static int endIn(byte[] block, int column) {
        boolean isLast = column + 1 == intAt(block, Integer.BYTES);
        return isLast ? block.length - Long.BYTES : startIn(block, column + 1);
    }

    public static int intAt(byte[] bytes, int position) {
        return (int) INT.get(bytes, position);
    }

    public static void setInt(byte[] bytes, int position, int value) {
        INT.set(bytes, position, value);
    }

    private int startOf(int column) {
        return locator == null ? offset + intAt(offset + STARTS + Integer.BYTES * column) : locator.startOf(column);
    }

    /** Packs the first {@code rows} values of each vector. */
    public static byte[] pack(List<Vector> columns, int rows) {
        var packer = new ColumnPacker(columns.size(), false);
        long expected = 32;
        for (Vector column : columns) {
            expected += 32 + 4L * rows + (column instanceof Utf8Vector texts ? texts.totalLength(rows) : 0);
        }
        var out = new ByteWriter((int) Math.min(expected, 1 << 26));
        packer.load(columns.toArray(new Vector[0]), rows);
        packer.pack(0, rows, out);
        return out.toByteArray();
    }

    public int rows() {
        return rows;
    }

    public int width() {
        return locator == null ? intAt(offset + Integer.BYTES) : common.length + 1;
    }

    /** How many bytes its texts lack, as they share a prefix. */
    public long prefixBytes() {
        long total = 0;
        for (int column = 0; column < width(); column++) {
            open(column);
            total += kind == PLAIN || kind == DICTIONARY ? (long) values().prefix * values().count : 0;
        }
        return total;
    }

    private void open(int column) {
        if (column != openColumn) {
            moveTo(column);
        }
    }

    private void moveTo(int column) {
        start = startOf(column) + 1;
        openColumn = column;
        values = null;
        kind = bytes[start - 1] & 0xFF;
        if (kind != PLAIN) {
            integers.at(start);
        }
    }

    private boolean isCoded() {
        return kind >= COMMON && kind <= PLAIN;
    }

    @Override
    public boolean hasLongs(int column, LongForm form) {
        open(column);
        return kind == form.number();
    }

    /** All values of a column that {@linkplain #hasLongs has longs}. */
    public void readLongs(int column, long[] into) {
        open(column);
        integers.read(null, 0, rows, into, 0);
    }

    /** Among one or more rows in which such a column ascends: the {@link SortedColumns#rows} that have a value, or else the place where they would be. */
    public long find(int column, int from, int until, long value) {
        open(column);
        return integers.find(from, until, value);
    }

    @Override
    public int compare(int column, int row, Vector other, int otherRow) {
        open(column);
        if (kind == PLAIN || kind == DICTIONARY) {
            if (values().prefix > 0) {
                return KeyOrder.compare(values().joined(code(null, row)), 0, other, otherRow);
            }
            if (other instanceof Utf8Vector texts) {
                long span = values().spanOf(code(null, row));
                if (span != NO_TEXT) {
                    return Utf8Vector.compare(bytes, span, texts, otherRow);
                }
            }
            int at = values().startOf(code(null, row));
            int order = other.get(otherRow) instanceof String text
                    ? RowCodec.compareAscii(bytes, at, text)
                    : RowCodec.UNDECIDED;
            if (order != RowCodec.UNDECIDED) {
                return order;
            }
        }
        return isCoded() || isNull(row)
                ? KeyOrder.compare(get(column, row), other, otherRow)
                : KeyOrder.compare(form(), integers.get(row), other, otherRow);
    }

    /** For the open column, which has longs. */
    private boolean isNull(int row) {
        return (kind & HAS_NULLS) != 0 && (bytes[integers.end(rows) + (row >>> 3)] >> (row & 7) & 1) != 0;
    }

    private Values values() {
        values = values == null ? new Values() : values;
        return values;
    }

    @Override
    public Object get(int column, int row) {
        open(column);
        if (!isCoded()) {
            return longs(null, row, row + 1).get(0);
        }
        int code = kind == PLAIN ? row : (int) integers.get(row);
        return kind == COMMON ? common[column][code] : values().get(code);
    }

    @Override
    public void writeKey(int column, int row, ByteWriter out) {
        open(column);
        if (kind < COMMON) {
            KeyCodec.write(out, LongForm.numbered(kind), integers.get(row));
        } else {
            KeyCodec.write(out, get(column, row));
        }
    }

    @Override
    public void write(int column, int row, ByteWriter out) {
        open(column);
        if (kind < COMMON) {
            RowCodec.write(out, LongForm.numbered(kind), integers.get(row));
        } else {
            RowCodec.write(out, get(column, row));
        }
    }

    /** The values of the first {@code count} of these rows. Null stands for all rows in their order. */
    public Vector select(int column, int[] rows, int count) {
        var values = new VectorBuilder(count);
        copy(column, rows, 0, count, values);
        return values.build();
    }

    @Override
    public void copy(int column, int[] rows, int from, int until, VectorBuilder into) {
        if (from == until) {
            return;
        }
        open(column);
        if (kind == COMMON) {
            copyCommon(common[column], rows, from, until, into);
        } else if (isCoded()) {
            copyValues(rows, from, until, into);
        } else if (kind < HAS_SCALES && into.takesLongs(form())) {
            int first = into.advance(until - from);
            integers.read(rows, from, until, into.longs(), first);
            if (kind >= HAS_NULLS) {
                readNulls(rows, from, until, into.nulls(), first);
            }
        } else {
            into.add(longs(rows, from, until), 0, until - from);
        }
    }

    @Override
    public void copy(int[] columns, int[] rows, int from, int until, VectorBuilder[] into) {
        if (until - from > FEW_ROWS) {
            SortedColumns.super.copy(columns, rows, from, until, into);
            return;
        }
        for (int index = 0; index < columns.length; index++) {
            int at = startOf(columns[index]);
            int number = bytes[at] & 0xFF;
            VectorBuilder values = into[index];
            if (number < COMMON && values.takesLongs(LongForm.numbered(number))) {
                PackedIntegers.readFew(bytes, at + 1, rows, from, until, values.longs(), values.advance(until - from));
            } else {
                copy(columns[index], rows, from, until, values);
            }
        }
    }

    private LongForm form() {
        return LongForm.numbered(kind % HAS_NULLS);
    }

    private Vector longs(int[] rows, int from, int until) {
        int count = until - from;
        var longs = new Vector.Longs(form(), new long[count], (kind & HAS_NULLS) == 0 ? null : new boolean[count]);
        integers.read(rows, from, until, longs.values(), 0);
        int end = longs.nulls() == null ? integers.end(rows()) : readNulls(rows, from, until, longs.nulls(), 0);
        if (kind < HAS_SCALES) {
            return longs;
        }
        PackedIntegers packed = new PackedIntegers(bytes).at(end);
        var scales = new byte[count];
        for (int index = from; index < until; index++) {
            scales[index - from] = (byte) packed.get(rows == null ? index : rows[index]);
        }
        return new Vector.Decimals(longs, scales);
    }

    /** Returns where the flags end. */
    private int readNulls(int[] rows, int from, int until, boolean[] into, int first) {
        int flags = integers.end(rows());
        for (int index = from; index < until; index++) {
            int row = rows == null ? index : rows[index];
            into[first + index - from] = (bytes[flags + (row >>> 3)] >> (row & 7) & 1) != 0;
        }
        return flags + Math.ceilDiv(rows(), Byte.SIZE);
    }

    private void copyCommon(Object[] values, int[] rows, int from, int until, VectorBuilder into) {
        int index = from;
        for (; index < until && !into.needsDictionary(values[code(rows, index)]); index++) {
            into.add(values[code(rows, index)]);
        }
        if (index < until) {
            Dictionary dictionary = into.dictionary();
            boolean same = dictionary.shares(values);
            int[] codes = into.codes();
            int first = into.advance(until - index);
            integers.read(rows, index, until, codes, first);
            for (int row = first; !same && row < first + until - index; row++) {
                codes[row] = dictionary.codeOf(values, codes[row]);
            }
        }
    }

    /** Decodes only the values of these rows, and each of them once. */
    private void copyValues(int[] rows, int from, int until, VectorBuilder into) {
        var values = new Values();
        int index = from;
        if (kind == PLAIN || into.hasUtf8() || values.count > Math.max(Utf8Vector.FEW_VALUES, rows() / 4)) {
            index = copyUtf8(values, rows, from, until, into);
        }
        int[] known = kind == DICTIONARY && until - index > 1 ? new int[values.count] : null;
        for (; index < until; index++) {
            int code = code(rows, index);
            if (known != null && known[code] != 0) {
                into.codes()[into.advance(1)] = known[code] - 1;
                continue;
            }
            Object value = values.get(code);
            if (!into.needsDictionary(value)) {
                into.add(value);
                continue;
            }
            int added = known != null && known.length <= Utf8Vector.FEW_VALUES
                    ? into.dictionary().codeOf(value)
                    : into.dictionary().append(value);
            into.codes()[into.advance(1)] = added;
            if (known != null) {
                known[code] = added + 1;
            }
        }
    }

    /** Copies texts as they are for as long as it can, and returns how far that was. */
    private int copyUtf8(Values values, int[] rows, int from, int until, VectorBuilder into) {
        if (rows == null
                && until - from > 1
                && (kind == PLAIN || 2 * (until - from) >= rows())
                && tryCopyAtOnce(values, from, until, into)) {
            return until;
        }
        for (int index = from; index < until; index++) {
            if (values.prefix > 0) {
                Utf8Vector text = values.joined(code(rows, index));
                if (!into.tryAddUtf8(text.bytes(), text.spans()[0])) {
                    return index;
                }
                continue;
            }
            long span = values.spanOf(code(rows, index));
            if (span == NO_TEXT || !into.tryAddUtf8(bytes, span)) {
                if (span != NO_TEXT || values.get(code(rows, index)) != null) {
                    return index;
                }
                into.addNulls(1);
            }
        }
        return until;
    }

    private boolean tryCopyAtOnce(Values values, int from, int until, VectorBuilder into) {
        int firstCode = kind == PLAIN ? from : 0;
        int untilCode = kind == PLAIN ? until : values.count;
        long[] spans = values.spansOf(firstCode, untilCode);
        if (spans == null) {
            return false;
        }
        boolean fits = values.prefix == 0
                ? into.tryTakeUtf8(until - from, bytes, values.startOf(firstCode), values.startOf(untilCode), spans)
                : into.tryJoinUtf8(
                        until - from, bytes, Utf8Vector.span(values.first - values.prefix, values.prefix), spans);
        if (fits) {
            long[] ofRows = into.spans();
            int first = into.advance(until - from);
            if (kind == PLAIN) {
                System.arraycopy(spans, 0, ofRows, first, spans.length);
            } else {
                integers.read(null, from, until, ofRows, first);
                for (int row = first; row < first + until - from; row++) {
                    ofRows[row] = spans[(int) ofRows[row]];
                }
            }
        }
        return fits;
    }

    private int code(int[] rows, int index) {
        int row = rows == null ? index : rows[index];
        return kind == PLAIN ? row : (int) integers.get(row);
    }

    private int intAt(int position) {
        return (int) INT.get(bytes, position);
    }

    /** The encoded values of the open column. */
    private final class Values {
        private final int count;

        /** So many bytes, which lie before the first value, begin every text. */
        private final int prefix;

        private final int first;
        private final PackedIntegers starts;

        Values() {
            int header = kind == PLAIN ? start : integers.end(rows());
            count = intAt(header);
            prefix = (bytes[header + 2 * Integer.BYTES] & 0xFF) * PREFIX_UNIT;
            first = header + 2 * Integer.BYTES + 1 + prefix;
            starts = new PackedIntegers(bytes).at(first + intAt(header + Integer.BYTES));
        }

        int startOf(int code) {
            return first + (int) starts.get(code);
        }

        /** As a {@link Utf8Vector} has it, or {@link #NO_TEXT} for NULL and any other value. */
        long spanOf(int code) {
            int from = RowCodec.startOfUtf8(bytes, startOf(code));
            return from < 0 ? NO_TEXT : Utf8Vector.span(from, startOf(code + 1) - from);
        }

        /** Null unless all these values are short texts or NULL, and some are texts. */
        long[] spansOf(int from, int until) {
            var offsets = new long[until - from + 1];
            starts.read(null, from, until + 1, offsets, 0);
            var spans = new long[until - from];
            boolean anyText = false;
            for (int index = 0; index < spans.length; index++) {
                int at = first + (int) offsets[index];
                int text = RowCodec.startOfUtf8(bytes, at);
                int length = first + (int) offsets[index + 1] - text;
                if (text < 0 ? !RowCodec.isNull(bytes, at) : length > Utf8Vector.MOST_TEXT_BYTES) {
                    return null;
                }
                spans[index] = text < 0 ? Utf8Vector.NULL : Utf8Vector.span(text, length);
                anyText |= text >= 0;
            }
            return anyText ? spans : null;
        }

        Utf8Vector joined(int code) {
            long span = spanOf(code);
            if (span == NO_TEXT) {
                return new Utf8Vector(bytes, new long[] {Utf8Vector.NULL});
            }
            byte[] joined = Arrays.copyOfRange(bytes, first - prefix, first + (int) span);
            System.arraycopy(bytes, (int) (span >>> Integer.SIZE), joined, prefix, (int) span);
            return new Utf8Vector(joined, new long[] {Utf8Vector.span(0, joined.length)});
        }

        Object get(int code) {
            return prefix > 0 ? joined(code).get(0) : RowCodec.read(bytes, startOf(code));
        }
    }
}
