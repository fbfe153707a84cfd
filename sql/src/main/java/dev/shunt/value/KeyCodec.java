package dev.shunt.value;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;

/**
 * The form of values in keys. No encoding is a prefix of another, unsigned byte order is SQL's order, and values of one
 * class that SQL calls equal have equal bytes, so reading gives back the {@link #canonical} value.
 *
 * <p>A descending value has all its bits inverted. Tags stay below 128, so a reader can tell the direction by itself.
 */
public final class KeyCodec {
    private static final int NULL_FIRST = 0x00;
    private static final int NULL_LAST = 0xFF;
    private static final int INVERTED = 0xFF;

    // Integers take the tags from 0x08 to 0x57: eight lengths of negatives, the small ones, and eight more lengths.
    private static final int SMALL_INTEGER = 0x10;
    private static final int SMALL_INTEGERS = 64;
    private static final int LAST_SMALL_INTEGER = SMALL_INTEGER + SMALL_INTEGERS - 1;
    private static final int NEGATIVE_NUMERIC = 0x60;
    private static final int ZERO_NUMERIC = 0x61;
    private static final int POSITIVE_NUMERIC = 0x62;
    private static final int FALSE = 0x63;
    private static final int TRUE = 0x64;
    private static final int DOUBLE = 0x65;
    private static final int TEXT = 0x66;
    private static final int DATE = 0x67;
    private static final int TIMESTAMP = 0x68;
    private static final int INTERVAL = 0x69;

    /** The first of the tags of {@link Datum}s, whose bytes are escaped and ended as those of a text are. */
    private static final int DATUM = 0x6A;

    private static final int END_OF_TEXT = 0;
    private static final int ESCAPE = 1;

    private KeyCodec() {}

    public static byte[] encode(Object[] values) {
        var out = new ByteWriter(16 + 12 * values.length);
        for (Object value : values) {
            write(out, value);
        }
        return out.toByteArray();
    }

    public static byte[] encode(List<?> values) {
        return encode(values.toArray());
    }

    /** Ascending, with NULL last. */
    public static void write(ByteWriter out, Object value) {
        if (value instanceof Long integer) {
            writeInteger(out, integer);
        } else if (value instanceof String text) {
            writeText(out, text);
        } else if (value instanceof Date date) {
            out.writeByte(DATE);
            writeInteger(out, date.days());
        } else if (value == null) {
            out.writeByte(NULL_LAST);
        } else if (value instanceof BigDecimal numeric) {
            writeNumeric(out, numeric);
        } else if (value instanceof Timestamp timestamp) {
            out.writeByte(TIMESTAMP);
            writeInteger(out, timestamp.micros());
        } else if (value instanceof Boolean truth) {
            out.writeByte(truth ? TRUE : FALSE);
        } else if (value instanceof Double real) {
            long bits = Double.doubleToLongBits(real + 0.0);
            out.writeByte(DOUBLE);
            out.writeLong(bits < 0 ? ~bits : bits ^ Long.MIN_VALUE);
        } else if (value instanceof Datum datum) {
            out.writeByte(DATUM + datum.codec().number());
            if (datum instanceof ArrayValue array && array.isVeryLong()) {
                out.writeBytes(LongKeys.of(array, () -> escaped(array.key())));
            } else {
                writeEscaped(out, datum.key());
            }
            out.writeByte(END_OF_TEXT);
        } else {
            var interval = (Interval) value;
            out.writeByte(INTERVAL);
            writeInteger(out, interval.wholeDays());
            writeInteger(out, interval.microsOfDay());
        }
    }

    /** The same for the value that a long stands for. */
    public static void write(ByteWriter out, LongForm form, long bits) {
        if (form == LongForm.INTEGER) {
            writeInteger(out, bits);
        } else if (form == LongForm.DATE || form == LongForm.TIMESTAMP) {
            out.writeByte(form == LongForm.DATE ? DATE : TIMESTAMP);
            writeInteger(out, bits);
        } else {
            write(out, form.toValue(bits));
        }
    }

    public static void write(ByteWriter out, Object value, boolean descending, boolean nullsFirst) {
        if (value == null) {
            out.writeByte(nullsFirst ? NULL_FIRST : NULL_LAST);
            return;
        }
        int start = out.size();
        write(out, value);
        if (descending) {
            out.invertFrom(start);
        }
    }

    public static Object read(ByteReader in) {
        int first = in.readByte();
        int mask = first > Byte.MAX_VALUE ? INVERTED : 0;
        int tag = first ^ mask;
        return switch (tag) {
            case NULL_FIRST -> null;
            case FALSE -> false;
            case TRUE -> true;
            case TEXT -> readText(in, mask);
            case DATE -> new Date((int) readInteger(in, mask));
            case TIMESTAMP -> new Timestamp(readInteger(in, mask));
            case INTERVAL -> Interval.ofLength(readInteger(in, mask), readInteger(in, mask));
            case ZERO_NUMERIC -> BigDecimal.ZERO;
            case POSITIVE_NUMERIC -> readMagnitude(in, mask);
            case NEGATIVE_NUMERIC -> readMagnitude(in, mask ^ INVERTED).negate();
            case DOUBLE -> {
                long bits = mask == 0 ? in.readLong() : ~in.readLong();
                yield Double.longBitsToDouble(bits < 0 ? bits ^ Long.MIN_VALUE : ~bits);
            }
            default ->
                tag < DATUM
                        ? (Object) readInteger(in, tag, mask)
                        : DatumCodec.numbered(tag - DATUM).readKey(readEscaped(in, mask));
        };
    }

    /** The ascending integer, not negative, that the bytes start with. */
    public static long firstNatural(byte[] key) {
        return readInteger(new ByteReader(key), 0);
    }

    /** Where the value that starts here ends. Most keys are ascending integers and dates, which need no reader. */
    public static int end(byte[] key, int start) {
        int at = key[start] == DATE ? start + 1 : start;
        int tag = key[at];
        if (tag >= SMALL_INTEGER && tag <= LAST_SMALL_INTEGER + Long.BYTES) {
            return at + 1 + Math.max(0, tag - LAST_SMALL_INTEGER);
        }
        var in = new ByteReader(key, start);
        skip(in);
        return in.position();
    }

    public static void skip(ByteReader in) {
        int first = in.readByte();
        int mask = first > Byte.MAX_VALUE ? INVERTED : 0;
        int tag = first ^ mask;
        switch (tag) {
            case NULL_FIRST, FALSE, TRUE, ZERO_NUMERIC -> {}
            case TEXT -> in.skip(in.distanceTo(END_OF_TEXT ^ mask) + 1);
            case DATE, TIMESTAMP -> skip(in);
            case INTERVAL -> {
                skip(in);
                skip(in);
            }
            case POSITIVE_NUMERIC -> skipMagnitude(in, mask);
            case NEGATIVE_NUMERIC -> skipMagnitude(in, mask ^ INVERTED);
            case DOUBLE -> in.skip(Long.BYTES);
            default -> in.skip(tag < DATUM ? integerLength(tag) : in.distanceTo(END_OF_TEXT ^ mask) + 1);
        }
    }

    /** The one value that stands for all that equal this one. A numeric loses the zeros that end its decimals. */
    public static Object canonical(Object value) {
        if (value instanceof BigDecimal numeric) {
            return Numerics.trimScale(numeric);
        }
        if (value instanceof Double real && real == 0) {
            return 0.0;
        }
        if (value instanceof Interval interval) {
            return Interval.ofLength(interval.wholeDays(), interval.microsOfDay());
        }
        return value instanceof Datum datum ? datum.canonical() : value;
    }

    private static void writeInteger(ByteWriter out, long value) {
        int length = lengthOf(value);
        out.writeByte(tagOf(value, length));
        out.writeLowBytes(value, length);
    }

    /** How many bytes follow an integer's tag. */
    private static int lengthOf(long value) {
        return (value & -SMALL_INTEGERS) == 0
                ? 0
                : Long.BYTES - Long.numberOfLeadingZeros((value ^ (value >> 63)) | 1) / Byte.SIZE;
    }

    private static int tagOf(long value, int length) {
        return length == 0
                ? SMALL_INTEGER + (int) value
                : value < 0 ? SMALL_INTEGER - length : LAST_SMALL_INTEGER + length;
    }

    /** Adds each value's bytes to its row's {@link KeyHash} without writing them, if the form is a common one. */
    public static boolean tryAddToHashes(LongForm form, long[] values, long[] states) {
        if (form != LongForm.INTEGER && form != LongForm.DATE && form != LongForm.TIMESTAMP) {
            return false;
        }
        for (int row = 0; form != LongForm.INTEGER && row < states.length; row++) {
            states[row] = KeyHash.add(states[row], form == LongForm.DATE ? DATE : TIMESTAMP);
        }
        for (int row = 0; row < states.length; row++) {
            int length = lengthOf(values[row]);
            long state = KeyHash.add(states[row], tagOf(values[row], length));
            for (int shift = Byte.SIZE * (length - 1); shift >= 0; shift -= Byte.SIZE) {
                state = KeyHash.add(state, (int) (values[row] >>> shift));
            }
            states[row] = state;
        }
        return true;
    }

    private static long readInteger(ByteReader in, int mask) {
        return readInteger(in, in.readByte() ^ mask, mask);
    }

    private static long readInteger(ByteReader in, int tag, int mask) {
        int length = integerLength(tag);
        if (length == 0) {
            return (long) tag - SMALL_INTEGER;
        }
        long value = tag < SMALL_INTEGER ? -1 : 0;
        for (int i = 0; i < length; i++) {
            value = (value << Byte.SIZE) | (in.readByte() ^ mask);
        }
        return value;
    }

    private static int integerLength(int tag) {
        int length = tag < SMALL_INTEGER ? SMALL_INTEGER - tag : Math.max(0, tag - LAST_SMALL_INTEGER);
        if (length > Long.BYTES) {
            throw new IllegalArgumentException("No key has the tag " + tag);
        }
        return length;
    }

    private static void writeText(ByteWriter out, String text) {
        byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
        writeUtf8(out, bytes, 0, bytes.length);
    }

    /** Writes a text that is given as its bytes. */
    public static void writeUtf8(ByteWriter out, byte[] bytes, int from, int length) {
        out.writeByte(TEXT);
        if (needsEscapes(bytes, from, from + length)) {
            writeEscaped(out, Arrays.copyOfRange(bytes, from, from + length));
        } else {
            out.writeBytes(bytes, from, length);
        }
        out.writeByte(END_OF_TEXT);
    }

    /** Looks for a byte under 2, eight at a time. */
    private static boolean needsEscapes(byte[] bytes, int from, int until) {
        long found = 0;
        int at = from;
        for (; at <= until - Long.BYTES; at += Long.BYTES) {
            long word = (long) ByteWriter.LONG.get(bytes, at);
            found |= (word - 0x0202020202020202L) & ~word;
        }
        for (; at < until; at++) {
            found |= (bytes[at] - 2) & ~bytes[at];
        }
        return (found & 0x8080808080808080L) != 0;
    }

    private static byte[] escaped(byte[] bytes) {
        var out = new ByteWriter(bytes.length + bytes.length / 2);
        writeEscaped(out, bytes);
        return out.toByteArray();
    }

    private static void writeEscaped(ByteWriter out, byte[] bytes) {
        int plain = 0;
        for (int at = 0; at < bytes.length; at++) {
            if (bytes[at] == END_OF_TEXT || bytes[at] == ESCAPE) {
                out.writeBytes(bytes, plain, at - plain);
                out.writeByte(ESCAPE);
                out.writeByte(bytes[at] + 1);
                plain = at + 1;
            }
        }
        out.writeBytes(bytes, plain, bytes.length - plain);
    }

    private static ByteReader readEscaped(ByteReader in, int mask) {
        var bytes = new ByteWriter();
        for (int next = in.readByte() ^ mask; next != END_OF_TEXT; next = in.readByte() ^ mask) {
            bytes.writeByte(next == ESCAPE ? (in.readByte() ^ mask) - 1 : next);
        }
        return new ByteReader(bytes.array(), 0, bytes.size());
    }

    private static String readText(ByteReader in, int mask) {
        int length = in.distanceTo(END_OF_TEXT ^ mask);
        String text = mask == 0 ? in.readUtf8(length) : invert(in.readBytes(length));
        in.skip(1);
        return text.indexOf(ESCAPE) < 0 ? text : text.replace("\1\1", "\0").replace("\1\2", "\1");
    }

    private static String invert(byte[] bytes) {
        for (int i = 0; i < bytes.length; i++) {
            bytes[i] = (byte) ~bytes[i];
        }
        return new String(bytes, StandardCharsets.UTF_8);
    }

    /** The exponent, then the significant digits in pairs. A pair is doubled, and odd if another follows. */
    private static void writeNumeric(ByteWriter out, BigDecimal value) {
        out.writeByte(ZERO_NUMERIC + value.signum());
        if (value.signum() == 0) {
            return;
        }
        int start = out.size();
        writeInteger(out, (long) value.precision() - value.scale());
        if (Numerics.isCompact(value)) {
            int precision = value.precision();
            long rest = Math.abs(Numerics.unscaled(value)) * (precision % 2 == 0 ? 1 : 10);
            for (long unit = Numerics.powerOfTen((precision - 1) & ~1); rest != 0; unit /= 100) {
                int pair = (int) (rest / unit);
                rest -= pair * unit;
                out.writeByte(2 * pair + (rest == 0 ? 0 : 1));
            }
        } else {
            String digits = value.stripTrailingZeros().unscaledValue().abs() + "0";
            for (int i = 0; i + 1 < digits.length(); i += 2) {
                out.writeByte(2 * Integer.parseInt(digits, i, i + 2, 10) + (i + 3 < digits.length() ? 1 : 0));
            }
        }
        if (value.signum() < 0) {
            out.invertFrom(start);
        }
    }

    private static BigDecimal readMagnitude(ByteReader in, int mask) {
        int scale = (int) -readInteger(in, mask);
        BigInteger high = BigInteger.ZERO;
        long low = 0;
        int lowDigits = 0;
        int next;
        do {
            if (lowDigits == Numerics.COMPACT_DIGITS) {
                high = append(high, low, lowDigits);
                low = 0;
                lowDigits = 0;
            }
            next = in.readByte() ^ mask;
            low = 100 * low + next / 2;
            lowDigits += 2;
            scale += 2;
        } while (next % 2 == 1);
        return Numerics.trimScale(
                high.signum() == 0
                        ? BigDecimal.valueOf(low, scale)
                        : new BigDecimal(append(high, low, lowDigits), scale));
    }

    private static BigInteger append(BigInteger high, long low, int lowDigits) {
        return high.multiply(BigInteger.valueOf(Numerics.powerOfTen(lowDigits))).add(BigInteger.valueOf(low));
    }

    private static void skipMagnitude(ByteReader in, int mask) {
        skip(in);
        boolean more = true;
        while (more) {
            more = (in.readByte() ^ mask) % 2 == 1;
        }
    }
}
