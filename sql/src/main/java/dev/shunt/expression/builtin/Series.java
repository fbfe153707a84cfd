package dev.shunt.expression.builtin;

import dev.shunt.value.Gregorian;
import dev.shunt.value.Interval;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import dev.shunt.value.Supervision;
import dev.shunt.value.Timestamp;
import dev.shunt.value.Values;
import dev.shunt.value.Zone;
import dev.shunt.value.ZonedTimestamp;
import java.math.BigDecimal;
import java.math.RoundingMode;

/** The values of {@code generate_series}. An instance remembers the last that it gave, and is safe from any thread. */
public final class Series {
    /** A view makes all the rows of one input row in one step, and a series that has to be walked is walked in one too. */
    private static final long MOST_ROWS = 10_000_000;

    private record Walk(Object start, Interval step, Zone zone, long number, Object value) {}

    private volatile Walk last;

    public static long bounded(long count) {
        if (count > MOST_ROWS) {
            throw new SqlException(SqlState.LIMIT_EXCEEDED, "a function may give " + MOST_ROWS + " rows for one row");
        }
        return count;
    }

    public static long length(BigDecimal start, BigDecimal stop, BigDecimal step) {
        requireStep(step.signum());
        BigDecimal steps = stop.subtract(start).divide(step, 0, RoundingMode.FLOOR);
        return steps.max(BigDecimal.ONE.negate())
                        .min(BigDecimal.valueOf(Long.MAX_VALUE - 1))
                        .longValue()
                + 1;
    }

    /** The start and the stop are both timestamps, or both instants. */
    public static long length(Object start, Object stop, Interval step, Zone zone) {
        int direction = Values.compare(step, new Interval(0, 0, 0));
        requireStep(direction);
        if (isEven(start, step, zone)) {
            return length(
                    BigDecimal.valueOf(micros(start)),
                    BigDecimal.valueOf(micros(stop)),
                    BigDecimal.valueOf(step.days())
                            .multiply(BigDecimal.valueOf(Gregorian.MICROS_PER_DAY))
                            .add(BigDecimal.valueOf(step.micros())));
        }
        long count = 0;
        for (Object value = start; direction * Values.compare(value, stop) <= 0; value = next(value, step, zone)) {
            Supervision.check();
            count = bounded(count + 1);
        }
        return count;
    }

    /** Steps of a month do not add up: after January 31 come February 28 and March 28. So such a series is walked. */
    public Object value(Object start, long number, Interval step, Zone zone) {
        if (isEven(start, step, zone)) {
            long micros = micros(start) + (number - 1) * (step.days() * Gregorian.MICROS_PER_DAY + step.micros());
            return start instanceof Timestamp ? new Timestamp(micros) : new ZonedTimestamp(micros);
        }
        Walk known = last;
        if (known == null
                || known.number > number
                || !known.start.equals(start)
                || !known.step.equals(step)
                || !known.zone.equals(zone)) {
            known = new Walk(start, step, zone, 1, start);
        }
        Object value = known.value;
        for (long reached = known.number; reached < number; reached++) {
            value = next(value, step, zone);
        }
        last = new Walk(start, step, zone, number, value);
        return value;
    }

    private static boolean isEven(Object start, Interval step, Zone zone) {
        return step.months() == 0 && (step.days() == 0 || start instanceof Timestamp || zone.isFixed());
    }

    private static Object next(Object value, Interval step, Zone zone) {
        return value instanceof Timestamp local
                ? DateTimes.add(local, step)
                : Instants.add((ZonedTimestamp) value, step, zone);
    }

    private static long micros(Object moment) {
        return moment instanceof Timestamp local ? local.micros() : ((ZonedTimestamp) moment).micros();
    }

    private static void requireStep(int sign) {
        if (sign == 0) {
            throw new SqlException(SqlState.INVALID_PARAMETER_VALUE, "step size cannot equal zero");
        }
    }
}
