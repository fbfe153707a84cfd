package dev.shunt.planner.clock;

import dev.shunt.algebra.JoinKind;
import dev.shunt.algebra.Relation;
import dev.shunt.expression.Clock;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expressions;
import dev.shunt.sql.decorrelate.Relations;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Optional;
import java.util.function.UnaryOperator;

/** Moves conditions on the time to the side of a join that they read. Above it, {@link ClockJoins} would go through all its pairs. */
final class TimeFilters {
    private TimeFilters() {}

    /** One that can fail stays, as the join may drop the rows for which it does. */
    static Relation lowered(Relation written) {
        Relation relation =
                written.with(written.inputs().stream().map(TimeFilters::lowered).toList(), UnaryOperator.identity());
        if (!(relation instanceof Relation.Filter(Relation input, Expression condition)) || !Clock.isIn(condition)) {
            return relation;
        }
        Relation rows = input;
        var staying = new ArrayList<Expression>();
        for (Expression conjunct : Expressions.conjuncts(condition)) {
            Optional<Relation> moved = Clock.isIn(conjunct) && !Relations.canFailOver(input, conjunct)
                    ? belowJoin(rows, conjunct)
                    : Optional.empty();
            rows = moved.orElse(rows);
            if (moved.isEmpty()) {
                staying.add(conjunct);
            }
        }
        return Relations.filter(rows, staying);
    }

    private static Optional<Relation> belowJoin(Relation relation, Expression condition) {
        return switch (relation) {
            case Relation.Filter filter ->
                belowJoin(filter.input(), condition).map(rows -> new Relation.Filter(rows, filter.condition()));
            case Relation.Project project ->
                belowJoin(project.input(), Expressions.substitute(condition, project.columns()))
                        .map(rows -> new Relation.Project(rows, project.columns()));
            case Relation.Join join when join.kind() != JoinKind.FULL -> intoSide(join, condition);
            case Relation _ -> Optional.empty();
        };
    }

    private static Optional<Relation> intoSide(Relation.Join join, Expression condition) {
        BitSet read = Expressions.columns(condition);
        int width = Relations.width(join.left());
        if (read.length() <= width) {
            return Optional.of(
                    new Relation.Join(join.kind(), filtered(join.left(), condition), join.right(), join.condition()));
        }
        if (join.kind() == JoinKind.INNER && read.nextSetBit(0) >= width) {
            Relation right = filtered(join.right(), Expressions.shift(condition, -width));
            return Optional.of(new Relation.Join(join.kind(), join.left(), right, join.condition()));
        }
        return Optional.empty();
    }

    private static Relation filtered(Relation side, Expression condition) {
        return belowJoin(side, condition).orElseGet(() -> new Relation.Filter(side, condition));
    }
}
