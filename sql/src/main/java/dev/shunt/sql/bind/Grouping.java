package dev.shunt.sql.bind;

import dev.shunt.expression.Expression;
import dev.shunt.sql.bind.Namespace.Entry;
import dev.shunt.sql.bind.Namespace.Range;
import dev.shunt.sql.syntax.SourceError;
import dev.shunt.value.SqlState;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Checks that what is used after GROUP BY has one value in each group. */
final class Grouping {
    private final SelectScope block;
    private final Set<Expression> keys;

    private Grouping(SelectScope block, List<Expression> declared) {
        this.block = block;
        this.keys = new LinkedHashSet<>(declared);
    }

    /** The declared keys, then the used columns that a primary key among them determines. */
    static List<Expression> keys(SelectScope block, List<Expression> declared, List<Expression> used) {
        var grouping = new Grouping(block, declared);
        used.forEach(grouping::require);
        return List.copyOf(grouping.keys);
    }

    private void require(Expression expression) {
        if (keys.contains(expression)) {
            return;
        }
        if (expression instanceof Expression.Call call) {
            call.arguments().forEach(this::require);
        } else if (expression instanceof Expression.Column) {
            block.deferred(expression).ifPresentOrElse(this::requireInputs, () -> requireDetermined(expression));
        }
    }

    private void requireInputs(Deferred value) {
        if (!(value instanceof Deferred.Aggregate)) {
            value.inputs().forEach(this::require);
        }
    }

    private void requireDetermined(Expression column) {
        String name = "";
        for (Range range : block.source().names().ranges()) {
            for (Entry entry : range.columns()) {
                if (entry.value().equals(column)) {
                    if (!range.key().isEmpty() && keys.containsAll(range.key())) {
                        keys.add(column);
                        return;
                    }
                    name = "\"%s.%s\" ".formatted(range.name().text(), entry.name());
                }
            }
        }
        throw new SourceError(
                block.offsetOf(column),
                SqlState.GROUPING_ERROR,
                "column " + name + "must appear in the GROUP BY clause or be used in an aggregate function");
    }
}
