package dev.shunt.session.write;

import dev.shunt.algebra.Relation;
import dev.shunt.algebra.TableDefinition;
import dev.shunt.dataflow.Catalog;
import dev.shunt.expression.Expression;
import dev.shunt.session.transaction.NamedRows;
import dev.shunt.sql.BoundStatement;
import dev.shunt.value.SqlException;
import dev.shunt.value.Type;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.TreeMap;

/** Tells the writes that read only a few rows of their own table, whose keys they name. Those need not wait for an epoch. */
public final class KeyedWrites {
    private KeyedWrites() {}

    /** Whether it works out a new row from the old one. */
    public static boolean editsRows(BoundStatement statement) {
        return statement instanceof BoundStatement.Update
                || (statement instanceof BoundStatement.Insert insert
                        && insert.onConflict() instanceof BoundStatement.OnConflict.DoUpdate
                        && !BlindWrites.overwrites(insert));
    }

    /** Takes the catalog that the statement was bound against. */
    public static Optional<NamedRows> rowsReadBy(BoundStatement statement, Catalog catalog, List<Object> parameters) {
        try {
            return switch (statement) {
                case BoundStatement.Insert insert when mayMoveARow(insert) -> Optional.empty();
                case BoundStatement.Insert insert ->
                    BlindWrites.givenRows(insert.rows(), parameters)
                            .flatMap(rows -> keyed(
                                    rows.limit(TableEdit.LOOKUPS_AT_ONCE + 1).toList(), insert.table(), catalog));
                case BoundStatement.Update update ->
                    update.rows() instanceof Relation.Project project && ReadingWrites.isInPlace(update)
                            ? named(project.input(), update.table(), catalog, parameters)
                            : Optional.empty();
                case BoundStatement.Delete delete -> named(delete.rows(), delete.table(), catalog, parameters);
                case BoundStatement.Query _ -> Optional.empty();
            };
        } catch (SqlException _) {
            // Running the statement shows whether it gets as far as the value that fails.
            return Optional.empty();
        }
    }

    /** How many keys the WHERE of an UPDATE or a DELETE names, if it plainly does. */
    static OptionalInt keysNamedBy(Relation rows, TableDefinition table, List<Object> parameters) {
        try {
            return keysIn(rows instanceof Relation.Project project ? project.input() : rows, table, parameters).stream()
                    .mapToInt(List::size)
                    .findFirst();
        } catch (SqlException _) {
            // The statement has run without getting as far as that value.
            return OptionalInt.empty();
        }
    }

    private static boolean mayMoveARow(BoundStatement.Insert insert) {
        return insert.onConflict() instanceof BoundStatement.OnConflict.DoUpdate(List<Expression> newRow, Expression _)
                && !insert.table().primaryKey().stream()
                        .allMatch(column -> newRow.get(column) instanceof Expression.Column(int source, Type _)
                                && source % newRow.size() == column);
    }

    private static Optional<NamedRows> named(
            Relation rows, TableDefinition table, Catalog catalog, List<Object> parameters) {
        return keysIn(rows, table, parameters).flatMap(keys -> keyed(keys, table, catalog));
    }

    private static Optional<List<Object[]>> keysIn(Relation rows, TableDefinition table, List<Object> parameters) {
        return rows instanceof Relation.Filter(Relation.Scan _, Expression condition)
                ? NamedKeys.allowedBy(condition, table, parameters)
                : Optional.empty();
    }

    private static Optional<NamedRows> keyed(List<Object[]> rows, TableDefinition definition, Catalog catalog) {
        if (rows.isEmpty() || rows.size() > TableEdit.LOOKUPS_AT_ONCE) {
            return Optional.empty();
        }
        Catalog.Writable table = catalog.tables().get(definition.name());
        var encoder = new RowEncoder(table);
        var keys = new TreeMap<byte[], List<Object>>(Arrays::compareUnsigned);
        for (Object[] row : rows) {
            List<Object> values = encoder.keyValues(row);
            if (values.stream().anyMatch(Objects::isNull)) {
                return Optional.empty();
            }
            keys.put(encoder.key(row), values);
        }
        return Optional.of(new NamedRows(catalog, table, keys));
    }
}
