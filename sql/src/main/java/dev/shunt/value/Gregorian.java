package dev.shunt.value;

/** The proleptic Gregorian calendar on plain numbers, since java.time allocates. The year 0 is 1 BC. */
public final class Gregorian {
    public static final long MICROS_PER_SECOND = 1_000_000;
    public static final long MICROS_PER_MINUTE = 60 * MICROS_PER_SECOND;
    public static final long MICROS_PER_HOUR = 60 * MICROS_PER_MINUTE;
    public static final long MICROS_PER_DAY = 24 * MICROS_PER_HOUR;

    // Years are counted from March here, which puts the leap day last. The calendar repeats every era of 400 years.
    private static final int DAYS_PER_ERA = 146_097;
    private static final int DAYS_FROM_MARCH_OF_YEAR_ZERO = 719_468;

    public static final long FIRST_DAY = days(-4713, 11, 24);
    /** Dates end where timestamps do, earlier than in PostgreSQL, so that converting between them cannot fail. */
    public static final long LAST_DAY = days(294_246, 12, 31);

    private Gregorian() {}

    public record Day(int year, int month, int day) {}

    /** Days since 1970-01-01. */
    public static long days(long year, int month, int day) {
        long marchYear = month <= 2 ? year - 1 : year;
        int yearOfEra = Math.floorMod(marchYear, 400);
        int dayOfYear = (153 * (month <= 2 ? month + 9 : month - 3) + 2) / 5 + day - 1;
        int dayOfEra = yearOfEra * 365 + yearOfEra / 4 - yearOfEra / 100 + dayOfYear;
        return Math.floorDiv(marchYear, 400) * DAYS_PER_ERA + dayOfEra - DAYS_FROM_MARCH_OF_YEAR_ZERO;
    }

    public static Day day(long days) {
        long shifted = days + DAYS_FROM_MARCH_OF_YEAR_ZERO;
        int era = (int) Math.floorDiv(shifted, DAYS_PER_ERA);
        int dayOfEra = (int) (shifted - (long) era * DAYS_PER_ERA);
        int yearOfEra = (dayOfEra - dayOfEra / 1460 + dayOfEra / 36_524 - dayOfEra / 146_096) / 365;
        int dayOfYear = dayOfEra - (yearOfEra * 365 + yearOfEra / 4 - yearOfEra / 100);
        int sinceMarch = (5 * dayOfYear + 2) / 153;
        int month = sinceMarch < 10 ? sinceMarch + 3 : sinceMarch - 9;
        return new Day(era * 400 + yearOfEra + (month <= 2 ? 1 : 0), month, dayOfYear - (153 * sinceMarch + 2) / 5 + 1);
    }

    public static int monthLength(long year, int month) {
        return switch (month) {
            case 2 -> year % 4 == 0 && (year % 100 != 0 || year % 400 == 0) ? 29 : 28;
            case 4, 6, 9, 11 -> 30;
            default -> 31;
        };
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
