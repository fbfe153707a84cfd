package dev.shunt.sql.decorrelate;

import dev.shunt.algebra.Relation;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expressions;
import java.util.List;

/**
 * A subquery in the form {@code SELECT columns FROM rows WHERE conditions}, in which {@code rows} has no outer
 * references. It can be computed once and joined on the conditions.
 */
record Lifted(Relation rows, List<Expression> columns, List<Expression> conditions) {
    static Lifted of(Relation uncorrelated) {
        return new Lifted(uncorrelated, Relations.columns(uncorrelated), List.of());
    }

    /** Restates an expression over the subquery's columns. */
    Expression overRows(Expression expression) {
        return Expressions.substitute(expression, columns);
    }

    Lifted select(List<Expression> projection) {
        return new Lifted(rows, projection.stream().map(this::overRows).toList(), conditions);
    }

    /** The conditions, for a join that has {@code rows} to the right of this many columns. */
    Expression conditionAfter(int leftWidth) {
        return Expressions.shift(Expressions.and(conditions), leftWidth);
    }
}
