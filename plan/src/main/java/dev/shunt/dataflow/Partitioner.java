package dev.shunt.dataflow;

import dev.shunt.value.KeyHash;

/** Decides which shard holds a key. Stored data depends on it, so it can never change. */
public final class Partitioner {
    private Partitioner() {}

    /** {@code key} starts with the store's partition columns, from {@code KeyCodec}, which take {@code length} bytes. */
    public static int shardOf(byte[] key, int length, int shardCount) {
        return KeyHash.shardOf(hash(key, length), shardCount);
    }

    public static long hash(byte[] key, int length) {
        return KeyHash.of(key, length);
    }
}
