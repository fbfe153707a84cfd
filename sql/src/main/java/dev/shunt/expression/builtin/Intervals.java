package dev.shunt.expression.builtin;

import dev.shunt.value.CalendarUnit;
import dev.shunt.value.Gregorian;
import dev.shunt.value.Interval;
import dev.shunt.value.Numerics;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import dev.shunt.value.Type.Kind;

/** Arithmetic on intervals. */
public final class Intervals {
    private static final int SECONDS_PER_DAY = 86_400;

    private Intervals() {}

    public static Interval of(long months, long days, long minutes, double seconds) {
        double micros = Math.rint(seconds * Gregorian.MICROS_PER_SECOND);
        if (months != (int) months || days != (int) days || !(Math.abs(micros) < 0x1p63)) {
            throw outOfRange();
        }
        return add(
                new Interval((int) months, (int) days, minutes * Gregorian.MICROS_PER_MINUTE),
                new Interval(0, 0, (long) micros));
    }

    /** Turns each 30 days into a month, and leaves the two with one sign. */
    public static Interval justifyDays(Interval span) {
        long days = (long) span.months() * Interval.DAYS_PER_MONTH + span.days();
        return add(
                of(days / Interval.DAYS_PER_MONTH, days % Interval.DAYS_PER_MONTH, 0, 0),
                new Interval(0, 0, span.micros()));
    }

    /** Turns each 24 hours into a day, and leaves the two with one sign. */
    public static Interval justifyHours(Interval span) {
        long days = span.days() + span.micros() / Gregorian.MICROS_PER_DAY;
        long micros = span.micros() % Gregorian.MICROS_PER_DAY;
        int borrowed = Long.signum(days) == -Long.signum(micros) ? Long.signum(days) : 0;
        return add(
                of(span.months(), days - borrowed, 0, 0),
                new Interval(0, 0, micros + borrowed * Gregorian.MICROS_PER_DAY));
    }

    public static Interval add(Interval left, Interval right) {
        try {
            return new Interval(
                    Math.addExact(left.months(), right.months()),
                    Math.addExact(left.days(), right.days()),
                    Math.addExact(left.micros(), right.micros()));
        } catch (ArithmeticException overflow) {
            throw outOfRange();
        }
    }

    public static Interval subtract(Interval left, Interval right) {
        return add(left, negate(right));
    }

    public static Interval negate(Interval interval) {
        try {
            return new Interval(
                    Math.negateExact(interval.months()),
                    Math.negateExact(interval.days()),
                    Math.negateExact(interval.micros()));
        } catch (ArithmeticException overflow) {
            throw outOfRange();
        }
    }

    public static Interval multiply(Interval interval, double factor) {
        return spill(interval.months() * factor, interval.days() * factor, (double) interval.micros() * factor);
    }

    public static Interval divide(Interval interval, double divisor) {
        if (divisor == 0) {
            throw Numerics.divisionByZero();
        }
        return spill(interval.months() / divisor, interval.days() / divisor, (double) interval.micros() / divisor);
    }

    public static Interval truncate(Interval interval, CalendarUnit unit) {
        int months = interval.months();
        if (unit == CalendarUnit.WEEK) {
            throw DateFields.unsupported("week", Kind.INTERVAL);
        }
        if (unit.months() > 0) {
            return new Interval(months - months % unit.months(), 0, 0);
        }
        long micros = unit.micros() == 0 ? 0 : interval.micros() - interval.micros() % unit.micros();
        return new Interval(months, interval.days(), micros);
    }

    /** Moves the fractions of months and days into the next smaller part, rounding where PostgreSQL does. */
    private static Interval spill(double months, double days, double micros) {
        double spilledDays = toMillionths(months % 1 * Interval.DAYS_PER_MONTH);
        double seconds = toMillionths((days % 1 + spilledDays - (int) spilledDays) * SECONDS_PER_DAY);
        int carried = (int) (seconds / SECONDS_PER_DAY);
        double time = Math.rint(micros + (seconds - carried * SECONDS_PER_DAY) * 1e6);
        if (Math.abs(months) <= Integer.MAX_VALUE && Math.abs(days) <= Integer.MAX_VALUE && Math.abs(time) < 0x1p63) {
            return add(
                    new Interval((int) months, (int) days, (long) time),
                    new Interval(0, (int) spilledDays + carried, 0));
        }
        throw outOfRange();
    }

    private static double toMillionths(double value) {
        return Math.rint(value * 1e6) / 1e6;
    }

    static SqlException outOfRange() {
        return new SqlException(SqlState.DATETIME_OUT_OF_RANGE, "interval out of range");
    }
}
