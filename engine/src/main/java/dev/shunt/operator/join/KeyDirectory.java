package dev.shunt.operator.join;

import dev.shunt.value.LongForm;
import dev.shunt.value.vector.Vector;
import dev.shunt.value.vector.Vectors;
import java.util.Arrays;
import java.util.function.Supplier;

/**
 * Finds keys that come in any order among sorted ones, none of which holds a NULL. Any threads may search it.
 *
 * <p>Keys of one long go through a {@link LongDirectory}, and others through a {@link RowTable}.
 */
final class KeyDirectory {
    private static final long BYTES_OF_A_HASHED_KEY = 24;

    private final Supplier<Vector[]> keys;
    private final int size;

    // Null unless the keys are single longs.
    private final LongDirectory longs;
    private final LongForm form;

    private final long heapBytes;
    private volatile RowTable table;

    /** @param keys gives their columns. It is asked again if they are needed again, so that they need not be kept */
    KeyDirectory(Supplier<Vector[]> keys, int size) {
        this.keys = keys;
        this.size = size;
        Vector[] columns = size == 0 ? new Vector[0] : keys.get();
        if (columns.length == 1 && columns[0] instanceof Vector.Longs single) {
            longs = LongDirectory.of(single.values(), size);
            form = single.form();
            heapBytes = longs.heapBytes();
        } else {
            longs = null;
            form = null;
            heapBytes = (BYTES_OF_A_HASHED_KEY + (long) Long.BYTES * columns.length) * size;
        }
    }

    /** For rows that start with the key of a copy. It leaves out the home. */
    static KeyDirectory ofCopy(Vector[] columns, int keyWidth, int size) {
        return new KeyDirectory(() -> Arrays.copyOfRange(columns, 1, keyWidth), size);
    }

    long heapBytes() {
        return heapBytes;
    }

    /** For each of the wanted keys, the first row that has it, or -1. */
    int[] find(Vector[] wanted, int count) {
        if (size == 0) {
            var none = new int[count];
            Arrays.fill(none, -1);
            return none;
        }
        if (longs != null && wanted[0] instanceof Vector.Longs alike && alike.form() == form) {
            return longs.find(alike, count);
        }
        if (table == null) {
            table = RowTable.ofKeys(keys.get(), size);
        }
        if (wanted.length == 1
                && wanted[0] instanceof Vector.Coded(Object[] dictionary, int[] codes)
                && dictionary.length < count) {
            Vector[] entries = {new Vector.Coded(dictionary, Vectors.ascending(dictionary.length))};
            return KeyedRows.select(table.find(entries, dictionary.length), codes, count);
        }
        return table.find(wanted, count);
    }
}
