package dev.shunt.algebra.window;

import dev.shunt.algebra.Frame;
import dev.shunt.algebra.SortKey;
import dev.shunt.expression.builtin.Casts;
import dev.shunt.expression.builtin.DateTimes;
import dev.shunt.expression.builtin.Instants;
import dev.shunt.expression.builtin.Intervals;
import dev.shunt.value.Date;
import dev.shunt.value.Gregorian;
import dev.shunt.value.Interval;
import dev.shunt.value.Real;
import dev.shunt.value.SqlException;
import dev.shunt.value.Time;
import dev.shunt.value.Timestamp;
import dev.shunt.value.Type;
import dev.shunt.value.Values;
import dev.shunt.value.Zone;
import dev.shunt.value.ZonedTimestamp;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/** Finds where each row's frame starts and ends among consecutive rows of a partition. Neither ever moves back. */
public final class FrameBounds {
    private final Frame frame;
    private final List<SortKey> order;
    private final List<Object[]> keys;
    private final Zone zone;

    /** {@code keys} has each row's values of the order. */
    public FrameBounds(Frame frame, List<SortKey> order, List<Object[]> keys) {
        this.frame = frame;
        this.order = order;
        this.keys = keys;
        this.zone = frame.zone().equals(Zone.UTC.name()) ? Zone.UTC : Zone.named(frame.zone());
    }

    /** The first row of each frame. */
    public int[] starts() {
        return find(frame.start(), false);
    }

    /** The row after the last of each frame. */
    public int[] ends() {
        return find(frame.end(), true);
    }

    private int[] find(Frame.Bound bound, boolean isEnd) {
        var found = new int[keys.size()];
        if (!bound.isBounded()) {
            Arrays.fill(found, isEnd ? found.length : 0);
            return found;
        }
        boolean byValue = frame.unit() == Frame.Unit.RANGE && bound.offset() != null;
        int[] places = byValue ? null : places();
        long distance = byValue || bound.offset() == null
                ? 0
                : Math.min((Long) bound.offset(), Integer.MAX_VALUE) * direction(bound);
        int next = 0;
        for (int row = 0; row < found.length; row++) {
            Object limit = byValue ? moved(keys.get(row)[0], bound) : null;
            while (next < found.length) {
                int side = byValue
                        ? compare(keys.get(next)[0], limit)
                        : Long.compare(places[next], places[row] + distance);
                if (side > 0 || (side == 0 && !isEnd)) {
                    break;
                }
                next++;
            }
            found[row] = next;
        }
        return found;
    }

    /** Each row's number, or that of its group of peers. */
    private int[] places() {
        var places = new int[keys.size()];
        for (int row = 1; row < places.length; row++) {
            boolean peer = frame.unit() != Frame.Unit.ROWS
                    && Arrays.equals(keys.get(row - 1), keys.get(row), Comparator.nullsFirst(Values::compare));
            places[row] = places[row - 1] + (peer ? 0 : 1);
        }
        return places;
    }

    private static int direction(Frame.Bound bound) {
        return bound.side() == Frame.Side.PRECEDING ? -1 : 1;
    }

    /** NULL stays NULL, so that its frame is its peers. Other values become ones that cannot overflow. */
    private Object moved(Object value, Frame.Bound bound) {
        int sign = direction(bound) * (order.getFirst().descending() ? -1 : 1);
        Object wide = widened(value);
        if (wide instanceof Double real) {
            double result = real + sign * (Double) bound.offset();
            // An infinite offset from the opposite infinity reaches every number.
            return Double.isNaN(result) && !real.isNaN() ? sign * Double.POSITIVE_INFINITY : result;
        }
        if (wide == null) {
            return null;
        }
        if (!(bound.offset() instanceof Interval span)) {
            return ((BigDecimal) wide).add(Casts.exactly(bound.offset()).multiply(BigDecimal.valueOf(sign)));
        }
        try {
            Interval signed = sign < 0 ? Intervals.negate(span) : span;
            return widened(
                    switch (value) {
                        case Date date -> DateTimes.add((Timestamp) Casts.cast(date, Type.TIMESTAMP), signed);
                        case Timestamp local -> DateTimes.add(local, signed);
                        case ZonedTimestamp instant -> Instants.add(instant, signed, zone);
                        case Time time -> ((BigDecimal) widened(time)).add(BigDecimal.valueOf(signed.micros()));
                        case Object interval -> ((BigDecimal) widened(interval)).add((BigDecimal) widened(signed));
                    });
        } catch (SqlException beyondTheCalendar) {
            return BigDecimal.valueOf(sign * Long.MAX_VALUE);
        }
    }

    /** In the window's order. */
    private int compare(Object value, Object limit) {
        SortKey key = order.getFirst();
        if (value == null || limit == null) {
            return Boolean.compare(value == null, limit == null) * (key.nullsFirst() ? -1 : 1);
        }
        return Values.compare(widened(value), limit) * (key.descending() ? -1 : 1);
    }

    /** A Double or a BigDecimal, which for any kind of time is its microseconds. */
    private static Object widened(Object value) {
        return switch (value) {
            case null -> null;
            case Long integer -> BigDecimal.valueOf(integer);
            case Real real -> (double) real.value();
            case Date date -> BigDecimal.valueOf(date.days() * Gregorian.MICROS_PER_DAY);
            case Timestamp local -> BigDecimal.valueOf(local.micros());
            case ZonedTimestamp instant -> BigDecimal.valueOf(instant.micros());
            case Time time -> BigDecimal.valueOf(time.micros());
            case Interval span ->
                BigDecimal.valueOf((long) span.months() * Interval.DAYS_PER_MONTH + span.days())
                        .multiply(BigDecimal.valueOf(Gregorian.MICROS_PER_DAY))
                        .add(BigDecimal.valueOf(span.micros()));
            case Object number -> number;
        };
    }
}
