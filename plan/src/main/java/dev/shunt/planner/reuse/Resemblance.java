package dev.shunt.planner.reuse;

import dev.shunt.expression.Expression;
import dev.shunt.expression.Function;
import dev.shunt.planner.form.TypeFacts;
import dev.shunt.planner.wiring.Edge;
import java.util.EnumSet;
import java.util.Set;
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
        if (TypeFacts.family(before.type()) != TypeFacts.family(after.type())) {
            return false;
        }
        if (before instanceof Expression.Call first
                && after instanceof Expression.Call second
                && alike(first, second)) {
            return true;
        }
        return selects(before, after)
                || selects(after, before)
                || (reuse.accumulatorRead(edge, before).isPresent()
                        && reuse.accumulatorRead(edge, after)
                                .filter(reuse::startsEmpty)
                                .isPresent());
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
