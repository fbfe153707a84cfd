package dev.shunt.batch;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Operations on {@linkplain RowOrder positions} and other keys that compare as unsigned bytes. */
public final class Positions {
    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

    private Positions() {}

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
