package dev.shunt.planner.normalize;

import dev.shunt.algebra.AggregateCall;
import dev.shunt.algebra.AggregateCall.Kind;
import dev.shunt.algebra.JoinKind;
import dev.shunt.algebra.Relation;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expressions;
import dev.shunt.expression.Function;
import dev.shunt.expression.logic.Facts;
import dev.shunt.sql.decorrelate.Relations;
import dev.shunt.value.Type;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * An aggregation over a join, restated so that the side which it measures is grouped first. Totals by customer that are
 * regrouped by the customer's segment can then be had from the live totals, and not from the orders.
 *
 * <p>Safety: rows of the side that agree on all that the join, the filter and the keys use meet the same partners and go
 * to the same groups. So their count, sum or extreme can go in their place. On the right of a left join, a missing row
 * must add nothing, which holds if each aggregate takes a plain column.
 *
 * @param groups the side, grouped
 * @param whole gives what the aggregation did, from those groups
 */
record GroupsBeforeJoin(Relation.Aggregate groups, Relation whole) {
    private static final Set<Kind> ADDING_UP = EnumSet.of(Kind.COUNT, Kind.SUM, Kind.MIN, Kind.MAX);

    static Optional<GroupsBeforeJoin> of(Relation.Aggregate aggregate) {
        Relation input = aggregate.input() instanceof Relation.Filter filter ? filter.input() : aggregate.input();
        Expression where = aggregate.input() instanceof Relation.Filter filter ? filter.condition() : Expression.TRUE;
        if (!(input instanceof Relation.Join join)
                || (join.kind() != JoinKind.INNER && join.kind() != JoinKind.LEFT)
                || aggregate.calls().isEmpty()
                || !aggregate.calls().stream().allMatch(GroupsBeforeJoin::addsUp)
                || Stream.concat(aggregate.keys().stream(), Stream.of(where, join.condition()))
                        .anyMatch(Facts::canFail)) {
            return Optional.empty();
        }
        return new Side(aggregate, join, where, true)
                .groupedFirst()
                .or(() -> new Side(aggregate, join, where, false).groupedFirst());
    }

    /** A sum of doubles is rounded when it is read, so sums of sums could differ. */
    private static boolean addsUp(AggregateCall call) {
        return ADDING_UP.contains(call.kind())
                && !call.distinct()
                && (call.kind() != Kind.SUM
                        || call.type().kind().integral()
                        || call.type().kind() == Type.Kind.NUMERIC)
                && Relations.operands(call).noneMatch(Facts::canFail);
    }

    private static final class Side {
        private final Relation.Aggregate aggregate;
        private final Relation.Join join;
        private final boolean isLeft;
        private final Relation rows;
        private final int start;
        private final List<Expression> on;
        private final List<Expression> where;
        private final List<Expression> keys = new ArrayList<>();

        Side(Relation.Aggregate aggregate, Relation.Join join, Expression where, boolean isLeft) {
            this.aggregate = aggregate;
            this.join = join;
            this.isLeft = isLeft;
            this.rows = isLeft ? join.left() : join.right();
            this.start = isLeft ? 0 : Relations.width(join.left());
            this.on = new ArrayList<>(Expressions.conjuncts(join.condition()));
            this.where = new ArrayList<>(Expressions.conjuncts(where));
        }

        Optional<GroupsBeforeJoin> groupedFirst() {
            boolean isPadded = !isLeft && join.kind() == JoinKind.LEFT;
            if (!isScan(rows) || !aggregate.calls().stream().allMatch(call -> isMeasuredHere(call, isPadded))) {
                return Optional.empty();
            }
            var own = new ArrayList<Expression>();
            if (!isPadded) {
                takeOwn(where, own);
            }
            if (isPadded || join.kind() == JoinKind.INNER) {
                takeOwn(on, own);
            }
            // A formula over a missing row need not be NULL, so on a padded side only columns are keys.
            Stream.of(aggregate.keys(), on, where).flatMap(List::stream).forEach(used -> addKeys(used, !isPadded));
            if (keys.isEmpty() || !keys.stream().allMatch(Facts::equalMeansSame)) {
                return Optional.empty();
            }
            var groups = new Relation.Aggregate(
                    Relations.filter(rows, Relations.shift(own, -start)),
                    Relations.shift(keys, -start),
                    aggregate.calls().stream()
                            .map(call -> call.rewrite(operand -> Expressions.shift(operand, -start)))
                            .toList());
            return Optional.of(new GroupsBeforeJoin(groups, over(groups)));
        }

        /** Anything more would be normalized once for each way of writing each aggregation above it. */
        private static boolean isScan(Relation relation) {
            return relation instanceof Relation.Scan
                    || ((relation instanceof Relation.Filter || relation instanceof Relation.Project)
                            && isScan(relation.inputs().getFirst()));
        }

        private boolean isMeasuredHere(AggregateCall call, boolean isPadded) {
            return Relations.operands(call).allMatch(this::readsOnlyThis)
                    && (!isPadded || call.argument() instanceof Expression.Column);
        }

        private boolean readsOnlyThis(Expression expression) {
            return Expressions.columns(expression).stream()
                    .allMatch(column -> column >= start && column < start + Relations.width(rows));
        }

        private void takeOwn(List<Expression> conjuncts, List<Expression> own) {
            conjuncts.stream().filter(this::readsOnlyThis).forEach(own::add);
            conjuncts.removeIf(this::readsOnlyThis);
        }

        private void addKeys(Expression used, boolean takesFormulas) {
            boolean isOwn = !Expressions.columns(used).isEmpty() && readsOnlyThis(used);
            if (used instanceof Expression.Call call && !(isOwn && takesFormulas)) {
                call.arguments().forEach(argument -> addKeys(argument, takesFormulas));
            } else if (isOwn && !keys.contains(used)) {
                keys.add(used);
            }
        }

        private Relation over(Relation.Aggregate groups) {
            int growth = Relations.width(groups) - Relations.width(rows);
            UnaryOperator<List<Expression>> restated =
                    all -> all.stream().map(each -> restate(each, growth)).toList();
            var joined = new Relation.Join(
                    join.kind(),
                    isLeft ? groups : join.left(),
                    isLeft ? join.right() : groups,
                    Expressions.and(restated.apply(on)));
            var totals = new ArrayList<AggregateCall>();
            for (AggregateCall call : aggregate.calls()) {
                var partial = new Expression.Column(start + keys.size() + totals.size(), call.type());
                boolean isExtreme = call.kind() == Kind.MIN || call.kind() == Kind.MAX;
                totals.add(new AggregateCall(
                        isExtreme ? call.kind() : Kind.SUM,
                        partial,
                        false,
                        Expression.TRUE,
                        isExtreme ? call.type() : Type.NUMERIC));
            }
            var outer = new Relation.Aggregate(
                    Relations.filter(joined, restated.apply(where)), restated.apply(aggregate.keys()), totals);
            var columns = new ArrayList<>(Relations.columns(outer));
            for (int i = 0; i < totals.size(); i++) {
                int column = aggregate.keys().size() + i;
                columns.set(column, as(aggregate.calls().get(i), columns.get(column)));
            }
            return new Relation.Project(outer, columns);
        }

        private Expression restate(Expression expression, int growth) {
            if (keys.contains(expression)) {
                return new Expression.Column(start + keys.indexOf(expression), expression.type());
            }
            if (expression instanceof Expression.Call call) {
                return new Expression.Call(
                        call.function(),
                        call.arguments().stream()
                                .map(argument -> restate(argument, growth))
                                .toList(),
                        call.type());
            }
            return isLeft ? Expressions.shift(expression, growth) : expression;
        }

        /** A sum of counts is a NUMERIC, and NULL where a count is 0. */
        private static Expression as(AggregateCall call, Expression total) {
            Expression typed = total.type().equals(call.type())
                    ? total
                    : new Expression.Call(Function.CAST, List.of(total), call.type());
            return call.kind() == Kind.COUNT
                    ? new Expression.Call(
                            Function.COALESCE, List.of(typed, new Expression.Constant(0L, Type.BIGINT)), Type.BIGINT)
                    : typed;
        }
    }
}
