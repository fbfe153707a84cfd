package dev.shunt.sql.bind;

import dev.shunt.expression.Expression;
import dev.shunt.sql.bind.Namespace.Entry;
import dev.shunt.sql.bind.Namespace.Range;
import dev.shunt.sql.syntax.SourceError;
import dev.shunt.value.Lists;
import dev.shunt.value.SqlState;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Checks that what is used after GROUP BY has one value in each group. */
final class Grouping {
    private final SelectScope block;
    private final List<List<Expression>> declared;
    private final Set<Expression> keys = new LinkedHashSet<>();

    /** The used columns that a primary key in every set determines. They join every set. */
    private final List<Expression> determined = new ArrayList<>();

    private Grouping(SelectScope block, List<List<Expression>> declared) {
        this.block = block;
        this.declared = declared;
        declared.forEach(keys::addAll);
    }

    static Grouping of(SelectScope block, List<List<Expression>> sets, List<Expression> used) {
        var grouping = new Grouping(block, sets);
        used.forEach(grouping::require);
        return grouping;
    }

    /** Those of all the sets. */
    List<Expression> keys() {
        return List.copyOf(keys);
    }

    List<List<Expression>> sets() {
        return declared.stream().map(set -> Lists.concatenate(set, determined)).toList();
    }

    private void require(Expression expression) {
        if (keys.contains(expression)) {
            return;
        }
        if (expression instanceof Expression.Call call) {
            call.arguments().forEach(this::require);
        } else if (expression instanceof Expression.Column) {
            block.deferred(expression)
                    .ifPresentOrElse(value -> requireInputs(value, expression), () -> requireDetermined(expression));
        }
    }

    private void requireInputs(Deferred value, Expression mention) {
        if (value instanceof Deferred.MissingKeys
                && !declared.stream().flatMap(List::stream).toList().containsAll(value.inputs())) {
            throw new SourceError(
                    block.offsetOf(mention),
                    SqlState.GROUPING_ERROR,
                    "arguments to GROUPING must be grouping expressions of the associated query level");
        }
        if (!(value instanceof Deferred.Aggregate)) {
            value.inputs().forEach(this::require);
        }
    }

    private void requireDetermined(Expression column) {
        String name = "";
        for (Range range : block.source().names().ranges()) {
            for (Entry entry : range.columns()) {
                if (entry.value().equals(column)) {
                    if (!range.key().isEmpty() && declared.stream().allMatch(set -> set.containsAll(range.key()))) {
                        keys.add(column);
                        determined.add(column);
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
