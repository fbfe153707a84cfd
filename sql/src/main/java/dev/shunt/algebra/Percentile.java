package dev.shunt.algebra;

import dev.shunt.expression.builtin.Intervals;
import dev.shunt.value.Interval;
import dev.shunt.value.SqlException;

/**
 * Which of some sorted values a percentile is made of, and how.
 *
 * @param descending the order of those values
 */
public record Percentile(double fraction, boolean continuous, boolean descending) {
    /** For a call of one of the two kinds of percentile. */
    public static Percentile of(WindowCall call, boolean descending) {
        return new Percentile((Double) call.parameter(), call.kind() == WindowCall.Kind.PERCENTILE_CONT, descending);
    }

    /** The place of the first value that it needs among so many, from 0. There must be one at least. */
    public long first(long count) {
        return continuous ? (long) (fraction * (count - 1)) : Math.max(1, (long) Math.ceil(fraction * count)) - 1;
    }

    /** That place, or the next. */
    public long last(long count) {
        return first(count) + (share(count) == 0 ? 0 : 1);
    }

    private double share(long count) {
        return continuous ? fraction * (count - 1) % 1 : 0;
    }

    /** The result, from the values at the {@link #first} and the {@link #last} place. */
    public Object between(Object low, Object high, long count) {
        double share = share(count);
        if (share == 0) {
            return low;
        }
        if (low instanceof Double first) {
            return first + share * ((Double) high - first);
        }
        try {
            return Intervals.add(
                    Intervals.multiply(Intervals.subtract((Interval) high, (Interval) low), share), (Interval) low);
        } catch (SqlException tooFarApart) {
            return Intervals.add(
                    Intervals.multiply((Interval) high, share), Intervals.multiply((Interval) low, 1 - share));
        }
    }
}
