package dev.shunt.sql.decorrelate;

import dev.shunt.algebra.AggregateCall;
import dev.shunt.algebra.Relation;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expression.Call;
import dev.shunt.expression.Expression.Constant;
import dev.shunt.expression.Expressions;
import dev.shunt.expression.Function;
import dev.shunt.expression.logic.Facts;
import dev.shunt.value.Type;
import java.util.ArrayList;
import java.util.List;

/**
 * Lets a subquery fail where an outer row uses its value, and not where it is computed. It becomes one subquery that cannot fail,
 * and one more for each {@linkplain FailingRows place} where it could, which gives the error for the outer row or else NULL.
 *
 * <pre>
 * (SELECT sum(ref::int) FROM events WHERE id &lt; o.id)
 *
 * unless_failed((SELECT min(failure_of(ref::int)) FROM events WHERE id &lt; o.id AND failure_of(ref::int) IS NOT NULL),
 *               (SELECT sum(ref::int, or NULL if that fails) FROM events WHERE id &lt; o.id))
 * </pre>
 *
 * <p>Safety: if no place fails for an outer row, the first subquery has put nothing in the place of a value that counts, and so is
 * right. If one does, the whole is a formula that fails, and is watched like any other over the rows that reach it.
 */
final class CarriedFailures {
    private static final long LONGEST_VALUE = 60;

    private CarriedFailures() {}

    /** The same rows wherever nothing fails. */
    static Relation withoutFailures(Relation query) {
        return query.rewrite(CarriedFailures::withoutFailures);
    }

    /** Equalities stay such, as they may be the keys of a join. */
    static Expression withoutFailures(Expression expression) {
        Expression bare = withoutCarried(expression);
        if (!(bare instanceof Call call) || !Facts.canFail(call)) {
            return bare;
        }
        return call.function() == Function.AND || isEquality(call)
                ? withArguments(
                        call,
                        call.arguments().stream()
                                .map(CarriedFailures::withoutFailures)
                                .toList())
                : Expressions.unlessItFails(call);
    }

    /** The least error of a place's rows, so that all nodes name the same one. For an error of the outer row, NULL if it has no rows. */
    static AggregateCall leastOf(FailingRows.Place place) {
        return least(place.isOfOuterRow() ? Expression.ONE : withValuesAtFault(place.error()));
    }

    /** The check sees only the outer row, so the error itself says which inner row to mend. That of a further subquery does already. */
    private static Expression withValuesAtFault(Expression error) {
        if (holdsCarried(error)) {
            return error;
        }
        var parts = new ArrayList<>(List.of(error));
        Relations.leaves(error)
                .filter(Expression.Column.class::isInstance)
                .distinct()
                .forEach(column -> {
                    parts.add(new Constant(parts.size() == 1 ? ", from a subquery's row (" : ", ", Type.TEXT));
                    var text = new Call(Function.CAST, List.of(column), Type.TEXT);
                    parts.add(new Call(Function.LEFT, List.of(text, new Constant(LONGEST_VALUE, Type.INT)), Type.TEXT));
                });
        parts.add(new Constant(")", Type.TEXT));
        return new Call(Function.CONCAT, List.copyOf(parts), Type.TEXT);
    }

    private static boolean holdsCarried(Expression expression) {
        return expression instanceof Call call
                && (call.function() == Function.UNLESS_FAILED
                        || call.arguments().stream().anyMatch(CarriedFailures::holdsCarried));
    }

    static AggregateCall least(Expression value) {
        return new AggregateCall(AggregateCall.Kind.MIN, value, false, Expression.TRUE, value.type());
    }

    /** The value, unless one of the errors is not NULL. */
    static Expression unlessFailed(List<Expression> errors, Expression value) {
        return errors.isEmpty()
                ? value
                : new Call(Function.UNLESS_FAILED, List.of(firstOf(errors), value), value.type());
    }

    /** The same as this call of SINGLE_VALUE, in a form that an enclosing subquery can carry. */
    static Expression singleValue(Call checked) {
        var count = new Call(Function.SINGLE_VALUE, List.of(checked.argument(0), Expression.TRUE), Type.BOOLEAN);
        return unlessFailed(List.of(TypedCalls.failureOf(count)), checked.argument(1));
    }

    static Expression firstOf(List<Expression> errors) {
        return errors.size() == 1 ? errors.getFirst() : new Call(Function.COALESCE, List.copyOf(errors), Type.TEXT);
    }

    static boolean isEquality(Expression condition) {
        return condition instanceof Call call
                && (call.function() == Function.EQUAL || call.function() == Function.NOT_DISTINCT);
    }

    /** Then the rows of a subquery do not depend on the errors of those within it. */
    private static Expression withoutCarried(Expression expression) {
        if (!(expression instanceof Call call) || call.function() == Function.FAILURE_OF || !Facts.canFail(call)) {
            return expression;
        }
        return call.function() == Function.UNLESS_FAILED
                ? withoutCarried(call.argument(1))
                : withArguments(
                        call,
                        call.arguments().stream()
                                .map(CarriedFailures::withoutCarried)
                                .toList());
    }

    private static Call withArguments(Call call, List<Expression> arguments) {
        return new Call(call.function(), arguments, call.type());
    }
}
