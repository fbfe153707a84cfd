package dev.shunt.engine;

import dev.shunt.dataflow.Flow;
import dev.shunt.dataflow.Source;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.expression.Evaluator;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expressions;
import dev.shunt.operator.Operators;
import dev.shunt.operator.SourceOperator;
import dev.shunt.operator.StoreOperator;
import dev.shunt.operator.StoreRows;
import dev.shunt.storage.StateReader;
import dev.shunt.topology.ShardId;
import dev.shunt.trace.Space;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;

/** A flow, compiled but for its filter. It holds no state, so all reads of a statement can share one. */
public final class PreparedFlow {
    private final boolean isUnit;
    private final BitSet columns;
    private final SourceOperator operator;
    /** For each of the flow's columns, or null for one that each read compiles. */
    private final Evaluator[] formulas;

    private final Map<StoreId, StoreOperator> stores = new HashMap<>();

    /** It serves any flow that differs only in its filter, and tests no further columns in that. */
    public PreparedFlow(Flow flow, Function<StoreId, Store> shapes) {
        isUnit = flow.source() instanceof Source.Unit;
        columns = new BitSet();
        flow.expressions().forEach(expression -> columns.or(Expressions.columns(expression)));
        formulas = flow.columns().stream()
                .map(column -> isSmallCompiled(column) ? Evaluator.lenient(column) : null)
                .toArray(Evaluator[]::new);
        operator = Operators.of(flow.source(), shapes).narrowedTo(columns);
        flow.source().stores().forEach(id -> stores.put(id, Operators.of(shapes.apply(id))));
    }

    /** It must not be changed. */
    BitSet columns() {
        return columns;
    }

    Evaluator[] formulasOf(Flow flow) {
        var all = new Evaluator[formulas.length];
        Arrays.setAll(
                all,
                column -> formulas[column] != null
                        ? formulas[column]
                        : Evaluator.lenient(flow.columns().get(column)));
        return all;
    }

    /** A pattern, or a call on constants alone, can take a thousand times its text once it is compiled, and nothing would count that. */
    private static boolean isSmallCompiled(Expression value) {
        if (!(value instanceof Expression.Call call)) {
            return true;
        }
        boolean mayTakePattern =
                !call.function().descriptor().isLogic() && !call.function().comparison();
        return !call.arguments().stream().allMatch(Expression.Constant.class::isInstance)
                && call.arguments().stream()
                        .allMatch(part -> part instanceof Expression.Constant
                                ? !(mayTakePattern && part.type().kind().textual())
                                : isSmallCompiled(part));
    }

    public StoreRows rowsOn(ShardId shard, StateReader state) {
        return isUnit && shard.number() > 0
                ? StoreRows.NONE
                : operator.rows(id -> stores.get(id).rows(state.traces(Space.of(id))));
    }
}
