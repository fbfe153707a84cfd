package dev.shunt.storage.run;

import java.util.Arrays;

/** The keys that start with a prefix, from some key on. */
public final class KeyRange {
    public static final KeyRange ALL = new KeyRange(new byte[0], new byte[0]);

    private final byte[] prefix;
    private final byte[] start;

    public KeyRange(byte[] prefix, byte[] from) {
        this.prefix = prefix;
        this.start = Arrays.compareUnsigned(from, prefix) > 0 ? from : prefix;
    }

    public byte[] prefix() {
        return prefix;
    }

    /** No key in the range is less than this. */
    public byte[] start() {
        return start;
    }

    /** Whether a key that is at least {@link #start} lies in the range. If not, no greater key does. */
    public boolean reaches(byte[] bytes, int keyFrom, int keyTo) {
        int length = prefix.length;
        return length == 0
                || (keyTo - keyFrom >= length && Arrays.equals(bytes, keyFrom, keyFrom + length, prefix, 0, length));
    }
}
