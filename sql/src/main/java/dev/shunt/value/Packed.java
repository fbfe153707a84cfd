package dev.shunt.value;

import java.lang.ref.WeakReference;
import java.util.function.Function;

/**
 * A long array, or a JSONB, in its stored bytes. Its parts take up to twenty times as much as objects, and whoever holds rows counts only
 * their bytes. So the parts are made when they are needed, and the collector may take them back.
 */
final class Packed<T> {
    private static final long MOST_GROWTH = 20;

    private final byte[] bytes;
    private final Function<ByteReader, T> decoder;

    /** Null until they are first needed. */
    private volatile WeakReference<T> parts;

    /** Takes all that is left of {@code in}. */
    Packed(ByteReader in, Function<ByteReader, T> decoder) {
        bytes = in.readBytes(in.remaining());
        this.decoder = decoder;
    }

    static boolean isWorthIt(ByteReader in) {
        return in.remaining() > LongValues.ORDINARY_BYTES;
    }

    byte[] bytes() {
        return bytes;
    }

    T unpacked() {
        WeakReference<T> earlier = parts;
        T known = earlier == null ? null : earlier.get();
        if (known == null) {
            known = decoder.apply(new ByteReader(bytes));
            parts = new WeakReference<>(known);
            if (bytes.length >= Supervision.LARGE_CHARACTERS) {
                Supervision.unpacked(MOST_GROWTH * bytes.length);
            }
        }
        return known;
    }
}
