package dev.shunt.algebra;

import dev.shunt.expression.Expression;
import java.util.List;
import java.util.function.UnaryOperator;

public record SortKey(Expression value, boolean descending, boolean nullsFirst) {
    public static List<Expression> values(List<SortKey> order) {
        return order.stream().map(SortKey::value).toList();
    }

    public static List<SortKey> rewrite(List<SortKey> order, UnaryOperator<Expression> change) {
        return order.stream()
                .map(key -> new SortKey(change.apply(key.value), key.descending, key.nullsFirst))
                .toList();
    }
}
