package dev.shunt.estimate.sample;

import dev.shunt.algebra.WindowCall;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.WindowStack;
import dev.shunt.expression.Evaluator;
import dev.shunt.expression.builtin.SqlArrays;
import dev.shunt.value.ArrayValue;
import dev.shunt.value.Type;
import java.util.Arrays;
import java.util.List;
import java.util.function.UnaryOperator;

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
        List<Evaluator> results =
                missing.stream().map(call -> alone(call.function())).toList();
        return sampled -> {
            Object[] row = Arrays.copyOf(sampled, wanted.width(sampled.length));
            for (int call = 0; call < missing.size(); call++) {
                row[missing.get(call).column()] = results.get(call).evaluate(row);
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
}
