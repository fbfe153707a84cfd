package dev.shunt.sql.decorrelate;

import dev.shunt.algebra.JoinKind;
import dev.shunt.algebra.Relation;
import dev.shunt.expression.Clock;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expressions;
import dev.shunt.value.Lists;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;

/**
 * A LATERAL subquery may be computed for all the values on its left, which are then read twice. It is bound before the WHERE
 * is, so it would fail on, or work through, rows that the WHERE leaves out. This adds the conditions to both readings.
 */
@SuppressWarnings("ReferenceEquality") // An equal relation elsewhere in the query has other readers.
public final class LateralInputs {
    private LateralInputs() {}

    /** The same rows, as an object by which a LATERAL join's left side is known again. Nothing else is filtered by TRUE. */
    public static Relation marked(Relation left) {
        return new Relation.Filter(left, Expression.TRUE);
    }

    /** The same rows of a left side, which look their keys up on the way. A mark on the right tells that join from any other. */
    static Relation checked(Relation left, Relation keys, Expression condition) {
        var join = new Relation.Join(JoinKind.LEFT, left, marked(keys), condition);
        return new Relation.Project(join, Relations.columns(left));
    }

    static boolean isChecked(Relation left) {
        return withoutChecks(left) != left && isMark(withoutChecks(left));
    }

    static Relation withoutChecks(Relation left) {
        return left instanceof Relation.Project(Relation.Join join, List<Expression> _) && isMark(join.right())
                ? withoutChecks(join.left())
                : left;
    }

    /** The conditions of a left side's checks. */
    static List<Expression> checksOf(Relation left) {
        return left instanceof Relation.Project(Relation.Join join, List<Expression> _) && isMark(join.right())
                ? Lists.concatenate(checksOf(join.left()), List.of(join.condition()))
                : List.of();
    }

    /** Other rows with the checks of a left side, whose conditions are restated for them. */
    static Relation withChecksOf(Relation left, Relation rows, UnaryOperator<Expression> restate) {
        return left instanceof Relation.Project(Relation.Join join, List<Expression> _) && isMark(join.right())
                ? checked(
                        withChecksOf(join.left(), rows, restate),
                        join.right().inputs().getFirst(),
                        restate.apply(join.condition()))
                : rows;
    }

    /** Has at least the rows that pass the conditions, which must still be applied. */
    public static Relation narrowed(Relation from, List<Expression> conditions) {
        if (!canBeNarrowed(from)) {
            return from;
        }
        Relation result = from;
        for (Expression condition : conditions) {
            result = narrowed(result, condition);
        }
        return result;
    }

    private static Relation narrowed(Relation relation, Expression condition) {
        if (relation instanceof Relation.Project project) {
            // Through a formula, a condition could grow with each level of a query.
            boolean isPlain = Expressions.columns(condition).stream()
                    .allMatch(column -> project.columns().get(column) instanceof Expression.Column);
            return isPlain
                    ? over(project, narrowed(project.input(), Expressions.substitute(condition, project.columns())))
                    : project;
        }
        if (relation instanceof Relation.Filter filter) {
            return over(filter, narrowed(filter.input(), condition));
        }
        if (relation instanceof Relation.Expand expand && readsOnly(condition, expand.input())) {
            Relation input = narrowed(expand.input(), condition);
            // The planner moves the other conditions. It cannot take one back if that makes a store need the time.
            boolean guards = Clock.isIn(condition) && canFail(expand);
            return over(expand, guards ? new Relation.Filter(input, condition) : input);
        }
        return relation instanceof Relation.Join join && join.kind() != JoinKind.FULL
                ? narrowed(join, condition)
                : relation;
    }

    private static Relation narrowed(Relation.Join join, Expression condition) {
        int width = Relations.width(join.left());
        if (!readsOnly(condition, join.left())) {
            return join.kind() == JoinKind.INNER
                            && Expressions.columns(condition).nextSetBit(0) >= width
                    ? over(join, join.left(), narrowed(join.right(), Expressions.shift(condition, -width)))
                    : join;
        }
        Relation mark = withoutChecks(join.left());
        if (!isMark(mark)) {
            return over(join, narrowed(join.left(), condition), join.right());
        }
        Relation input = mark.inputs().getFirst();
        Relation below = narrowed(input, condition);
        boolean comesFirst = mayComeFirst(condition, input);
        if (comesFirst || (Relations.canFail(join.right()) && !Clock.isIn(condition))) {
            Relation left = marked(
                    new Relation.Filter(below, comesFirst ? condition : TimeGuards.unlessFalse(condition, input)));
            Relation right = replaced(join.right(), mark, left);
            // A mark on the right is that of a left join which stands for an inner one. No key sinks through it later.
            if (right != join.right() || isMark(right)) {
                return over(join, replaced(join.left(), mark, left), right);
            }
        }
        return replaced(join, mark, over(mark, below));
    }

    /** One that can fail must do so behind the join, unless it may be all that averts a product. */
    private static boolean mayComeFirst(Expression condition, Relation input) {
        return Relations.equatesColumns(condition) || !Relations.canFailOver(input, condition);
    }

    static Relation replaced(Relation within, Relation old, Relation replacement) {
        Map<Relation, Relation> done = new IdentityHashMap<>();
        done.put(old, replacement);
        return old == replacement ? within : replaced(within, done);
    }

    private static Relation replaced(Relation relation, Map<Relation, Relation> done) {
        Relation result = done.get(relation);
        if (result == null) {
            result = over(
                    relation,
                    relation.inputs().stream()
                            .map(input -> replaced(input, done))
                            .toArray(Relation[]::new));
            done.put(relation, result);
        }
        return result;
    }

    private static boolean canFail(Relation.Expand expand) {
        return Relations.canFailOver(expand.input(), expand.count());
    }

    static boolean isMark(Relation relation) {
        return relation instanceof Relation.Filter filter && filter.condition().equals(Expression.TRUE);
    }

    static boolean isIn(Relation from) {
        return Relations.operators(from).stream().anyMatch(LateralInputs::isMark);
    }

    private static boolean canBeNarrowed(Relation relation) {
        return isMark(relation)
                || (relation instanceof Relation.Expand expand && canFail(expand))
                || (!(relation instanceof Relation.Aggregate)
                        && relation.inputs().stream().anyMatch(LateralInputs::canBeNarrowed));
    }

    private static boolean readsOnly(Expression condition, Relation leading) {
        return Expressions.columns(condition).length() <= Relations.width(leading);
    }

    /** The operator itself, if its inputs are the same objects. */
    static Relation over(Relation operator, Relation... inputs) {
        for (int i = 0; i < inputs.length; i++) {
            if (inputs[i] != operator.inputs().get(i)) {
                return operator.with(List.of(inputs), UnaryOperator.identity());
            }
        }
        return operator;
    }
}
