package dev.shunt.sql.decorrelate;

import static dev.shunt.sql.decorrelate.LateralInputs.over;

import dev.shunt.algebra.JoinKind;
import dev.shunt.algebra.Relation;
import dev.shunt.expression.Clock;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expressions;
import dev.shunt.expression.Function;
import dev.shunt.value.Type;
import java.util.BitSet;
import java.util.List;

/**
 * Repeats a WHERE's conditions on the time below the joins whose keys can fail. The planner moves the other conditions, but
 * could not take one of these back if it made a store need the time.
 */
final class TimeGuards {
    private TimeGuards() {}

    /** Has at least the rows that pass the conditions, which must still be applied. */
    static Relation addedTo(Relation from, List<Expression> conditions) {
        if (conditions.stream().noneMatch(Clock::isIn)) {
            return from;
        }
        boolean keysFail = conditions.stream()
                .anyMatch(each ->
                        !Clock.isIn(each) && Relations.equatesColumns(each) && Relations.canFailOver(from, each));
        Relation result = from;
        for (Expression condition : conditions) {
            if (Clock.isIn(condition) && !Expressions.columns(condition).isEmpty()) {
                result = below(result, condition, keysFail, false);
            }
        }
        return result;
    }

    /** The rows are {@code guarded} if they lie below a join that can fail. */
    private static Relation below(Relation relation, Expression condition, boolean keysFail, boolean guarded) {
        BitSet read = Expressions.columns(condition);
        if (relation instanceof Relation.Join join
                && join.kind() != JoinKind.FULL
                && !LateralInputs.isMark(LateralInputs.withoutChecks(join.left()))) {
            boolean guards = guarded
                    || keysFail
                    || (join.kind().keepsRightColumns() && Relations.canFailOver(join, join.condition()));
            int width = Relations.width(join.left());
            if (read.length() <= width) {
                return over(join, below(join.left(), condition, keysFail, guards), join.right());
            }
            if (join.kind() == JoinKind.INNER && read.nextSetBit(0) >= width) {
                return over(
                        join, join.left(), below(join.right(), Expressions.shift(condition, -width), keysFail, guards));
            }
        } else if (relation instanceof Relation.Project project
                && read.stream().allMatch(column -> project.columns().get(column) instanceof Expression.Column)) {
            Expression restated = Expressions.substitute(condition, project.columns());
            return over(project, below(project.input(), restated, keysFail, guarded));
        } else if (relation instanceof Relation.Filter filter) {
            return over(filter, below(filter.input(), condition, keysFail, guarded));
        }
        return guarded ? new Relation.Filter(relation, unlessFalse(condition, relation)) : relation;
    }

    /** Keeps the rows on which the condition fails too. A join may drop them, and else they fail where it is written. */
    static Expression unlessFalse(Expression condition, Relation input) {
        if (!Relations.canFailOver(input, condition)) {
            return condition;
        }
        Expression succeeds =
                TypedCalls.isNull(new Expression.Call(Function.FAILURE_OF, List.of(condition), Type.TEXT));
        return TypedCalls.test(Function.CASE, succeeds, condition, Expression.TRUE);
    }
}
