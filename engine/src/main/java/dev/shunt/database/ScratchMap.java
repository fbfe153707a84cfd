package dev.shunt.database;

import java.util.Arrays;
import java.util.Map;
import java.util.function.BiConsumer;

/** A map of any size for one transaction's own use, sorted by unsigned bytes. What does not fit in memory goes to disk. */
public interface ScratchMap extends AutoCloseable {
    void put(byte[] key, byte[] value);

    /** Null if it is absent. */
    byte[] get(byte[] key);

    /** The first entry whose key is not less than this one, or null. */
    Map.Entry<byte[], byte[]> ceiling(byte[] key);

    /** Gives all entries, in order. */
    default void forEach(BiConsumer<byte[], byte[]> action) {
        for (var entry = ceiling(new byte[0]);
                entry != null;
                entry = ceiling(Arrays.copyOf(entry.getKey(), entry.getKey().length + 1))) {
            action.accept(entry.getKey(), entry.getValue());
        }
    }

    @Override
    void close();
}
