package dev.shunt.query.operator;

import dev.shunt.expression.Evaluator;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expressions;
import dev.shunt.value.SqlException;

/**
 * A WHERE or ON clause. PostgreSQL tries the conjuncts in an order of its choosing and stops at the first that is not
 * true. So that no order could do better, a conjunct's failure counts only if no other rejects the row.
 */
final class Condition {
    private final Evaluator[] conjuncts;

    Condition(Expression condition) {
        conjuncts =
                Expressions.conjuncts(condition).stream().map(Evaluator::strict).toArray(Evaluator[]::new);
    }

    boolean test(Object[] row) {
        SqlException failure = null;
        for (Evaluator conjunct : conjuncts) {
            try {
                if (!conjunct.test(row)) {
                    return false;
                }
            } catch (SqlException e) {
                failure = failure == null ? e : failure;
            }
        }
        if (failure != null) {
            throw failure;
        }
        return true;
    }
}
