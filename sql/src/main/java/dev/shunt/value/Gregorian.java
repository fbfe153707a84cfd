package dev.shunt.value;

import java.time.LocalDate;
import java.time.Month;
import java.time.Year;

/** The calendar of java.time on plain numbers, within the range of SQL's types. The year 0 is 1 BC. */
public final class Gregorian {
    public static final long MICROS_PER_SECOND = 1_000_000;
    public static final long MICROS_PER_MINUTE = 60 * MICROS_PER_SECOND;
    public static final long MICROS_PER_HOUR = 60 * MICROS_PER_MINUTE;
    public static final long MICROS_PER_DAY = 24 * MICROS_PER_HOUR;

    public static final long FIRST_DAY = days(-4713, 11, 24);
    /** Dates end where timestamps do, earlier than in PostgreSQL, so that converting between them cannot fail. */
    public static final long LAST_DAY = days(294_246, 12, 31);

    private Gregorian() {}

    public record Day(int year, int month, int day) {}

    /** Days since 1970-01-01. A year beyond {@link Year} gives a day that is out of every SQL type's range too. */
    public static long days(long year, int month, int day) {
        int nearest = Math.clamp(year, Year.MIN_VALUE, Year.MAX_VALUE);
        return LocalDate.of(nearest, month, 1).toEpochDay() + day - 1;
    }

    public static Day day(long days) {
        LocalDate date = LocalDate.ofEpochDay(days);
        return new Day(date.getYear(), date.getMonthValue(), date.getDayOfMonth());
    }

    public static int monthLength(long year, int month) {
        return Month.of(month).length(Year.isLeap(year));
    }

    public static boolean exists(long year, long month, long day) {
        return month >= 1 && month <= 12 && day >= 1 && day <= monthLength(year, (int) month);
    }

    /** Monday is 1 and Sunday 7. */
    public static int weekday(long days) {
        return Math.floorMod(days + 3, 7) + 1;
    }

    public static int daysOf(Timestamp timestamp) {
        return (int) Math.floorDiv(timestamp.micros(), MICROS_PER_DAY);
    }

    public static long timeOf(Timestamp timestamp) {
        return Math.floorMod(timestamp.micros(), MICROS_PER_DAY);
    }

    /** Fails outside the range of DATE. */
    public static Date date(long days) {
        if (days < FIRST_DAY || days > LAST_DAY) {
            throw new SqlException(SqlState.DATETIME_OUT_OF_RANGE, "date out of range");
        }
        return new Date((int) days);
    }

    /** Fails outside the range of TIMESTAMP. The time may be negative, or longer than a day. */
    public static Timestamp timestamp(long days, long micros) {
        long day = days + Math.floorDiv(micros, MICROS_PER_DAY);
        if (day < FIRST_DAY || day > LAST_DAY) {
            throw new SqlException(SqlState.DATETIME_OUT_OF_RANGE, "timestamp out of range");
        }
        return new Timestamp(day * MICROS_PER_DAY + Math.floorMod(micros, MICROS_PER_DAY));
    }
}
