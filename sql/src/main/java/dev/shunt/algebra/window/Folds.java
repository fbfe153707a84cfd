package dev.shunt.algebra.window;

import dev.shunt.algebra.WindowCall;
import dev.shunt.expression.builtin.Intervals;
import dev.shunt.expression.builtin.SqlArrays;
import dev.shunt.value.ArrayValue;
import dev.shunt.value.Interval;
import dev.shunt.value.Lists;
import dev.shunt.value.SqlException;
import dev.shunt.value.Values;
import java.math.BigDecimal;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The arithmetic of each kind of {@link WindowCall}. A frame's result is its rows' own, combined in order. How they are
 * bracketed never shows, so a running result can be carried on from where it was stored.
 */
final class Folds {
    private Folds() {}

    /** The result for a frame of one row. */
    static Object ofOne(WindowCall call, Object argument) {
        return call.kind() == WindowCall.Kind.FIRST || call.kind() == WindowCall.Kind.LAST
                ? SqlArrays.single(argument)
                : argument;
    }

    static Object combine(WindowCall call, Object earlier, Object later) {
        if (earlier == null || later == null) {
            return earlier == null ? later : earlier;
        }
        return switch (call.kind()) {
            case SUM ->
                earlier instanceof Long count
                        ? (Object) (count + (Long) later)
                        : ((BigDecimal) earlier).add((BigDecimal) later);
            case MIN -> Values.compare(earlier, later) < 0 ? earlier : later;
            case MAX -> Values.compare(earlier, later) > 0 ? earlier : later;
            case FIRST ->
                ((ArrayValue) earlier).size() >= (Long) call.parameter()
                        ? earlier
                        : SqlArrays.slice(joined(earlier, later), 1, (Long) call.parameter());
            case LAST -> later;
            case CONCATENATE -> joined(earlier, later);
            case GATHER, PERCENTILE_CONT, PERCENTILE_DISC, MODE ->
                throw new IllegalArgumentException(call.kind() + " needs all values at once");
        };
    }

    /** For a call {@linkplain WindowCall.Kind#isForFirstRow for the first row}. There is a value at least, and no NULL. */
    static Object ofAll(WindowCall call, List<Object> values) {
        return switch (call.kind()) {
            case GATHER ->
                ArrayValue.of(IntStream.range(0, values.size())
                        .filter(row -> row == 0
                                || !(Boolean) call.parameter()
                                || Values.compare(values.get(row - 1), values.get(row)) != 0)
                        .mapToObj(row -> (ArrayValue) values.get(row))
                        .flatMap(array -> array.elements().stream()));
            case PERCENTILE_DISC ->
                values.get(Math.max(1, (int) Math.ceil((Double) call.parameter() * values.size())) - 1);
            case PERCENTILE_CONT -> interpolate(values, (Double) call.parameter() * (values.size() - 1));
            case MODE -> commonest(values);
            case SUM, MIN, MAX, FIRST, LAST, CONCATENATE ->
                throw new IllegalArgumentException(call.kind() + " is combined row by row");
        };
    }

    private static ArrayValue joined(Object earlier, Object later) {
        return new ArrayValue(Lists.concatenate(((ArrayValue) earlier).elements(), ((ArrayValue) later).elements()));
    }

    private static Object interpolate(List<Object> values, double place) {
        Object low = values.get((int) place);
        double share = place % 1;
        if (share == 0) {
            return low;
        }
        Object high = values.get((int) place + 1);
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

    /** Of values that are equally common, the first. */
    private static Object commonest(List<Object> values) {
        int best = 0;
        int most = 0;
        for (int start = 0, end = 0; start < values.size(); start = end) {
            while (end < values.size() && Values.compare(values.get(start), values.get(end)) == 0) {
                end++;
            }
            if (end - start > most) {
                best = start;
                most = end - start;
            }
        }
        return values.get(best);
    }
}
