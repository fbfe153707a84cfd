package dev.shunt.algebra.window;

import dev.shunt.algebra.Percentile;
import dev.shunt.algebra.WindowCall;
import dev.shunt.expression.builtin.SqlArrays;
import dev.shunt.value.ArrayValue;
import dev.shunt.value.Lists;
import dev.shunt.value.LongValues;
import dev.shunt.value.Supervision;
import dev.shunt.value.Values;
import java.math.BigDecimal;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The arithmetic of each kind of {@link WindowCall}. A frame's result is its rows' own, combined in order. How they are
 * bracketed never shows, so a running result can be carried on from where it was stored.
 */
public final class Folds {
    private Folds() {}

    /** The result for a frame of one row. */
    public static Object ofOne(WindowCall call, Object argument) {
        return call.kind() == WindowCall.Kind.FIRST || call.kind() == WindowCall.Kind.LAST
                ? SqlArrays.single(argument)
                : argument;
    }

    public static Object combine(WindowCall call, Object earlier, Object later) {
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
            case REPEATS, GATHER, PERCENTILE_CONT, PERCENTILE_DISC, MODE ->
                throw new IllegalArgumentException(call.kind() + " needs all values at once");
        };
    }

    /**
     * The result of each frame, given each row's own. Frames never move back. Each is cut in two at a pivot. The results from every
     * row up to the pivot are kept, and that from the pivot on grows. So a row is combined twice at most, however wide the frames are.
     */
    public static Object[] slide(WindowCall call, Object[] own, int[] starts, int[] ends) {
        var results = new Object[own.length];
        var upToPivot = new Object[own.length];
        int pivot = 0;
        int reached = 0;
        Object fromPivot = null;
        for (int row = 0; row < own.length; row++) {
            if (ends[row] - starts[row] <= 1) {
                results[row] = starts[row] < ends[row] ? own[starts[row]] : null;
                continue;
            }
            if (starts[row] >= pivot) {
                pivot = ends[row];
                reached = pivot;
                fromPivot = null;
                for (int earlier = pivot - 1; earlier >= starts[row]; earlier--) {
                    Object later = earlier + 1 == pivot ? null : upToPivot[earlier + 1];
                    upToPivot[earlier] = combineAndHold(call, own[earlier], later);
                }
            }
            for (; reached < ends[row]; reached++) {
                fromPivot = combine(call, fromPivot, own[reached]);
            }
            results[row] = combineAndHold(call, upToPivot[starts[row]], fromPivot);
        }
        return results;
    }

    /** Counts the memory of a result that is kept, if it may be new. An array's elements are shared with the rows they came from. */
    public static Object combineAndHold(WindowCall call, Object earlier, Object later) {
        Object result = combine(call, earlier, later);
        if (result instanceof ArrayValue array && result != earlier && array.size() > 1) {
            Supervision.hold((long) Long.BYTES * array.size());
        } else if (call.kind() == WindowCall.Kind.SUM) {
            Supervision.hold(LongValues.bytesOf(result));
        }
        return result;
    }

    /** For a call {@linkplain WindowCall.Kind#isForFirstRow for the first row}. There is a value at least, and no NULL. */
    public static Object ofAll(WindowCall call, List<Object> values) {
        return switch (call.kind()) {
            case GATHER ->
                ArrayValue.of(IntStream.range(0, values.size())
                        .filter(row -> row == 0
                                || !(Boolean) call.parameter()
                                || Values.compare(values.get(row - 1), values.get(row)) != 0)
                        .mapToObj(row -> (ArrayValue) values.get(row))
                        .flatMap(array -> array.elements().stream()));
            case PERCENTILE_DISC, PERCENTILE_CONT -> percentile(Percentile.of(call, false), values);
            case MODE -> commonest(values);
            case SUM, MIN, MAX, FIRST, LAST, CONCATENATE, REPEATS ->
                throw new IllegalArgumentException(call.kind() + " is combined row by row");
        };
    }

    private static ArrayValue joined(Object earlier, Object later) {
        Supervision.check();
        return new ArrayValue(Lists.concatenate(((ArrayValue) earlier).elements(), ((ArrayValue) later).elements()));
    }

    private static Object percentile(Percentile wanted, List<Object> values) {
        int count = values.size();
        return wanted.between(values.get((int) wanted.first(count)), values.get((int) wanted.last(count)), count);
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
