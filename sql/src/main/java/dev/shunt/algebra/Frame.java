package dev.shunt.algebra;

import dev.shunt.value.Interval;
import dev.shunt.value.Type;
import dev.shunt.value.Zone;

/**
 * The rows of its partition that a window function sees from each row.
 *
 * @param zone the name of the time zone in which an instant is moved by an offset
 */
public record Frame(Unit unit, Bound start, Bound end, String zone) {
    public static final Frame WHOLE = rows(Bound.UNBOUNDED, Bound.UNBOUNDED);
    public static final Frame UP_TO_ROW = rows(Bound.UNBOUNDED, Bound.CURRENT);

    /** What an offset counts: rows, the value of the one ORDER BY key, or groups of rows that the order ties. */
    public enum Unit {
        ROWS,
        RANGE,
        GROUPS
    }

    public enum Side {
        UNBOUNDED,
        PRECEDING,
        CURRENT,
        FOLLOWING
    }

    /** {@code offset} is null unless it precedes or follows. It is never negative, and a Long unless it is for a RANGE. */
    public record Bound(Side side, Object offset) {
        public static final Bound UNBOUNDED = new Bound(Side.UNBOUNDED, null);
        public static final Bound CURRENT = new Bound(Side.CURRENT, null);

        /** So many rows after the current one, or before it if that is negative. */
        public static Bound at(long distance) {
            return new Bound(distance < 0 ? Side.PRECEDING : Side.FOLLOWING, Math.abs(distance));
        }

        public boolean isBounded() {
            return side != Side.UNBOUNDED;
        }

        private Bound mirrored() {
            return offset == null ? this : new Bound(side == Side.PRECEDING ? Side.FOLLOWING : Side.PRECEDING, offset);
        }
    }

    public static Frame rows(Bound start, Bound end) {
        return new Frame(Unit.ROWS, start, end, Zone.UTC.name());
    }

    /** The same rows, under the reverse order. */
    Frame mirrored() {
        return new Frame(unit, end.mirrored(), start.mirrored(), zone);
    }

    /**
     * Whether a bound may lie earlier for a row than for the one before it, which no operator follows. A month after 30 January at 18:00
     * is later than a month after the 31st at 08:00, and a day is so in the hour that clocks show twice.
     *
     * @param key the type of the first ORDER BY key
     */
    public boolean followsUnevenly(Type key) {
        return followsUnevenly(start, key, zone) || followsUnevenly(end, key, zone);
    }

    public static boolean followsUnevenly(Bound bound, Type key, String zone) {
        return bound.side == Side.FOLLOWING
                && bound.offset instanceof Interval span
                && (key.kind() == Type.Kind.TIMESTAMP || key.kind() == Type.Kind.TIMESTAMPTZ)
                && (span.months() != 0 || (span.days() != 0 && !Zone.named(zone).isFixed()));
    }

    public boolean isWhole() {
        return !start.isBounded() && !end.isBounded();
    }
}
