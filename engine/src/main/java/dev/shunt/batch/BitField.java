package dev.shunt.batch;

import dev.shunt.value.vector.Vector;

/** A column of longs as codes from 0 on, which take few bits and are in the order of a key. */
final class BitField {
    private final Vector.Longs column;
    private final long inverted;

    /** From a value, once it is inverted, to its code. */
    private final long offset;

    private final long nullCode;

    /** None if all rows are alike. With 64 the codes are unsigned, and one may stand for NULL too. */
    final int bits;

    BitField(Vector.Longs column, int size, boolean descending, boolean nullsFirst) {
        this.column = column;
        inverted = descending ? -1 : 0;
        long[] values = column.values();
        long least = Long.MAX_VALUE;
        long greatest = Long.MIN_VALUE;
        for (int row = 0; row < size; row++) {
            long value = values[row] ^ inverted;
            if ((value < least || value > greatest) && !column.isNull(row)) {
                least = Math.min(least, value);
                greatest = Math.max(greatest, value);
            }
        }
        long nullCodes = column.nulls() == null ? 0 : 1;
        long lastCode = greatest - least + nullCodes;
        bits = Long.SIZE - Long.numberOfLeadingZeros(lastCode | (greatest - least));
        offset = (nullsFirst ? nullCodes : 0) - least;
        nullCode = nullsFirst ? 0 : lastCode;
    }

    long code(int row) {
        return column.isNull(row) ? nullCode : (column.values()[row] ^ inverted) + offset;
    }

    boolean ascends(int size) {
        int row = 1;
        while (row < size && code(row - 1) <= code(row)) {
            row++;
        }
        return row >= size;
    }

    /** Puts the codes of some rows, from a bit on, into words that start with the first of those rows. */
    void pack(int from, int until, long[] words, int shift) {
        if (column.nulls() != null) {
            for (int row = from; row < until; row++) {
                words[row - from] |= code(row) << shift;
            }
        } else if (bits > 0) {
            long[] values = column.values();
            for (int row = from; row < until; row++) {
                words[row - from] |= ((values[row] ^ inverted) + offset) << shift;
            }
        }
    }

    /** The values whose codes lie in some words, from a bit on. */
    Vector.Longs unpack(long[] words, int from, int until, int shift) {
        long mask = (1L << bits) - 1;
        var values = new long[until - from];
        for (int row = 0; row < values.length; row++) {
            values[row] = ((words[from + row] >>> shift & mask) - offset) ^ inverted;
        }
        return new Vector.Longs(column.form(), values, column.nulls() == null ? null : nullsAmong(values));
    }

    private boolean[] nullsAmong(long[] values) {
        long ofNull = (nullCode - offset) ^ inverted;
        var nulls = new boolean[values.length];
        boolean any = false;
        for (int row = 0; row < nulls.length; row++) {
            nulls[row] = values[row] == ofNull;
            any |= nulls[row];
        }
        return any ? nulls : null;
    }
}
