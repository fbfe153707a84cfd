package dev.shunt.sql.decorrelate;

import static dev.shunt.sql.decorrelate.Relations.shift;
import static dev.shunt.value.Lists.concatenate;

import dev.shunt.algebra.JoinKind;
import dev.shunt.algebra.Relation;
import dev.shunt.expression.Clock;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expressions;
import dev.shunt.expression.logic.Facts;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * A FROM, taken apart into the join of a LATERAL subquery whose key can fail, and the steps that follow it. Every expression is
 * over that join's columns and then those of each table, of which there are {@code width} in all.
 *
 * @param columns those of the FROM
 */
record LateralChain(Relation.Join lateral, List<Step> steps, List<Expression> columns, int width) {
    /** Through formulas, an expression could grow with each level of a query. */
    private static final int MOST_LEAVES = 200;

    sealed interface Step {}

    record Condition(Expression test) implements Step {}

    /** An inner join's own condition is a step apart. */
    record Table(JoinKind kind, Relation rows, int start, Expression on) implements Step {
        BitSet range() {
            var range = new BitSet();
            range.set(start, start + Relations.width(rows));
            return range;
        }
    }

    /** For the last such subquery. Empty if there is none, or if more than joins, conditions and formulas follow it. */
    static Optional<LateralChain> of(Relation from) {
        return switch (from) {
            case Relation.Project project -> of(project.input()).flatMap(chain -> chain.select(project.columns()));
            case Relation.Filter filter -> of(filter.input()).map(chain -> chain.where(filter.condition()));
            case Relation.Join join when join.kind() == JoinKind.INNER || join.kind() == JoinKind.LEFT -> of(join);
            case Relation.Join join
            when join.kind() == JoinKind.SEMI -> of(join.left()).map(chain -> chain.join(join, true));
            case Relation _ -> Optional.empty();
        };
    }

    private static Optional<LateralChain> of(Relation.Join join) {
        boolean isLateral = LateralInputs.isMark(LateralInputs.withoutChecks(join.left()));
        if (isLateral && (LateralInputs.isChecked(join.left()) || hasFailingKey(join.right()))) {
            return Optional.of(new LateralChain(join, List.of(), Relations.columns(join), Relations.width(join)));
        }
        Optional<LateralChain> onLeft = of(join.left()).map(chain -> chain.join(join, true));
        return onLeft.isPresent() || isLateral || join.kind() != JoinKind.INNER
                ? onLeft
                : of(join.right()).map(chain -> chain.join(join, false));
    }

    /** Whether it checks the key of some LATERAL subquery, or computes one that can fail from the values on its left. */
    static boolean hasFailingKey(Relation relation) {
        return Relations.operators(relation).stream()
                .anyMatch(operator -> LateralInputs.isChecked(operator)
                        || ((isDomain(operator) || (operator instanceof Relation.Join join && isDomain(join.left())))
                                && operator.expressions().stream().anyMatch(Facts::canFail)));
    }

    /** What the subquery computes from a row on its left alone, as far as it is in a key. They are over that row. */
    List<Expression> keys() {
        Relation mark = LateralInputs.withoutChecks(lateral.left());
        var keys = new ArrayList<Expression>();
        LateralInputs.checksOf(lateral.left())
                .forEach(check -> partsOver(mark, check).forEach(keys::add));
        for (Relation operator : Relations.operators(lateral.right())) {
            keys.addAll(valuesOf(operator, mark));
            if (operator instanceof Relation.Join join
                    && !valuesOf(join.left(), mark).isEmpty()) {
                partsOver(join.left(), join.condition())
                        .forEach(part -> keys.add(Expressions.substitute(part, valuesOf(join.left(), mark))));
            }
        }
        return keys.stream()
                .filter(key ->
                        !Clock.isIn(key) && Relations.leaves(key).noneMatch(Expression.Parameter.class::isInstance))
                .distinct()
                .toList();
    }

    /** The columns of a domain, over the left side's rows. None if it is no domain of these. */
    private static List<Expression> valuesOf(Relation domain, Relation mark) {
        if (!(domain instanceof Relation.Aggregate(Relation input, List<Expression> values, var calls))
                || !calls.isEmpty()) {
            return List.of();
        }
        if (input instanceof Relation.Project project && project.input().equals(mark)) {
            return values.stream()
                    .map(value -> Expressions.substitute(value, project.columns()))
                    .toList();
        }
        return input.equals(mark) ? values : List.of();
    }

    /** The largest parts of a join's condition that read only its left side. */
    private static Stream<Expression> partsOver(Relation left, Expression condition) {
        BitSet read = Expressions.columns(condition);
        if (read.length() <= Relations.width(left)) {
            return read.isEmpty() ? Stream.empty() : Stream.of(condition);
        }
        return condition instanceof Expression.Call call
                ? call.arguments().stream().flatMap(argument -> partsOver(left, argument))
                : Stream.empty();
    }

    private static boolean isDomain(Relation relation) {
        return relation instanceof Relation.Aggregate(Relation input, var _, var _)
                && LateralInputs.isMark(input instanceof Relation.Project project ? project.input() : input);
    }

    private Optional<LateralChain> select(List<Expression> formulas) {
        List<Expression> selected = formulas.stream()
                .map(formula -> Expressions.substitute(formula, columns))
                .toList();
        return selected.stream().allMatch(each -> Relations.leaves(each).count() <= MOST_LEAVES)
                ? Optional.of(new LateralChain(lateral, steps, selected, width))
                : Optional.empty();
    }

    private LateralChain where(Expression condition) {
        List<Step> added = Expressions.conjuncts(Expressions.substitute(condition, columns)).stream()
                .<Step>map(Condition::new)
                .toList();
        return new LateralChain(lateral, concatenate(steps, added), columns, width);
    }

    private LateralChain join(Relation.Join join, boolean isOnLeft) {
        Relation other = isOnLeft ? join.right() : join.left();
        List<Expression> added = shift(Relations.columns(other), width);
        List<Expression> all = isOnLeft ? concatenate(columns, added) : concatenate(added, columns);
        boolean inner = join.kind() == JoinKind.INNER;
        var table = new Table(
                join.kind(), other, width, inner ? Expression.TRUE : Expressions.substitute(join.condition(), all));
        var joined = new LateralChain(
                lateral,
                concatenate(steps, List.of(table)),
                join.kind().keepsRightColumns() ? all : columns,
                width + added.size());
        return inner ? joined.where(join.condition()) : joined;
    }
}
