package dev.shunt.planner.reuse;

import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.dataflow.WindowStack;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expressions;
import dev.shunt.expression.Function;
import dev.shunt.planner.form.TypeFacts;
import dev.shunt.planner.wiring.Edge;
import dev.shunt.planner.wiring.Input;
import dev.shunt.planner.wiring.Port;
import dev.shunt.value.Type;
import java.util.EnumSet;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Guesses whether a column's new formula gives most rows their old value: it moves the bounds of a CASE, treats some
 * rows specially, or reads a redefined aggregate. A wrong guess costs only time. A patch writes each row that differs
 * twice, so where all are likely to, a second copy is cheaper.
 */
record Resemblance(Edge edge, ReuseState reuse) {
    private static final Set<Function> SELECTING =
            EnumSet.of(Function.CASE, Function.COALESCE, Function.NULLIF, Function.GREATEST, Function.LEAST);

    boolean holds(Expression before, Expression after) {
        if (before.equals(after)) {
            return true;
        }
        if (TypeFacts.family(before.type()) != TypeFacts.family(after.type()) || isRenumbered(before, after)) {
            return false;
        }
        if (before instanceof Expression.Call first
                && after instanceof Expression.Call second
                && alike(first, second)) {
            return true;
        }
        return resultsResemble(before, after)
                || selects(before, after)
                || selects(after, before)
                || (reuse.accumulatorRead(edge, before).isPresent()
                        && reuse.accumulatorRead(edge, after)
                                .filter(reuse::startsEmpty)
                                .isPresent());
    }

    /** Whether one running total takes the place of another. One step more moves all that follows it, as when a session is split. */
    private boolean isRenumbered(Expression before, Expression after) {
        Set<Port> old = runningTotalsIn(before);
        Set<Port> now = runningTotalsIn(after);
        return !old.containsAll(now) && !now.containsAll(old);
    }

    private Set<Port> runningTotalsIn(Expression value) {
        return Port.within(value).stream()
                .filter(port -> callRead(port.read(Type.BIGINT))
                        .filter(call -> call.function().isRunningTotal())
                        .isPresent())
                .collect(Collectors.toSet());
    }

    /** Whether both are calls of a stack that differ only a little in their arguments. */
    private boolean resultsResemble(Expression before, Expression after) {
        return callRead(before)
                .flatMap(old -> callRead(after)
                        .filter(call -> call.rewrite(_ -> Expression.TRUE)
                                        .at(old.column())
                                        .equals(old.rewrite(_ -> Expression.TRUE))
                                && IntStream.range(0, old.expressions().size())
                                        .allMatch(i -> holds(
                                                old.expressions().get(i),
                                                call.expressions().get(i)))))
                .isPresent();
    }

    /** With its expressions over the edge's ports. */
    private Optional<WindowStack.Call> callRead(Expression value) {
        return value instanceof Expression.Column column
                        && edge.input() instanceof Input.Scan(StoreId store)
                        && reuse.circuit().store(store) instanceof Store.Ranking ranking
                ? ranking.callAt(Port.at(column.index()).column())
                        .map(call -> call.rewrite(each ->
                                Expressions.remap(each, read -> new Port(Port.LEFT, read).index())))
                : Optional.empty();
    }

    private boolean alike(Expression.Call before, Expression.Call after) {
        if (before.function() != after.function()) {
            return false;
        }
        if (SELECTING.contains(before.function())) {
            return before.arguments().stream().anyMatch(after.arguments()::contains);
        }
        return before.arguments().size() == after.arguments().size()
                && IntStream.range(0, before.arguments().size())
                        .allMatch(i -> holds(before.argument(i), after.argument(i)));
    }

    private static boolean selects(Expression choice, Expression option) {
        return choice instanceof Expression.Call call
                && SELECTING.contains(call.function())
                && call.arguments().contains(option);
    }
}
