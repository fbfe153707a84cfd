package dev.shunt.storage;

import dev.shunt.trace.Space;
import dev.shunt.trace.Trace;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedSet;
import java.util.function.Function;

/** A shard's state: spaces, each with some traces by name, and perhaps a small note. */
public interface StateReader {
    /** Those that were given traces or a note, and not dropped, in their order. */
    default SortedSet<Space> heldSpaces() {
        throw new UnsupportedOperationException();
    }

    /** Empty for a space that is not held. The map never changes. */
    default Map<String, Trace> traces(Space space) {
        throw new UnsupportedOperationException();
    }

    default Optional<byte[]> note(Space space) {
        throw new UnsupportedOperationException();
    }

    /** The value, or null. */
    default byte[] get(int space, byte[] key) {
        throw new UnsupportedOperationException();
    }

    /** The values in the order of their keys, with null for those absent. Cheaper than many calls of {@link #get}. */
    default byte[][] getAll(int space, List<byte[]> keys) {
        throw new UnsupportedOperationException();
    }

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
    default Entries scan(int space, byte[] prefix, byte[] from) {
        throw new UnsupportedOperationException();
    }

    /** A position that starts before the first entry. Neither write its space nor seal its state while it is open. */
    interface Entries extends AutoCloseable {
        boolean next();

        byte[] key();

        byte[] value();

        @Override
        void close();
    }
}
