package dev.shunt.engine.row;

import dev.shunt.value.ByteReader;
import dev.shunt.value.KeyCodec;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/** Operations on encoded keys, which compare as unsigned bytes. */
public final class Keys {
    @SuppressWarnings("MutablePublicArray") // It has no element to change.
    public static final byte[] EMPTY = {};

    private static final VarHandle WORD = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;

    private Keys() {}

    /** The number of bytes that the first {@code columns} columns take. */
    public static int lengthOf(byte[] key, int columns) {
        int length = 0;
        for (int column = 0; column < columns; column++) {
            length = KeyCodec.end(key, length);
        }
        return length;
    }

    /** The same for any bound of a scan, or -1 if it does not start with so many whole columns. */
    public static int lengthIfWhole(byte[] bound, int columns) {
        ByteReader reader = new ByteReader(bound);
        try {
            for (int column = 0; column < columns; column++) {
                if (!reader.hasRemaining()) {
                    return -1;
                }
                KeyCodec.skip(reader);
            }
        } catch (IndexOutOfBoundsException | IllegalArgumentException cutShort) {
            // Only what beyond() gives can end within a column.
            return -1;
        }
        return reader.position();
    }

    public static byte[] leading(byte[] key, int columns) {
        int length = lengthOf(key, columns);
        return length == key.length ? key : Arrays.copyOf(key, length);
    }

    public static boolean startsWith(byte[] key, byte[] prefix) {
        return key.length >= prefix.length && Arrays.equals(key, 0, prefix.length, prefix, 0, prefix.length);
    }

    /** The least key beyond all those that start with {@code prefix}, or null if there is none. */
    public static byte[] beyond(byte[] prefix) {
        for (int last = prefix.length - 1; last >= 0; last--) {
            if (prefix[last] != -1) {
                byte[] next = Arrays.copyOf(prefix, last + 1);
                next[last]++;
                return next;
            }
        }
        return null;
    }

    /** For tables in memory. It takes eight bytes at a step, as the keys of an index hold whole rows. */
    public static int hash(byte[] key, int start, int length) {
        long hash = length;
        int end = start + length;
        int offset = start;
        for (; offset + Long.BYTES <= end; offset += Long.BYTES) {
            hash = mix(hash ^ (long) WORD.get(key, offset));
        }
        long tail = 0;
        for (; offset < end; offset++) {
            tail = (tail << Byte.SIZE) | (key[offset] & 0xFF);
        }
        return (int) mix(mix(hash ^ tail));
    }

    private static long mix(long value) {
        long product = value * GOLDEN_RATIO;
        return product ^ (product >>> 32);
    }
}
