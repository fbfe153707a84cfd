package dev.shunt.sql.decorrelate;

import dev.shunt.algebra.Relation;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expressions;
import dev.shunt.expression.Function;
import dev.shunt.value.Lists;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;

/**
 * Conditions that, for any enclosing row, keep either all or none of the rows that agree on the keys. They can be
 * applied after a grouping or ranking instead of before, once the keys join its own.
 *
 * @param guards conditions on the enclosing row alone
 */
record Keyed(List<Key> keys, List<Expression> guards) {
    record Key(Function equality, Expression inner, Expression outer) {}

    static Optional<Keyed> of(List<Expression> conditions, Correlation correlation) {
        var keys = new ArrayList<Key>();
        var guards = new ArrayList<Expression>();
        for (Expression condition : conditions) {
            if (Expressions.columns(condition).isEmpty()) {
                guards.add(condition);
            } else {
                key(condition, 0, correlation)
                        .or(() -> key(condition, 1, correlation))
                        .ifPresent(keys::add);
            }
        }
        boolean complete = keys.size() + guards.size() == conditions.size();
        return complete ? Optional.of(new Keyed(keys, guards)) : Optional.empty();
    }

    /** Whether any of the conditions equates something inner with the outer row. */
    static boolean hasKey(List<Expression> conditions, Correlation correlation) {
        return conditions.stream()
                .filter(correlation::isUsedBy)
                .flatMap(condition -> of(List.of(condition), correlation).stream())
                .anyMatch(keyed -> !keyed.keys().isEmpty());
    }

    /** If so the subquery is no product with the outer rows. */
    static boolean findsRowsByKey(Relation query, Correlation correlation) {
        return Relations.operators(query).stream().anyMatch(operator -> givesKey(operator, correlation));
    }

    /** By an equality, or by making rows of the outer values with which tables can be joined. */
    private static boolean givesKey(Relation operator, Correlation correlation) {
        return switch (operator) {
            case Relation.Filter _, Relation.Join _ ->
                operator.expressions().stream().anyMatch(each -> hasKey(Expressions.conjuncts(each), correlation));
            case Relation.Expand expand -> correlation.isUsedBy(expand.count());
            case Relation other ->
                correlation.isUsedBy(other)
                        && Relations.operators(other).stream().noneMatch(Relation.Scan.class::isInstance);
        };
    }

    private static Optional<Key> key(Expression condition, int innerSide, Correlation correlation) {
        if (condition instanceof Expression.Call call
                && (call.function() == Function.EQUAL || call.function() == Function.NOT_DISTINCT)
                && !correlation.isUsedBy(call.argument(innerSide))
                && Expressions.columns(call.argument(1 - innerSide)).isEmpty()) {
            return Optional.of(new Key(call.function(), call.argument(innerSide), call.argument(1 - innerSide)));
        }
        return Optional.empty();
    }

    /** An operator's own keys, then these, without repeats. */
    List<Expression> addedTo(List<Expression> own) {
        return Lists.concatenate(own, keys.stream().map(Key::inner).toList()).stream()
                .distinct()
                .toList();
    }

    /** The conditions again, given where each key is found after the operator. */
    List<Expression> conditions(UnaryOperator<Expression> newPlace) {
        List<Expression> equalities = keys.stream()
                .map(key -> TypedCalls.test(key.equality(), newPlace.apply(key.inner()), key.outer()))
                .toList();
        return Lists.concatenate(equalities, guards);
    }
}
