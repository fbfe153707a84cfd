package dev.shunt.planner.normalize;

import dev.shunt.algebra.JoinKind;
import dev.shunt.algebra.Relation;
import dev.shunt.algebra.SetOperator;
import dev.shunt.expression.Clock;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expressions;
import dev.shunt.expression.logic.Facts;
import dev.shunt.planner.form.Terms;
import dev.shunt.sql.decorrelate.Relations;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.function.UnaryOperator;

/**
 * Moves conditions below the operators that would otherwise fail on, or multiply, rows which the conditions leave out.
 * PostgreSQL filters first, and queries are written to rely on that.
 *
 * <p>All other conditions stay where they are, as a filter above a store can be edited without touching it. So do those
 * on the time, which no store should depend on.
 */
final class EarlyFilters {
    private final Map<Relation, Boolean> needGuards = new IdentityHashMap<>();
    private final Map<String, NormalRelation> readable;

    EarlyFilters(Map<String, NormalRelation> readable) {
        this.readable = readable;
    }

    Relation applyTo(Relation written) {
        if (!needsGuard(written)) {
            return written;
        }
        Relation relation =
                written.with(written.inputs().stream().map(this::applyTo).toList(), UnaryOperator.identity());
        var staying = new ArrayList<Expression>();
        if (relation instanceof Relation.Filter filter) {
            Relation input = filter.input();
            for (Expression conjunct : Expressions.conjuncts(filter.condition())) {
                Optional<Relation> lowered = isMovable(conjunct, filter) ? lower(input, conjunct) : Optional.empty();
                input = lowered.orElse(input);
                if (lowered.isEmpty()) {
                    staying.add(conjunct);
                }
            }
            return Relations.filter(input, staying);
        }
        if (relation instanceof Relation.Join join && join.kind() != JoinKind.FULL) {
            Relation.Join current = join;
            for (Expression conjunct : Expressions.conjuncts(join.condition())) {
                Optional<Relation> lowered = isMovable(conjunct, join) ? lowerOwn(current, conjunct) : Optional.empty();
                current = (Relation.Join) lowered.orElse(current);
                if (lowered.isEmpty()) {
                    staying.add(conjunct);
                }
            }
            return new Relation.Join(join.kind(), current.left(), current.right(), Expressions.and(staying));
        }
        return relation;
    }

    private boolean isMovable(Expression condition, Relation operator) {
        return !Expressions.columns(condition).isEmpty() && !usesTime(condition, operator);
    }

    /** For one of the operator's expressions, counting the formulas that its columns stand for. */
    private boolean usesTime(Expression expression, Relation operator) {
        return Clock.isIn(expression)
                || Expressions.columns(expression).stream().anyMatch(column -> inputShowsTime(operator, column));
    }

    private boolean inputShowsTime(Relation operator, int column) {
        Relation first = operator.inputs().getFirst();
        int width = Relations.width(first);
        return column < width
                ? showsTime(first, column)
                : operator instanceof Relation.Join join && showsTime(join.right(), column - width);
    }

    private boolean showsTime(Relation relation, int column) {
        return switch (relation) {
            case Relation.Scan scan ->
                Terms.usesClock(readable.get(scan.name()).columns().get(column));
            case Relation.Values values -> values.rows().stream().anyMatch(row -> Clock.isIn(row.get(column)));
            case Relation.Project project -> usesTime(project.columns().get(column), project);
            case Relation.Aggregate groups ->
                column < groups.keys().size() && usesTime(groups.keys().get(column), groups);
            case Relation.SetOperation set -> showsTime(set.left(), column) || showsTime(set.right(), column);
            case Relation.Filter _, Relation.Join _, Relation.Sort _ -> inputShowsTime(relation, column);
            case Relation.Rank _, Relation.Window _, Relation.Expand _ -> inputShowsTime(relation, column);
        };
    }

    /** The relation's rows that pass the condition. Empty if no operator in it would gain by seeing fewer. */
    private Optional<Relation> lower(Relation relation, Expression condition) {
        if (!needsGuard(relation)) {
            return Optional.empty();
        }
        return switch (relation) {
            case Relation.Scan _, Relation.Values _ -> Optional.empty();
            case Relation.Filter filter -> lower(filter.input(), condition).map(input -> over(filter, input));
            case Relation.Project project ->
                lower(project.input(), Expressions.substitute(condition, project.columns()))
                        .map(input -> over(project, input));
            case Relation.Sort sort ->
                sort.offset() == 0 && sort.limit().isEmpty()
                        ? lower(sort.input(), condition).map(input -> over(sort, input))
                        : Optional.empty();
            case Relation.Join join ->
                join.kind() == JoinKind.INNER ? lowerOwn(join, condition) : intoLeftSide(join, condition);
            case Relation.Expand expand ->
                readsOnly(condition, column -> column < Relations.width(expand.input()))
                        ? Optional.of(over(expand, place(expand.input(), condition)))
                        : Optional.empty();
            case Relation.Aggregate groups ->
                !groups.keys().isEmpty()
                                && readsOnly(
                                        condition,
                                        column -> column < groups.keys().size())
                        ? intoPartitions(
                                groups, groups.keys(), Expressions.substitute(condition, groups.keys()), condition)
                        : Optional.empty();
            case Relation.Rank rank -> intoWindow(rank, rank.partition(), condition);
            case Relation.Window window -> intoWindow(window, window.partition(), condition);
            case Relation.SetOperation set -> intoBranches(set, condition);
        };
    }

    /** A condition of the join itself, which for an outer join can filter only the right side. */
    private Optional<Relation> lowerOwn(Relation.Join join, Expression condition) {
        int width = Relations.width(join.left());
        if (readsOnly(condition, column -> column >= width)) {
            return acrossJoin(join.right(), Expressions.shift(condition, -width))
                    .map(right -> over(join, join.left(), right));
        }
        return join.kind() == JoinKind.INNER && readsOnly(condition, column -> column < width)
                ? acrossJoin(join.left(), condition).map(left -> over(join, left, join.right()))
                : Optional.empty();
    }

    private Optional<Relation> intoLeftSide(Relation.Join join, Expression condition) {
        if (join.kind() == JoinKind.FULL || !readsOnly(condition, column -> column < Relations.width(join.left()))) {
            return Optional.empty();
        }
        Optional<Relation> left = Relations.canFailOver(join.left(), condition)
                ? acrossJoin(join.left(), condition)
                : Optional.of(place(join.left(), condition));
        return left.map(filtered -> over(join, filtered, join.right()));
    }

    /** One that can fail would meet rows that the join discards. It moves only if it may be all that averts a product. */
    private Optional<Relation> acrossJoin(Relation side, Expression condition) {
        return Relations.equatesColumns(condition) || !Relations.canFailOver(side, condition)
                ? lower(side, condition)
                : Optional.empty();
    }

    private Optional<Relation> intoWindow(Relation window, List<Expression> partition, Expression condition) {
        List<Expression> columns = Relations.columns(window);
        return readsOnly(condition, column -> partition.contains(columns.get(column)))
                ? intoPartitions(window, columns, condition, condition)
                : Optional.empty();
    }

    /** Leaving out whole groups changes no other. A condition that can tell 1.0 from 1.00 might split one. */
    private Optional<Relation> intoPartitions(
            Relation operator, List<Expression> columns, Expression below, Expression above) {
        Relation input = operator.inputs().getFirst();
        return readsOnly(above, column -> Facts.equalMeansSame(columns.get(column)))
                        && !Relations.canFailOver(input, below)
                ? Optional.of(over(operator, place(input, below)))
                : Optional.empty();
    }

    private Optional<Relation> intoBranches(Relation.SetOperation set, Expression condition) {
        List<Expression> columns = Relations.columns(set);
        boolean keepsEveryRow = set.operator() == SetOperator.UNION && set.all();
        return (keepsEveryRow || readsOnly(condition, column -> Facts.equalMeansSame(columns.get(column))))
                        && set.inputs().stream().noneMatch(branch -> Relations.canFailOver(branch, condition))
                ? Optional.of(over(set, place(set.left(), condition), place(set.right(), condition)))
                : Optional.empty();
    }

    private Relation place(Relation relation, Expression condition) {
        return lower(relation, condition).orElseGet(() -> new Relation.Filter(relation, condition));
    }

    private boolean needsGuard(Relation relation) {
        Boolean needs = needGuards.get(relation);
        if (needs == null) {
            needs = relation instanceof Relation.Expand
                    || relation.expressions().stream().anyMatch(Facts::canFail)
                    || relation.inputs().stream().anyMatch(this::needsGuard);
            needGuards.put(relation, needs);
        }
        return needs;
    }

    private static boolean readsOnly(Expression expression, IntPredicate columns) {
        return Expressions.columns(expression).stream().allMatch(columns);
    }

    private static Relation over(Relation operator, Relation... inputs) {
        return operator.with(List.of(inputs), UnaryOperator.identity());
    }
}
