package dev.shunt.sql.decorrelate;

import dev.shunt.algebra.JoinKind;
import dev.shunt.algebra.Relation;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expression.Call;
import dev.shunt.expression.Expressions;
import dev.shunt.expression.Function;
import java.util.List;

/** Finds where a {@linkplain CarriedFailures carried failure} would be in the way of a join, which a guard never is. */
public final class CarriedKeys {
    private CarriedKeys() {}

    public static boolean obstructJoinIn(Relation root) {
        return Relations.operators(root).stream()
                .anyMatch(operator -> isObstructed(operator) || meetsTwoProducts(operator));
    }

    /** The failing rows of one part come first in a check, but the other two might be joined before they meet those. */
    private static boolean meetsTwoProducts(Relation operator) {
        if (!(operator instanceof Relation.Project || operator instanceof Relation.Aggregate)) {
            return false;
        }
        Relation rows = operator.inputs().getFirst();
        return (testsCarried(rows) || operator.expressions().stream().anyMatch(value -> isCarried(value, rows)))
                && new TiedTables(rows).parts() > 2;
    }

    private static boolean isObstructed(Relation operator) {
        return switch (operator) {
            case Relation.Filter(Relation input, Expression condition) ->
                joinsTables(input) && hasCarriedKey(condition, input);
            case Relation.Join join ->
                hasCarriedKey(
                                join.condition(),
                                new Relation.Join(JoinKind.INNER, join.left(), join.right(), Expression.TRUE))
                        || isTestedTooEarly(join);
            default -> false;
        };
    }

    /** A key that is a formula of several stores' columns finds no row by itself, and the rest of it may be only a tenant. */
    private static boolean hasCarriedKey(Expression condition, Relation rows) {
        return Expressions.conjuncts(condition).stream()
                .anyMatch(conjunct -> TiedTables.isKey(conjunct) && isCarried(conjunct, rows));
    }

    /** The conditions of such a join's left side are tested before it: on rows that a later join drops, or on tables that are yet to be joined. */
    private static boolean isTestedTooEarly(Relation.Join join) {
        return join.kind() != JoinKind.INNER && testsCarried(join.left());
    }

    private static boolean testsCarried(Relation rows) {
        return switch (rows) {
            case Relation.Filter(Relation input, Expression condition) ->
                isCarried(condition, input) || testsCarried(input);
            case Relation.Project project -> testsCarried(project.input());
            case Relation.Join join ->
                testsCarried(join.left()) || (join.kind() == JoinKind.INNER && testsCarried(join.right()));
            default -> false;
        };
    }

    private static boolean joinsTables(Relation rows) {
        return switch (rows) {
            case Relation.Filter _, Relation.Project _ ->
                joinsTables(rows.inputs().getFirst());
            case Relation.Join join ->
                (join.kind() == JoinKind.INNER && !JoinedPart.isSingleRow(join.right())) || joinsTables(join.left());
            default -> false;
        };
    }

    private static boolean isCarried(Expression value, Relation rows) {
        return switch (value) {
            case Call call ->
                call.function() == Function.UNLESS_FAILED
                        || call.arguments().stream().anyMatch(argument -> isCarried(argument, rows));
            case Expression.Column column -> isCarried(column.index(), rows);
            case Expression.Constant _, Expression.Parameter _ -> false;
        };
    }

    private static boolean isCarried(int column, Relation rows) {
        return switch (rows) {
            case Relation.Project(Relation input, List<Expression> columns) -> isCarried(columns.get(column), input);
            case Relation.Filter filter -> isCarried(column, filter.input());
            case Relation.Join join -> {
                int width = Relations.width(join.left());
                yield column < width ? isCarried(column, join.left()) : isCarried(column - width, join.right());
            }
            case Relation.Scan _, Relation.Values _, Relation.Aggregate _ -> false;
            // These hand a column on as the formula that it is.
            case Relation.Sort _, Relation.Rank _, Relation.Window _, Relation.Expand _, Relation.SetOperation _ ->
                rows.inputs().stream().anyMatch(input -> column < Relations.width(input) && isCarried(column, input));
        };
    }
}
