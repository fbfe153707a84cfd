package dev.shunt.estimate.sample;

import dev.shunt.algebra.Frame;
import dev.shunt.algebra.RankKind;
import dev.shunt.algebra.WindowCall;
import dev.shunt.algebra.window.WindowSlice;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.WindowStack;
import dev.shunt.expression.Evaluator;
import dev.shunt.expression.Expression;
import dev.shunt.expression.builtin.SqlArrays;
import dev.shunt.value.ArrayValue;
import dev.shunt.value.Type;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Gatherers;

/**
 * Makes up the results of window calls that no store has yet. What a row alone would give has the size and the spread of the
 * real results. But views test a stack's counts and neighbours, as in {@code step = 2} or {@code next IS NULL}, and group by its running
 * totals. So a stack's calls are computed over a few neighbouring rows.
 */
public final class StandInResults {
    private static final double GOLDEN_SECTION = 0.6180339887;

    /** Neighbouring rows of one partition, which has so many {@code unseen} others. */
    private record Stretch(List<Object[]> rows, double unseen) {}

    private StandInResults() {}

    /** From the rows that a new store is fed to its own. No two need be of one partition, so they are dealt into made-up ones of so many rows. */
    public static List<Object[]> of(Store.Ranking ranking, List<Object[]> fed, double rowsOfAPartition) {
        if (ranking.stack().isPresent()) {
            int neighbours = Math.clamp(Math.round(rowsOfAPartition), 1, Sampler.NEIGHBOURS);
            return completed(
                    WindowStack.EMPTY,
                    ranking.stack().get(),
                    fed.stream()
                            .gather(Gatherers.windowFixed(neighbours))
                            .map(rows -> new Stretch(rows, Math.max(0, rowsOfAPartition - neighbours)))
                            .toList());
        }
        List<Evaluator> results =
                ranking.calls().stream().map(StandInResults::alone).toList();
        // Any number of rows may be tied for the first rank.
        double numbers = ranking.kind() == RankKind.ROW_NUMBER
                ? Math.min(rowsOfAPartition, ranking.limit().orElse(Long.MAX_VALUE))
                : 1;
        var rows = new ArrayList<Object[]>();
        for (Object[] given : fed) {
            Object[] row = Arrays.copyOf(given, given.length + 1);
            row[given.length] = results.isEmpty()
                    ? (Object) (1 + (long) (numbers * spread(rows.size())))
                    : ArrayValue.of(results.stream().map(call -> call.evaluate(given)));
            rows.add(row);
        }
        return rows;
    }

    /** From the samples of one stack to the rows of another over the same store, in the same order. */
    static List<Object[]> beyond(Store.Ranking known, Store.Ranking wanted, List<SampledRows> samples) {
        var stretches = new ArrayList<Stretch>();
        for (SampledRows sample : samples) {
            // Only the first partition may have begun before the sample.
            long rowsOfPartition = sample.partitionRows().orElse(0L);
            for (List<Object[]> rows :
                    cutBy(sample.decoded(), row -> Arrays.asList(row).subList(0, known.keyWidth()))) {
                stretches.add(new Stretch(rows, Math.max(0, rowsOfPartition - rows.size())));
                rowsOfPartition = 0;
            }
        }
        return completed(known.stack().orElseThrow(), wanted.stack().orElseThrow(), stretches);
    }

    private static List<Object[]> completed(WindowStack known, WindowStack wanted, List<Stretch> given) {
        List<Stretch> stretches = given.stream()
                .map(stretch -> new Stretch(
                        stretch.rows.stream()
                                .map(row -> Arrays.copyOf(row, wanted.width(row.length)))
                                .toList(),
                        stretch.unseen))
                .toList();
        List<Object[]> rows =
                stretches.stream().flatMap(stretch -> stretch.rows.stream()).toList();
        for (WindowStack.Call call : wanted.calls()) {
            if (!known.calls().contains(call)) {
                if (needsNeighbours(call.function())) {
                    computeAmongNeighbours(call, stretches, rows);
                } else {
                    Evaluator alone = alone(call.function());
                    rows.forEach(row -> row[call.column()] = alone.evaluate(row));
                }
                formerOf(call, known).ifPresent(former -> keepResults(former, call, rows));
            }
        }
        return rows;
    }

    /** Any run of these lies evenly between 0 and 1. */
    private static double spread(int index) {
        return index * GOLDEN_SECTION % 1;
    }

    private static boolean needsNeighbours(WindowCall call) {
        return switch (call.kind()) {
            case SUM, MIN, MAX, FIRST, LAST -> true;
            case CONCATENATE, REPEATS, GATHER, PERCENTILE_CONT, PERCENTILE_DISC, MODE -> false;
        };
    }

    private static Evaluator alone(WindowCall call) {
        Evaluator argument = Evaluator.lenient(call.argument());
        return call.kind() == WindowCall.Kind.REPEATS
                ? _ -> false
                : call.type().equals(Type.RECORD) ? row -> SqlArrays.single(argument.evaluate(row)) : argument;
    }

    private static void computeAmongNeighbours(WindowStack.Call call, List<Stretch> stretches, List<Object[]> all) {
        WindowCall function = call.function().within(inRows(call.function().frame()));
        Evaluator argument = Evaluator.lenient(function.argument());
        Function<Object[], List<Object>> partition = valuesOf(call.within());
        boolean givesValue = (function.kind() == WindowCall.Kind.FIRST || function.kind() == WindowCall.Kind.LAST)
                && !function.type().equals(Type.RECORD);
        double meanStep = function.isRunningTotal() && call.within().isEmpty()
                ? all.stream()
                        .mapToLong(row -> argument.evaluate(row) instanceof Long step ? step : 0)
                        .average()
                        .orElse(0)
                : 0;
        for (int index = 0; index < stretches.size(); index++) {
            Stretch stretch = stretches.get(index);
            long earlier = Math.round(meanStep * stretch.unseen * spread(index));
            for (List<Object[]> rows : cutBy(stretch.rows, partition)) {
                Object[] results = WindowSlice.compute(
                        function,
                        List.of(),
                        rows,
                        rows.stream().map(argument::evaluate).toList());
                for (int row = 0; row < results.length; row++) {
                    rows.get(row)[call.column()] = switch (results[row]) {
                        case ArrayValue record when givesValue -> record.get(1);
                        case Long total -> total + earlier;
                        case null, default -> results[row];
                    };
                }
            }
        }
    }

    /** Neighbours that were made up are in no order, so offsets count rows. And they are few, so a frame leaves no gap to its row. */
    private static Frame inRows(Frame frame) {
        return Frame.rows(
                inRows(frame.start(), frame.unit(), Frame.Side.PRECEDING),
                inRows(frame.end(), frame.unit(), Frame.Side.FOLLOWING));
    }

    private static Frame.Bound inRows(Frame.Bound bound, Frame.Unit unit, Frame.Side outward) {
        return bound.offset() == null || (unit == Frame.Unit.ROWS && bound.side() == outward)
                ? bound
                : new Frame.Bound(bound.side(), 1L);
    }

    /** A known call that differs only in its arguments. A running total has none, as one step more moves all that follows. */
    private static Optional<WindowStack.Call> formerOf(WindowStack.Call call, WindowStack known) {
        return known.calls().stream()
                .filter(old -> !call.function().isRunningTotal()
                        && old.rewrite(_ -> Expression.TRUE)
                                .equals(call.at(old.column()).rewrite(_ -> Expression.TRUE)))
                .findFirst();
    }

    /** Where the row's own arguments stay, so does its result. */
    private static void keepResults(WindowStack.Call former, WindowStack.Call call, List<Object[]> rows) {
        Function<Object[], List<Object>> before = valuesOf(former.expressions());
        Function<Object[], List<Object>> after = valuesOf(call.expressions());
        rows.stream()
                .filter(row -> before.apply(row).equals(after.apply(row)))
                .forEach(row -> row[call.column()] = row[former.column()]);
    }

    private static Function<Object[], List<Object>> valuesOf(List<Expression> expressions) {
        List<Evaluator> evaluators =
                expressions.stream().map(Evaluator::lenient).toList();
        return row -> evaluators.stream().map(each -> each.evaluate(row)).toList();
    }

    /** Wherever the key changes. */
    private static List<List<Object[]>> cutBy(List<Object[]> rows, Function<Object[], List<Object>> key) {
        var parts = new ArrayList<List<Object[]>>();
        List<Object> last = null;
        for (Object[] row : rows) {
            List<Object> own = key.apply(row);
            if (!own.equals(last)) {
                parts.add(new ArrayList<>());
            }
            parts.getLast().add(row);
            last = own;
        }
        return parts;
    }
}
