package dev.shunt.batch;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.function.IntPredicate;

/** Operations on {@linkplain RowOrder positions} and other keys that compare as unsigned bytes. */
public final class Positions {
    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

    private Positions() {}

    /** A binary search: the first index that has been reached, or else {@code until}. All after such an index have been too. */
    public static int first(int from, int until, IntPredicate reached) {
        int low = from;
        int high = until;
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (reached.test(middle)) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        return low;
    }

    /** The first eight bytes of a part of an array, padded with zeros. Parts whose numbers differ are ordered by them. */
    public static long leadingBytes(byte[] bytes, int from, int to) {
        int length = to - from;
        if (from + Long.BYTES <= bytes.length) {
            long word = (long) LONG.get(bytes, from);
            return length >= Long.BYTES ? word : word & ~(-1L >>> (Byte.SIZE * length));
        }
        long word = 0;
        for (int index = 0; index < Long.BYTES; index++) {
            word = word << Byte.SIZE | (index < length ? bytes[from + index] & 0xFF : 0);
        }
        return word;
    }
}
