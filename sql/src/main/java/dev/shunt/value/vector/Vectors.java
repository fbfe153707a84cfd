package dev.shunt.value.vector;

import dev.shunt.value.LongForm;
import dev.shunt.value.Numerics;
import dev.shunt.value.RowCodec;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.stream.IntStream;

/** Makes vectors of any length. */
public final class Vectors {

    private static final int[] ASCENDING = IntStream.range(0, Vector.MOST_ROWS).toArray();

    private Vectors() {}

    /** An array that starts with the numbers from 0 up to {@code count}. It may be shared, and must not be changed. */
    public static int[] ascending(int count) {
        return count <= ASCENDING.length ? ASCENDING : IntStream.range(0, count).toArray();
    }

    /** Takes over the first {@code count} values: as longs if they share a form, and otherwise as they are. */
    public static Vector of(Object[] values, int count) {
        LongForm form = null;
        var longs = new long[count];
        boolean[] nulls = null;
        for (int row = 0; row < count; row++) {
            if (values[row] == null) {
                nulls = nulls == null ? new boolean[count] : nulls;
                nulls[row] = true;
                continue;
            }
            LongForm its = LongForm.of(values[row]);
            if (its == null || (form != null && its != form)) {
                return new Vector.Coded(values, ascending(count));
            }
            form = its;
            longs[row] = form.toLong(values[row]);
        }
        return form == null ? new Vector.Coded(new Object[1], new int[count]) : new Vector.Longs(form, longs, nulls);
    }

    /** The values from one row up to another. */
    public static Vector slice(Vector vector, int from, int until) {
        return switch (vector) {
            case Vector.Longs(LongForm form, long[] values, boolean[] nulls) ->
                new Vector.Longs(
                        form,
                        Arrays.copyOfRange(values, from, until),
                        nulls == null ? null : Arrays.copyOfRange(nulls, from, until));
            case Vector.Coded(Object[] dictionary, int[] codes) ->
                new Vector.Coded(dictionary, Arrays.copyOfRange(codes, from, until));
        };
    }

    /** The first {@code sizes[i]} values of each {@code pieces[i]}, one after another. */
    public static Vector concatenate(Vector[] pieces, int[] sizes) {
        int total = Arrays.stream(sizes).sum();
        LongForm form = null;
        for (int piece = 0; piece < pieces.length; piece++) {
            if (pieces[piece] instanceof Vector.Longs longs && (form == null || form == longs.form())) {
                form = longs.form();
            } else if (!isAllNull(pieces[piece], sizes[piece])) {
                return concatenateCoded(pieces, sizes, total);
            }
        }
        return form == null
                ? new Vector.Coded(new Object[1], new int[total])
                : concatenateLongs(form, pieces, sizes, total);
    }

    public static boolean isAllNull(Vector vector, int size) {
        for (int row = 0; row < size; row++) {
            if (!vector.isNull(row)) {
                return false;
            }
        }
        return true;
    }

    private static Vector concatenateLongs(LongForm form, Vector[] pieces, int[] sizes, int total) {
        var values = new long[total];
        boolean[] nulls = null;
        for (int piece = 0, offset = 0; piece < pieces.length; offset += sizes[piece++]) {
            if (pieces[piece] instanceof Vector.Longs longs) {
                System.arraycopy(longs.values(), 0, values, offset, sizes[piece]);
                if (longs.nulls() == null) {
                    continue;
                }
            }
            nulls = nulls == null ? new boolean[total] : nulls;
            for (int row = 0; row < sizes[piece]; row++) {
                nulls[offset + row] = pieces[piece].isNull(row);
            }
        }
        return new Vector.Longs(form, values, nulls);
    }

    private static Vector concatenateCoded(Vector[] pieces, int[] sizes, int total) {
        var dictionary = new Dictionary();
        var codes = new int[total];
        for (int piece = 0, offset = 0; piece < pieces.length; offset += sizes[piece++]) {
            boolean repeats = pieces[piece] instanceof Vector.Coded coded && Dictionary.repeats(coded, sizes[piece]);
            dictionary.add(pieces[piece], sizes[piece], codes, offset, repeats);
        }
        return new Vector.Coded(dictionary.values(), codes);
    }

    /** The same values, with each in the dictionary once. */
    public static Vector.Coded distinct(Vector.Coded vector, int size) {
        var dictionary = new Dictionary();
        var codes = new int[size];
        dictionary.add(vector, size, codes, 0, true);
        return new Vector.Coded(dictionary.values(), codes);
    }

    /** About how much of the heap the first {@code size} values keep alive. */
    public static long heapBytes(Vector vector, int size) {
        if (!(vector instanceof Vector.Coded(Object[] dictionary, int[] codes))) {
            return (long) Long.BYTES * size;
        }
        long bytes = (long) Integer.BYTES * size;
        boolean byRow = dictionary.length > 2L * size + Vector.MOST_ROWS;
        for (int index = 0; index < (byRow ? size : dictionary.length); index++) {
            bytes += heapBytes(dictionary[byRow ? codes[index] : index]);
        }
        return bytes;
    }

    private static long heapBytes(Object value) {
        return switch (value) {
            case null -> 0;
            case String text -> 40L + text.length();
            case BigDecimal numeric -> Numerics.isCompact(numeric) ? 40 : 100 + numeric.precision() / 2;
            case Long _, Double _, Boolean _ -> 24;
            default -> 40L + RowCodec.encode(new Object[] {value}).length;
        };
    }
}
