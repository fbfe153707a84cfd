package dev.shunt.value;

/** The hash by which keys are spread over shards. Stored data depends on it, so it can never change. */
public final class KeyHash {
    /** The state before the first byte. */
    public static final long START = 0xCBF29CE484222325L;

    private KeyHash() {}

    public static long of(byte[] key, int length) {
        return of(key, 0, length);
    }

    /** FNV-1a, then the SplitMix64 finaliser, because keys often differ only in their last byte. */
    public static long of(byte[] key, int from, int until) {
        return finish(add(START, key, from, until));
    }

    /** The state after some more of a key's bytes. */
    public static long add(long state, byte[] bytes, int from, int until) {
        long next = state;
        for (int i = from; i < until; i++) {
            next = add(next, bytes[i]);
        }
        return next;
    }

    static long add(long state, int oneByte) {
        return (state ^ (oneByte & 0xFF)) * 0x100000001B3L;
    }

    public static long finish(long state) {
        long hash = (state ^ (state >>> 30)) * 0xBF58476D1CE4E5B9L;
        hash = (hash ^ (hash >>> 27)) * 0x94D049BB133111EBL;
        return hash ^ (hash >>> 31);
    }

    public static int shardOf(long hash, int shardCount) {
        return (int) (((hash >>> 32) * shardCount) >>> 32);
    }
}
