package dev.shunt.algebra.rewrite;

import dev.shunt.algebra.Relation;
import dev.shunt.expression.Expressions;
import java.util.List;

/** Replaces each parameter of a query by its value. */
public final class BindParameters {
    private BindParameters() {}

    public static Relation apply(Relation relation, List<Object> values) {
        return values.isEmpty()
                ? relation
                : relation.rewrite(expression -> Expressions.bindParameters(expression, values));
    }
}
