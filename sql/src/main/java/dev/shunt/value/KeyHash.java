package dev.shunt.value;

/** The hash by which keys are spread over shards. Stored data depends on it, so it can never change. */
public final class KeyHash {
    private KeyHash() {}

    public static long of(byte[] key, int length) {
        return of(key, 0, length);
    }

    /** FNV-1a, then the SplitMix64 finaliser, because keys often differ only in their last byte. */
    public static long of(byte[] key, int from, int until) {
        long hash = 0xCBF29CE484222325L;
        for (int i = from; i < until; i++) {
            hash = (hash ^ (key[i] & 0xFF)) * 0x100000001B3L;
        }
        hash = (hash ^ (hash >>> 30)) * 0xBF58476D1CE4E5B9L;
        hash = (hash ^ (hash >>> 27)) * 0x94D049BB133111EBL;
        return hash ^ (hash >>> 31);
    }

    public static int shardOf(long hash, int shardCount) {
        return (int) (((hash >>> 32) * shardCount) >>> 32);
    }
}
