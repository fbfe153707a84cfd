package dev.shunt.pgwire.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.shunt.session.syntax.Text;
import dev.shunt.value.ArrayValue;
import dev.shunt.value.Date;
import dev.shunt.value.Datum;
import dev.shunt.value.Gregorian;
import dev.shunt.value.Interval;
import dev.shunt.value.Jsonb;
import dev.shunt.value.PaddedText;
import dev.shunt.value.Real;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import dev.shunt.value.Time;
import dev.shunt.value.Timestamp;
import dev.shunt.value.Type;
import dev.shunt.value.Uuid;
import dev.shunt.value.ValueText;
import dev.shunt.value.Zone;
import dev.shunt.value.ZonedTimestamp;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;

/** Values as they travel in rows and parameters. None of them is NULL. */
public final class WireValues {
    /** PostgreSQL counts from 2000, and we from 1970. */
    private static final int EPOCH_DAYS = 10_957;

    private static final long EPOCH_MICROS = TimeUnit.DAYS.toMicros(EPOCH_DAYS);

    /** The byte before the text of a binary JSONB. */
    private static final String JSONB_VERSION = "\1";

    private WireValues() {}

    public static byte[] toText(Object value, Zone zone) {
        return ValueText.format(value, zone).getBytes(UTF_8);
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
            case String text -> text.getBytes(UTF_8);
            case Object datum -> toBinary((Datum) datum, type);
        };
    }

    private static byte[] toBinary(Datum value, WireType type) {
        return switch (value) {
            case ZonedTimestamp instant -> lowBytes(instant.micros() - EPOCH_MICROS, Long.BYTES);
            case Time time -> lowBytes(time.micros(), Long.BYTES);
            case Real real -> lowBytes(Float.floatToIntBits(real.value()), Float.BYTES);
            case PaddedText text -> text.padded().getBytes(UTF_8);
            case Uuid uuid -> uuid.key();
            case Jsonb json -> (JSONB_VERSION + json).getBytes(UTF_8);
            case ArrayValue array ->
                BinaryArray.encode(array, WireType.of(type.type().element()));
        };
    }

    public static Object fromText(byte[] bytes, WireType type, Zone zone) {
        return ValueText.parse(Text.decode(bytes, 0, bytes.length), type.type(), zone);
    }

    public static Object fromBinary(byte[] bytes, WireType type) {
        if (type.size() > 0 && bytes.length != type.size()) {
            throw malformed(type);
        }
        ByteBuffer data = ByteBuffer.wrap(bytes);
        return switch (type.type().kind()) {
            case BOOLEAN -> data.get() != 0;
            case SMALLINT -> (long) data.getShort();
            case INT -> (long) data.getInt();
            case BIGINT -> data.getLong();
            case REAL -> new Real(data.getFloat());
            case DOUBLE -> data.getDouble();
            case NUMERIC -> BinaryNumeric.decode(data);
            case DATE -> date(data.getInt());
            case TIMESTAMP -> timestamp(data.getLong());
            case TIMESTAMPTZ -> Zone.UTC.toInstant(timestamp(data.getLong()));
            case TIME -> time(data.getLong());
            case INTERVAL -> new Interval(data.getInt(12), data.getInt(8), data.getLong(0));
            case UUID -> new Uuid(data.getLong(), data.getLong());
            case TEXT, VARCHAR, CHAR, JSON, RECORD, UNKNOWN -> fromText(bytes, type, Zone.UTC);
            case JSONB -> {
                if (bytes.length == 0 || bytes[0] != JSONB_VERSION.charAt(0)) {
                    throw malformed(type);
                }
                yield fromText(Arrays.copyOfRange(bytes, 1, bytes.length), type, Zone.UTC);
            }
            case BOOLEAN_ARRAY,
                    SMALLINT_ARRAY,
                    INT_ARRAY,
                    BIGINT_ARRAY,
                    NUMERIC_ARRAY,
                    REAL_ARRAY,
                    DOUBLE_ARRAY,
                    TEXT_ARRAY,
                    VARCHAR_ARRAY,
                    CHAR_ARRAY,
                    DATE_ARRAY,
                    TIMESTAMP_ARRAY,
                    TIMESTAMPTZ_ARRAY,
                    TIME_ARRAY,
                    INTERVAL_ARRAY,
                    UUID_ARRAY,
                    JSON_ARRAY,
                    JSONB_ARRAY -> BinaryArray.decode(data, type);
        };
    }

    static SqlException malformed(WireType type) {
        return new SqlException(
                SqlState.INVALID_BINARY_REPRESENTATION,
                "incorrect binary data for a parameter of type " + type.type().sqlName());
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

    private static Time time(long micros) {
        if (micros < 0 || micros > Gregorian.MICROS_PER_DAY) {
            throw new SqlException(SqlState.DATETIME_OUT_OF_RANGE, "time out of range");
        }
        return new Time(micros);
    }

    private static byte[] lowBytes(long value, int count) {
        var bytes = new byte[count];
        for (int i = 0; i < count; i++) {
            bytes[i] = (byte) (value >> (Byte.SIZE * (count - 1 - i)));
        }
        return bytes;
    }
}
