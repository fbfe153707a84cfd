package dev.shunt.database;

import java.util.Map;

/** A map of any size for one transaction's own use, sorted by unsigned bytes. What does not fit in memory goes to disk. */
public interface ScratchMap extends AutoCloseable {
    void put(byte[] key, byte[] value);

    /** Null if it is absent. */
    byte[] get(byte[] key);

    /** The first entry whose key is not less than this one, or null. */
    Map.Entry<byte[], byte[]> ceiling(byte[] key);

    @Override
    void close();
}
