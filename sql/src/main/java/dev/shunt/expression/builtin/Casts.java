package dev.shunt.expression.builtin;

import dev.shunt.value.Date;
import dev.shunt.value.Gregorian;
import dev.shunt.value.Numerics;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import dev.shunt.value.Timestamp;
import dev.shunt.value.Type;
import dev.shunt.value.Type.Kind;
import dev.shunt.value.ValueText;
import dev.shunt.value.Values;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;

/** Explicit conversions. Each goes by the value's class, so a column may hold values from before it was widened. */
public final class Casts {
    /** The digits that every double keeps, and so all that PostgreSQL takes from one. */
    private static final MathContext RELIABLE_DIGITS = new MathContext(15, RoundingMode.HALF_EVEN);

    private Casts() {}

    public static Object cast(Object value, Type type) {
        Kind kind = type.kind();
        if (value instanceof String text && !kind.textual()) {
            return ValueText.parse(text, type);
        }
        return switch (kind) {
            case SMALLINT, INT, BIGINT -> Values.fit(toLong(value, kind), kind);
            case NUMERIC -> Numerics.fit(toNumeric(value), type);
            case DOUBLE -> toDouble((Number) value);
            case TEXT, VARCHAR, UNKNOWN -> Values.truncate(toText(value), type);
            case BOOLEAN -> value instanceof Long integer ? integer != 0 : value;
            case DATE -> value instanceof Timestamp timestamp ? new Date(Gregorian.daysOf(timestamp)) : value;
            case TIMESTAMP ->
                value instanceof Date date ? new Timestamp(date.days() * Gregorian.MICROS_PER_DAY) : value;
            case INTERVAL -> value;
        };
    }

    /** Any number with all of its digits, or null if it is not finite. */
    public static BigDecimal exactly(Object number) {
        if (number instanceof Double real) {
            return Double.isFinite(real) ? new BigDecimal(real) : null;
        }
        return toNumeric(number);
    }

    public static String toText(Object value) {
        return value instanceof Boolean truth ? truth.toString() : ValueText.format(value);
    }

    private static long toLong(Object value, Kind kind) {
        if (value instanceof Long integer) {
            return integer;
        }
        if (value instanceof Boolean truth) {
            return truth ? 1 : 0;
        }
        if (value instanceof Double real) {
            if (real >= -0x1p63 && real < 0x1p63) {
                return (long) Math.rint(real);
            }
            throw Values.outOfRange(kind);
        }
        try {
            return Numerics.round((BigDecimal) value, 0).longValueExact();
        } catch (ArithmeticException overflow) {
            throw Values.outOfRange(kind);
        }
    }

    private static BigDecimal toNumeric(Object value) {
        if (value instanceof Long integer) {
            return BigDecimal.valueOf(integer);
        }
        if (value instanceof Double real) {
            if (!Double.isFinite(real)) {
                throw new SqlException(SqlState.FEATURE_NOT_SUPPORTED, "numeric " + real + " is not supported");
            }
            return Numerics.trimScale(new BigDecimal(real, RELIABLE_DIGITS));
        }
        return (BigDecimal) value;
    }

    private static double toDouble(Number value) {
        double real = value.doubleValue();
        if (value instanceof BigDecimal numeric && (Double.isInfinite(real) || (real == 0 && numeric.signum() != 0))) {
            throw Values.outOfRange(Kind.DOUBLE);
        }
        return real;
    }
}
