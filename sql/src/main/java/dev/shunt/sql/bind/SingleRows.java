package dev.shunt.sql.bind;

import dev.shunt.algebra.JoinKind;
import dev.shunt.algebra.Relation;
import dev.shunt.algebra.Schema;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expression.Call;
import dev.shunt.expression.Expression.Column;
import dev.shunt.expression.Expressions;
import dev.shunt.expression.Function;
import java.util.HashSet;
import java.util.List;

/** Tells which relations plainly have one row at most. */
final class SingleRows {
    private SingleRows() {}

    static boolean hasAtMostOne(Relation relation, Schema schema) {
        return switch (relation) {
            case Relation.Values values -> values.rows().size() <= 1;
            case Relation.Aggregate aggregate ->
                aggregate.keys().stream()
                                .allMatch(key -> Expressions.columns(key).isEmpty())
                        || hasAtMostOne(aggregate.input(), schema);
            case Relation.Sort sort -> sort.limit().orElse(Long.MAX_VALUE) <= 1 || hasAtMostOne(sort.input(), schema);
            case Relation.Filter filter -> namesKey(filter, schema) || hasAtMostOne(filter.input(), schema);
            case Relation.Join join ->
                join.kind() != JoinKind.FULL
                        && hasAtMostOne(join.left(), schema)
                        && (!join.kind().keepsRightColumns() || hasAtMostOne(join.right(), schema));
            case Relation.Project _, Relation.Rank _, Relation.Window _ ->
                hasAtMostOne(relation.inputs().getFirst(), schema);
            case Relation.Scan _, Relation.Expand _, Relation.SetOperation _ -> false;
        };
    }

    /** Whether each column of a table's key is said to equal a constant or a value of an enclosing query. */
    private static boolean namesKey(Relation.Filter filter, Schema schema) {
        var named = new HashSet<Integer>();
        for (Expression conjunct : Expressions.conjuncts(filter.condition())) {
            if (conjunct instanceof Call test && test.function() == Function.EQUAL) {
                for (List<Expression> sides :
                        List.of(test.arguments(), test.arguments().reversed())) {
                    if (sides.getFirst() instanceof Column column
                            && Expressions.columns(sides.getLast()).isEmpty()) {
                        named.add(column.index());
                    }
                }
            }
        }
        return filter.input() instanceof Relation.Scan scan
                && schema.table(scan.name())
                        .filter(table -> named.containsAll(table.primaryKey()))
                        .isPresent();
    }
}
