package dev.shunt.value.vector;

import dev.shunt.value.ByteWriter;
import dev.shunt.value.KeyCodec;
import dev.shunt.value.LongForm;
import dev.shunt.value.PlainValue;
import dev.shunt.value.RowCodec;
import dev.shunt.value.Type;
import it.unimi.dsi.fastutil.HashCommon;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/**
 * Short texts that seldom repeat, as they were stored or sent. They are sorted, compared and packed again without a string being made.
 * {@link #get} makes one at every call.
 *
 * @param spans for each row, where its text starts in the high half and its length in the low one, or {@link #NULL}
 */
@SuppressWarnings("ArrayRecordComponent") // Vectors are never compared.
public record Utf8Vector(byte[] bytes, long[] spans) implements Vector {
    /** Rows that share a value each get a copy when they are gathered, so longer texts are held as strings. */
    static final int MOST_TEXT_BYTES = 1024;

    /** So few distinct texts are worth decoding, as expressions then run once for each. */
    static final int FEW_VALUES = 16;

    static final long NULL = Long.MIN_VALUE;

    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

    static long span(int start, int length) {
        return (long) start << Integer.SIZE | length;
    }

    int start(int row) {
        return (int) (spans[row] >>> Integer.SIZE) & Integer.MAX_VALUE;
    }

    /** In bytes. It is 0 for NULL. */
    public int length(int row) {
        return (int) spans[row];
    }

    /** Of the first so many rows. */
    long totalLength(int size) {
        long total = 0;
        for (int row = 0; row < size; row++) {
            total += length(row);
        }
        return total;
    }

    @Override
    public String get(int row) {
        return isNull(row) ? null : new String(bytes, start(row), length(row), StandardCharsets.UTF_8);
    }

    @Override
    public boolean isNull(int row) {
        return spans[row] == NULL;
    }

    @Override
    public boolean isTrue(int row) {
        return false;
    }

    @Override
    public void writeKey(int row, ByteWriter out) {
        if (isNull(row)) {
            KeyCodec.write(out, null);
        } else {
            KeyCodec.writeUtf8(out, bytes, start(row), length(row));
        }
    }

    @Override
    public void write(int row, ByteWriter out) {
        if (isNull(row)) {
            RowCodec.write(out, null);
        } else {
            RowCodec.writeUtf8(out, bytes, start(row), length(row));
        }
    }

    @Override
    public Utf8Vector select(int[] rows, int count) {
        var selected = new long[count];
        for (int index = 0; index < count; index++) {
            selected[index] = spans[rows[index]];
        }
        return new Utf8Vector(bytes, selected);
    }

    /** NULL equals NULL. */
    public boolean isEqual(int row, Utf8Vector other, int otherRow) {
        return areEqual(spans[row], other, other.spans[otherRow]);
    }

    boolean areEqual(long span, Utf8Vector other, long otherSpan) {
        if (span == otherSpan && bytes == other.bytes) {
            return true;
        }
        int length = (int) span;
        if (length != (int) otherSpan || length == 0) {
            return length == (int) otherSpan && (span == NULL) == (otherSpan == NULL);
        }
        int start = (int) (span >>> Integer.SIZE);
        int otherStart = (int) (otherSpan >>> Integer.SIZE);
        return sharedBytes(start, other, otherStart, length) == length;
    }

    /** The span of the bytes with which the texts of {@code rows[from]} up to {@code rows[until]} all begin. Null stands for all rows.
     * It is empty if there are fewer than {@code least}. */
    long sharedPrefix(int[] rows, int from, int until, int least) {
        int shared = MOST_TEXT_BYTES;
        int first = -1;
        for (int place = from; place < until && shared >= least; place++) {
            int row = rows == null ? place : rows[place];
            if (!isNull(row)) {
                first = first < 0 ? start(row) : first;
                shared = sharedBytes(first, this, start(row), Math.min(shared, length(row)));
            }
        }
        return first < 0 || shared < least ? 0 : span(first, shared);
    }

    /** Of at most so many. */
    private int sharedBytes(int start, Utf8Vector other, int otherStart, int most) {
        if (most > 3 * Long.BYTES) {
            int differs = Arrays.mismatch(bytes, start, start + most, other.bytes, otherStart, otherStart + most);
            return differs < 0 ? most : differs;
        }
        for (int at = 0; at < most; at += Long.BYTES) {
            long differences = word(start + at) ^ other.word(otherStart + at);
            if (differences != 0) {
                return Math.min(most, at + Long.numberOfLeadingZeros(differences) / Byte.SIZE);
            }
        }
        return most;
    }

    /** The eight bytes from one on. Any beyond its text mean nothing. */
    private long word(int at) {
        return at <= bytes.length - Long.BYTES ? (long) LONG.get(bytes, at) : lastWord(at);
    }

    private long lastWord(int at) {
        return (long) LONG.get(Arrays.copyOfRange(bytes, at, at + Long.BYTES), 0);
    }

    /**
     * Gives the rows at some places keys that are in {@link KeyOrder}: seven bytes after those that they all share, and how many are left.
     * Returns whether only equal texts have equal keys.
     */
    public boolean takeSortKeys(int[] rows, int from, int until, long[] keys) {
        int shared = (int) sharedPrefix(rows, from, until, 1);
        boolean whole = true;
        for (int place = from; place < until; place++) {
            int row = rows[place];
            int left = Math.min(length(row) - shared, Long.BYTES);
            whole &= left < Long.BYTES;
            long taken = ~(-1L >>> (Byte.SIZE * Math.min(left, Long.BYTES - 1)));
            keys[place] = isNull(row) ? Long.MAX_VALUE : ((word(start(row) + shared) & taken) | left) ^ Long.MIN_VALUE;
        }
        return whole;
    }

    /** With the same row of another, in {@link KeyOrder}. */
    public int compare(int row, Utf8Vector other) {
        return compare(bytes, spans[row], other, row);
    }

    /** In {@link KeyOrder}. */
    static int compare(byte[] bytes, long span, Utf8Vector right, int row) {
        if (span == NULL || right.isNull(row)) {
            return Boolean.compare(span == NULL, right.isNull(row));
        }
        int from = (int) (span >>> Integer.SIZE);
        int start = right.start(row);
        return Arrays.compareUnsigned(bytes, from, from + (int) span, right.bytes, start, start + right.length(row));
    }

    /** Whether the first rows suggest that many are equal. */
    boolean repeats(int size) {
        return distinctInSample(size) < Math.min(size, Dictionary.SAMPLED_ROWS) - 2;
    }

    int distinctInSample(int size) {
        return distinct(0, Math.min(size, Dictionary.SAMPLED_ROWS)).count();
    }

    Vectors.Distinct distinct(int from, int until) {
        return new DistinctTexts(this, from, until).find();
    }

    int hash(int row) {
        long hash = length(row);
        for (int at = start(row), left = length(row); left > 0; at += Long.BYTES, left -= Long.BYTES) {
            hash = (Long.rotateLeft(hash, 29) ^ word(at) >>> (Byte.SIZE * Math.max(0, Long.BYTES - left)))
                    * 0x9E3779B97F4A7C15L;
        }
        return (int) HashCommon.mix(hash);
    }

    /** That of its string, which is made only if the text is not ASCII. The row must not be NULL. */
    public int stringHashCode(int row) {
        int hash = 0;
        int seen = 0;
        int at = start(row);
        int end = at + length(row);
        for (; at + 3 < end; at += 4) {
            seen |= bytes[at] | bytes[at + 1] | bytes[at + 2] | bytes[at + 3];
            hash = 31 * 31 * 31 * 31 * hash
                    + 31 * 31 * 31 * bytes[at]
                    + 31 * 31 * bytes[at + 1]
                    + 31 * bytes[at + 2]
                    + bytes[at + 3];
        }
        for (; at < end; at++) {
            seen |= bytes[at];
            hash = 31 * hash + bytes[at];
        }
        return seen < 0 ? get(row).hashCode() : hash;
    }

    /** With the 26 ASCII letters from one on in their other case. */
    public Utf8Vector withOtherCase(char firstLetter) {
        byte[] changed = Arrays.copyOf(bytes, bytes.length + Long.BYTES);
        long each = 0x0101010101010101L;
        for (int at = 0; at < bytes.length; at += Long.BYTES) {
            long word = (long) LONG.get(changed, at);
            // Each byte's high bit tells whether it has reached the first letter, and whether it has passed the last.
            long reached = (word & 0x7F * each) + (0x80 - firstLetter) * each;
            long passed = reached - ('z' - 'a' + 1) * each;
            LONG.set(changed, at, word ^ (reached & ~passed & ~word & 0x80 * each) >>> 2);
        }
        return new Utf8Vector(changed, spans);
    }

    /** Brings the texts into the processor's cache. In this short loop the misses overlap. The result means nothing. */
    int prefetch(int from, int until) {
        int sum = 0;
        for (int row = from; row < until; row++) {
            int start = start(row);
            int length = length(row);
            sum += length == 0 ? 0 : bytes[start] ^ bytes[start + length - 1];
        }
        return sum;
    }

    /** The values of a type that has a long form. Null unless all are {@linkplain PlainValue plain}, and have the same form. */
    public Longs parsed(Type type, int size) {
        var value = new PlainValue(type);
        var values = new long[size];
        var nulls = new boolean[size];
        boolean anyNull = false;
        LongForm form = null;
        for (int row = 0; row < size; row++) {
            nulls[row] = isNull(row);
            anyNull |= nulls[row];
            if (!nulls[row]) {
                if (!value.tryRead(bytes, start(row), start(row) + length(row))
                        || value.form() == null
                        || (form != null && form != value.form())) {
                    return null;
                }
                form = value.form();
                values[row] = value.bits();
            }
        }
        return form == null ? null : new Longs(form, values, anyNull ? nulls : null);
    }

    /** With a string for each row. */
    Coded decode(int size) {
        var texts = new Object[size];
        for (int row = 0; row < size; row++) {
            texts[row] = get(row);
        }
        return new Coded(texts, Vectors.ascending(size));
    }

    /** With a string for each distinct text. */
    Coded decodeDistinct(int size) {
        Vectors.Distinct distinct = distinct(0, size);
        return new Coded(
                ((Utf8Vector) distinct.values()).decode(distinct.count()).dictionary(), distinct.codes());
    }
}
