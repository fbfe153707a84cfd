package dev.shunt.storage;

import java.util.List;

/** Ordered keys and values in numbered spaces. Keys compare as unsigned bytes, and may be empty. */
public interface StateReader {
    /** The value, or null. */
    byte[] get(int space, byte[] key);

    /** The values in the order of their keys, with null for those absent. Cheaper than many calls of {@link #get}. */
    byte[][] getAll(int space, List<byte[]> keys);

    /** Ascends through the keys that start with {@code prefix} and are at least {@code from}. */
    Entries scan(int space, byte[] prefix, byte[] from);

    /** A position that starts before the first entry. Neither write its space nor seal its state while it is open. */
    interface Entries extends AutoCloseable {
        boolean next();

        byte[] key();

        byte[] value();

        @Override
        void close();
    }
}
