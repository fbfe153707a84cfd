package dev.shunt.dataflow;

/** Decides which shard holds a key. Stored data depends on it, so it can never change. */
public final class Partitioner {
    private Partitioner() {}

    /** {@code key} starts with the store's partition columns, from {@code KeyCodec}, which take {@code length} bytes. */
    public static int shardOf(byte[] key, int length, int shardCount) {
        return (int) (((hash(key, length) >>> 32) * shardCount) >>> 32);
    }

    /** FNV-1a, then the SplitMix64 finaliser, because keys often differ only in their last byte. */
    public static long hash(byte[] key, int length) {
        long hash = 0xCBF29CE484222325L;
        for (int i = 0; i < length; i++) {
            hash = (hash ^ (key[i] & 0xFF)) * 0x100000001B3L;
        }
        hash = (hash ^ (hash >>> 30)) * 0xBF58476D1CE4E5B9L;
        hash = (hash ^ (hash >>> 27)) * 0x94D049BB133111EBL;
        return hash ^ (hash >>> 31);
    }
}
