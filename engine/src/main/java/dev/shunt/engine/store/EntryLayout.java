package dev.shunt.engine.store;

import dev.shunt.storage.StateReader;
import java.util.List;
import java.util.function.BiFunction;

/** A layout in which each entry gives one row by itself. A row's position is its entry's key. */
public interface EntryLayout extends StoreReader {
    /** Whether the first {@code columns} key columns are an entry's whole key. */
    boolean isKeyedBy(int columns);

    /** The entry's row, or null if it shows none. */
    Object[] row(byte[] key, byte[] value);

    /** The same as {@link #row}, for one thread to use on many entries. */
    default BiFunction<byte[], byte[], Object[]> decoder() {
        return this::row;
    }

    /** The values of some entries, in the order of their keys, with null for those absent. */
    byte[][] getAll(StateReader state, List<byte[]> keys);
}
