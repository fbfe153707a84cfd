package dev.shunt.batch;

import dev.shunt.value.ByteWriter;
import dev.shunt.value.vector.Utf8Vector;
import dev.shunt.value.vector.Vector;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;

/** Sorts a {@link RowSorter}'s tied rows by one part, a word at a time. Each word follows the bytes that all rows of its range share. */
final class ByteSort {
    /** So few rows are compared with each other. */
    private static final int FEW = 3;

    /** Rows that still tie after so many rounds are compared too, as each round reads all that they share. */
    private static final int MOST_ROUNDS = 100;

    private final WeightedBatch rows;
    private final RowOrder.Part part;
    private final Vector values;
    private final int[] order;
    private final long[] keys;
    private final RadixSort radix;
    private final ByteWriter first = new ByteWriter();
    private final ByteWriter each = new ByteWriter();

    ByteSort(WeightedBatch rows, RowOrder.Part part, int[] order, long[] keys, RadixSort radix) {
        this.rows = rows;
        this.part = part;
        this.order = order;
        this.keys = keys;
        this.radix = radix;
        values = rows.columns()[part.column()];
    }

    /** Returns the rows that are equal in this part too. */
    Ties sort(Ties ties) {
        var equal = new Ties();
        Ties open = ties;
        for (int round = 0; open.count() > 0; round++) {
            var longer = new Ties();
            for (int tie = 0; tie < open.count(); tie++) {
                int from = open.from(tie);
                int until = open.until(tie);
                if (until - from <= FEW || round > MOST_ROUNDS) {
                    sortByComparing(from, until, equal);
                } else {
                    boolean whole = takeWords(from, until);
                    radix.sort(from, until);
                    (whole ? equal : longer).addEqual(keys, from, until);
                }
            }
            open = longer;
        }
        return equal;
    }

    /** Returns whether the keys now hold all the rest of the part. */
    private boolean takeWords(int from, int until) {
        return values instanceof Utf8Vector texts
                        && part instanceof RowOrder.Key key
                        && !key.descending()
                        && !key.nullsFirst()
                ? texts.takeSortKeys(order, from, until, keys)
                : takeEncoded(from, until);
    }

    /** No encoding is a prefix of another, so padding with zeros orders them right. Values may be huge, so only two are encoded at a time. */
    private boolean takeEncoded(int from, int until) {
        first.reset();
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

    private void sortByComparing(int from, int until, Ties equal) {
        int[] some = Arrays.copyOfRange(order, from, until);
        IntArrays.mergeSort(
                some,
                (one, other) -> ValueOrder.isIdentical(values, one, other)
                        ? 0
                        : ValueOrder.compare(part, values, one, values, other));
        System.arraycopy(some, 0, order, from, some.length);
        keys[from] = 0;
        for (int place = from + 1; place < until; place++) {
            keys[place] = ValueOrder.equal(part, values, order[place - 1], order[place]) ? keys[place - 1] : place;
        }
        equal.addEqual(keys, from, until);
    }
}
