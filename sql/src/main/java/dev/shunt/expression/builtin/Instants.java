package dev.shunt.expression.builtin;

import dev.shunt.value.CalendarUnit;
import dev.shunt.value.Gregorian;
import dev.shunt.value.Interval;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import dev.shunt.value.Timestamp;
import dev.shunt.value.Type.Kind;
import dev.shunt.value.Zone;
import dev.shunt.value.ZonedTimestamp;
import java.math.BigDecimal;

/** Arithmetic on TIMESTAMPTZ, where the calendar of a zone matters. */
public final class Instants {
    private Instants() {}

    /** Months and then days move the local date. The time is then added as it passes, whatever the clocks do. */
    public static ZonedTimestamp add(ZonedTimestamp start, Interval span, Zone zone) {
        ZonedTimestamp moved = start;
        if (span.months() != 0) {
            moved = zone.toInstant(DateTimes.add(zone.toLocal(moved), new Interval(span.months(), 0, 0)));
        }
        if (span.days() != 0) {
            moved = zone.toInstant(DateTimes.add(zone.toLocal(moved), new Interval(0, span.days(), 0)));
        }
        return Zone.UTC.toInstant(DateTimes.add(new Timestamp(moved.micros()), new Interval(0, 0, span.micros())));
    }

    /** An hour that the clocks show twice stays two hours. */
    public static ZonedTimestamp truncate(ZonedTimestamp instant, CalendarUnit unit, Zone zone) {
        Timestamp local = zone.toLocal(instant);
        Timestamp start = DateTimes.truncate(local, unit);
        return unit.micros() == 0
                ? zone.toInstant(start)
                : new ZonedTimestamp(instant.micros() - (local.micros() - start.micros()));
    }

    public static BigDecimal extract(String field, ZonedTimestamp instant, Zone zone) {
        return switch (Texts.lower(field)) {
            case "timezone" -> BigDecimal.valueOf(zone.offsetAt(instant));
            case "timezone_hour" -> BigDecimal.valueOf(zone.offsetAt(instant) / 3600);
            case "timezone_minute" -> BigDecimal.valueOf(zone.offsetAt(instant) / 60 % 60);
            case "epoch" -> DateFields.extractor(field, Kind.TIMESTAMP).apply(Zone.UTC.toLocal(instant));
            default -> DateFields.extractor(field, Kind.TIMESTAMP).apply(zone.toLocal(instant));
        };
    }

    public static double datePart(String field, ZonedTimestamp instant, Zone zone) {
        String name = Texts.lower(field);
        return name.startsWith("timezone")
                ? extract(field, instant, zone).doubleValue()
                : DateFields.approximator(field, Kind.TIMESTAMP)
                        .apply((name.equals("epoch") ? Zone.UTC : zone).toLocal(instant));
    }

    /** From seconds since 1970. PostgreSQL rounds after it has moved them to its own zero, the year 2000. */
    public static ZonedTimestamp ofEpoch(double seconds) {
        if (Double.isInfinite(seconds)) {
            throw new SqlException(SqlState.FEATURE_NOT_SUPPORTED, "an infinite timestamp is not supported");
        }
        if (Double.isNaN(seconds)) {
            throw new SqlException(SqlState.DATETIME_OUT_OF_RANGE, "timestamp cannot be NaN");
        }
        long zero = Gregorian.days(2000, 1, 1);
        double micros = Math.rint((seconds - (double) (zero * 86_400)) * Gregorian.MICROS_PER_SECOND);
        return Zone.UTC.toInstant(Gregorian.timestamp(zero, (long) micros));
    }
}
