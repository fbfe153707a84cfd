package dev.shunt.value;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Objects;

/**
 * The compact and exact form of values and rows, for storage and the network. A value is a tag and a payload; small
 * integers, short lengths and usual scales live in the tag. A row is its width and then its values.
 */
public final class RowCodec {
    /** See {@link #compareAscii}. */
    public static final int UNDECIDED = Integer.MIN_VALUE;

    /** See {@link #sortKey}. */
    public static final long NO_SORT_KEY = Long.MIN_VALUE + 1;

    private static final int NULL = 0;
    private static final int FALSE = 1;
    private static final int TRUE = 2;
    private static final int INTEGER = 3;
    private static final int DOUBLE = 4;
    private static final int DATE = 5;
    private static final int TIMESTAMP = 6;
    private static final int INTERVAL = 7;
    private static final int TEXT = 8;
    private static final int NUMERIC = 9;

    // Each of these starts a range of tags, which ends at the next.
    private static final int DATUM = 10;
    private static final int NUMERIC_OF_SCALE = 32;
    private static final int TEXT_OF_LENGTH = NUMERIC_OF_SCALE + LongForm.SCALES;
    private static final int SMALL_INTEGER = 128;
    private static final int TAGS = 256;

    /** Digits from here on are not {@linkplain Numerics#isCompact compact}. */
    private static final long LEAST_WIDE = 10 * Numerics.powerOfTen(Numerics.COMPACT_DIGITS - 1);

    private RowCodec() {}

    public static byte[] encode(Object[] row) {
        var out = new ByteWriter(16 + 12 * row.length);
        writeRow(out, row);
        return out.toByteArray();
    }

    public static Object[] decode(byte[] bytes) {
        return readRow(new ByteReader(bytes));
    }

    public static void writeRow(ByteWriter out, Object[] row) {
        out.writeVarLong(row.length);
        for (Object value : row) {
            write(out, value);
        }
    }

    public static Object[] readRow(ByteReader in) {
        // Each value takes a byte at least, so a damaged count cannot claim more memory than the input has.
        var row = new Object[Objects.checkIndex(in.readVarInt(), in.remaining() + 1)];
        for (int i = 0; i < row.length; i++) {
            row[i] = read(in);
        }
        return row;
    }

    public static void write(ByteWriter out, Object value) {
        if (value instanceof Long integer) {
            writeInteger(out, integer);
        } else if (value instanceof String text) {
            writeText(out, text);
        } else if (value instanceof BigDecimal numeric) {
            writeNumeric(out, numeric);
        } else if (value == null) {
            out.writeByte(NULL);
        } else if (value instanceof Date date) {
            out.writeByte(DATE);
            out.writeSignedVarLong(date.days());
        } else if (value instanceof Timestamp timestamp) {
            out.writeByte(TIMESTAMP);
            out.writeLong(timestamp.micros());
        } else if (value instanceof Boolean truth) {
            out.writeByte(truth ? TRUE : FALSE);
        } else if (value instanceof Double real) {
            out.writeByte(DOUBLE);
            out.writeLong(Double.doubleToLongBits(real));
        } else if (value instanceof Datum datum) {
            writeDatum(out, datum);
        } else {
            var interval = (Interval) value;
            out.writeByte(INTERVAL);
            out.writeSignedVarLong(interval.months());
            out.writeSignedVarLong(interval.days());
            out.writeSignedVarLong(interval.micros());
        }
    }

    /** Its length comes first, and most often takes one byte. So it is written in place, and moved if that was wrong. */
    private static void writeDatum(ByteWriter out, Datum datum) {
        out.writeByte(DATUM + datum.codec().number());
        out.skip(1);
        int start = out.size();
        datum.write(out);
        int length = out.size() - start;
        if (length <= Byte.MAX_VALUE) {
            out.array()[start - 1] = (byte) length;
            return;
        }
        byte[] written = Arrays.copyOfRange(out.array(), start, start + length);
        out.truncate(start - 1);
        out.writeVarLong(length);
        out.writeBytes(written);
    }

    private static Datum readDatum(DatumCodec codec, ByteReader in) {
        int length = in.readVarInt();
        in.skip(length);
        return codec.read(new ByteReader(in.array(), in.position() - length, length));
    }

    /** Writes what {@link #write(ByteWriter, Object)} would for the value that a long stands for. */
    public static void write(ByteWriter out, LongForm form, long bits) {
        if (form == LongForm.INTEGER) {
            writeInteger(out, bits);
        } else if (isCompact(form, bits)) {
            out.writeByte(NUMERIC_OF_SCALE + form.scale());
            out.writeSignedVarLong(bits);
        } else if (form == LongForm.TIMESTAMP) {
            out.writeByte(TIMESTAMP);
            out.writeLong(bits);
        } else if (form == LongForm.DATE) {
            out.writeByte(DATE);
            out.writeSignedVarLong((int) bits);
        } else {
            write(out, form.toValue(bits));
        }
    }

    /** The form in which {@link #readLong} can read the next value, or null if it has to be read as an object. */
    public static LongForm nextForm(ByteReader in) {
        int tag = in.peekByte();
        if (tag >= SMALL_INTEGER || tag == INTEGER) {
            return LongForm.INTEGER;
        }
        return switch (tag) {
            case DATE -> LongForm.DATE;
            case TIMESTAMP -> LongForm.TIMESTAMP;
            default -> LongForm.numeric(tag - NUMERIC_OF_SCALE);
        };
    }

    public static long readLong(ByteReader in) {
        int tag = in.readByte();
        if (tag >= SMALL_INTEGER) {
            return tag - (long) SMALL_INTEGER;
        }
        return tag == TIMESTAMP ? in.readLong() : in.readSignedVarLong();
    }

    /** The value that starts here. Short text, which most such values are, needs no reader. */
    public static Object read(byte[] bytes, int start) {
        int length = bytes[start] - TEXT_OF_LENGTH;
        return length >= 0
                ? new String(bytes, start + 1, length, StandardCharsets.UTF_8)
                : read(new ByteReader(bytes, start));
    }

    public static Object read(ByteReader in) {
        int tag = in.readByte();
        if (tag >= SMALL_INTEGER) {
            return (long) (tag - SMALL_INTEGER);
        }
        if (tag >= TEXT_OF_LENGTH) {
            return in.readUtf8(tag - TEXT_OF_LENGTH);
        }
        if (tag >= NUMERIC_OF_SCALE) {
            return BigDecimal.valueOf(in.readSignedVarLong(), tag - NUMERIC_OF_SCALE);
        }
        return switch (tag) {
            case NULL -> null;
            case FALSE -> false;
            case TRUE -> true;
            case INTEGER -> in.readSignedVarLong();
            case DOUBLE -> Double.longBitsToDouble(in.readLong());
            case DATE -> new Date((int) in.readSignedVarLong());
            case TIMESTAMP -> new Timestamp(in.readLong());
            case INTERVAL ->
                new Interval((int) in.readSignedVarLong(), (int) in.readSignedVarLong(), in.readSignedVarLong());
            case TEXT -> in.readUtf8(in.readVarInt());
            case NUMERIC -> new BigDecimal(new BigInteger(in.readBytes(in.readVarInt())), (int) in.readSignedVarLong());
            default -> readDatum(DatumCodec.numbered(tag - DATUM), in);
        };
    }

    /**
     * Compares the value that starts here with a text, without decoding it. Gives {@link #UNDECIDED} unless it is a text of under 128
     * bytes, and ASCII characters decide.
     */
    public static int compareAscii(byte[] bytes, int start, String text) {
        int first = bytes[start] == TEXT ? start + 2 : start + 1;
        int length = bytes[start] == TEXT ? bytes[start + 1] : bytes[start] - TEXT_OF_LENGTH;
        for (int index = 0; index < Math.min(length, text.length()); index++) {
            int stored = bytes[first + index];
            if (stored != text.charAt(index)) {
                return stored < 0 ? UNDECIDED : stored - text.charAt(index);
            }
        }
        return length < 0 ? UNDECIDED : length - text.length();
    }

    /**
     * A long that is ordered as the bytes that would be written for a value, and is above {@link Long#MIN_VALUE}, which stands for NULL.
     * Doubles, instants and longs of over 56 bits have {@link #NO_SORT_KEY}.
     */
    public static long sortKey(LongForm form, long bits) {
        if (bits != bits << Byte.SIZE >> Byte.SIZE || form == LongForm.DOUBLE || form == LongForm.INSTANT) {
            return NO_SORT_KEY;
        }
        if (form == LongForm.INTEGER) {
            return Long.MIN_VALUE
                    + (tagOf(bits) == INTEGER ? ByteWriter.wordOfSignedVarLong(bits) : bits - (TAGS - SMALL_INTEGER));
        }
        boolean fixed = form == LongForm.TIMESTAMP || form == LongForm.BOOLEAN;
        return NO_SORT_KEY + 1 + (fixed ? bits << Byte.SIZE : ByteWriter.wordOfSignedVarLong(bits));
    }

    private static boolean isCompact(LongForm form, long bits) {
        return form.kind() == LongForm.Kind.NUMERIC && bits > -LEAST_WIDE && bits < LEAST_WIDE;
    }

    private static int tagOf(long integer) {
        return integer >= 0 && integer < TAGS - SMALL_INTEGER ? SMALL_INTEGER + (int) integer : INTEGER;
    }

    public static void skip(ByteReader in) {
        int tag = in.readByte();
        if (tag >= SMALL_INTEGER) {
            return;
        }
        if (tag >= TEXT_OF_LENGTH) {
            in.skip(tag - TEXT_OF_LENGTH);
            return;
        }
        switch (tag >= NUMERIC_OF_SCALE ? INTEGER : tag) {
            case NULL, FALSE, TRUE -> {}
            case INTEGER, DATE -> in.readVarLong();
            case DOUBLE, TIMESTAMP -> in.skip(Long.BYTES);

            case INTERVAL -> {
                in.readVarLong();
                in.readVarLong();
                in.readVarLong();
            }
            case NUMERIC -> {
                in.skip(in.readVarInt());
                in.readVarLong();
            }
            default -> in.skip(in.readVarInt());
        }
    }

    private static void writeInteger(ByteWriter out, long value) {
        int tag = tagOf(value);
        out.writeByte(tag);
        if (tag == INTEGER) {
            out.writeSignedVarLong(value);
        }
    }

    private static void writeText(ByteWriter out, String text) {
        int start = out.size();
        writeTextLength(out, text.length());
        if (!out.tryWriteAscii(text)) {
            byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
            out.truncate(start);
            writeUtf8(out, bytes, 0, bytes.length);
        }
    }

    /** Writes a text that is given as its bytes. */
    public static void writeUtf8(ByteWriter out, byte[] bytes, int from, int length) {
        writeTextLength(out, length);
        out.writeBytes(bytes, from, length);
    }

    public static boolean isNull(byte[] bytes, int start) {
        return bytes[start] == NULL;
    }

    /** Where the bytes of the text that starts here begin, or -1 if the value is no text. */
    public static int startOfUtf8(byte[] bytes, int start) {
        if (bytes[start] != TEXT) {
            return bytes[start] >= TEXT_OF_LENGTH ? start + 1 : -1;
        }
        int last = start + 1;
        while (bytes[last] < 0) {
            last++;
        }
        return last + 1;
    }

    static void writeTextLength(ByteWriter out, int length) {
        if (length < SMALL_INTEGER - TEXT_OF_LENGTH) {
            out.writeByte(TEXT_OF_LENGTH + length);
        } else {
            out.writeByte(TEXT);
            out.writeVarLong(length);
        }
    }

    private static void writeNumeric(ByteWriter out, BigDecimal value) {
        int scale = value.scale();
        if (Numerics.isCompact(value) && scale >= 0 && scale < TEXT_OF_LENGTH - NUMERIC_OF_SCALE) {
            out.writeByte(NUMERIC_OF_SCALE + scale);
            out.writeSignedVarLong(Numerics.unscaled(value));
        } else {
            byte[] digits = value.unscaledValue().toByteArray();
            out.writeByte(NUMERIC);
            out.writeVarLong(digits.length);
            out.writeBytes(digits);
            out.writeSignedVarLong(scale);
        }
    }
}
