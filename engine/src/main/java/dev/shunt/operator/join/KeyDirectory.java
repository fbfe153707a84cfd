package dev.shunt.operator.join;

import dev.shunt.value.vector.Vector;
import dev.shunt.value.vector.Vectors;
import java.util.Arrays;

/**
 * Finds keys that come in any order among sorted ones, none of which holds a NULL. Any threads may search it.
 *
 * <p>A key of one long is found by its high bits, which for dense ids are all of them. That keeps neighbouring ids on one cache line, which
 * a hash would not. Other keys go through a {@link RowTable}.
 */
final class KeyDirectory {
    private static final int LEAST_BUCKETS = 4096;

    private final Vector[] keys;
    private final int size;

    /** Null unless the keys are single longs. */
    private final Vector.Longs longs;

    /** The keys {@code k} for which {@code (k - least) >>> shift} is {@code b} lie from {@code starts[b]} up to the next start. */
    private int[] starts;

    private int shift;
    private volatile RowTable table;

    private KeyDirectory(Vector[] keys, int size) {
        this.keys = keys;
        this.size = size;
        longs = size > 0 && keys.length == 1 && keys[0] instanceof Vector.Longs single ? single : null;
        if (longs != null) {
            long[] values = longs.values();
            long span = values[size - 1] - values[0];
            while (Long.compareUnsigned(span >>> shift, 2L * size + LEAST_BUCKETS) > 0) {
                shift++;
            }
            starts = new int[(int) (span >>> shift) + 2];
            for (int row = 0; row < size; row++) {
                starts[(int) ((values[row] - values[0]) >>> shift) + 1]++;
            }
            for (int bucket = 1; bucket < starts.length; bucket++) {
                starts[bucket] += starts[bucket - 1];
            }
        }
    }

    /** For rows that start with the key of a copy. It leaves out the home. */
    static KeyDirectory ofCopy(Vector[] columns, int keyWidth, int size) {
        return new KeyDirectory(size == 0 ? null : Arrays.copyOfRange(columns, 1, keyWidth), size);
    }

    static long bytesOf(long keys) {
        return 24L * keys;
    }

    /** For each of the wanted keys, the first row that has it, or -1. */
    int[] find(Vector[] wanted, int count) {
        if (size == 0) {
            var none = new int[count];
            Arrays.fill(none, -1);
            return none;
        }
        if (longs != null && wanted[0] instanceof Vector.Longs alike && alike.form() == longs.form()) {
            return findLongs(alike, count);
        }
        if (table == null) {
            table = RowTable.ofKeys(keys, size);
        }
        if (wanted.length == 1
                && wanted[0] instanceof Vector.Coded(Object[] dictionary, int[] codes)
                && dictionary.length < count) {
            Vector[] entries = {new Vector.Coded(dictionary, Vectors.ascending(dictionary.length))};
            return KeyedRows.select(table.find(entries, dictionary.length), codes, count);
        }
        return table.find(wanted, count);
    }

    /** The first loop's loads do not wait for one another, so their cache misses overlap. */
    private int[] findLongs(Vector.Longs wanted, int count) {
        long[] sorted = longs.values();
        long[] values = wanted.values();
        long least = sorted[0];
        long greatest = sorted[size - 1];
        var found = new int[count];
        var ends = new int[count];
        for (int row = 0; row < count; row++) {
            if (values[row] >= least && values[row] <= greatest && !wanted.isNull(row)) {
                int bucket = (int) ((values[row] - least) >>> shift);
                found[row] = starts[bucket];
                ends[row] = starts[bucket + 1];
            }
        }
        if (shift == 0) {
            for (int row = 0; row < count; row++) {
                found[row] = found[row] < ends[row] ? found[row] : -1;
            }
            return found;
        }
        var firsts = new long[count];
        for (int row = 0; row < count; row++) {
            firsts[row] = sorted[found[row]];
        }
        for (int row = 0; row < count; row++) {
            if (firsts[row] != values[row] || ends[row] == 0) {
                found[row] = search(sorted, found[row], ends[row], values[row]);
            }
        }
        return found;
    }

    private static int search(long[] sorted, int from, int until, long value) {
        int place = Arrays.binarySearch(sorted, from, until, value);
        while (place > from && sorted[place - 1] == value) {
            place--;
        }
        return Math.max(place, -1);
    }
}
