package dev.shunt.batch;

import dev.shunt.value.ByteWriter;
import dev.shunt.value.vector.Vector;
import dev.shunt.value.vector.Vectors;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.List;

/**
 * Sorts rows by their positions without encoding most of them. The leading key columns are packed into one long for each
 * row, and sorted by radix. Rows that tie there are sorted by the next parts in the same way, and so on. A part that cannot be
 * packed is encoded, and sorted eight bytes at a time.
 */
final class RowSorter {
    private static final int MOST_PACKED_BITS = 63;

    /** So few rows are compared with each other. */
    private static final int FEW = 6;

    /** Rows that still tie after so many refinements are compared too, or very wide ones would recurse too deep. */
    private static final int MOST_DEPTH = 100;

    private final WeightedBatch rows;
    private final Vector[] valuesOfPart;
    /** A part's longs, if it has those and no NULL. */
    private final long[][] longsOfPart;

    private final List<RowOrder.Part> parts;
    private final int[] order;

    /** Whether the row at a place in the order has the position of the one before it. */
    private final boolean[] repeats;

    private final long[] keys;
    private final RadixSort radix;

    /** The result, if it was found without sorting. */
    private Ranks counted;

    private RowSorter(WeightedBatch rows, RowOrder by) {
        this.rows = rows;
        parts = by.parts();
        valuesOfPart = by.valuesOfParts(parts.size(), rows);
        order = Vectors.newAscending(rows.size());
        repeats = new boolean[rows.size()];
        longsOfPart = new long[valuesOfPart.length][];
        for (int part = 0; part < valuesOfPart.length; part++) {
            if (valuesOfPart[part] instanceof Vector.Longs longs && longs.nulls() == null) {
                longsOfPart[part] = longs.values();
            }
        }
        keys = new long[rows.size()];
        radix = new RadixSort(keys, order);
    }

    /** The ranks have no gaps. */
    static Ranks rank(WeightedBatch rows, RowOrder by) {
        var sorter = new RowSorter(rows, by);
        sorter.sort(0, rows.size(), 0, 0);
        return sorter.counted == null ? sorter.ranks() : sorter.counted;
    }

    /** The same for rows of which the ranks by the first {@code width} parts are known. Those may have gaps. */
    static Ranks refine(WeightedBatch rows, RowOrder by, Ranks ranks, int width) {
        var sorter = new RowSorter(rows, by);
        var starts = new int[ranks.count() + 1];
        for (int row = 0; row < rows.size(); row++) {
            starts[ranks.ofRow()[row] + 1]++;
        }
        for (int rank = 1; rank < starts.length; rank++) {
            starts[rank] += starts[rank - 1];
        }
        for (int row = 0; row < rows.size(); row++) {
            int rank = ranks.ofRow()[row];
            sorter.keys[starts[rank]] = rank;
            sorter.order[starts[rank]++] = row;
        }
        sorter.sortTies(0, rows.size(), width, 0);
        return sorter.ranks();
    }

    private Ranks ranks() {
        var ranks = new int[order.length];
        int count = 0;
        for (int place = 0; place < order.length; place++) {
            count += repeats[place] ? 0 : 1;
            ranks[order[place]] = count - 1;
        }
        return new Ranks(ranks, count);
    }

    /** Sorts some places, whose rows agree in the parts before {@code firstPart}. */
    private void sort(int from, int until, int firstPart, int depth) {
        if (until - from <= FEW || depth > MOST_DEPTH) {
            sortByComparing(from, until, firstPart);
            return;
        }
        int part = firstPart;
        while (part < parts.size() && isConstant(from, until, part)) {
            part++;
        }
        int packed = packParts(from, until, part);
        if (packed == part && part < parts.size()) {
            sortByBytes(from, until, part, depth);
            return;
        }
        counted = depth == 0 && packed == parts.size() ? radix.tryRank() : null;
        if (counted == null) {
            radix.sort(from, until);
            sortTies(from, until, packed, depth);
        }
    }

    private void sortTies(int from, int until, int part, int depth) {
        if (part == parts.size()) {
            for (int place = from + 1; place < until; place++) {
                repeats[place] = keys[place] == keys[place - 1];
            }
            return;
        }
        for (int start = from, end = from + 1; start < until; start = end++) {
            while (end < until && keys[end] == keys[start]) {
                end++;
            }
            if (end - start > 1) {
                sort(start, end, part, depth + 1);
            }
        }
    }

    private boolean isConstant(int from, int until, int part) {
        Vector values = valuesOfPart[part];
        long[] longs = longsOfPart[part];
        for (int place = until - 1; values != null && place > from; place--) {
            if (longs != null
                    ? longs[order[from]] != longs[order[place]]
                    : !ValueOrder.equal(parts.get(part), values, order[from], order[place])) {
                return false;
            }
        }
        return true;
    }

    /** Returns the first part that the keys do not stand for. */
    private int packParts(int from, int until, int firstPart) {
        Arrays.fill(keys, from, until, 0);
        int free = MOST_PACKED_BITS;
        for (int part = firstPart; part < parts.size(); part++) {
            if (!(parts.get(part) instanceof RowOrder.Key key)) {
                return part;
            }
            Vector column = valuesOfPart[part];
            boolean isLast = part + 1 == parts.size() || !(parts.get(part + 1) instanceof RowOrder.Key);
            int bits = Vectors.longsOf(column) == null
                    ? (until - from == order.length ? packRanks(column, key, free) : -1)
                    : packLongs(Vectors.longsOf(column), key, isLast, from, until, free);
            if (bits < 0) {
                return part;
            }
            free -= bits;
        }
        return parts.size();
    }

    /** Appends a column to the keys, and returns the bits that it took, or -1 if it would take more than are free. */
    private int packLongs(Vector.Longs column, RowOrder.Key key, boolean isLast, int from, int until, int free) {
        long[] values = column.values();
        long inverted = key.descending() ? -1 : 0;
        boolean canStandAlone = free == MOST_PACKED_BITS && column.nulls() == null;
        if (canStandAlone && isLast) {
            return copyLongs(values, inverted, from, until);
        }
        long least = Long.MAX_VALUE;
        long greatest = Long.MIN_VALUE;
        for (int place = from; place < until; place++) {
            if (!column.isNull(order[place])) {
                least = Math.min(least, values[order[place]] ^ inverted);
                greatest = Math.max(greatest, values[order[place]] ^ inverted);
            }
        }
        if (greatest < least) {
            return 0;
        }
        long nullCodes = column.nulls() == null ? 0 : 1;
        long lastCode = greatest - least + nullCodes;
        int bits = Long.SIZE - Long.numberOfLeadingZeros(lastCode | (greatest - least));
        if (bits > free) {
            return canStandAlone ? copyLongs(values, inverted, from, until) : -1;
        }
        long shift = (key.nullsFirst() ? nullCodes : 0) - least;
        long nullCode = key.nullsFirst() ? 0 : lastCode;
        for (int place = from; place < until; place++) {
            int row = order[place];
            keys[place] = keys[place] << bits | (column.isNull(row) ? nullCode : (values[row] ^ inverted) + shift);
        }
        return bits;
    }

    private int copyLongs(long[] values, long inverted, int from, int until) {
        for (int place = from; place < until; place++) {
            keys[place] = values[order[place]] ^ inverted;
        }
        return MOST_PACKED_BITS;
    }

    /** Likewise for all rows of a column whose values repeat. Only its distinct values are encoded. */
    private int packRanks(Vector column, RowOrder.Key key, int free) {
        if (free == 0 || !Vectors.repeats(column, order.length)) {
            return -1;
        }
        Vector.Coded distinct = Vectors.distinct(column, order.length);
        int count = distinct.dictionary().length;
        int bits = Integer.SIZE - Integer.numberOfLeadingZeros(count - 1);
        if (bits > free) {
            return -1;
        }
        var values = new RowSorter(
                new WeightedBatch(
                        new Vector[] {new Vector.Coded(distinct.dictionary(), Vectors.ascending(count))}, null, count),
                new RowOrder(List.of(new RowOrder.Key(0, key.descending(), key.nullsFirst()))));
        if (count <= FEW) {
            values.sortByComparing(0, count, 0);
        } else {
            values.sortByBytes(0, count, 0, 0);
        }
        int[] ranks = values.ranks().ofRow();
        for (int place = 0; place < order.length; place++) {
            keys[place] = keys[place] << bits | ranks[distinct.codes()[order[place]]];
        }
        return bits;
    }

    /**
     * Sorts by a part's first eight bytes after those that all these rows share. No encoding is a prefix of another, so padding with
     * zeros orders them right.
     */
    private void sortByBytes(int from, int until, int part, int depth) {
        boolean whole = takeLeadingBytes(from, until, parts.get(part));
        radix.sort(from, until);
        sortTies(from, until, whole ? part + 1 : part, depth);
    }

    /** Returns whether the keys now hold all the rest of the part. Values may be huge, so only two are encoded at a time. */
    private boolean takeLeadingBytes(int from, int until, RowOrder.Part part) {
        var first = new ByteWriter();
        var each = new ByteWriter();
        part.write(rows, order[from], first);
        var offsets = new int[until - from];
        int shared = first.size();
        int longest = 0;
        for (int place = until - 1; place >= from; place--) {
            each.reset();
            part.write(rows, order[place], each);
            int differs = Arrays.mismatch(first.array(), 0, shared, each.array(), 0, Math.min(shared, each.size()));
            shared = differs < 0 ? shared : differs;
            offsets[place - from] = shared;
            keys[place] = Positions.leadingBytes(each.array(), shared, each.size());
            longest = Math.max(longest, each.size());
        }
        // A row that was taken while more seemed shared has the first row's bytes in between.
        long ofFirst = Positions.leadingBytes(first.array(), shared, first.size());
        for (int place = from; place < until; place++) {
            int late = Byte.SIZE * Math.min(Long.BYTES, offsets[place - from] - shared);
            long word = late == Long.SIZE ? ofFirst : (ofFirst & ~(-1L >>> late)) | keys[place] >>> late;
            keys[place] = word ^ Long.MIN_VALUE;
        }
        return longest <= shared + Long.BYTES;
    }

    private int compare(int firstPart, int first, int second) {
        for (int part = firstPart; part < valuesOfPart.length; part++) {
            Vector values = valuesOfPart[part];
            long[] longs = longsOfPart[part];
            if (longs != null
                    ? longs[first] != longs[second]
                    : values != null && !ValueOrder.isIdentical(values, first, second)) {
                int result = ValueOrder.compare(parts.get(part), values, first, values, second);
                if (result != 0) {
                    return result;
                }
            }
        }
        return 0;
    }

    private void sortByComparing(int from, int until, int part) {
        if (until - from > FEW) {
            int[] ties = Arrays.copyOfRange(order, from, until);
            IntArrays.mergeSort(ties, (first, second) -> compare(part, first, second));
            System.arraycopy(ties, 0, order, from, ties.length);
        }
        for (int next = from + 1; next < until; next++) {
            int row = order[next];
            int place = next;
            int result = 1;
            for (; place > from && (result = compare(part, order[place - 1], row)) > 0; place--) {
                order[place] = order[place - 1];
                repeats[place] = repeats[place - 1];
            }
            order[place] = row;
            repeats[place] = result == 0;
        }
    }
}
