package dev.shunt.planner.normalize;

import dev.shunt.algebra.AggregateCall;
import dev.shunt.algebra.ClockTables;
import dev.shunt.algebra.Frame;
import dev.shunt.algebra.JoinKind;
import dev.shunt.algebra.Relation;
import dev.shunt.algebra.SortKey;
import dev.shunt.algebra.WindowCall;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expressions;
import dev.shunt.expression.Function;
import dev.shunt.expression.Spans;
import dev.shunt.expression.logic.Facts;
import dev.shunt.sql.decorrelate.Relations;
import dev.shunt.value.Lists;
import dev.shunt.value.Type;
import dev.shunt.value.Zone;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * Turns a join that is only asked for each row's latest partner into a join on a range. "The last rate up to this day" would pair an
 * invoice with all earlier rates, and drop all but one. With a window that gives each rate the day of the next, it pairs those that are wanted:
 *
 * <pre>
 * first by day DESC              first by day DESC
 *   join on day &lt;= at      =&gt;      join on day &lt;= at AND (next_day IS NULL OR at &lt; next_day)
 * </pre>
 *
 * <p>Safety: a pair is dropped only if a later partner with the same key passes the inequality too. No other condition can rule that out, so
 * that is a pair of the same row, in the same partition, and it comes earlier in the order. So the first places stay as they are, with all
 * their ties. The same goes for the first <i>n</i>, for a MAX, and in the other direction.
 */
final class LatestRows {
    /** Each row is paired with so many partners. */
    private static final long MOST_PLACES = 100;

    private static final Set<Function> BELOW = EnumSet.of(Function.LESS, Function.LESS_OR_EQUAL);
    private static final Set<Function> ABOVE = EnumSet.of(Function.GREATER, Function.GREATER_OR_EQUAL);

    /** Of the operator that picks, over the join's columns. */
    private record Choice(List<Expression> partition, List<SortKey> order, long places) {}

    private final Relation.Join join;
    private final boolean timedIsLeft;
    private final int start;
    private final Relation timed;

    private LatestRows(Relation.Join join, boolean timedIsLeft) {
        this.join = join;
        this.timedIsLeft = timedIsLeft;
        start = timedIsLeft ? 0 : Relations.width(join.left());
        timed = timedIsLeft ? join.left() : join.right();
    }

    /** The same rows. What depends on the time is left as it is. */
    static Relation bounded(Relation query) {
        return ClockTables.isNeededBy(query) ? query : rewritten(query, Long.MAX_VALUE, -1);
    }

    /** @param places how far the readers look in the given column, if that is a rank */
    private static Relation rewritten(Relation relation, long places, int column) {
        Relation result = switch (relation) {
            case Relation.Filter filter -> over(filter, belowFilter(filter, places, column));
            case Relation.Project project
            when column >= 0 && project.columns().get(column) instanceof Expression.Column passed ->
                over(project, rewritten(project.input(), places, passed.index()));
            case Relation.Scan _, Relation.Values _ -> relation;
            case Relation _ ->
                relation.with(
                        relation.inputs().stream()
                                .map(input -> rewritten(input, Long.MAX_VALUE, -1))
                                .toList(),
                        UnaryOperator.identity());
        };
        return switch (result) {
            case Relation.Rank rank
            when column == Relations.width(rank.input()) ->
                over(rank, below(rank.input(), new Choice(rank.partition(), rank.order(), places), List.of()));
            case Relation.Aggregate groups
            when picksOne(groups) -> {
                AggregateCall call = groups.calls().getFirst();
                var order = new SortKey(call.argument(), call.kind() == AggregateCall.Kind.MAX, false);
                yield over(groups, below(groups.input(), new Choice(groups.keys(), List.of(order), 1), List.of()));
            }
            case Relation _ -> result;
        };
    }

    private static Relation belowFilter(Relation.Filter filter, long places, int column) {
        for (Expression conjunct : Expressions.conjuncts(filter.condition())) {
            if (conjunct instanceof Expression.Call test
                    && EnumSet.of(Function.EQUAL, Function.LESS_OR_EQUAL, Function.LESS)
                            .contains(test.function())
                    && test.argument(0) instanceof Expression.Column rank
                    && isRank(filter.input(), rank.index())
                    && test.argument(1) instanceof Expression.Constant(Long bound, Type _)
                    && bound > (test.function() == Function.LESS ? 1 : 0)
                    && bound <= MOST_PLACES) {
                return rewritten(filter.input(), test.function() == Function.LESS ? bound - 1 : bound, rank.index());
            }
        }
        return rewritten(filter.input(), places, column);
    }

    private static boolean isRank(Relation rows, int column) {
        return switch (rows) {
            case Relation.Rank rank -> column == Relations.width(rank.input());
            case Relation.Filter filter -> isRank(filter.input(), column);
            case Relation.Project project ->
                project.columns().get(column) instanceof Expression.Column passed
                        && isRank(project.input(), passed.index());
            case Relation _ -> false;
        };
    }

    private static boolean picksOne(Relation.Aggregate groups) {
        return groups.calls().size() == 1
                && EnumSet.of(AggregateCall.Kind.MIN, AggregateCall.Kind.MAX)
                        .contains(groups.calls().getFirst().kind())
                && groups.calls().getFirst().filter().equals(Expression.TRUE);
    }

    private static Relation over(Relation operator, Relation input) {
        return operator.with(List.of(input), UnaryOperator.identity());
    }

    /** The input of the operator that picks, without pairs that it would not. {@code filters} lie between the two. */
    private static Relation below(Relation rows, Choice choice, List<Expression> filters) {
        return switch (rows) {
            case Relation.Filter filter ->
                over(
                        filter,
                        below(
                                filter.input(),
                                choice,
                                Lists.concatenate(filters, Expressions.conjuncts(filter.condition()))));
            case Relation.Project project -> {
                UnaryOperator<Expression> beneath = value -> Expressions.substitute(value, project.columns());
                var same = new Choice(
                        choice.partition.stream().map(beneath).toList(),
                        SortKey.rewrite(choice.order, beneath),
                        choice.places);
                yield over(
                        project,
                        below(
                                project.input(),
                                same,
                                filters.stream().map(beneath).toList()));
            }
            case Relation.Join join
            when join.kind() == JoinKind.INNER ->
                new LatestRows(join, false)
                        .bounded(choice, filters)
                        .or(() -> new LatestRows(join, true).bounded(choice, filters))
                        .orElse(join);
            case Relation.Join join
            when join.kind() == JoinKind.LEFT ->
                new LatestRows(join, false).bounded(choice, filters).orElse(join);
            case Relation _ -> rows;
        };
    }

    private Optional<Relation> bounded(Choice choice, List<Expression> filters) {
        Optional<SortKey> time =
                choice.order.stream().filter(key -> !isOfOther(key.value())).findFirst();
        if (time.isEmpty()
                || !isOfTimed(time.get().value())
                || (join.kind() == JoinKind.LEFT && !filters.stream().allMatch(this::isOfOther))) {
            return Optional.empty();
        }
        var own = new ArrayList<Expression>();
        var key = new ArrayList<Expression>();
        var rest = new ArrayList<Expression>();
        for (Expression conjunct : Lists.concatenate(Expressions.conjuncts(join.condition()), filters)) {
            if (isOfTimed(conjunct)) {
                own.add(conjunct);
            } else if (!isOfOther(conjunct)) {
                comparison(conjunct)
                        .filter(test -> test.function == Function.EQUAL || test.function == Function.NOT_DISTINCT)
                        .ifPresentOrElse(test -> key.add(test.own), () -> rest.add(conjunct));
            }
        }
        boolean keepsPartitions = choice.partition.stream().allMatch(part -> isOfOther(part) || key.contains(part));
        rest.removeIf(conjunct ->
                comparison(conjunct).filter(test -> limitsAge(test, time.get())).isPresent());
        return Optional.of(rest)
                .filter(_ -> rest.size() == 1 && keepsPartitions)
                .flatMap(_ -> comparison(rest.getFirst()))
                .filter(test -> leadsUpTo(test, time.get(), choice.places))
                // The window computes these for rows that have no partner too, and all of its input's columns.
                .filter(test -> !Relations.canFail(timed)
                        && Stream.of(own, key, List.of(test.own))
                                .flatMap(List::stream)
                                .noneMatch(Facts::canFail))
                .map(test -> withNext(test, own, key, time.get(), choice.places));
    }

    /** {@code own function other}, where the first reads the side that has the times. */
    private record Comparison(Expression own, Function function, Expression other) {}

    private Optional<Comparison> comparison(Expression conjunct) {
        if (!(conjunct instanceof Expression.Call test) || test.arguments().size() != 2) {
            return Optional.empty();
        }
        if (isOfTimed(test.argument(0)) && isOfOther(test.argument(1))) {
            return Optional.of(new Comparison(test.argument(0), test.function(), test.argument(1)));
        }
        Function mirrored = switch (test.function()) {
            case LESS -> Function.GREATER;
            case LESS_OR_EQUAL -> Function.GREATER_OR_EQUAL;
            case GREATER -> Function.LESS;
            case GREATER_OR_EQUAL -> Function.LESS_OR_EQUAL;
            default -> test.function();
        };
        return isOfTimed(test.argument(1)) && isOfOther(test.argument(0))
                ? Optional.of(new Comparison(test.argument(1), mirrored, test.argument(0)))
                : Optional.empty();
    }

    /** Whether the order starts at the other side's value, and leads away from it. */
    private static boolean leadsUpTo(Comparison test, SortKey time, long places) {
        boolean isOfTheTime = keepsOrder(test.own, time.value())
                || (places == 1 && isCastOf(test.own, time.value()) && Facts.equalMeansSame(time.value()));
        return (time.descending() ? BELOW : ABOVE).contains(test.function)
                && isOfTheTime
                && Spans.scaleOf(test.own.type().kind()).isPresent();
    }

    /** As in "but no older than a week". If a partner passes it, so do all that come before it in the order. */
    private static boolean limitsAge(Comparison test, SortKey time) {
        return (time.descending() ? ABOVE : BELOW).contains(test.function) && keepsOrder(test.own, time.value());
    }

    /** A cast in a time zone may not, where the clocks go back. */
    private static boolean keepsOrder(Expression value, Expression time) {
        return value.equals(time)
                || (isCastOf(value, time)
                        && EnumSet.of(Type.Kind.DATE, Type.Kind.TIMESTAMP)
                                .containsAll(
                                        List.of(value.type().kind(), time.type().kind())));
    }

    private static boolean isCastOf(Expression value, Expression time) {
        return value instanceof Expression.Call cast
                && cast.function() == Function.CAST
                && cast.argument(0).equals(time);
    }

    private Relation withNext(Comparison test, List<Expression> own, List<Expression> key, SortKey time, long places) {
        var frame = new Frame(Frame.Unit.GROUPS, Frame.Bound.at(places), Frame.Bound.at(places), Zone.UTC.name());
        Type type = test.own.type().unconstrained();
        var window = new Relation.Window(
                Relations.filter(timed, Relations.shift(own, -start)),
                Relations.shift(key, -start),
                List.of(new SortKey(Expressions.shift(time.value(), -start), !time.descending(), false)),
                List.of(new WindowCall(WindowCall.Kind.MIN, Expressions.shift(test.own, -start), frame, null, type)));
        int added = start + Relations.width(timed);
        UnaryOperator<Expression> moved =
                value -> Expressions.remap(value, column -> column < added ? column : column + 1);
        var next = new Expression.Column(added, type);
        Expression isLatest = test(
                Function.OR,
                test(Function.IS_NULL, next),
                switch (test.function) {
                    case LESS -> test(Function.GREATER_OR_EQUAL, next, moved.apply(test.other));
                    case LESS_OR_EQUAL -> test(Function.GREATER, next, moved.apply(test.other));
                    case GREATER -> test(Function.LESS_OR_EQUAL, next, moved.apply(test.other));
                    default -> test(Function.LESS, next, moved.apply(test.other));
                });
        return new Relation.Project(
                new Relation.Join(
                        join.kind(),
                        timedIsLeft ? window : withoutProduct(join.left()),
                        timedIsLeft ? withoutProduct(join.right()) : window,
                        Expressions.and(List.of(moved.apply(join.condition()), isLatest))),
                Relations.columns(join).stream().map(moved).toList());
    }

    /**
     * A subquery is asked for the distinct values of the outer rows. In {@code JOIN rates ON ... AND day = (SELECT max(day) ...)} those
     * rows are all pairs, though the values are of one side, for which a semi join gives the same.
     */
    private static Relation withoutProduct(Relation asked) {
        if (!(asked instanceof Relation.Aggregate values) || !values.calls().isEmpty()) {
            return asked;
        }
        var conditions = new ArrayList<Expression>();
        Relation rows = values.input();
        for (; rows instanceof Relation.Filter filter; rows = filter.input()) {
            conditions.add(filter.condition());
        }
        if (!(rows instanceof Relation.Join pairs)
                || pairs.kind() != JoinKind.INNER
                || Relations.canFail(values.input())
                || values.keys().stream()
                        .anyMatch(key -> Expressions.columns(key).length() > Relations.width(pairs.left()))) {
            return asked;
        }
        conditions.add(pairs.condition());
        return over(values, new Relation.Join(JoinKind.SEMI, pairs.left(), pairs.right(), Expressions.and(conditions)));
    }

    private static Expression test(Function function, Expression... arguments) {
        return new Expression.Call(function, List.of(arguments), Type.BOOLEAN);
    }

    private boolean isOfTimed(Expression value) {
        return !isOfOther(value) && Expressions.columns(value).stream().allMatch(this::isTimed);
    }

    /** A constant is too. */
    private boolean isOfOther(Expression value) {
        return Expressions.columns(value).stream().noneMatch(this::isTimed);
    }

    private boolean isTimed(int column) {
        return column >= start && column < start + Relations.width(timed);
    }
}
