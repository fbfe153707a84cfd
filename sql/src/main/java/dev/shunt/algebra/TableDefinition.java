package dev.shunt.algebra;

import dev.shunt.expression.Expression;
import dev.shunt.value.Lists;
import dev.shunt.value.Since;
import dev.shunt.value.Type;
import java.util.List;
import java.util.Optional;

/**
 * A base table. {@code primaryKey} holds positions in {@code columns}.
 *
 * @param floorMillis only in the clock's table; see {@link ClockTables#floorIn}
 */
public record TableDefinition(
        String name,
        List<ColumnDefinition> columns,
        List<Integer> primaryKey,
        @Since(6) Optional<Expiry> expiry,
        @Since(6) Optional<Long> floorMillis) {
    /** The last column and the key of a table that was declared without one. {@code *} leaves it out, and writes fill it in. */
    public static final ColumnDefinition ROW_ID = new ColumnDefinition(
            "shunt_row_id", Type.of(Type.Kind.UUID), true, new Expression.Constant(null, Type.of(Type.Kind.UUID)));

    /** One that keeps its rows for good. */
    public TableDefinition(String name, List<ColumnDefinition> columns, List<Integer> primaryKey) {
        this(name, columns, primaryKey, Optional.empty(), Optional.empty());
    }

    public TableDefinition with(Expiry other) {
        return new TableDefinition(name, columns, primaryKey, Optional.of(other), floorMillis);
    }

    /** Without DEFAULT, {@code defaultValue} is a NULL of the column's type. */
    public record ColumnDefinition(String name, Type type, boolean notNull, Expression.Constant defaultValue) {}

    public static boolean isRowId(String column) {
        return column.equals(ROW_ID.name());
    }

    public boolean hasRowId() {
        return !columns.isEmpty() && columns.getLast().equals(ROW_ID);
    }

    /** The same with a row id, if it has none. Its key stays. */
    public TableDefinition withRowId() {
        return hasRowId()
                ? this
                : new TableDefinition(
                        name, Lists.concatenate(columns, List.of(ROW_ID)), primaryKey, expiry, floorMillis);
    }

    /** How many of the columns were declared. */
    public int declaredWidth() {
        return columns.size() - (hasRowId() ? 1 : 0);
    }

    public List<Field> fields() {
        return columns.stream()
                .map(column -> new Field(column.name(), column.type()))
                .toList();
    }
}
