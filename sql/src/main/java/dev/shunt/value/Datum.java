package dev.shunt.value;

import java.util.Arrays;

/**
 * A value that knows its own order, text and bytes. The commonest classes, such as {@code Long} and {@link Timestamp}, are
 * written into {@link RowCodec}, {@link KeyCodec} and {@link Values} for speed. Every other type has a class here, and a
 * constant in {@link DatumCodec}.
 */
public sealed interface Datum permits ZonedTimestamp, Time, Real, PaddedText, Uuid, Jsonb, ArrayValue {
    DatumCodec codec();

    /** As PostgreSQL prints it in that zone. */
    String text(Zone zone);

    /** Writes bytes that give back exactly this value. */
    void write(ByteWriter out);

    /** Writes bytes that sort as the values do, and are the same for all that SQL calls equal. */
    void writeKey(ByteWriter out);

    /** SQL's order. The other is of the same class. */
    default int compareWith(Datum other) {
        return Arrays.compareUnsigned(key(), other.key());
    }

    /** The one value that stands for all that equal this one. */
    default Datum canonical() {
        return codec().readKey(new ByteReader(key()));
    }

    default byte[] key() {
        var out = new ByteWriter();
        writeKey(out);
        return out.toByteArray();
    }
}
