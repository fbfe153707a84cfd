package dev.shunt.sql.bind;

import dev.shunt.algebra.JoinKind;
import dev.shunt.algebra.Relation;
import dev.shunt.expression.Calls;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expression.Constant;
import dev.shunt.expression.Expression.Parameter;
import dev.shunt.expression.Expressions;
import dev.shunt.expression.Function;
import dev.shunt.sql.decorrelate.Relations;
import dev.shunt.value.Lists;
import dev.shunt.value.Type;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * A function of the left row needs no join: the row is repeated for each of its values. As a lateral subquery, it would be
 * joined back by its arguments, and so a text would be stored once for each of its words.
 *
 * @param references those of the right side to the left
 */
record LateralFunction(Relation left, Map<Parameter, Expression> references) {
    /** Each left row with its rows of the right side. Empty unless that is a function, perhaps joined with rows that are the same for all. */
    Optional<Relation> crossJoin(Relation right) {
        if (!(right instanceof Relation.Join join)) {
            return expanded(right, true);
        }
        if (join.kind() != JoinKind.FULL && !varies(join.right())) {
            return crossJoin(join.left())
                    .map(rows -> new Relation.Join(join.kind(), rows, join.right(), afterLeft(join.condition())));
        }
        return join.kind() == JoinKind.INNER && !varies(join.left())
                ? crossJoin(join.right()).map(rows -> withLeftOf(join, rows))
                : Optional.empty();
    }

    /** A left row is kept even if the function has no value for it. Empty unless the right side is a function. */
    Optional<Relation> leftJoin(Relation right) {
        return expanded(right, false);
    }

    /** The rows have the columns of the join's right side, and those of its left are put before them. */
    private Relation withLeftOf(Relation.Join join, Relation rows) {
        List<Expression> columns = Lists.concatenate(
                Relations.shift(Relations.columns(join.left()), Relations.width(rows)),
                Relations.shift(Relations.columns(join.right()), Relations.width(left)));
        return new Relation.Project(
                new Relation.Join(
                        JoinKind.INNER, rows, join.left(), resolved(Expressions.substitute(join.condition(), columns))),
                Lists.concatenate(Relations.columns(left), columns));
    }

    private Optional<Relation> expanded(Relation right, boolean inner) {
        if (!(right
                        instanceof
                        Relation.Project(Relation.Expand(Relation input, Expression given), List<Expression> columns)
                && input.equals(Relations.ONE_EMPTY_ROW))) {
            return Optional.empty();
        }
        Expression count = afterLeft(given);
        var repeated = new Relation.Expand(left, inner ? count : Calls.of(Function.GREATEST, count, Expression.ONE));
        Expression exists = inner ? Expression.TRUE : Calls.of(Function.GREATER, count, new Constant(0L, Type.BIGINT));
        return Optional.of(new Relation.Project(
                repeated,
                Lists.concatenate(
                        Relations.columns(left),
                        columns.stream()
                                .map(column -> Aggregator.when(exists, afterLeft(column)))
                                .toList())));
    }

    private boolean varies(Relation relation) {
        return !Collections.disjoint(Relations.parameters(relation), references.keySet());
    }

    private Expression afterLeft(Expression value) {
        return resolved(Expressions.shift(value, Relations.width(left)));
    }

    private Expression resolved(Expression value) {
        return Expressions.replaceLeaves(
                value, leaf -> leaf instanceof Parameter reference ? references.getOrDefault(reference, leaf) : leaf);
    }
}
