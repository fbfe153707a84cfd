package dev.shunt.algebra;

import dev.shunt.expression.Expression;
import dev.shunt.value.Type;
import java.util.List;

/** A base table. {@code primaryKey} holds positions in {@code columns}. */
public record TableDefinition(String name, List<ColumnDefinition> columns, List<Integer> primaryKey) {
    /** Without DEFAULT, {@code defaultValue} is a NULL of the column's type. */
    public record ColumnDefinition(String name, Type type, boolean notNull, Expression.Constant defaultValue) {}

    public List<Field> fields() {
        return columns.stream()
                .map(column -> new Field(column.name(), column.type()))
                .toList();
    }
}
