package dev.shunt.operator.ranking;

import dev.shunt.algebra.SortKey;
import dev.shunt.algebra.WindowCall;
import dev.shunt.algebra.window.WindowSlice;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.WindowStack;
import dev.shunt.expression.Evaluator;
import dev.shunt.expression.Expression;
import dev.shunt.value.ArrayValue;
import dev.shunt.value.KeyCodec;
import dev.shunt.value.Type;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;

/** A stack's results, one call and one of its partitions at a time. */
public final class PlainStack {
    private PlainStack() {}

    /** @param partition all the fed rows of one of the store's, in order */
    public static List<List<Object>> evaluate(Store.Ranking store, List<List<Object>> partition) {
        List<Object[]> rows = partition.stream()
                .distinct()
                .map(row -> Arrays.copyOf(row.toArray(), store.width(row.size())))
                .toList();
        for (WindowStack.Call call : store.stack().orElseThrow().calls()) {
            for (int from = 0, until = 0; from < rows.size(); from = until) {
                byte[] key = KeyCodec.encode(values(call.within(), rows.get(from)));
                while (until < rows.size()
                        && Arrays.equals(key, KeyCodec.encode(values(call.within(), rows.get(until))))) {
                    until++;
                }
                compute(store.order().subList(0, call.peerKeys()), call, rows.subList(from, until));
            }
        }
        return rows.stream().map(Arrays::asList).toList();
    }

    private static void compute(List<SortKey> order, WindowStack.Call call, List<Object[]> rows) {
        WindowCall function = call.function();
        if (function.kind() == WindowCall.Kind.REPEATS) {
            findRepeats(call, rows);
            return;
        }
        Object[] results = WindowSlice.compute(
                function,
                order,
                rows.stream().map(row -> values(SortKey.values(order), row)).toList(),
                rows.stream()
                        .map(Evaluator.lenient(function.argument())::evaluate)
                        .toList());
        boolean givesValue = !function.type().equals(Type.RECORD)
                && (function.kind() == WindowCall.Kind.FIRST || function.kind() == WindowCall.Kind.LAST);
        for (int row = 0; row < rows.size(); row++) {
            rows.get(row)[call.column()] =
                    givesValue && results[row] instanceof ArrayValue record ? record.get(1) : results[row];
        }
    }

    /** Its frame is as many rows before each as its parameter says, so it is NULL for all later rows. */
    private static void findRepeats(WindowStack.Call call, List<Object[]> rows) {
        var seen = new HashSet<>();
        for (int row = 0; row < Math.min(rows.size(), (Long) call.function().parameter()); row++) {
            Object value = Evaluator.lenient(call.function().argument()).evaluate(rows.get(row));
            rows.get(row)[call.column()] = value == null ? null : !seen.add(value);
        }
    }

    private static Object[] values(List<Expression> expressions, Object[] row) {
        return expressions.stream()
                .map(each -> Evaluator.lenient(each).evaluate(row))
                .toArray();
    }
}
