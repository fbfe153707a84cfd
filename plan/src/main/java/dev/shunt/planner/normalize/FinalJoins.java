package dev.shunt.planner.normalize;

import dev.shunt.algebra.Relation;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expressions;
import dev.shunt.expression.Function;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.Set;

/** The joins of a query whose tables no equality further up can tie together. What is a product in them stays one. */
final class FinalJoins {
    /** Of an operator that is read in several places, it must hold in all. */
    private final Map<Relation, Boolean> isFinal = new IdentityHashMap<>();

    void addThoseOf(Relation query) {
        visit(query, true);
    }

    boolean contains(Relation.Join join) {
        return isFinal.getOrDefault(join, false);
    }

    private void visit(Relation relation, boolean here) {
        Boolean known = isFinal.get(relation);
        if (known != null && (here || !known)) {
            return;
        }
        isFinal.put(relation, here);
        boolean below = relation instanceof Relation.Aggregate || (here && !mayTie(relation));
        relation.inputs().forEach(input -> visit(input, below));
    }

    /** The binder joins a subquery's groups with the values that they are for by NOT_DISTINCT. That ties no other tables. */
    private static boolean mayTie(Relation operator) {
        Set<Function> equalities = operator instanceof Relation.Join join && join.right() instanceof Relation.Aggregate
                ? Set.of(Function.EQUAL)
                : Set.of(Function.EQUAL, Function.NOT_DISTINCT);
        return (operator instanceof Relation.Filter || operator instanceof Relation.Join)
                && operator.expressions().stream().anyMatch(condition -> compares(condition, equalities));
    }

    private static boolean compares(Expression condition, Set<Function> equalities) {
        return condition instanceof Expression.Call call
                && ((equalities.contains(call.function())
                                && Expressions.columns(call).cardinality() > 1)
                        || call.arguments().stream().anyMatch(argument -> compares(argument, equalities)));
    }
}
