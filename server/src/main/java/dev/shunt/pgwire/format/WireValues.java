package dev.shunt.pgwire.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.shunt.session.syntax.Text;
import dev.shunt.value.Date;
import dev.shunt.value.Interval;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import dev.shunt.value.Timestamp;
import dev.shunt.value.Type;
import dev.shunt.value.ValueText;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.util.concurrent.TimeUnit;

/** Values as they travel in rows and parameters. None of them is NULL. */
public final class WireValues {
    /** PostgreSQL counts from 2000, and we from 1970. */
    private static final int EPOCH_DAYS = 10_957;

    private static final long EPOCH_MICROS = TimeUnit.DAYS.toMicros(EPOCH_DAYS);

    private WireValues() {}

    public static byte[] toText(Object value) {
        return ValueText.format(value).getBytes(UTF_8);
    }

    public static byte[] toBinary(Object value, WireType type) {
        return switch (value) {
            case Boolean truth -> new byte[] {(byte) (truth ? 1 : 0)};
            case Long integer -> lowBytes(integer, type.size());
            case Double number -> lowBytes(Double.doubleToLongBits(number), Long.BYTES);
            case BigDecimal number -> BinaryNumeric.encode(number);
            case Date date -> lowBytes((long) date.days() - EPOCH_DAYS, Integer.BYTES);
            case Timestamp time -> lowBytes(time.micros() - EPOCH_MICROS, Long.BYTES);
            case Interval(int months, int days, long micros) ->
                ByteBuffer.allocate(type.size())
                        .putLong(micros)
                        .putInt(days)
                        .putInt(months)
                        .array();
            default -> toText(value);
        };
    }

    /** A TIMESTAMPTZ becomes the time of day in {@code timeZone}, as it does when PostgreSQL casts it. */
    public static Object fromText(byte[] bytes, WireType type, String timeZone) {
        String text = Text.decode(bytes, 0, bytes.length);
        return switch (type) {
            case FLOAT4 -> (double) ((Double) ValueText.parse(text, Type.DOUBLE)).floatValue();
            case BPCHAR -> withoutPadding(text);
            case TIMESTAMPTZ -> ZonedTimes.parse(text, timeZone);
            default -> ValueText.parse(text, type.type());
        };
    }

    public static Object fromBinary(byte[] bytes, WireType type, String timeZone) {
        if (type.size() > 0 && bytes.length != type.size()) {
            throw malformed(type);
        }
        ByteBuffer data = ByteBuffer.wrap(bytes);
        return switch (type) {
            case BOOL -> data.get() != 0;
            case INT2 -> (long) data.getShort();
            case INT4 -> (long) data.getInt();
            case INT8 -> data.getLong();
            case FLOAT4 -> (double) data.getFloat();
            case FLOAT8 -> data.getDouble();
            case NUMERIC -> BinaryNumeric.decode(data);
            case DATE -> date(data.getInt());
            case TIMESTAMP -> timestamp(data.getLong());
            case TIMESTAMPTZ -> ZonedTimes.fromUtc(timestamp(data.getLong()), timeZone);
            case INTERVAL -> new Interval(data.getInt(12), data.getInt(8), data.getLong(0));
            case TEXT, VARCHAR, BPCHAR, NAME, JSON, UNSPECIFIED, UNKNOWN -> fromText(bytes, type, timeZone);
        };
    }

    static SqlException malformed(WireType type) {
        return new SqlException(
                SqlState.INVALID_BINARY_REPRESENTATION, "incorrect binary data for a parameter of type " + type);
    }

    private static Date date(int days) {
        if (days == Integer.MIN_VALUE || days > Integer.MAX_VALUE - EPOCH_DAYS) {
            throw new SqlException(SqlState.DATETIME_OUT_OF_RANGE, "date out of range");
        }
        return checked(new Date(days + EPOCH_DAYS), Type.DATE);
    }

    private static Timestamp timestamp(long micros) {
        if (micros == Long.MIN_VALUE || micros > Long.MAX_VALUE - EPOCH_MICROS) {
            throw new SqlException(SqlState.DATETIME_OUT_OF_RANGE, "timestamp out of range");
        }
        return checked(new Timestamp(micros + EPOCH_MICROS), Type.TIMESTAMP);
    }

    /** Binary must not be a way to store a value that text would refuse. */
    private static <T> T checked(T value, Type type) {
        ValueText.parse(ValueText.format(value), type);
        return value;
    }

    private static String withoutPadding(String text) {
        int end = text.length();
        while (end > 0 && text.charAt(end - 1) == ' ') {
            end--;
        }
        return text.substring(0, end);
    }

    private static byte[] lowBytes(long value, int count) {
        var bytes = new byte[count];
        for (int i = 0; i < count; i++) {
            bytes[i] = (byte) (value >> (Byte.SIZE * (count - 1 - i)));
        }
        return bytes;
    }
}
