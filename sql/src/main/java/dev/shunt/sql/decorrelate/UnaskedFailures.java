package dev.shunt.sql.decorrelate;

import static dev.shunt.sql.decorrelate.LateralInputs.over;
import static dev.shunt.sql.decorrelate.Relations.width;
import static dev.shunt.value.Lists.concatenate;

import dev.shunt.algebra.JoinKind;
import dev.shunt.algebra.Relation;
import dev.shunt.expression.Clock;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expression.Call;
import dev.shunt.expression.Expression.Parameter;
import dev.shunt.expression.Expressions;
import dev.shunt.expression.Function;
import dev.shunt.expression.logic.Facts;
import dev.shunt.value.Type;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * For a subquery's tables that no equality ties to the outer row: leaves out the rows on which a condition would fail, unless some
 * outer row asks for them. To narrow all rows, as {@link AskedRows} does, would be a product. Each outer row meets those that fail,
 * so they must not include the many that the subquery itself keeps from a formula.
 *
 * <p>A row is left out only if no outer row passes the ties with it, so the result does not depend on which rows are picked.
 */
final class UnaskedFailures {
    /**
     * @param ties conditions that a row must pass to count: on the outer row, or else such as cannot fail
     * @param risks formulas that can fail on it
     * @param keys the formulas by which it is joined with other tables
     */
    private record Above(List<Expression> ties, List<Expression> risks, List<Expression> keys) {
        static final Above NOTHING = new Above(List.of(), List.of(), List.of());

        /** What reads only these columns, restated for the input that has them. */
        Above on(IntPredicate columns, UnaryOperator<Expression> restate) {
            return new Above(
                    ties.stream()
                            .filter(tie -> readsOnly(tie, columns))
                            .map(restate)
                            .toList(),
                    risks.stream()
                            .flatMap(risk -> failingParts(risk, columns))
                            .map(restate)
                            .distinct()
                            .toList(),
                    keys.stream()
                            .filter(key -> readsOnly(key, columns))
                            .map(restate)
                            .toList());
        }
    }

    private final Correlation correlation;

    /** If so the subquery is no product with the outer rows, and must not become one. */
    private final boolean findsRowsByKey;

    private UnaskedFailures(Relation query, Correlation correlation) {
        this.correlation = correlation;
        findsRowsByKey = Keyed.findsRowsByKey(query, correlation);
    }

    /** The same subquery, for the correlation's outer rows. An enclosing subquery could lift the change only through a product. */
    static Relation leftOutOf(Relation query, Correlation correlation) {
        return Relations.parameters(correlation.domain()).stream().anyMatch(UnaskedFailures::isOuter)
                ? query
                : new UnaskedFailures(query, correlation).narrowed(query, Above.NOTHING);
    }

    private Relation narrowed(Relation relation, Above above) {
        if (above.ties.stream().noneMatch(correlation::isUsedBy) && !correlation.isUsedBy(relation)) {
            return relation;
        }
        return switch (relation) {
            case Relation.Scan scan -> narrowed(scan, above.on(_ -> true, UnaryOperator.identity()));
            case Relation.Filter filter -> over(filter, narrowed(filter.input(), with(above, filter.condition())));
            case Relation.Project(Relation input, List<Expression> columns) -> {
                Above below = above.on(
                        column -> columns.get(column) instanceof Expression.Column,
                        each -> Expressions.substitute(each, columns));
                yield over(relation, narrowed(input, below));
            }
            case Relation.Expand(Relation input, Expression count) ->
                over(relation, narrowed(input, onFirst(input, above, count)));
            case Relation.Join join when join.kind() != JoinKind.FULL -> narrowed(join, above);
            case Relation other ->
                over(
                        other,
                        other.inputs().stream()
                                .map(input -> narrowed(input, Above.NOTHING))
                                .toArray(Relation[]::new));
        };
    }

    /** Only an inner join's condition drops left rows, and only there is a missing right row the same as a dropped one. */
    private Relation narrowed(Relation.Join join, Above above) {
        int width = width(join.left());
        boolean inner = join.kind() == JoinKind.INNER;
        Above joined = with(inner ? above : Above.NOTHING, join.condition());
        return over(
                join,
                narrowed(join.left(), onFirst(join.left(), inner ? joined : above, join.condition())),
                narrowed(join.right(), joined.on(column -> column >= width, each -> Expressions.shift(each, -width))));
    }

    private Relation narrowed(Relation.Scan table, Above above) {
        // No other key keeps a row from these, so in a view that answers there are few on which they fail.
        boolean joinsByRisks = !above.keys.isEmpty()
                && above.keys.stream().allMatch(Facts::canFail)
                && above.keys.containsAll(above.risks);
        List<Expression> ties = above.ties.stream()
                .filter(correlation::isUsedBy)
                .filter(tie -> !findsRowsByKey
                        || joinsByRisks
                        || Expressions.columns(tie).isEmpty())
                .toList();
        if (ties.isEmpty() || above.risks.isEmpty() || Keyed.hasKey(above.ties, correlation)) {
            return table;
        }
        List<Expression> own =
                above.ties.stream().filter(tie -> !correlation.isUsedBy(tie)).toList();
        Expression succeeds = Expressions.and(above.risks.stream()
                .map(risk -> TypedCalls.isNull(new Call(Function.FAILURE_OF, List.of(risk), Type.TEXT)))
                .toList());
        var asked = new Relation.Join(
                JoinKind.SEMI,
                Relations.filter(table, concatenate(own, List.of(Expressions.not(succeeds)))),
                correlation.domain(),
                correlation.overDomainAt(width(table), Expressions.and(ties)));
        return Relations.unionAll(List.of(new Relation.Filter(table, succeeds), asked));
    }

    private Above with(Above above, Expression condition) {
        List<Expression> ties = Expressions.conjuncts(condition).stream()
                .filter(each -> (correlation.isUsedBy(each) || !Facts.canFail(each)) && !Clock.isIn(each))
                .filter(each -> Relations.leaves(each).allMatch(leaf -> !isOuter(leaf) || correlation.isUsedBy(leaf)))
                .toList();
        List<Expression> keys = Expressions.conjuncts(condition).stream()
                .filter(Relations::equatesColumns)
                .flatMap(equality -> ((Call) equality).arguments().stream())
                .toList();
        return new Above(
                concatenate(above.ties, ties),
                concatenate(above.risks, List.of(condition)),
                concatenate(above.keys, keys));
    }

    private static Above onFirst(Relation input, Above above, Expression risk) {
        return new Above(above.ties, concatenate(above.risks, List.of(risk)), above.keys)
                .on(column -> column < width(input), UnaryOperator.identity());
    }

    private static Stream<Expression> failingParts(Expression value, IntPredicate columns) {
        if (!(value instanceof Call call)
                || !Facts.canFail(call)
                || Expressions.columns(call).isEmpty()) {
            return Stream.empty();
        }
        return readsOnly(call, columns)
                        && !Clock.isIn(call)
                        && Relations.leaves(call).noneMatch(UnaskedFailures::isOuter)
                ? Stream.of(call)
                : call.arguments().stream().flatMap(argument -> failingParts(argument, columns));
    }

    private static boolean readsOnly(Expression value, IntPredicate columns) {
        return Expressions.columns(value).stream().allMatch(columns);
    }

    private static boolean isOuter(Expression leaf) {
        return leaf instanceof Parameter parameter && parameter.index() < 0;
    }
}
