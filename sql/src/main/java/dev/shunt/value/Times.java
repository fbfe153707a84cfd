package dev.shunt.value;

/** Rounds times to the decimals of a type such as TIMESTAMP(0). Halves go away from zero. */
public final class Times {
    public static final int MOST_DECIMALS = 6;

    /** PostgreSQL's zero, which decides the way that a half goes. */
    private static final long YEAR_2000 = Gregorian.days(2000, 1, 1) * Gregorian.MICROS_PER_DAY;

    private Times() {}

    public static Timestamp round(Timestamp value, Type type) {
        return type.precision() == Type.UNCONSTRAINED
                ? value
                : new Timestamp(YEAR_2000 + round(value.micros() - YEAR_2000, type));
    }

    public static ZonedTimestamp round(ZonedTimestamp value, Type type) {
        return new ZonedTimestamp(YEAR_2000 + round(value.micros() - YEAR_2000, type));
    }

    public static Time round(Time value, Type type) {
        return new Time(round(value.micros(), type));
    }

    public static Interval round(Interval value, Type type) {
        return new Interval(value.months(), value.days(), round(value.micros(), type));
    }

    private static long round(long micros, Type type) {
        long unit = type.precision() == Type.UNCONSTRAINED ? 1 : Numerics.powerOfTen(MOST_DECIMALS - type.precision());
        return (micros + Long.signum(micros) * (unit / 2)) / unit * unit;
    }
}
