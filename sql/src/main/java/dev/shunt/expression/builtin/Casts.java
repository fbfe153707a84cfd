package dev.shunt.expression.builtin;

import dev.shunt.value.ArrayValue;
import dev.shunt.value.Date;
import dev.shunt.value.Gregorian;
import dev.shunt.value.Interval;
import dev.shunt.value.Jsonb;
import dev.shunt.value.Numerics;
import dev.shunt.value.PaddedText;
import dev.shunt.value.Real;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import dev.shunt.value.Time;
import dev.shunt.value.Times;
import dev.shunt.value.Timestamp;
import dev.shunt.value.Type;
import dev.shunt.value.Type.Kind;
import dev.shunt.value.TypeDescriptor;
import dev.shunt.value.ValueText;
import dev.shunt.value.Values;
import dev.shunt.value.Zone;
import dev.shunt.value.ZonedTimestamp;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.function.BiFunction;
import java.util.function.UnaryOperator;

/** Explicit conversions. Each goes by the value's class, so a column may hold values from before it was widened. */
public final class Casts {
    /** The digits that every double keeps, and so all that PostgreSQL takes from one. */
    private static final MathContext RELIABLE_DIGITS = new MathContext(15, RoundingMode.HALF_EVEN);

    private static final MathContext RELIABLE_DIGITS_OF_REAL = new MathContext(6, RoundingMode.HALF_EVEN);

    private Casts() {}

    /** In UTC. */
    public static Object cast(Object value, Type type) {
        return cast(value, type, Zone.UTC);
    }

    public static Object cast(Object value, Type type, Zone zone) {
        Kind kind = type.kind();
        if (kind.descriptor().category() == TypeDescriptor.Category.STRING) {
            return toString(value, type, zone, Values::truncate);
        }
        return switch (value) {
            case String text -> ValueText.parse(text, type, zone);
            case PaddedText text -> ValueText.parse(text.padded(), type, zone);
            case ArrayValue array -> each(array, element -> cast(element, type.element(), zone));
            case Jsonb json
            when kind != Kind.JSONB -> kind == Kind.JSON ? json.toString() : cast(scalarOf(json, type), type, zone);
            case Object other -> kind.number() ? toNumber(other, type) : toOther(other, type, zone);
        };
    }

    /** To a type with a length. Unlike a cast, it cuts off only spaces. */
    public static Object assign(Object value, Type type) {
        return type.kind().isArray()
                ? each((ArrayValue) value, element -> assign(element, type.element()))
                : toString(value, type, Zone.UTC, Values::fit);
    }

    /** Any number with all of its digits, or null if it is not finite. */
    public static BigDecimal exactly(Object number) {
        if (number instanceof Double real) {
            return Double.isFinite(real) ? new BigDecimal(real) : null;
        }
        return toNumeric(number, RELIABLE_DIGITS);
    }

    private static Object toString(Object value, Type type, Zone zone, BiFunction<String, Type, String> shorten) {
        String text = switch (value) {
            case Boolean truth -> truth.toString();
            case PaddedText padded when type.kind() != Kind.CHAR -> padded.trimmed();
            case Object other -> ValueText.format(other, zone);
        };
        return type.kind() == Kind.CHAR ? PaddedText.of(shorten.apply(text, type), type) : shorten.apply(text, type);
    }

    private static Object toNumber(Object value, Type type) {
        Kind kind = type.kind();
        Object wide = value instanceof Real(float real) ? (Object) (double) real : value;
        if (kind.integral()) {
            return Values.fit(toLong(wide, kind), kind);
        }
        if (kind == Kind.NUMERIC) {
            return Numerics.fit(
                    toNumeric(wide, value instanceof Real ? RELIABLE_DIGITS_OF_REAL : RELIABLE_DIGITS), type);
        }
        if (kind == Kind.DOUBLE) {
            return toDouble((Number) wide);
        }
        return wide instanceof Double real ? Real.of(real) : ValueText.parse(ValueText.format(wide), type);
    }

    private static Object toOther(Object value, Type type, Zone zone) {
        Kind kind = type.kind();
        return switch (value) {
            case Long integer -> integer != 0;
            case Date date
            when kind != Kind.DATE -> toOther(new Timestamp(date.days() * Gregorian.MICROS_PER_DAY), type, zone);
            case Timestamp local when kind == Kind.DATE -> new Date(Gregorian.daysOf(local));
            case Timestamp local when kind == Kind.TIME -> Times.round(new Time(Gregorian.timeOf(local)), type);
            case Timestamp local ->
                kind == Kind.TIMESTAMPTZ ? Times.round(zone.toInstant(local), type) : Times.round(local, type);
            case ZonedTimestamp instant ->
                kind == Kind.TIMESTAMPTZ ? Times.round(instant, type) : toOther(zone.toLocal(instant), type, zone);
            case Time time ->
                kind == Kind.TIME ? Times.round(time, type) : Times.round(new Interval(0, 0, time.micros()), type);
            case Interval span ->
                kind == Kind.TIME
                        ? Times.round(DateTimes.later(new Time(0), span.micros()), type)
                        : Times.round(span, type);
            case Object unchanged -> unchanged;
        };
    }

    private static ArrayValue each(ArrayValue array, UnaryOperator<Object> convert) {
        return ArrayValue.converted(array.elements(), element -> element == null ? null : convert.apply(element));
    }

    private static Object scalarOf(Jsonb json, Type type) {
        if (type.kind() == Kind.BOOLEAN ? json.node() instanceof Boolean : json.node() instanceof BigDecimal) {
            return json.node();
        }
        throw new SqlException(
                SqlState.INVALID_PARAMETER_VALUE,
                "cannot cast jsonb " + Jsons.typeOf(json) + " to type " + type.sqlName());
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

    private static BigDecimal toNumeric(Object value, MathContext digits) {
        if (value instanceof Long integer) {
            return BigDecimal.valueOf(integer);
        }
        if (value instanceof Double real) {
            if (!Double.isFinite(real)) {
                throw new SqlException(SqlState.FEATURE_NOT_SUPPORTED, "numeric " + real + " is not supported");
            }
            return Numerics.trimScale(new BigDecimal(real, digits));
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
