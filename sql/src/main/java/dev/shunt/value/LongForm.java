package dev.shunt.value;

import java.math.BigDecimal;
import java.util.stream.IntStream;

/**
 * A way for longs to stand for values, so that many can be stored, compared and added without an object for each. Two
 * values of one form are equal and ordered exactly as their longs are. Each form is one object, so {@code ==} tells
 * them apart.
 */
@SuppressWarnings("EnumOrdinal") // A form's number is its kind's place, plus its scale.
public final class LongForm {
    public enum Kind {
        INTEGER,
        BOOLEAN,
        DATE,
        TIMESTAMP,
        /** A TIMESTAMPTZ. */
        INSTANT,
        DOUBLE,
        /** The digits of a numeric, whose scale belongs to the form. */
        NUMERIC
    }

    static final int SCALES = 32;

    private static final LongForm[] ALL = IntStream.range(0, Kind.NUMERIC.ordinal() + SCALES)
            .mapToObj(LongForm::new)
            .toArray(LongForm[]::new);

    public static final LongForm INTEGER = ALL[Kind.INTEGER.ordinal()];
    public static final LongForm BOOLEAN = ALL[Kind.BOOLEAN.ordinal()];
    public static final LongForm DATE = ALL[Kind.DATE.ordinal()];
    public static final LongForm TIMESTAMP = ALL[Kind.TIMESTAMP.ordinal()];
    public static final LongForm INSTANT = ALL[Kind.INSTANT.ordinal()];
    public static final LongForm DOUBLE = ALL[Kind.DOUBLE.ordinal()];

    private final int number;
    private final Kind kind;
    private final int scale;

    private LongForm(int number) {
        this.number = number;
        this.scale = Math.max(0, number - Kind.NUMERIC.ordinal());
        this.kind = Kind.values()[number - scale];
    }

    public static LongForm numbered(int number) {
        return ALL[number];
    }

    /** Null if no form has this scale. */
    public static LongForm numeric(int scale) {
        return scale >= 0 && scale < SCALES ? ALL[Kind.NUMERIC.ordinal() + scale] : null;
    }

    /** Null if no long can stand for the value. Negative zero is among those, as it equals zero and is not the same. */
    public static LongForm of(Object value) {
        return switch (value) {
            case Long _ -> INTEGER;
            case BigDecimal numeric -> Numerics.isCompact(numeric) ? numeric(numeric.scale()) : null;
            case Date _ -> DATE;
            case Timestamp _ -> TIMESTAMP;
            case ZonedTimestamp _ -> INSTANT;
            case Boolean _ -> BOOLEAN;
            case Double real -> real.equals(-0.0) ? null : DOUBLE;
            case null, default -> null;
        };
    }

    /** It is stored, so it can never change. */
    public int number() {
        return number;
    }

    public Kind kind() {
        return kind;
    }

    /** A numeric's decimals, and otherwise 0. */
    public int scale() {
        return scale;
    }

    /** The value must have this form. */
    public long toLong(Object value) {
        return switch (kind) {
            case INTEGER -> (Long) value;
            case BOOLEAN -> (Boolean) value ? 1 : 0;
            case DATE -> ((Date) value).days();
            case TIMESTAMP -> ((Timestamp) value).micros();
            case INSTANT -> ((ZonedTimestamp) value).micros();
            case DOUBLE -> ofDouble((Double) value);
            case NUMERIC -> Numerics.unscaled((BigDecimal) value);
        };
    }

    public Object toValue(long bits) {
        return switch (kind) {
            case INTEGER -> Long.valueOf(bits);
            case BOOLEAN -> Boolean.valueOf(bits != 0);
            case DATE -> new Date((int) bits);
            case TIMESTAMP -> new Timestamp(bits);
            case INSTANT -> new ZonedTimestamp(bits);
            case DOUBLE -> Double.valueOf(toDouble(bits));
            case NUMERIC -> BigDecimal.valueOf(bits, scale);
        };
    }

    public static long ofDouble(double real) {
        return flipNegative(Double.doubleToLongBits(real));
    }

    public static double toDouble(long bits) {
        return Double.longBitsToDouble(flipNegative(bits));
    }

    /** Turns a double's bits into a long of the same order, and back. */
    private static long flipNegative(long bits) {
        return bits < 0 ? bits ^ Long.MAX_VALUE : bits;
    }
}
