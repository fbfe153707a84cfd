package dev.shunt.trace;

import dev.shunt.batch.Keys;
import dev.shunt.batch.RowOrder;
import dev.shunt.batch.WeightedBatch;
import dev.shunt.value.ByteWriter;
import dev.shunt.value.vector.KeyOrder;
import dev.shunt.value.vector.PackedColumns;
import dev.shunt.value.vector.SortedColumns;
import dev.shunt.value.vector.Vector;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;

/**
 * Finds the rows of keys in a block. The leading parts that are longs on both sides narrow the rows down, one column after another.
 * The rest of the key is then compared with the rows that are left.
 */
final class KeySearch {
    /** Unpacking so many values costs about what one search among packed ones does. */
    private static final int ROWS_UNPACKED_FOR_A_KEY = 16;

    private final RowOrder order;
    private final Keys keys;
    private final Vector[] values;

    private final int[] columnOfPart;

    /** Whether every part is an ascending key with NULL last. If not, each row that is tried has to be encoded. */
    private final boolean plain;

    private final boolean unique;
    private final ByteWriter scratch;
    private final Candidates candidates;

    /** For each candidate of the present block, its {@link SortedColumns#rows}. */
    private final long[] found;

    private long[] unpacked = {};
    private SortedColumns block;

    KeySearch(RowOrder order, Candidates candidates) {
        this.order = order;
        this.candidates = candidates;
        keys = candidates.keys;
        found = new long[candidates.indexes.length];
        values = keys.columns();
        unique = values.length == order.parts().size();
        columnOfPart = new int[values.length];
        int part = 0;
        while (part < values.length
                && order.parts().get(part) instanceof RowOrder.Key key
                && !key.descending()
                && !key.nullsFirst()) {
            columnOfPart[part++] = key.column();
        }
        plain = part == values.length;
        scratch = plain ? null : new ByteWriter();
    }

    /** Looks for the candidates from one place up to another. */
    void search(RunBlock next, int first, int last) {
        block = plain ? WidenedColumns.firstOf(next.columns()) : next.columns();
        Arrays.fill(found, first, last, SortedColumns.rows(0, next.rows()));
        int part = 0;
        for (; plain && part < values.length; part++) {
            int column = columnOfPart[part];
            if (values[part] instanceof Vector.Longs wanted && block.hasLongs(column, wanted.form())) {
                narrow(column, longsOf(column, next.rows(), last - first), wanted, first, last);
            } else if (block instanceof PackedColumns && part < values.length - 1) {
                narrowByComparing(part, first, last);
            } else {
                break;
            }
        }
        if (part < values.length) {
            compareRest(next.run(), part, first, last);
        }
    }

    /** The first row that is not less than a candidate. */
    int start(int place) {
        return (int) (found[place] >>> Integer.SIZE);
    }

    /** Where a candidate's rows end. */
    int end(int place) {
        return (int) found[place];
    }

    /** Null if the column is packed, and so few keys are sooner found in place. */
    private long[] longsOf(int column, int rows, int keyCount) {
        if (block instanceof WeightedBatch batch) {
            return ((Vector.Longs) batch.columns()[column]).values();
        }
        if (rows > keyCount * ROWS_UNPACKED_FOR_A_KEY) {
            return null;
        }
        unpacked = LongArrays.ensureCapacity(unpacked, rows, 0);
        ((PackedColumns) block).readLongs(column, unpacked);
        return unpacked;
    }

    /** Neighbouring keys that agree so far have the same rows, so each goes on from where the last one ended. */
    private void narrow(int column, long[] longs, Vector.Longs wanted, int first, int last) {
        long lastRows = -1;
        long lastValue = 0;
        long result = 0;
        for (int place = first; place < last; place++) {
            int key = candidates.indexes[place];
            long rows = found[place];
            long value = wanted.values()[key];
            int until = (int) rows;
            int from = (int) (rows == lastRows ? result : rows >>> Integer.SIZE);
            if (wanted.isNull(key)) {
                result = SortedColumns.rows(until, until);
            } else if (rows != lastRows || value != lastValue) {
                result = from == until
                        ? SortedColumns.rows(until, until)
                        : longs == null
                                ? ((PackedColumns) block).find(column, from, until, value)
                                : find(longs, from, until, value);
            }
            found[place] = result;
            lastRows = rows;
            lastValue = value;
        }
    }

    /** The same for other values. Those that lead a key often fill a block. */
    private void narrowByComparing(int part, int first, int last) {
        Vector wanted = values[part];
        long lastRows = -1;
        for (int place = first; place < last; place++) {
            int key = candidates.indexes[place];
            boolean goesOn = found[place] == lastRows;
            lastRows = found[place];
            if (goesOn && KeyOrder.compare(wanted, candidates.indexes[place - 1], wanted, key) == 0) {
                found[place] = found[place - 1];
            } else {
                found[place] = findByComparing(part, key, goesOn ? end(place - 1) : start(place), end(place));
            }
        }
    }

    private long findByComparing(int part, int key, int from, int until) {
        int first = firstAtLeast(0, from, until, key, part, part + 1);
        if (first == until || compare(first, key, part, part + 1) != 0) {
            return SortedColumns.rows(first, first);
        }
        return SortedColumns.rows(
                first,
                compare(until - 1, key, part, part + 1) == 0
                        ? until
                        : firstAtLeast(1, first + 1, until, key, part, part + 1));
    }

    private static long find(long[] values, int from, int until, long value) {
        int first = values[from] >= value ? from : firstAbove(values, from, until, value - 1);
        if (first == until || values[first] != value) {
            return SortedColumns.rows(first, first);
        }
        return SortedColumns.rows(first, values[until - 1] == value ? until : firstAbove(values, first, until, value));
    }

    /** The value at {@code from} is not above. Keys are looked for in order, so it gallops from there, over lines that are in the cache. */
    private static int firstAbove(long[] values, int from, int until, long value) {
        int below = from;
        int reach = 1;
        for (; reach < until - below && values[below + reach] <= value; reach = (int) Math.min(8L * reach, until)) {
            below += reach;
        }
        for (int length = Math.min(reach, until - below); length > 1; length -= length >>> 1) {
            below += (length >>> 1) & ~KeyOrder.lessMask(value, values[below + (length >>> 1)]);
        }
        return below + 1;
    }

    private void compareRest(Run run, int part, int first, int last) {
        int end = 0;
        for (int place = first; place < last; place++) {
            int key = candidates.indexes[place];
            int from = Math.max(end, start(place));
            end = end(place);
            if (from < end) {
                int guess = run.likelyRow(keys, key);
                boolean guessed = guess >= from && guess < end && compare(guess, key, part, values.length) == 0;
                from = guessed ? guess : firstAtLeast(0, from, end, key, part, values.length);
                boolean present = guessed || (from < end && compare(from, key, part, values.length) == 0);
                end = !present ? from : unique ? from + 1 : firstAtLeast(1, from + 1, end, key, part, values.length);
            }
            found[place] = SortedColumns.rows(from, end);
        }
    }

    /** Tries the first row before the middle one, as keys often follow each other. */
    private int firstAtLeast(int comparison, int from, int until, int key, int firstPart, int endPart) {
        int low = from;
        int high = until;
        for (int row = from; low < high; row = (low + high) >>> 1) {
            if (compare(row, key, firstPart, endPart) >= comparison) {
                high = row;
            } else {
                low = row + 1;
            }
        }
        return low;
    }

    private int compare(int row, int key, int firstPart, int endPart) {
        if (!plain) {
            return order.compare(block, row, keys.encoded(), key, scratch);
        }
        int result = 0;
        for (int part = firstPart; part < endPart && result == 0; part++) {
            result = block.compare(columnOfPart[part], row, values[part], key);
        }
        return result;
    }
}
