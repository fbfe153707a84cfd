package dev.shunt.value.vector;

import dev.shunt.value.Jsonb;
import dev.shunt.value.LongForm;
import dev.shunt.value.LongValues;
import dev.shunt.value.Numerics;
import dev.shunt.value.RowCodec;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Makes vectors of any length. */
public final class Vectors {

    private static final int[] ASCENDING = IntStream.range(0, Vector.MOST_ROWS).toArray();

    private static final Vector NULLS = new Vector.Coded(new Object[1], new int[Vector.MOST_ROWS]);

    private static final long[] ONES =
            LongStream.generate(() -> 1).limit(Vector.MOST_ROWS).toArray();
    private static final Vector.Longs TRUE = new Vector.Longs(LongForm.BOOLEAN, ONES, null);
    private static final Vector.Longs FALSE = new Vector.Longs(LongForm.BOOLEAN, new long[Vector.MOST_ROWS], null);

    private Vectors() {}

    /** One truth for all rows of a batch. Most tests for NULL, and for the row of a lookup, have the same answer throughout. */
    public static Vector.Longs always(boolean truth) {
        return truth ? TRUE : FALSE;
    }

    /** Whether it is known to be that, without a look at its rows. */
    @SuppressWarnings("ReferenceEquality") // That is how it is known.
    public static boolean isAlways(boolean truth, Vector condition) {
        return condition == always(truth);
    }

    /** An array that starts with the numbers from 0 up to {@code count}. It may be shared, and must not be changed. */
    public static int[] ascending(int count) {
        return count <= ASCENDING.length ? ASCENDING : newAscending(count);
    }

    /** Just those numbers, in an array that is the caller's. */
    public static int[] newAscending(int count) {
        int[] numbers = Arrays.copyOf(ASCENDING, count);
        for (int index = ASCENDING.length; index < count; index++) {
            numbers[index] = index;
        }
        return numbers;
    }

    /** So many NULLs. */
    public static Vector nulls(int count) {
        return count <= Vector.MOST_ROWS ? NULLS : new Vector.Coded(new Object[1], new int[count]);
    }

    /** Takes over the first {@code count} values: as longs if those can hold them, and otherwise as they are. */
    public static Vector of(Object[] values, int count) {
        var builder = new VectorBuilder(count);
        for (int row = 0; row < count; row++) {
            if (builder.needsDictionary(values[row])) {
                return new Vector.Coded(values, ascending(count));
            }
            builder.add(values[row]);
        }
        return builder.build();
    }

    /** Longs that are ordered and equal as the values are in SQL, or null if the vector has none. */
    public static Vector.Longs longsOf(Vector vector) {
        if (vector instanceof Vector.Longs longs) {
            return longs;
        }
        return vector instanceof Vector.Decimals decimals ? decimals.values() : null;
    }

    /** For each row, 1 if a condition is TRUE, and 0 if it is FALSE or NULL. The array may be the vector's own. */
    public static long[] truths(Vector condition, int size) {
        if (condition instanceof Vector.Longs longs) {
            return zeroForNull(longs, size);
        }
        var truths = new long[size];
        for (int row = 0; row < size; row++) {
            truths[row] = condition.isTrue(row) ? 1 : 0;
        }
        return truths;
    }

    /** The array may be the vector's own. */
    public static long[] zeroForNull(Vector.Longs vector, int size) {
        long[] values = vector.values();
        boolean[] nulls = vector.nulls();
        long[] results = nulls == null ? values : new long[size];
        for (int row = 0; nulls != null && row < size; row++) {
            results[row] = values[row] & ((nulls[row] ? 1 : 0) - 1);
        }
        return results;
    }

    /** The first {@code size} values, with NULL in the rows that are flagged. The flags must not be changed afterwards. */
    public static Vector nullWhere(boolean[] flags, Vector vector, int size) {
        return switch (vector) {
            case Vector.Longs(LongForm form, long[] values, boolean[] nulls) -> {
                boolean[] either = nulls == null ? flags : Arrays.copyOf(flags, size);
                for (int row = 0; nulls != null && row < size; row++) {
                    either[row] |= nulls[row];
                }
                yield new Vector.Longs(form, values, either);
            }
            case Vector.Decimals(Vector.Longs values, byte[] scales) ->
                new Vector.Decimals((Vector.Longs) nullWhere(flags, values, size), scales);
            case Utf8Vector(byte[] bytes, long[] spans) -> {
                var kept = new long[size];
                for (int row = 0; row < size; row++) {
                    kept[row] = flags[row] ? Utf8Vector.NULL : spans[row];
                }
                yield new Utf8Vector(bytes, kept);
            }
            case Vector.Coded all -> {
                Vector.Coded few =
                        all.dictionary().length > Vector.USUAL_ROWS ? (Vector.Coded) trimmed(all, size) : all;
                int none = few.dictionary().length;
                var codes = new int[size];
                for (int row = 0; row < size; row++) {
                    codes[row] = flags[row] ? none : few.codes()[row];
                }
                yield new Vector.Coded(Arrays.copyOf(few.dictionary(), none + 1), codes);
            }
        };
    }

    /** Plain longs in the place of numerics that all turn out to have the scale of their form. The quickest paths are those for longs. */
    public static Vector withOneScale(Vector vector, int size) {
        if (!(vector instanceof Vector.Decimals(Vector.Longs values, byte[] scales))) {
            return vector;
        }
        int scale = values.form().scale();
        for (int row = 0; row < size; row++) {
            if (scales[row] != scale && !values.isNull(row)) {
                return vector;
            }
        }
        return values;
    }

    /** Null if a filter has left none, as the quickest paths are those for vectors without flags. */
    public static boolean[] selectNulls(boolean[] nulls, int[] rows, int count) {
        if (nulls == null) {
            return null;
        }
        var selected = new boolean[count];
        boolean any = false;
        for (int index = 0; index < count; index++) {
            selected[index] = nulls[rows[index]];
            any |= selected[index];
        }
        return any ? selected : null;
    }

    /** The values from one row up to another. */
    public static Vector slice(Vector vector, int from, int until) {
        return switch (vector) {
            case Vector.Longs(LongForm form, long[] values, boolean[] nulls) ->
                new Vector.Longs(
                        form,
                        Arrays.copyOfRange(values, from, until),
                        nulls == null ? null : Arrays.copyOfRange(nulls, from, until));
            case Vector.Decimals(Vector.Longs values, byte[] scales) ->
                new Vector.Decimals((Vector.Longs) slice(values, from, until), Arrays.copyOfRange(scales, from, until));
            case Utf8Vector(byte[] bytes, long[] spans) ->
                new Utf8Vector(bytes, Arrays.copyOfRange(spans, from, until));
            case Vector.Coded(Object[] dictionary, int[] codes) ->
                new Vector.Coded(dictionary, Arrays.copyOfRange(codes, from, until));
        };
    }

    /** The first {@code sizes[i]} values of each {@code pieces[i]}, one after another. */
    public static Vector concatenate(Vector[] pieces, int[] sizes) {
        int total = 0;
        for (int size : sizes) {
            total += size;
        }
        var all = new VectorBuilder(total);
        for (int piece = 0; piece < pieces.length; piece++) {
            all.expect((long) sizes[piece] * pieces.length >= total ? pieces[piece] : null);
        }
        for (int piece = 0; piece < pieces.length; piece++) {
            all.add(pieces[piece], 0, sizes[piece]);
        }
        return all.build();
    }

    /** Keeps those of the first {@code count} rows whose value is {@linkplain #areAlike alike} to the next row's, and returns how many that are. */
    public static int keepAlikeToNext(Vector vector, int[] rows, int count) {
        int kept = 0;
        if (vector instanceof Vector.Longs(LongForm _, long[] values, boolean[] nulls) && nulls == null) {
            for (int index = 0; index < count; index++) {
                int row = rows[index];
                rows[kept] = row;
                kept += Long.numberOfLeadingZeros(values[row] ^ values[row + 1]) / Long.SIZE;
            }
            return kept;
        }
        int[] codes = vector instanceof Vector.Coded coded ? coded.codes() : null;
        for (int index = 0; index < count; index++) {
            int row = rows[index];
            rows[kept] = row;
            kept += (codes != null && codes[row] == codes[row + 1]) || areAlike(vector, row, vector, row + 1) ? 1 : 0;
        }
        return kept;
    }

    /** Whether two values are written alike, so 1.0 is not 1.00. */
    public static boolean areAlike(Vector one, int row, Vector other, int otherRow) {
        if (one instanceof Vector.Longs ones && other instanceof Vector.Longs others && ones.form() == others.form()) {
            boolean isNull = ones.isNull(row);
            return isNull == others.isNull(otherRow) && (isNull || ones.values()[row] == others.values()[otherRow]);
        }
        if (one instanceof Utf8Vector ones && other instanceof Utf8Vector others) {
            return ones.isEqual(row, others, otherRow);
        }
        if (one instanceof Vector.Decimals ones
                && other instanceof Vector.Decimals others
                && ones.values().form() == others.values().form()) {
            return areAlike(ones.values(), row, others.values(), otherRow)
                    && (ones.scales()[row] == others.scales()[otherRow] || ones.isNull(row));
        }
        return areAlike(one.get(row), other.get(otherRow));
    }

    @SuppressWarnings("ReferenceEquality") // Rows that share a long value need not encode it.
    private static boolean areAlike(Object one, Object other) {
        return one == other || one == null || other == null || one instanceof String || one instanceof Number
                ? Objects.equals(one, other)
                : Arrays.equals(RowCodec.encode(new Object[] {one}), RowCodec.encode(new Object[] {other}));
    }

    public static boolean isAllNull(Vector vector, int size) {
        if (vector instanceof Vector.Coded coded && coded.dictionary().length == 1 && coded.dictionary()[0] == null) {
            return true;
        }
        for (int row = 0; row < size; row++) {
            if (!vector.isNull(row)) {
                return false;
            }
        }
        return true;
    }

    /** For a vector without longs: whether the first so many rows seem to have far fewer distinct values. */
    public static boolean repeats(Vector vector, int size) {
        return vector instanceof Utf8Vector texts
                ? texts.repeats(size)
                : Dictionary.repeats((Vector.Coded) vector, 0, size);
    }

    /** The values of a vector without longs, with each in the dictionary once. */
    public static Vector.Coded distinct(Vector vector, int size) {
        if (vector instanceof Utf8Vector texts) {
            return texts.decodeDistinct(size);
        }
        var dictionary = new Dictionary();
        int[] codes = dictionary.codesOf((Vector.Coded) vector, 0, size);
        return new Vector.Coded(dictionary.values(), codes);
    }

    /** Some values, and for each of some rows its place among them. */
    @SuppressWarnings("ArrayRecordComponent") // They are never compared.
    public record Distinct(Vector values, int count, int[] codes) {}

    /** Like {@link #distinct}, but texts in bytes are not decoded. */
    public static Distinct distinctValues(Vector vector, int size) {
        if (vector instanceof Utf8Vector texts) {
            return texts.distinct(0, size);
        }
        Vector.Coded coded = distinct(vector, size);
        int count = coded.dictionary().length;
        return new Distinct(new Vector.Coded(coded.dictionary(), ascending(count)), count, coded.codes());
    }

    /** The same values, with any texts as strings. */
    public static Vector decoded(Vector vector, int size) {
        if (vector instanceof Utf8Vector texts) {
            return texts.repeats(size) ? texts.decodeDistinct(size) : texts.decode(size);
        }
        return vector;
    }

    /** The reverse, if a batch has many different strings, as it then has a dictionary of its own. They cost less to gather as bytes. */
    public static Vector encodedIfMany(Vector vector, int size) {
        if (!(vector instanceof Vector.Coded(Object[] values, int[] _))
                || values.length <= Math.max(Dictionary.SAMPLED_ROWS, size / 4)
                || !(values[0] instanceof String || values[1] instanceof String)) {
            return vector;
        }
        var texts = new Utf8Builder(size);
        return texts.trySetAll(0, (Vector.Coded) vector, 0, size) ? texts.build() : vector;
    }

    /** Like {@link #decoded}, but only if the texts seem to be a few that repeat, such as statuses. */
    public static Vector decodedIfFew(Vector vector, int size) {
        return vector instanceof Utf8Vector texts && texts.distinctInSample(size) <= Utf8Vector.FEW_VALUES
                ? texts.decodeDistinct(size)
                : vector;
    }

    /** The same values, in a vector that keeps few others alive. A selection has the dictionary or the bytes of all that it was taken from. */
    public static Vector trimmed(Vector vector, int size) {
        if (vector instanceof Utf8Vector texts && 2L * texts.bytes().length > 3 * texts.totalLength(size)) {
            return concatenate(new Vector[] {texts}, new int[] {size});
        }
        return vector instanceof Vector.Coded coded && coded.dictionary().length > size
                ? distinct(coded, size)
                : vector;
    }

    /** About how much of the heap the first {@code size} values take, once they are {@linkplain #trimmed trimmed}. */
    public static long heapBytes(Vector vector, int size) {
        if (!(vector instanceof Vector.Coded(Object[] dictionary, int[] codes))) {
            return (long) Long.BYTES * size
                    + (vector instanceof Utf8Vector texts ? texts.totalLength(size) * 9 / 8 : 0);
        }
        long bytes = (long) Integer.BYTES * size;
        boolean byRow = dictionary.length > size;
        for (int index = 0; index < (byRow ? size : dictionary.length); index++) {
            if (!byRow || index == 0 || codes[index] != codes[index - 1]) {
                bytes += heapBytes(dictionary[byRow ? codes[index] : index]);
            }
        }
        return bytes;
    }

    static long heapBytes(Object value) {
        if (value instanceof String text) {
            return 40L + text.length();
        }
        return switch (value) {
            case null -> 0;

            case BigDecimal numeric -> Numerics.isCompact(numeric) ? 40 : 100 + numeric.precision() / 2;
            case Long _, Double _, Boolean _ -> 24;
            case Jsonb json -> 48L + json.storedLength();
            default -> 16 + LongValues.heapBytes(value);
        };
    }
}
