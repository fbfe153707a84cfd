package dev.shunt.storage;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Function;

/** Ordered keys and values in numbered spaces. Keys compare as unsigned bytes, and may be empty. */
public interface StateReader {
    /** The value, or null. */
    byte[] get(int space, byte[] key);

    /** The values in the order of their keys, with null for those absent. Cheaper than many calls of {@link #get}. */
    byte[][] getAll(int space, List<byte[]> keys);

    /**
     * Decodes an entry that exists, and that is written only once in its space's life. The result may come from a cache
     * that threads share, so it must not be changed, and an entry must always be given the same decoder.
     */
    default <T> T getImmutable(int space, long number, Function<byte[], T> decoder) {
        return decoder.apply(get(space, keyOf(number)));
    }

    /** The key of an entry for {@link #getImmutable}. */
    static byte[] keyOf(long number) {
        return ByteBuffer.allocate(Long.BYTES).putLong(number).array();
    }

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
