package dev.shunt.value.vector;

import dev.shunt.value.LongForm;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * A long column that is held on the heap to be read in any order. Most values take a byte or two where a vector takes eight, so that
 * more of them fit, in memory and in the processor's cache. Once it is {@linkplain #finish finished}, any threads may read it.
 */
public final class NarrowColumn {
    private record Piece(Vector values, int size) {}

    private final int expectedSize;
    private int size;

    /** The longs of a form, or the codes of a dictionary. Neither is known while all values are NULL. */
    private NarrowLongs numbers;

    private LongForm form;
    private Dictionary dictionary;

    // Each is null until some long needs it. A row's own scale is that of the form, less its missing decimals.
    private NarrowLongs nulls;
    private NarrowLongs missingDecimals;

    /** Null unless there are texts in bytes, or values of several forms. Those stay as they are. */
    private List<Piece> pieces;

    private long bytesOfValues;

    public NarrowColumn(int expectedSize) {
        this.expectedSize = expectedSize;
        numbers = new NarrowLongs(expectedSize);
    }

    public void add(Vector values, int count) {
        if (pieces == null && !tryAddNarrow(values, count)) {
            Vector sofar = select(Vectors.ascending(size), size);
            pieces = new ArrayList<>(List.of(new Piece(sofar, size)));
            bytesOfValues = Vectors.heapBytes(sofar, size);
            numbers = null;
            nulls = null;
            missingDecimals = null;
            dictionary = null;
        }
        if (pieces != null) {
            pieces.add(new Piece(values, count));
            bytesOfValues += Vectors.heapBytes(values, count);
        }
        size += count;
    }

    private boolean tryAddNarrow(Vector values, int count) {
        Vector.Longs longs = Vectors.longsOf(values);
        if (longs != null && dictionary == null && (form == null || form == longs.form())) {
            form = longs.form();
            numbers.add(longs.values(), longs.nulls(), count);
            addNulls(longs.nulls(), count);
            addScales(values, count);
        } else if (dictionary == null && Vectors.isAllNull(values, count)) {
            var all = new boolean[count];
            Arrays.fill(all, true);
            numbers.skip(count);
            addNulls(all, count);
            addScales(Vectors.nulls(count), count);
        } else if (values instanceof Vector.Coded coded && (dictionary != null || size == 0)) {
            addCodes(coded, count);
        } else {
            return false;
        }
        return true;
    }

    private void addNulls(boolean[] flags, int count) {
        if (nulls == null && flags != null) {
            nulls = new NarrowLongs(expectedSize);
            nulls.skip(size);
        }
        if (flags != null) {
            nulls.addFlags(flags, count);
        } else if (nulls != null) {
            nulls.skip(count);
        }
    }

    private void addScales(Vector values, int count) {
        if (missingDecimals == null && values instanceof Vector.Decimals) {
            missingDecimals = new NarrowLongs(expectedSize);
            missingDecimals.skip(size);
        }
        if (missingDecimals != null) {
            var missing = new long[count];
            for (int row = 0; values instanceof Vector.Decimals decimals && row < count; row++) {
                missing[row] = form.scale() - decimals.scales()[row];
            }
            missingDecimals.add(missing, null, count);
        }
    }

    private void addCodes(Vector.Coded values, int count) {
        dictionary = dictionary == null ? new Dictionary() : dictionary;
        int known = dictionary.size();
        int[] codes = dictionary.codesOf(values, 0, count);
        var widened = new long[count];
        for (int row = 0; row < count; row++) {
            widened[row] = codes[row];
        }
        numbers.add(widened, null, count);
        for (int code = known; code < dictionary.size(); code++) {
            bytesOfValues += Dictionary.BYTES_OF_AN_ENTRY + Vectors.heapBytes(dictionary.get(code));
        }
    }

    /** Ends the adding. */
    public void finish() {
        if (pieces != null) {
            Vector all = Vectors.concatenate(
                    pieces.stream().map(Piece::values).toArray(Vector[]::new),
                    pieces.stream().mapToInt(Piece::size).toArray());
            pieces = List.of(new Piece(all, size));
            bytesOfValues = Vectors.heapBytes(all, size);
        } else if (dictionary != null) {
            dictionary.trim();
        }
    }

    /**
     * Puts the values of each row of some finished columns side by side, so that a row costs one miss of the processor's cache, and not
     * one for each column. It takes their bytes once more while it runs.
     */
    public static void interleave(List<NarrowColumn> columns) {
        NarrowLongs.interleave(columns.stream()
                .flatMap(column -> Stream.of(column.numbers, column.nulls, column.missingDecimals))
                .filter(Objects::nonNull)
                .toList());
    }

    /** The values of the first {@code count} of these rows. */
    public Vector select(int[] rows, int count) {
        if (pieces != null) {
            return pieces.getFirst().values.select(rows, count);
        }
        if (dictionary != null) {
            return new Vector.Coded(dictionary.values(), numbers.selectCodes(rows, count));
        }
        return form == null ? Vectors.nulls(count) : selectLongs(rows, count);
    }

    private Vector selectLongs(int[] rows, int count) {
        var longs = new Vector.Longs(
                form, numbers.select(rows, count), nulls == null ? null : nulls.selectFlags(rows, count));
        if (missingDecimals == null || missingDecimals.isAll(0)) {
            return longs;
        }
        long[] missing = missingDecimals.select(rows, count);
        var scales = new byte[count];
        for (int index = 0; index < count; index++) {
            scales[index] = (byte) (form.scale() - missing[index]);
        }
        return new Vector.Decimals(longs, scales);
    }

    /** About what it takes. Until it is finished, that includes what finishing will take. */
    public long heapBytes() {
        if (pieces != null) {
            return pieces.size() > 1 ? 2 * bytesOfValues : bytesOfValues;
        }
        return bytesOfValues
                + numbers.heapBytes()
                + (nulls == null ? 0 : nulls.heapBytes())
                + (missingDecimals == null ? 0 : missingDecimals.heapBytes());
    }
}
