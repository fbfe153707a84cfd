package dev.shunt.storage;

/**
 * A shard at the end of one epoch. Any threads may read it, also after its state is closed. Once it is closed, or its
 * replica is replaced, reads throw an exception.
 */
public interface StateSnapshot extends StateReader, AutoCloseable {
    /**
     * About how much is stored for the keys from {@code from} up to {@code until}, which is null for the end. It reads
     * no entries, so it counts old versions too, and is blind to anything smaller than a block of the disk.
     */
    default long approximateBytes(int space, byte[] from, byte[] until) {
        throw new UnsupportedOperationException();
    }

    @Override
    void close();
}
