package dev.shunt.expression.builtin;

import static dev.shunt.value.Gregorian.MICROS_PER_HOUR;
import static dev.shunt.value.Gregorian.MICROS_PER_MINUTE;

import dev.shunt.value.CalendarUnit;
import dev.shunt.value.Date;
import dev.shunt.value.Gregorian;
import dev.shunt.value.Interval;
import dev.shunt.value.Numerics;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import dev.shunt.value.Time;
import dev.shunt.value.Timestamp;
import dev.shunt.value.Type;
import dev.shunt.value.Type.Kind;
import java.math.BigDecimal;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.IntUnaryOperator;

/** The fields that EXTRACT takes from dates, times, timestamps and intervals. */
public final class DateFields {
    private static final int SECOND_SCALE = 6;
    private static final long JULIAN_DAY_OF_EPOCH = 2_440_588;
    private static final long SECONDS_PER_DAY = 86_400;
    private static final long SECONDS_PER_YEAR = 31_557_600;

    private DateFields() {}

    public static CalendarUnit unit(String name) {
        return CalendarUnit.named(name)
                .orElseThrow(() ->
                        new SqlException(SqlState.INVALID_PARAMETER_VALUE, "unit \"" + name + "\" not recognized"));
    }

    /** Fails if the kind has no such field. The function that it returns never does. */
    public static Function<Object, BigDecimal> extractor(String name, Kind kind) {
        String field = name.toLowerCase(Locale.ROOT);
        if (field.equals("epoch")) {
            return DateFields::epoch;
        }
        if (field.equals("julian") && kind != Kind.INTERVAL && kind != Kind.TIME) {
            return DateFields::julian;
        }
        Optional<IntUnaryOperator> ofDay = weekOrYearField(field);
        if (ofDay.isPresent() && kind != Kind.INTERVAL && kind != Kind.TIME) {
            return ofDay(ofDay.get());
        }
        if (ofDay.isPresent() || field.equals("julian") || field.startsWith("timezone")) {
            throw unsupported(field, kind);
        }
        CalendarUnit unit = unit(field);
        if ((kind == Kind.DATE && unit.micros() > 0) || (kind == Kind.INTERVAL && unit == CalendarUnit.WEEK)) {
            throw unsupported(field, kind);
        }
        if (kind == Kind.TIME) {
            if (unit.micros() == 0) {
                throw unsupported(field, kind);
            }
            return value -> ofTime(((Time) value).micros(), unit);
        }
        if (kind == Kind.INTERVAL) {
            return value -> ofInterval((Interval) value, unit);
        }
        return unit.micros() > 0
                ? value -> ofTime(Gregorian.timeOf((Timestamp) value), unit)
                : ofDay(days -> calendarField(days, unit));
    }

    /** For {@code date_part}. PostgreSQL computes that in doubles, and so rounds at each of these steps. */
    public static Function<Object, Double> approximator(String name, Kind kind) {
        Function<Object, BigDecimal> exact = extractor(name, kind);
        return switch (name.toLowerCase(Locale.ROOT)) {
            case "epoch" -> DateFields::approximateEpoch;
            case "julian" ->
                value -> Gregorian.daysOf((Timestamp) value)
                        + JULIAN_DAY_OF_EPOCH
                        + inUnitsOf(Gregorian.timeOf((Timestamp) value), 1e6) / SECONDS_PER_DAY;
            default ->
                exact.andThen(
                        isWhole(name)
                                ? BigDecimal::doubleValue
                                : field -> inUnitsOf(field.unscaledValue().longValue(), Math.pow(10, field.scale())));
        };
    }

    /** The whole seconds and the rest are converted apart. */
    private static double inUnitsOf(long micros, double microsPerUnit) {
        long rest = micros % 1_000_000;
        return (micros - rest) / microsPerUnit + rest / microsPerUnit;
    }

    private static double approximateEpoch(Object value) {
        if (value instanceof Interval(int months, int days, long micros)) {
            long years = months / 12;
            return micros / 1e6
                    + (double) (years * SECONDS_PER_YEAR)
                    + (double) (months % 12 * SECONDS_PER_DAY * Interval.DAYS_PER_MONTH)
                    + (double) (days * SECONDS_PER_DAY);
        }
        return (value instanceof Time time ? time.micros() : ((Timestamp) value).micros()) / 1e6;
    }

    /** Whether it is one of the fields, such as the day of the week, that are no unit but the same all day. */
    public static boolean followsFromTheDay(String name) {
        return weekOrYearField(name.toLowerCase(Locale.ROOT)).isPresent();
    }

    /** Whether the field never has decimals. */
    public static boolean isWhole(String name) {
        String field = name.toLowerCase(Locale.ROOT);
        return weekOrYearField(field).isPresent()
                || CalendarUnit.named(field)
                        .filter(unit -> unit != CalendarUnit.SECOND && unit != CalendarUnit.MILLISECOND)
                        .isPresent();
    }

    static SqlException unsupported(String field, Kind kind) {
        return new SqlException(
                SqlState.FEATURE_NOT_SUPPORTED,
                "unit \"" + field + "\" not supported for type " + Type.of(kind).sqlName());
    }

    private static Optional<IntUnaryOperator> weekOrYearField(String field) {
        return switch (field) {
            case "dow" -> Optional.of(days -> Gregorian.weekday(days) % 7);
            case "isodow" -> Optional.of(Gregorian::weekday);
            case "doy" -> Optional.of(DateTimes::dayOfYear);
            case "isoyear" -> Optional.of(days -> skipZero(DateTimes.isoYear(days)));
            default -> Optional.empty();
        };
    }

    private static Function<Object, BigDecimal> ofDay(IntUnaryOperator field) {
        return value -> BigDecimal.valueOf(
                field.applyAsInt(value instanceof Date date ? date.days() : Gregorian.daysOf((Timestamp) value)));
    }

    private static int calendarField(int days, CalendarUnit unit) {
        Gregorian.Day day = Gregorian.day(days);
        return switch (unit) {
            case DAY -> day.day();
            case WEEK -> DateTimes.isoWeek(days);
            case MONTH -> day.month();
            case QUARTER -> (day.month() + 2) / 3;
            case DECADE -> Math.floorDiv(day.year(), 10);
            default -> skipZero(Math.ceilDiv(day.year(), unit.months() / 12));
        };
    }

    private static int skipZero(int year) {
        return year > 0 ? year : year - 1;
    }

    private static BigDecimal ofTime(long micros, CalendarUnit unit) {
        return switch (unit) {
            case HOUR -> BigDecimal.valueOf(micros / MICROS_PER_HOUR);
            case MINUTE -> BigDecimal.valueOf(micros % MICROS_PER_HOUR / MICROS_PER_MINUTE);
            case SECOND -> BigDecimal.valueOf(micros % MICROS_PER_MINUTE, SECOND_SCALE);
            case MILLISECOND -> BigDecimal.valueOf(micros % MICROS_PER_MINUTE, SECOND_SCALE - 3);
            default -> BigDecimal.valueOf(micros % MICROS_PER_MINUTE);
        };
    }

    private static BigDecimal ofInterval(Interval interval, CalendarUnit unit) {
        return switch (unit) {
            case DAY -> BigDecimal.valueOf(interval.days());
            case MONTH -> BigDecimal.valueOf(interval.months() % 12);
            case QUARTER -> BigDecimal.valueOf(interval.months() % 12 / 3 + 1);
            case YEAR, DECADE, CENTURY, MILLENNIUM -> BigDecimal.valueOf(interval.months() / unit.months());
            default -> ofTime(interval.micros(), unit);
        };
    }

    private static BigDecimal epoch(Object value) {
        if (value instanceof Interval(int months, int days, long micros)) {
            long wholeDays = days + months % 12L * Interval.DAYS_PER_MONTH;
            return BigDecimal.valueOf(months / 12 * SECONDS_PER_YEAR + wholeDays * SECONDS_PER_DAY)
                    .add(BigDecimal.valueOf(micros, SECOND_SCALE));
        }
        if (value instanceof Time time) {
            return BigDecimal.valueOf(time.micros(), SECOND_SCALE);
        }
        return value instanceof Date date
                ? BigDecimal.valueOf(date.days() * SECONDS_PER_DAY)
                : BigDecimal.valueOf(((Timestamp) value).micros(), SECOND_SCALE);
    }

    private static BigDecimal julian(Object value) {
        if (value instanceof Date date) {
            return BigDecimal.valueOf(date.days() + JULIAN_DAY_OF_EPOCH);
        }
        var moment = (Timestamp) value;
        return BigDecimal.valueOf(Gregorian.daysOf(moment) + JULIAN_DAY_OF_EPOCH)
                .add(Numerics.divide(
                        BigDecimal.valueOf(Gregorian.timeOf(moment)), BigDecimal.valueOf(24 * MICROS_PER_HOUR)));
    }
}
