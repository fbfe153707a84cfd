package dev.shunt.estimate.sample;

import dev.shunt.algebra.WindowCall;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.WindowStack;
import dev.shunt.expression.Evaluator;
import dev.shunt.expression.Expression;
import dev.shunt.expression.builtin.SqlArrays;
import dev.shunt.value.ArrayValue;
import dev.shunt.value.Type;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** What window calls would give if each frame were the row alone, which has the size and the spread of the real results. */
public final class StandInResults {
    private StandInResults() {}

    /** From a fed row to one of the store's. */
    public static UnaryOperator<Object[]> of(Store.Ranking ranking) {
        if (ranking.stack().isPresent()) {
            return beyond(WindowStack.EMPTY, ranking.stack().get());
        }
        List<Evaluator> results =
                ranking.calls().stream().map(StandInResults::alone).toList();
        return fed -> {
            Object[] row = Arrays.copyOf(fed, fed.length + 1);
            row[fed.length] = results.isEmpty()
                    ? (Object) 1L
                    : ArrayValue.of(results.stream().map(call -> call.evaluate(fed)));
            return row;
        };
    }

    /** From a row of one stack to one of another over the same store. */
    static UnaryOperator<Object[]> beyond(WindowStack known, WindowStack wanted) {
        List<WindowStack.Call> missing = wanted.calls().stream()
                .filter(call -> !known.calls().contains(call))
                .toList();
        List<Function<Object[], Object>> results =
                missing.stream().map(call -> standInFor(call, known)).toList();
        return sampled -> {
            Object[] row = Arrays.copyOf(sampled, wanted.width(sampled.length));
            for (int call = 0; call < missing.size(); call++) {
                row[missing.get(call).column()] = results.get(call).apply(row);
            }
            return row;
        };
    }

    private static Evaluator alone(WindowCall call) {
        Evaluator argument = Evaluator.lenient(call.argument());
        return call.kind() == WindowCall.Kind.REPEATS
                ? _ -> false
                : call.type().equals(Type.RECORD) ? row -> SqlArrays.single(argument.evaluate(row)) : argument;
    }

    /**
     * A call that is a known one with another argument is taken to have that one's result where the row's own argument stays. Not so a
     * running total, in which one step more moves all that follows.
     */
    private static Function<Object[], Object> standInFor(WindowStack.Call call, WindowStack known) {
        Evaluator alone = alone(call.function());
        Optional<WindowStack.Call> former = known.calls().stream()
                .filter(old -> !call.function().isRunningTotal()
                        && old.rewrite(_ -> Expression.TRUE)
                                .equals(call.at(old.column()).rewrite(_ -> Expression.TRUE)))
                .findFirst();
        if (former.isEmpty()) {
            return alone::evaluate;
        }
        List<Evaluator> before =
                former.get().expressions().stream().map(Evaluator::lenient).toList();
        List<Evaluator> after =
                call.expressions().stream().map(Evaluator::lenient).toList();
        return row -> IntStream.range(0, after.size())
                        .allMatch(i -> Objects.equals(
                                before.get(i).evaluate(row), after.get(i).evaluate(row)))
                ? row[former.get().column()]
                : alone.evaluate(row);
    }
}
