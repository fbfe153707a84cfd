package dev.shunt.batch;

import dev.shunt.value.LongForm;
import dev.shunt.value.RowCodec;
import dev.shunt.value.vector.Utf8Vector;
import dev.shunt.value.vector.Vector;
import dev.shunt.value.vector.Vectors;
import java.util.Arrays;
import java.util.List;

/**
 * Sorts rows by their positions without encoding most of them, and keeps equal ones in their order. The leading parts are packed into one
 * long for each row, and sorted by radix. Then all rows that still tie are sorted by the next parts in the same way, and so on. Each round
 * reads a column in one loop, so that its cache misses overlap. A part that cannot be packed is left to a {@link ByteSort}.
 */
final class RowSorter {
    private static final int MOST_PACKED_BITS = 63;

    /** Fewer rows than this are not worth a dictionary. */
    private static final int LEAST_ROWS_TO_RANK = 16;

    /** Where so many keys can be packed for each row, few rows are expected to tie. */
    private static final int KEYS_FOR_A_ROW = 64;

    private final WeightedBatch rows;
    private final Vector[] valuesOfPart;
    private final List<RowOrder.Part> parts;
    private final int[] order;
    private final long[] keys;
    private final RadixSort radix;

    /** The rows that agree in the parts so far. */
    private Ties ties = new Ties();

    /** How many more bits the keys of this round can take. */
    private int free;

    /** The result, if it was found without sorting. */
    private Ranks counted;

    private RowSorter(WeightedBatch rows, RowOrder by) {
        this.rows = rows;
        parts = by.parts();
        valuesOfPart = by.valuesOfParts(parts.size(), rows);
        order = Vectors.newAscending(rows.size());
        keys = new long[rows.size()];
        radix = new RadixSort(keys, order);
    }

    /** The ranks have no gaps. */
    static Ranks rank(WeightedBatch rows, RowOrder by) {
        return sort(rows, by).ranks();
    }

    static RowSorter sort(WeightedBatch rows, RowOrder by) {
        var sorter = new RowSorter(rows, by);
        sorter.ties.add(0, rows.size());
        sorter.sortFrom(0);
        return sorter;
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
            sorter.ties.add(starts[rank - 1], starts[rank]);
        }
        for (int row = 0; row < rows.size(); row++) {
            sorter.order[starts[ranks.ofRow()[row]]++] = row;
        }
        sorter.sortFrom(width);
        return sorter.ranks();
    }

    Ranks ranks() {
        if (counted != null) {
            return counted;
        }
        boolean[] repeats = repeats();
        var ranks = new int[order.length];
        int count = 0;
        for (int place = 0; place < order.length; place++) {
            count += repeats[place] ? 0 : 1;
            ranks[order[place]] = count - 1;
        }
        return new Ranks(ranks, count);
    }

    /** The row at each place. Null if the ranks were found without sorting. */
    int[] order() {
        return counted == null ? order : null;
    }

    /** Whether the row at each place has the position of the one before it. */
    boolean[] repeats() {
        var repeats = new boolean[order.length];
        for (int tie = 0; tie < ties.count(); tie++) {
            Arrays.fill(repeats, ties.from(tie) + 1, ties.until(tie), true);
        }
        return repeats;
    }

    private void sortFrom(int firstPart) {
        boolean untouched = firstPart == 0 && ties.count() == 1 && ties.rows() == order.length;
        for (int part = nextDeciding(firstPart); part < parts.size(); part = nextDeciding(part), untouched = false) {
            int first = part;
            for (free = MOST_PACKED_BITS; part < parts.size() && tryPack(part); ) {
                part = nextDeciding(part + 1);
            }
            if (part == first) {
                ties = new ByteSort(rows, parts.get(part++), order, keys, radix).sort(ties);
                continue;
            }
            counted = untouched && part == parts.size() ? radix.tryRank() : null;
            if (counted != null) {
                return;
            }
            var left = new Ties();
            for (int tie = 0; tie < ties.count(); tie++) {
                radix.sort(ties.from(tie), ties.until(tie));
                left.addEqual(keys, ties.from(tie), ties.until(tie));
            }
            ties = left;
        }
    }

    /** The first part from one on that may tell some tied rows apart. */
    private int nextDeciding(int first) {
        int part = ties.count() == 0 ? parts.size() : first;
        while (part < parts.size() && (valuesOfPart[part] == null || isImplied(part) || isTied(part))) {
            part++;
        }
        return part;
    }

    /** Longs of one form, and texts, are written alike if they are equal as keys. */
    private boolean isImplied(int part) {
        if (valuesOfPart[part] instanceof Vector.Longs || valuesOfPart[part] instanceof Utf8Vector) {
            for (int earlier = 0; earlier < part && parts.get(earlier) instanceof RowOrder.Key key; earlier++) {
                if (key.column() == parts.get(part).column()) {
                    return true;
                }
            }
        }
        return false;
    }

    private boolean isTied(int part) {
        Vector values = valuesOfPart[part];
        long[] longs = values instanceof Vector.Longs plain && plain.nulls() == null ? plain.values() : null;
        for (int tie = 0; tie < ties.count(); tie++) {
            if (longs == null
                    ? !areEqual(part, ties.from(tie), ties.until(tie))
                    : !areEqual(longs, ties.from(tie), ties.until(tie))) {
                return false;
            }
        }
        return true;
    }

    private boolean areEqual(long[] values, int from, int until) {
        long first = values[order[from]];
        for (int place = until - 1; place > from; place--) {
            if (values[order[place]] != first) {
                return false;
            }
        }
        return true;
    }

    private boolean areEqual(int part, int from, int until) {
        for (int place = until - 1; place > from; place--) {
            if (!ValueOrder.equal(parts.get(part), valuesOfPart[part], order[from], order[place])) {
                return false;
            }
        }
        return true;
    }

    /** Appends a part to the keys of the tied rows, if it fits. */
    private boolean tryPack(int index) {
        RowOrder.Part part = parts.get(index);
        Vector column = valuesOfPart[index];
        Vector.Longs longs = Vectors.longsOf(column);
        if (longs == null) {
            return tryPackRanks(column, part);
        }
        if (part instanceof RowOrder.Key key) {
            return free > 0 && tryPackLongs(longs, key);
        }
        return free == MOST_PACKED_BITS && column instanceof Vector.Longs && tryPackExactly(longs);
    }

    private boolean tryPackLongs(Vector.Longs column, RowOrder.Key key) {
        var field = new BitField(column, order.length, key.descending(), key.nullsFirst());
        boolean fits = field.bits <= free || (free == MOST_PACKED_BITS && column.nulls() == null);
        if (fits) {
            append(field);
        }
        return fits;
    }

    private void append(BitField field) {
        long kept = free == MOST_PACKED_BITS ? 0 : -1;
        long sign = field.bits == Long.SIZE ? Long.MIN_VALUE : 0;
        int bits = Math.clamp(field.bits, 1, MOST_PACKED_BITS);
        for (int tie = 0; tie < ties.count(); tie++) {
            for (int place = ties.from(tie), until = ties.until(tie); place < until; place++) {
                keys[place] = (keys[place] & kept) << bits | (field.code(order[place]) ^ sign);
            }
        }
        free -= bits;
    }

    private boolean tryPackExactly(Vector.Longs column) {
        for (int tie = 0; tie < ties.count(); tie++) {
            for (int place = ties.from(tie), until = ties.until(tie); place < until; place++) {
                keys[place] = column.values()[order[place]];
            }
        }
        for (int tie = 0; tie < ties.count(); tie++) {
            for (int place = ties.from(tie), until = ties.until(tie); place < until; place++) {
                keys[place] =
                        column.isNull(order[place]) ? Long.MIN_VALUE : RowCodec.sortKey(column.form(), keys[place]);
                if (keys[place] == RowCodec.NO_SORT_KEY) {
                    return false;
                }
            }
        }
        free = 0;
        return true;
    }

    /** For a column whose values repeat. Only its distinct values are encoded. */
    private boolean tryPackRanks(Vector column, RowOrder.Part part) {
        // The parts that are packed already may tell nearly all rows apart, as the keys of sessions do. The next round
        // will know.
        if (free < Short.SIZE
                || 1L << (MOST_PACKED_BITS - free) > (long) KEYS_FOR_A_ROW * ties.rows()
                || ties.rows() < Math.max(LEAST_ROWS_TO_RANK, order.length / 4)
                || !Vectors.repeats(column, order.length)) {
            return false;
        }
        Vectors.Distinct distinct = Vectors.distinctValues(column, order.length);
        int bits = Integer.SIZE - Integer.numberOfLeadingZeros((distinct.count() - 1) | 1);
        if (bits > free) {
            return false;
        }
        RowOrder own = new RowOrder(List.of(part)).ofKeys(1);
        var values = new RowSorter(new WeightedBatch(new Vector[] {distinct.values()}, null, distinct.count()), own);
        values.ties.add(0, distinct.count());
        values.ties = new ByteSort(values.rows, own.parts().getFirst(), values.order, values.keys, values.radix)
                .sort(values.ties);
        int[] rankOfCode = values.ranks().ofRow();
        int[] codes = distinct.codes();
        var ranks = new long[order.length];
        for (int row = 0; row < ranks.length; row++) {
            ranks[row] = rankOfCode[codes[row]];
        }
        append(new BitField(new Vector.Longs(LongForm.INTEGER, ranks, null), ranks.length, false, false));
        return true;
    }
}
