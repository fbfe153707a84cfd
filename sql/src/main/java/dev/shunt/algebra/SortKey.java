package dev.shunt.algebra;

import dev.shunt.expression.Expression;
import java.util.List;

public record SortKey(Expression value, boolean descending, boolean nullsFirst) {
    public static List<Expression> values(List<SortKey> order) {
        return order.stream().map(SortKey::value).toList();
    }
}
