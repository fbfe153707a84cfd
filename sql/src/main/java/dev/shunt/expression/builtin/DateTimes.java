package dev.shunt.expression.builtin;

import static dev.shunt.value.Gregorian.MICROS_PER_DAY;

import dev.shunt.value.CalendarUnit;
import dev.shunt.value.Date;
import dev.shunt.value.Gregorian;
import dev.shunt.value.Gregorian.Day;
import dev.shunt.value.Interval;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import dev.shunt.value.Time;
import dev.shunt.value.Timestamp;
import dev.shunt.value.ValueText;

/** Arithmetic on dates and timestamps. */
public final class DateTimes {
    private DateTimes() {}

    /** Adds months, then days, then time. A day that the new month lacks becomes its last. */
    public static Timestamp add(Timestamp start, Interval interval) {
        long days = Gregorian.daysOf(start);
        if (interval.months() != 0) {
            Day day = Gregorian.day(days);
            long months = day.year() * 12L + day.month() - 1 + interval.months();
            long year = Math.floorDiv(months, 12);
            int month = Math.floorMod(months, 12) + 1;
            days = Gregorian.days(year, month, Math.min(day.day(), Gregorian.monthLength(year, month)));
        }
        return Gregorian.timestamp(
                days + interval.days() + interval.micros() / MICROS_PER_DAY,
                Gregorian.timeOf(start) + interval.micros() % MICROS_PER_DAY);
    }

    /** In days and a time of the same sign. */
    public static Interval difference(Timestamp end, Timestamp start) {
        int days = Gregorian.daysOf(end) - Gregorian.daysOf(start);
        long micros = Gregorian.timeOf(end) - Gregorian.timeOf(start);
        int borrowed = Integer.signum(days) == -Long.signum(micros) ? Integer.signum(days) : 0;
        return new Interval(0, days - borrowed, micros + borrowed * MICROS_PER_DAY);
    }

    /** Subtracts field by field. A borrowed month has the length of the earlier timestamp's. */
    public static Interval age(Timestamp end, Timestamp start) {
        if (end.micros() < start.micros()) {
            return Intervals.negate(age(/* end= */ start, /* start= */ end));
        }
        Day later = Gregorian.day(Gregorian.daysOf(end));
        Day earlier = Gregorian.day(Gregorian.daysOf(start));
        long micros = Gregorian.timeOf(end) - Gregorian.timeOf(start);
        int days = later.day() - earlier.day() - (micros < 0 ? 1 : 0);
        int months = 12 * (later.year() - earlier.year()) + later.month() - earlier.month();
        if (days < 0) {
            days += Gregorian.monthLength(earlier.year(), earlier.month());
            months--;
        }
        return new Interval(months, days, Math.floorMod(micros, MICROS_PER_DAY));
    }

    public static Timestamp truncate(Timestamp timestamp, CalendarUnit unit) {
        return new Timestamp(
                unit.micros() > 0
                        ? timestamp.micros() - Math.floorMod(timestamp.micros(), unit.micros())
                        : firstDay(Gregorian.daysOf(timestamp), unit) * MICROS_PER_DAY);
    }

    /** The day on which the unit that holds the given day begins. */
    public static long firstDay(int days, CalendarUnit unit) {
        if (unit.months() == 0) {
            return unit == CalendarUnit.WEEK ? days - Gregorian.weekday(days) + 1 : days;
        }
        Day day = Gregorian.day(days);
        int year = day.year();
        return switch (unit) {
            case MONTH -> days - day.day() + 1;
            case QUARTER -> Gregorian.days(year, day.month() - (day.month() - 1) % 3, 1);
            case DECADE -> Gregorian.days(year - Math.floorMod(year, 10), 1, 1);
            // Centuries and millennia begin with their year one.
            default -> Gregorian.days(year - Math.floorMod(year - 1, unit.months() / 12), 1, 1);
        };
    }

    /** A negative year is BC. */
    public static Date makeDate(long year, long month, long day) {
        long proleptic = year < 0 ? year + 1 : year;
        if (year == 0 || !Gregorian.exists(proleptic, month, day)) {
            throw new SqlException(
                    SqlState.DATETIME_OUT_OF_RANGE, "date field value out of range: " + year + "-" + month + "-" + day);
        }
        return Gregorian.date(Gregorian.days(proleptic, (int) month, (int) day));
    }

    public static Time makeTime(long hour, long minute, double second) {
        double fraction = Math.rint(second * Gregorian.MICROS_PER_SECOND);
        long micros = (hour * 60 + minute) * Gregorian.MICROS_PER_MINUTE + (long) fraction;
        if (hour < 0
                || hour > 24
                || minute < 0
                || minute > 59
                || !(fraction >= 0 && fraction <= Gregorian.MICROS_PER_MINUTE)
                || micros > MICROS_PER_DAY) {
            throw new SqlException(
                    SqlState.DATETIME_OUT_OF_RANGE,
                    "time field value out of range: " + hour + ":" + minute + ":" + ValueText.format(second));
        }
        return new Time(micros);
    }

    /** Goes round the clock. */
    public static Time later(Time start, long micros) {
        return new Time(Math.floorMod(start.micros() + micros % MICROS_PER_DAY, MICROS_PER_DAY));
    }

    /** The start of the stride that holds the value, if one starts at the origin. */
    public static Timestamp bin(Interval stride, Timestamp value, Timestamp origin) {
        if (stride.months() != 0) {
            throw new SqlException(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "timestamps cannot be binned into intervals containing months or years");
        }
        try {
            long length = Math.addExact(Math.multiplyExact(MICROS_PER_DAY, stride.days()), stride.micros());
            if (length <= 0) {
                throw new SqlException(SqlState.DATETIME_OUT_OF_RANGE, "stride must be greater than zero");
            }
            return Gregorian.timestamp(
                    0,
                    Math.subtractExact(
                            value.micros(),
                            Math.floorMod(Math.subtractExact(value.micros(), origin.micros()), length)));
        } catch (ArithmeticException overflow) {
            throw Intervals.outOfRange();
        }
    }

    static int dayOfYear(long days) {
        return (int) (days - Gregorian.days(Gregorian.day(days).year(), 1, 1)) + 1;
    }

    /** An ISO week belongs to the year of its Thursday. */
    static int isoYear(long days) {
        return Gregorian.day(thursday(days)).year();
    }

    static int isoWeek(long days) {
        return (dayOfYear(thursday(days)) + 6) / 7;
    }

    private static long thursday(long days) {
        return days - Gregorian.weekday(days) + 4;
    }
}
