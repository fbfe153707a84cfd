package dev.shunt.planner.clock;

import dev.shunt.algebra.ClockTables;
import dev.shunt.algebra.JoinKind;
import dev.shunt.algebra.Relation;
import dev.shunt.expression.Clock;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expressions;
import dev.shunt.sql.decorrelate.Relations;
import dev.shunt.value.Lists;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/** Rewrites a query to take the time from joins with the clock. */
final class ClockJoins {
    /** While a join's left side grows, the columns of its right are numbered from here. */
    private static final int RIGHT = 1 << 16;

    private final boolean eachSecond;
    private final Optional<Instant> floor;

    /**
     * @param eachSecond whether to join even what changes every second, and so rewrites the stores that hold it
     * @param floor for {@link Horizons}
     */
    ClockJoins(boolean eachSecond, Optional<Instant> floor) {
        this.floor = floor;
        this.eachSecond = eachSecond;
    }

    Relation rewrite(Relation written) {
        if (eachSecond && written instanceof Relation.Values values && ClockTables.isNeededBy(values)) {
            return Relations.unionAll(values.rows().stream()
                    .map(row -> overColumns(new Relation.Project(Relations.ONE_EMPTY_ROW, row)))
                    .toList());
        }
        List<Relation> inputs = written.inputs().stream().map(this::rewrite).toList();
        Relation relation = written.with(inputs, UnaryOperator.identity());
        if (inputs.isEmpty() || relation.expressions().stream().noneMatch(Clock::isIn)) {
            return relation;
        }
        return switch (relation) {
            case Relation.Filter filter -> filter(filter.input(), Expressions.conjuncts(filter.condition()));
            case Relation.Join join
            when join.kind() == JoinKind.INNER ->
                filter(
                        new Relation.Join(JoinKind.INNER, join.left(), join.right(), Expression.TRUE),
                        Expressions.conjuncts(join.condition()));
            case Relation.Join join -> outerJoin(join);
            case Relation.Project _, Relation.Aggregate _ -> overColumns(relation);
            case Relation.Rank _, Relation.Window _, Relation.Expand _, Relation.Sort _ ->
                withoutAdded(overColumns(relation), inputs.getFirst());
            case Relation.Scan _, Relation.Values _, Relation.SetOperation _ -> relation;
        };
    }

    /** The other conditions come first, as they may be all that keeps the input from being a product. */
    private Relation filter(Relation input, List<Expression> conditions) {
        Map<Boolean, List<Expression>> timed = conditions.stream().collect(Collectors.partitioningBy(Clock::isIn));
        List<Expression> horizons = timed.get(true).stream()
                .flatMap(condition -> floor.flatMap(time -> Horizons.of(condition, time)).stream())
                .toList();
        var filter = new Relation.Filter(
                Relations.filter(input, Lists.concatenate(timed.get(false), horizons)),
                Expressions.and(timed.get(true)));
        return timed.get(true).isEmpty() ? filter.input() : withoutAdded(overColumns(filter), input);
    }

    private Relation outerJoin(Relation.Join join) {
        int width = Relations.width(join.left());
        Map<Boolean, List<Expression>> ofRight = Expressions.conjuncts(join.condition()).stream()
                .collect(Collectors.partitioningBy(condition -> join.kind() != JoinKind.FULL
                        && Expressions.columns(condition).nextSetBit(0) >= width));
        Relation right = filter(join.right(), Relations.shift(ofRight.get(true), -width));
        var left = new ClockColumns(join.left(), eachSecond);
        Expression condition = left.replace(Expressions.remap(
                Expressions.and(ofRight.get(false)), index -> index < width ? index : index - width + RIGHT));
        int wider = Relations.width(left.relation());
        return withoutAdded(
                new Relation.Join(
                        join.kind(),
                        left.relation(),
                        right,
                        Expressions.remap(condition, index -> index < RIGHT ? index : index - RIGHT + wider)),
                join.left());
    }

    private Relation overColumns(Relation relation) {
        var columns = new ClockColumns(relation.inputs().getFirst(), eachSecond);
        Relation replaced = relation.with(relation.inputs(), columns::replace);
        return replaced.with(List.of(columns.relation()), UnaryOperator.identity());
    }

    /** Leaves out the columns by which the first input has become wider than it was. */
    private static Relation withoutAdded(Relation relation, Relation inputBefore) {
        var columns = new ArrayList<>(Relations.columns(relation));
        columns.subList(
                        Relations.width(inputBefore),
                        Relations.width(relation.inputs().getFirst()))
                .clear();
        return new Relation.Project(relation, List.copyOf(columns));
    }
}
