package dev.shunt.sql.decorrelate;

import static dev.shunt.sql.decorrelate.Relations.shift;
import static dev.shunt.sql.decorrelate.Relations.width;
import static dev.shunt.value.Lists.concatenate;

import dev.shunt.algebra.AggregateCall;
import dev.shunt.algebra.JoinKind;
import dev.shunt.algebra.RankKind;
import dev.shunt.algebra.Relation;
import dev.shunt.algebra.SortKey;
import dev.shunt.algebra.WindowCall;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expression.Constant;
import dev.shunt.expression.Expressions;
import dev.shunt.expression.Function;
import dev.shunt.value.Type;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * Lifts a subquery's outer references to its top, one operator at a time.
 *
 * <p>Any condition passes filters, projections and inner joins. Equalities also pass groupings and rankings, by
 * becoming keys. Whatever is stuck is joined there with the domain of the outer values, which leaves only equalities.
 */
final class Lifter {
    private final Correlation correlation;

    Lifter(Correlation correlation) {
        this.correlation = correlation;
    }

    Lifted lift(Relation relation) {
        if (!correlation.isUsedBy(relation)) {
            return Lifted.of(relation);
        }
        return switch (relation) {
            case Relation.Scan scan -> Lifted.of(scan);
            case Relation.Values values -> values(values);
            case Relation.Filter filter -> where(lift(filter.input()), filter.condition());
            case Relation.Project project -> lift(project.input()).select(project.columns());
            case Relation.Join join -> join.kind() == JoinKind.INNER ? innerJoin(join) : otherJoin(join);
            case Relation.Aggregate aggregate -> aggregate.keys().isEmpty() ? total(aggregate) : groups(aggregate);
            case Relation.Rank rank -> rank(rank);
            case Relation.Window window -> window(window);
            case Relation.Expand expand -> expand(expand);
            case Relation.SetOperation operation -> setOperation(operation);
            case Relation.Sort sort -> lift(asRanking(sort));
        };
    }

    /** Gives no row where the aggregate has no input, even if it has no keys. */
    Lifted groups(Relation.Aggregate aggregate) {
        Partitioned input = partitioned(aggregate.input(), aggregate);
        List<Expression> own = aggregate.keys().stream().map(input.restate()).toList();
        List<Expression> keys = input.keyed().addedTo(own);
        List<AggregateCall> calls = aggregate.calls().stream()
                .map(call -> call.rewrite(input.restate()))
                .toList();
        var grouped = new Relation.Aggregate(input.lifted().rows(), keys, calls);
        List<Expression> all = Relations.columns(grouped);
        UnaryOperator<Expression> keyColumn = key -> all.get(keys.indexOf(key));
        List<Expression> columns =
                concatenate(own.stream().map(keyColumn).toList(), all.subList(keys.size(), all.size()));
        return new Lifted(grouped, columns, input.keyed().conditions(keyColumn));
    }

    /** A LEFT JOIN gives NULL for a missing group, which is right for every aggregate but COUNT. */
    static List<Expression> countingZero(List<AggregateCall> calls, List<Expression> results) {
        return IntStream.range(0, calls.size())
                .mapToObj(index -> calls.get(index).kind() == AggregateCall.Kind.COUNT
                        ? TypedCalls.coalesce(results.get(index), new Constant(0L, Type.BIGINT))
                        : results.get(index))
                .toList();
    }

    /** The same subquery, with its columns computed by its rows and first among them. */
    Lifted materialized(Lifted input) {
        int count = input.columns().size();
        if (input.columns().stream().anyMatch(correlation::isUsedBy)) {
            return fromDomain(withDomain(input), count);
        }
        var rows = new Relation.Project(input.rows(), concatenate(input.columns(), Relations.columns(input.rows())));
        return new Lifted(rows, Relations.columns(rows).subList(0, count), shift(input.conditions(), count));
    }

    private Lifted values(Relation.Values values) {
        if (values.rows().size() == 1) {
            return new Lifted(Relations.ONE_EMPTY_ROW, values.rows().getFirst(), List.of());
        }
        return lift(Relations.unionAll(values.rows().stream()
                .map(row -> new Relation.Values(List.of(row), values.types()))
                .toList()));
    }

    private Lifted where(Lifted input, Expression condition) {
        var local = new ArrayList<Expression>();
        var lifted = new ArrayList<>(input.conditions());
        for (Expression conjunct : Expressions.conjuncts(input.overRows(condition))) {
            (correlation.isUsedBy(conjunct) || needsDomain(conjunct) ? lifted : local).add(conjunct);
        }
        if (hasKey(lifted)) {
            // What may be a join's key stays, or the rows below could be a product.
            List<Expression> failing = local.stream()
                    .filter(conjunct -> failsUnasked(input, conjunct) && !Relations.equatesColumns(conjunct))
                    .toList();
            local.removeAll(failing);
            lifted.addAll(failing);
        }
        return new Lifted(Relations.filter(input.rows(), local), input.columns(), lifted);
    }

    private Lifted innerJoin(Relation.Join join) {
        Lifted left = lift(join.left());
        Lifted right = lift(join.right());
        int offset = width(left.rows());
        var product = new Lifted(
                new Relation.Join(JoinKind.INNER, left.rows(), right.rows(), Expression.TRUE),
                concatenate(left.columns(), shift(right.columns(), offset)),
                concatenate(left.conditions(), shift(right.conditions(), offset)));
        return where(product, join.condition());
    }

    private Lifted otherJoin(Relation.Join join) {
        Lifted left = lift(join.left());
        List<Expression> columns =
                concatenate(left.columns(), shift(Relations.columns(join.right()), width(left.rows())));
        Expression condition = Expressions.substitute(join.condition(), columns);
        boolean rightVaries = join.kind() == JoinKind.FULL || correlation.isUsedBy(join.right());
        boolean asksTooSoon = correlation.guardsFailures()
                && join.isOnDemand()
                && hasKey(left.conditions())
                && Relations.canFail(join.right());
        if (rightVaries || correlation.isUsedBy(condition) || asksTooSoon) {
            return joinWithinDomain(join, withDomain(left), rightVaries);
        }
        var joined = new Relation.Join(join.kind(), left.rows(), join.right(), condition);
        return new Lifted(joined, columns.subList(0, width(join)), left.conditions());
    }

    /** Joins only rows that belong to the same outer values. The domain's columns follow each side's own. */
    private Lifted joinWithinDomain(Relation.Join join, Relation left, boolean rightVaries) {
        int leftWidth = width(join.left());
        Relation right = rightVaries ? withDomain(lift(join.right())) : join.right();
        List<Expression> columns =
                concatenate(Relations.columns(join.left()), shift(Relations.columns(join.right()), width(left)));
        var conditions = new ArrayList<Expression>();
        conditions.add(correlation.overDomainAt(leftWidth, Expressions.substitute(join.condition(), columns)));
        var domain = new ArrayList<>(correlation.domainAt(leftWidth));
        List<Expression> rightDomain = correlation.domainAt(width(left) + width(join.right()));
        for (int index = 0; rightVaries && index < domain.size(); index++) {
            conditions.add(TypedCalls.test(Function.NOT_DISTINCT, domain.get(index), rightDomain.get(index)));
            if (join.kind() == JoinKind.FULL) {
                domain.set(index, TypedCalls.coalesce(domain.get(index), rightDomain.get(index)));
            }
        }
        var joined = new Relation.Join(join.kind(), left, right, Expressions.and(conditions));
        return new Lifted(joined, columns.subList(0, width(join)), correlation.equalTo(domain));
    }

    /** An aggregate without keys has a row for every outer value, whether or not it has input. */
    private Lifted total(Relation.Aggregate aggregate) {
        Lifted groups = groups(aggregate);
        int offset = width(correlation.domain());
        Expression condition = correlation.overDomainAt(0, groups.conditionAfter(offset));
        return new Lifted(
                new Relation.Join(JoinKind.LEFT, correlation.domain(), groups.rows(), condition),
                countingZero(aggregate.calls(), shift(groups.columns(), offset)),
                correlation.equalTo(correlation.domainAt(0)));
    }

    private Lifted rank(Relation.Rank rank) {
        Partitioned input = partitioned(rank.input(), rank);
        var ranked = new Relation.Rank(
                input.lifted().rows(),
                rank.kind(),
                input.keyed()
                        .addedTo(rank.partition().stream().map(input.restate()).toList()),
                SortKey.rewrite(rank.order(), input.restate()));
        return extended(input.lifted(), ranked);
    }

    private Lifted window(Relation.Window window) {
        Partitioned input = partitioned(window.input(), window);
        return extended(
                input.lifted(),
                new Relation.Window(
                        input.lifted().rows(),
                        input.keyed()
                                .addedTo(window.partition().stream()
                                        .map(input.restate())
                                        .toList()),
                        SortKey.rewrite(window.order(), input.restate()),
                        WindowCall.rewrite(window.calls(), input.restate())));
    }

    private Lifted expand(Relation.Expand expand) {
        Partitioned input = partitioned(expand.input(), expand);
        return extended(
                input.lifted(),
                new Relation.Expand(input.lifted().rows(), input.restate().apply(expand.count())));
    }

    /** For an operator that adds columns after those of the lifted rows. */
    private static Lifted extended(Lifted input, Relation operator) {
        List<Expression> added = Relations.columns(operator).subList(width(input.rows()), width(operator));
        return new Lifted(operator, concatenate(input.columns(), added), input.conditions());
    }

    private Lifted setOperation(Relation.SetOperation operation) {
        Relation left = withDomain(lift(operation.left()));
        Relation right = withDomain(lift(operation.right()));
        return fromDomain(
                new Relation.SetOperation(operation.operator(), operation.all(), left, right), width(operation));
    }

    /** LIMIT counts for each enclosing row apart, which a ranking can do. */
    private static Relation asRanking(Relation.Sort sort) {
        if (sort.offset() == 0 && sort.limit().isEmpty()) {
            return sort.input();
        }
        var ranked = new Relation.Rank(sort.input(), RankKind.ROW_NUMBER, List.of(), sort.order());
        Expression place = Relations.columns(ranked).getLast();
        var bounds = new ArrayList<Expression>();
        if (sort.offset() > 0) {
            bounds.add(TypedCalls.test(Function.GREATER, place, new Constant(sort.offset(), Type.BIGINT)));
        }
        sort.limit().ifPresent(limit -> {
            long last = sort.offset() + Math.min(limit, Long.MAX_VALUE - sort.offset());
            bounds.add(TypedCalls.test(Function.LESS_OR_EQUAL, place, new Constant(last, Type.BIGINT)));
        });
        return Relations.firstColumns(Relations.filter(ranked, bounds), width(sort));
    }

    /** {@code restate} puts an operator's expressions over the lifted rows, free of outer references. */
    private record Partitioned(Lifted lifted, Keyed keyed, UnaryOperator<Expression> restate) {}

    private Partitioned partitioned(Relation input, Relation operator) {
        Lifted lifted = lift(input);
        Optional<Keyed> keyed = Keyed.of(lifted.conditions(), correlation);
        if (keyed.isPresent()
                && lifted.conditions().stream().noneMatch(each -> needsDomain(each) || !correlation.isUsedBy(each))
                && operator.expressions().stream()
                        .map(lifted::overRows)
                        .noneMatch(own -> correlation.isUsedBy(own)
                                || needsDomain(own)
                                || (hasKey(lifted.conditions()) && failsUnasked(lifted, own)))) {
            return new Partitioned(lifted, keyed.get(), lifted::overRows);
        }
        int count = width(input);
        Lifted joined = fromDomain(withDomain(lifted), count);
        return new Partitioned(
                joined,
                Keyed.of(joined.conditions(), correlation).orElseThrow(),
                expression -> correlation.overDomainAt(count, expression));
    }

    /** What can fail with "more than one row" must meet only the rows that some outer value asks for. */
    private boolean needsDomain(Expression expression) {
        return correlation.guardsSubqueries() && takesOneRow(expression);
    }

    private boolean failsUnasked(Lifted input, Expression expression) {
        return correlation.guardsFailures() && Relations.canFailOver(input.rows(), expression);
    }

    /** Without one, the join with the domain would be a product. */
    private boolean hasKey(List<Expression> conditions) {
        return Keyed.hasKey(conditions, correlation);
    }

    private static boolean takesOneRow(Expression expression) {
        return expression instanceof Expression.Call call
                && call.function() != Function.UNLESS_FAILED
                && (call.function() == Function.SINGLE_VALUE
                        || call.arguments().stream().anyMatch(Lifter::takesOneRow));
    }

    /** The subquery's rows for every outer value: its columns, then the domain's. */
    private Relation withDomain(Lifted input) {
        int offset = width(input.rows());
        Expression condition = correlation.overDomainAt(offset, input.conditionAfter(0));
        List<Expression> columns = input.columns().stream()
                .map(column -> correlation.overDomainAt(offset, column))
                .toList();
        return new Relation.Project(
                new Relation.Join(JoinKind.INNER, input.rows(), correlation.domain(), condition),
                concatenate(columns, correlation.domainAt(offset)));
    }

    private Lifted fromDomain(Relation rows, int ownColumns) {
        return new Lifted(
                rows,
                Relations.columns(rows).subList(0, ownColumns),
                correlation.equalTo(correlation.domainAt(ownColumns)));
    }
}
