package dev.shunt.value;

import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Reads back what each class of {@link Datum} wrote. The reader that it is given ends where the value does. */
@SuppressWarnings("ImmutableEnumChecker") // The readers have no state.
public enum DatumCodec {
    ZONED_TIMESTAMP(0, in -> new ZonedTimestamp(in.readLong()), in -> new ZonedTimestamp((Long) KeyCodec.read(in))),
    TIME(1, in -> new Time(in.readVarLong()), in -> new Time((Long) KeyCodec.read(in))),
    REAL(
            2,
            in -> new Real(Float.intBitsToFloat(in.readInt())),
            in -> new Real(((Double) KeyCodec.read(in)).floatValue())),
    PADDED_TEXT(3, PaddedText::read, PaddedText::read),
    UUID(4, Uuid::read, Uuid::read),
    JSONB(5, Jsonb::read, Jsonb::readKey),
    ARRAY(6, ArrayValue::read, ArrayValue::readKey);

    private static final Map<Integer, DatumCodec> BY_NUMBER =
            Stream.of(values()).collect(Collectors.toMap(DatumCodec::number, codec -> codec));

    private final int number;
    private final Function<ByteReader, Datum> exactReader;
    private final Function<ByteReader, Datum> keyReader;

    DatumCodec(int number, Function<ByteReader, Datum> exactReader, Function<ByteReader, Datum> keyReader) {
        this.number = number;
        this.exactReader = exactReader;
        this.keyReader = keyReader;
    }

    static DatumCodec numbered(int number) {
        DatumCodec codec = BY_NUMBER.get(number);
        if (codec == null) {
            throw new IllegalArgumentException("No class of values has the number " + number);
        }
        return codec;
    }

    /** It is stored, so it can never change. There is room for 22. */
    int number() {
        return number;
    }

    Datum read(ByteReader in) {
        return exactReader.apply(in);
    }

    Datum readKey(ByteReader in) {
        return keyReader.apply(in);
    }
}
