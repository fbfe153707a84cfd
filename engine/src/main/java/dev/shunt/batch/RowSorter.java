package dev.shunt.batch;

import dev.shunt.value.ByteWriter;
import dev.shunt.value.KeyCodec;
import dev.shunt.value.vector.Vector;
import dev.shunt.value.vector.Vectors;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Sorts rows by their positions without encoding most of them. The leading key columns are packed into one long for each
 * row, and sorted by radix. Rows that tie there are sorted by the next part in the same way, and so on.
 */
final class RowSorter {
    private static final int MOST_PACKED_BITS = 62;

    /** Rows that agree in more words than this are compared instead, or very wide ones would recurse too deep. */
    private static final int MOST_WORDS = 100;

    private final WeightedBatch rows;
    private final List<RowOrder.Part> parts;
    private final long[] keys;
    private final int[] order;
    private final boolean[] repeats;
    private final RadixSort radix;
    private final ByteWriter scratch = new ByteWriter();
    private final ByteWriter other = new ByteWriter();

    RowSorter(WeightedBatch rows, RowOrder by) {
        this.rows = rows;
        parts = by.parts().stream().filter(part -> canDiffer(part, by)).toList();
        keys = new long[rows.size()];
        order = IntStream.range(0, rows.size()).toArray();
        repeats = new boolean[rows.size()];
        radix = new RadixSort(keys, order);
        int packed = packLeadingParts();
        radix.sort(0, order.length);
        refineTies(0, order.length, packed, 0, 0);
    }

    /** The rows' indexes, in the order of their positions. */
    int[] order() {
        return order;
    }

    /** Whether the row at a place in the order has the position of the one before it. */
    boolean repeats(int place) {
        return repeats[place];
    }

    /** Longs that are equal as keys are also written alike. */
    private boolean canDiffer(RowOrder.Part part, RowOrder by) {
        return switch (part) {
            case RowOrder.Width _ -> false;
            case RowOrder.Key _ -> true;
            case RowOrder.Exact(int column) ->
                !(rows.columns()[column] instanceof Vector.Longs)
                        || by.parts().stream()
                                .takeWhile(RowOrder.Key.class::isInstance)
                                .noneMatch(earlier -> ((RowOrder.Key) earlier).column() == column);
        };
    }

    /** Returns how many parts the keys now stand for. */
    private int packLeadingParts() {
        int free = MOST_PACKED_BITS;
        for (int part = 0; part < parts.size(); part++) {
            int bits = !(parts.get(part) instanceof RowOrder.Key key)
                    ? -1
                    : switch (rows.columns()[key.column()]) {
                        case Vector.Longs longs -> packLongs(longs, key, free);
                        case Vector.Decimals decimals -> packLongs(decimals.values(), key, free);
                        case Vector.Coded coded -> packRanks(coded, key, free);
                    };
            if (bits < 0) {
                return part;
            }
            free -= bits;
        }
        return parts.size();
    }

    /** Appends a column to the keys, and returns the bits that it took, or -1 if it would take more than are free. */
    private int packLongs(Vector.Longs column, RowOrder.Key key, int free) {
        long[] values = column.values();
        long least = Long.MAX_VALUE;
        long greatest = Long.MIN_VALUE;
        for (int row = 0; row < keys.length; row++) {
            if (!column.isNull(row)) {
                least = Math.min(least, values[row]);
                greatest = Math.max(greatest, values[row]);
            }
        }
        if (greatest < least) {
            return 0;
        }
        long nullCodes = column.nulls() == null ? 0 : 1;
        long lastCode = greatest - least + nullCodes;
        int bits = Long.SIZE - Long.numberOfLeadingZeros(lastCode | (greatest - least));
        if (bits > free) {
            return -1;
        }
        long first = key.nullsFirst() ? nullCodes : 0;
        for (int row = 0; row < keys.length; row++) {
            long code = first + (key.descending() ? greatest - values[row] : values[row] - least);
            keys[row] = keys[row] << bits | (!column.isNull(row) ? code : key.nullsFirst() ? 0 : lastCode);
        }
        return bits;
    }

    private int packRanks(Vector.Coded column, RowOrder.Key key, int free) {
        Vector.Coded distinct = Vectors.distinct(column, keys.length);
        var encoded = new byte[distinct.dictionary().length][];
        int bits = Integer.SIZE - Integer.numberOfLeadingZeros(Math.max(0, encoded.length - 1));
        if (bits > free) {
            return -1;
        }
        for (int code = 0; code < encoded.length; code++) {
            scratch.reset();
            KeyCodec.write(scratch, distinct.dictionary()[code], key.descending(), key.nullsFirst());
            encoded[code] = scratch.toByteArray();
        }
        int[] sorted = IntStream.range(0, encoded.length).toArray();
        IntArrays.mergeSort(sorted, (first, second) -> Arrays.compareUnsigned(encoded[first], encoded[second]));
        var ranks = new int[encoded.length];
        for (int place = 1; place < sorted.length; place++) {
            boolean equal = Arrays.equals(encoded[sorted[place - 1]], encoded[sorted[place]]);
            ranks[sorted[place]] = equal ? ranks[sorted[place - 1]] : place;
        }
        for (int row = 0; row < keys.length; row++) {
            keys[row] = keys[row] << bits | ranks[distinct.codes()[row]];
        }
        return bits;
    }

    /**
     * Sorts each run of equal keys by the parts from {@code part} on, of which the first {@code offset} bytes agree.
     *
     * @param words how many times the rows have been refined so far
     */
    private void refineTies(int from, int until, int part, int offset, int words) {
        for (int start = from, end = from + 1; start < until; start = end++) {
            while (end < until && keys[end] == keys[start]) {
                end++;
            }
            if (end - start > 1 && words < MOST_WORDS) {
                refine(start, end, part, offset, words + 1);
            } else if (end - start > 1) {
                sortByComparing(start, end, part);
            }
        }
    }

    /** Sorts by the next eight bytes of a part. No encoding is a prefix of another, so padding with zeros orders them right. */
    private void refine(int from, int until, int firstPart, int offset, int words) {
        int part = firstPart;
        while (offset == 0 && part < parts.size() && isSameLong(from, until, parts.get(part))) {
            part++;
        }
        if (part == parts.size()) {
            Arrays.fill(repeats, from + 1, until, true);
            return;
        }
        boolean whole = true;
        for (int place = from; place < until; place++) {
            scratch.reset();
            parts.get(part).write(rows, order[place], scratch);
            keys[place] =
                    offset >= scratch.size() ? 0 : Positions.leadingBytes(scratch.array(), offset, scratch.size());
            whole &= scratch.size() <= offset + Long.BYTES;
        }
        radix.sort(from, until);
        refineTies(from, until, whole ? part + 1 : part, whole ? 0 : offset + Long.BYTES, words);
    }

    private boolean isSameLong(int from, int until, RowOrder.Part part) {
        if (!(part instanceof RowOrder.Exact(int column)
                && rows.columns()[column] instanceof Vector.Longs longs
                && longs.nulls() == null)) {
            return false;
        }
        for (int place = from + 1; place < until; place++) {
            if (longs.values()[order[place]] != longs.values()[order[from]]) {
                return false;
            }
        }
        return true;
    }

    private void sortByComparing(int from, int until, int part) {
        int[] ties = Arrays.copyOfRange(order, from, until);
        IntArrays.mergeSort(ties, (first, second) -> compare(first, second, part));
        System.arraycopy(ties, 0, order, from, ties.length);
        for (int place = from + 1; place < until; place++) {
            repeats[place] = compare(order[place - 1], order[place], part) == 0;
        }
    }

    private int compare(int first, int second, int firstPart) {
        int result = 0;
        for (int part = firstPart; part < parts.size() && result == 0; part++) {
            scratch.reset();
            other.reset();
            parts.get(part).write(rows, first, scratch);
            parts.get(part).write(rows, second, other);
            result = Arrays.compareUnsigned(scratch.array(), 0, scratch.size(), other.array(), 0, other.size());
        }
        return result;
    }
}
