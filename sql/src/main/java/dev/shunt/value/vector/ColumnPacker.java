package dev.shunt.value.vector;

import dev.shunt.value.ByteWriter;
import dev.shunt.value.RowCodec;

/** Writes {@link PackedColumns}: one that stands alone, or a series of blocks that share their common values. */
public final class ColumnPacker {
    private static final Object[] NO_VALUES = {};
    private static final int LEAST_PREFIX_BYTES = 8;

    /** Null if each block stands alone. */
    private final CommonValues[] common;

    private final int[][] commonCodes;
    private final boolean[] repeats;
    private Vector[] columns;
    private long[] scratch = {};

    @SuppressWarnings("UnusedVariable") // It keeps the compiler from dropping the loads.
    private int prefetched;

    ColumnPacker(int width, boolean sharing) {
        common = sharing ? new CommonValues[width] : null;
        commonCodes = new int[width][];
        repeats = new boolean[width];
    }

    /** For blocks that can only be read together with {@link #commonValues}. */
    public static ColumnPacker ofSeries(int width) {
        return new ColumnPacker(width, true);
    }

    /** Those of a column, for all blocks so far. */
    public Object[] commonValues(int column) {
        return common[column] == null ? NO_VALUES : common[column].values();
    }

    /** Takes the rows of the next blocks. */
    public void load(Vector[] vectors, int rows) {
        columns = vectors;
        for (int column = 0; column < vectors.length; column++) {
            if (Vectors.longsOf(vectors[column]) == null) {
                if (common != null) {
                    prefetch(vectors[column], rows);
                    common[column] = common[column] == null ? new CommonValues() : common[column];
                    commonCodes[column] = common[column].encode(vectors[column], rows);
                }
                repeats[column] = commonCodes[column] == null && Vectors.repeats(vectors[column], rows);
            }
        }
    }

    /** Appends one block of the loaded rows. */
    public void pack(int from, int until, ByteWriter out) {
        scratch = scratch.length > until - from ? scratch : new long[until - from + 1];
        int block = out.size();
        out.writeInt(until - from);
        out.writeInt(columns.length);
        out.skip(Integer.BYTES * columns.length);
        for (int column = 0; column < columns.length; column++) {
            PackedColumns.INT.set(
                    out.array(), block + PackedColumns.STARTS + Integer.BYTES * column, out.size() - block);
            switch (columns[column]) {
                case Vector.Longs longs -> packLongs(longs, null, from, until, out);
                case Vector.Decimals(Vector.Longs longs, byte[] scales) -> packLongs(longs, scales, from, until, out);
                case Vector.Coded _, Utf8Vector _ -> packCoded(column, columns[column], from, until, out);
            }
        }
        out.writeLong(0);
    }

    private void packLongs(Vector.Longs vector, byte[] scales, int from, int until, ByteWriter out) {
        boolean[] nulls = vector.nulls();
        boolean anyNull = false;
        int present = from;
        for (int row = from; nulls != null && row < until; row++) {
            anyNull |= nulls[row];
            present = nulls[row] ? present : row;
        }
        out.writeByte(vector.form().number()
                | (anyNull ? PackedColumns.HAS_NULLS : 0)
                | (scales == null ? 0 : PackedColumns.HAS_SCALES));
        if (anyNull) {
            // A NULL borrows another row's long, so that it does not widen the range.
            long borrowed = nulls[present] ? 0 : vector.values()[present];
            for (int row = from; row < until; row++) {
                scratch[row - from] = nulls[row] ? borrowed : vector.values()[row];
            }
            PackedIntegers.write(scratch, 0, until - from, out);
            packFlags(nulls, from, until, out);
        } else {
            PackedIntegers.write(vector.values(), from, until, out);
        }
        if (scales != null) {
            for (int row = from; row < until; row++) {
                scratch[row - from] = scales[row];
            }
            PackedIntegers.write(scratch, 0, until - from, out);
        }
    }

    private static void packFlags(boolean[] flags, int from, int until, ByteWriter out) {
        for (int first = from; first < until; first += Byte.SIZE) {
            int bits = 0;
            for (int bit = 0; bit < Byte.SIZE && first + bit < until; bit++) {
                bits |= (flags[first + bit] ? 1 : 0) << bit;
            }
            out.writeByte(bits);
        }
    }

    private void packCoded(int column, Vector vector, int from, int until, ByteWriter out) {
        if (commonCodes[column] != null) {
            out.writeByte(PackedColumns.COMMON);
            packCodes(commonCodes[column], from, until, out);
        } else if (repeats[column] && vector instanceof Utf8Vector texts) {
            Vectors.Distinct distinct = texts.distinct(from, until);
            out.writeByte(PackedColumns.DICTIONARY);
            packCodes(distinct.codes(), 0, until - from, out);
            packValues(distinct.values(), 0, distinct.count(), out);
            // Values that repeat in a batch may yet be too far apart to meet in a block.
            repeats[column] = distinct.count() <= (until - from) * 7L / 8;
        } else if (repeats[column] && vector instanceof Vector.Coded coded) {
            var dictionary = new Dictionary();
            out.writeByte(PackedColumns.DICTIONARY);
            packCodes(dictionary.codesOf(coded, from, until), 0, until - from, out);
            packValues(
                    new Vector.Coded(dictionary.values(), Vectors.ascending(dictionary.size())),
                    0,
                    dictionary.size(),
                    out);
        } else {
            if (common == null) {
                prefetch(vector, until);
            }
            out.writeByte(PackedColumns.PLAIN);
            packValues(vector, from, until, out);
        }
    }

    private void packCodes(int[] codes, int from, int until, ByteWriter out) {
        for (int row = from; row < until; row++) {
            scratch[row - from] = codes[row];
        }
        PackedIntegers.write(scratch, 0, until - from, out);
    }

    /** After a sort, neighbouring rows' texts lie far apart. */
    private void prefetch(Vector vector, int rows) {
        if (vector instanceof Utf8Vector texts) {
            prefetched += texts.prefetch(0, rows);
        } else if (((Vector.Coded) vector).dictionary().length > rows) {
            for (int row = 0; row < rows; row++) {
                prefetched += vector.get(row) instanceof String text && !text.isEmpty() ? text.charAt(0) : 0;
            }
        }
    }

    /** Returns its length. A short one would not be worth joining to each text again. */
    private static int packPrefix(Utf8Vector texts, int from, int until, ByteWriter out) {
        long span = texts == null || until - from < 2 ? 0 : texts.sharedPrefix(null, from, until, LEAST_PREFIX_BYTES);
        int units = Math.min((int) span / PackedColumns.PREFIX_UNIT, 0xFF);
        out.writeByte(units);
        if (units > 0) {
            out.writeBytes(texts.bytes(), (int) (span >>> Integer.SIZE), units * PackedColumns.PREFIX_UNIT);
        }
        return units * PackedColumns.PREFIX_UNIT;
    }

    private void packValues(Vector vector, int from, int until, ByteWriter out) {

        out.writeInt(until - from);
        out.skip(Integer.BYTES);
        int lengthAt = out.size() - Integer.BYTES;
        Utf8Vector texts = vector instanceof Utf8Vector own ? own : null;
        int prefix = packPrefix(texts, from, until, out);
        int start = out.size();
        scratch[0] = 0;
        for (int row = from; row < until; row++) {
            if (prefix == 0 || texts.isNull(row)) {
                vector.write(row, out);
            } else {
                RowCodec.writeUtf8(out, texts.bytes(), texts.start(row) + prefix, texts.length(row) - prefix);
            }
            scratch[row - from + 1] = out.size() - start;
        }
        PackedColumns.INT.set(out.array(), lengthAt, out.size() - start);
        PackedIntegers.write(scratch, 0, until - from + 1, out);
    }
}
