package dev.shunt.session.write;

import dev.shunt.algebra.Relation;
import dev.shunt.algebra.TableDefinition;
import dev.shunt.dataflow.Catalog;
import dev.shunt.dataflow.RowChange;
import dev.shunt.dataflow.Store;
import dev.shunt.expression.Expression;
import dev.shunt.session.transaction.Transaction;
import dev.shunt.sql.BoundStatement;
import dev.shunt.sql.BoundStatement.OnConflict;
import dev.shunt.value.SqlException;
import dev.shunt.value.Type;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Runs the statements whose effect does not depend on what any table holds. */
public final class BlindWrites {
    /** Of SQLSTATEs: data exceptions, and violated constraints. */
    private static final Set<String> CLASSES_OF_BAD_VALUES = Set.of("22", "23");

    /** Its constant, its change, and its places among the keys to lock and to count. */
    private static final long BYTES_PER_DELETED_KEY = 280;

    private final Transaction transaction;
    private final Catalog catalog;
    private final List<Object> parameters;

    /** Takes the catalog that the statement was bound against. */
    public BlindWrites(Transaction transaction, Catalog catalog, List<Object> parameters) {
        this.transaction = transaction;
        this.catalog = catalog;
        this.parameters = parameters;
    }

    /** Empty, with nothing written, if the statement has to read. */
    public Optional<Affected> attempt(BoundStatement statement) {
        if (statement instanceof BoundStatement.Insert insert && overwrites(insert)) {
            return unlessRedefined(
                    insert.table(), () -> givenRows(insert.rows(), parameters).map(rows -> insert(insert, rows)));
        } else if (statement instanceof BoundStatement.Delete delete
                && delete.returning().isEmpty()
                && delete.rows() instanceof Relation.Filter(Relation.Scan _, Expression condition)) {
            return unlessRedefined(
                    delete.table(),
                    () -> NamedKeys.of(condition, delete.table(), parameters).map(keys -> delete(delete, keys)));
        }
        return Optional.empty();
    }

    /** A value that this catalog refuses may fit the live one, as a NULL does once NOT NULL has been dropped. */
    private Optional<Affected> unlessRedefined(TableDefinition table, Supplier<Optional<Affected>> write) {
        try {
            return write.get();
        } catch (SqlException failure) {
            if (CLASSES_OF_BAD_VALUES.contains(failure.state().code().substring(0, 2))) {
                transaction.requireCurrent(catalog.tables().get(table.name()));
            }
            throw failure;
        }
    }

    static boolean overwrites(BoundStatement.Insert insert) {
        return switch (insert.onConflict()) {
            case OnConflict.Overwrite _ -> true;
            case OnConflict.DoNothing _, OnConflict.Refuse _ -> false;
            case OnConflict.DoUpdate(List<Expression> newRow, Expression condition) ->
                condition.equals(Expression.TRUE)
                        && IntStream.range(0, newRow.size())
                                .allMatch(column -> isProposedValue(newRow, column, insert.table()));
        };
    }

    private static boolean isProposedValue(List<Expression> newRow, int column, TableDefinition table) {
        return newRow.get(column) instanceof Expression.Column(int source, Type type)
                && (source == newRow.size() + column
                        || (source == column && table.primaryKey().contains(column) && hasOneSpelling(type)));
    }

    /** If not, the row must be read for the key that it has: 2.50 stays, though 2.5 is proposed. */
    private static boolean hasOneSpelling(Type type) {
        boolean fixedWidth = (type.kind() == Type.Kind.NUMERIC || type.kind() == Type.Kind.CHAR)
                && type.precision() != Type.UNCONSTRAINED;
        return fixedWidth || !type.hasInexactEquality();
    }

    static Optional<Stream<Object[]>> givenRows(Relation rows, List<Object> parameters) {
        return switch (rows) {
            case Relation.Values values -> Optional.of(values.rows().stream().map(row -> evaluate(row, parameters)));
            case Relation.Project(Relation input, List<Expression> columns) ->
                givenRows(input, parameters).map(given -> given.map(new RowExpressions(columns, parameters)::apply));
            default -> Optional.empty();
        };
    }

    private static Object[] evaluate(List<Expression> expressions, List<Object> parameters) {
        var row = new Object[expressions.size()];
        for (int i = 0; i < row.length; i++) {
            row[i] = RowExpressions.valueOf(expressions.get(i), parameters);
        }
        return row;
    }

    private Affected insert(BoundStatement.Insert insert, Stream<Object[]> rows) {
        RowEncoder encoder = open(insert.table());
        var affected = new Affected(transaction, "INSERT 0", insert.returning(), parameters);
        boolean refusesRepeats = insert.onConflict() instanceof OnConflict.DoUpdate;
        // An upsert says that it means to replace whatever is there.
        boolean mayHitAMissedRow = !refusesRepeats && !BoundStatement.Insert.areAllNew(insert.rows(), insert.table());
        var keys = new HashSet<ByteBuffer>();
        rows.map(encoder::identified).forEachOrdered(row -> {
            RowChange change = encoder.upsert(row);
            if (refusesRepeats && !keys.add(ByteBuffer.wrap(change.key()))) {
                throw ReadingWrites.affectedTwice();
            }
            if (mayHitAMissedRow) {
                transaction.guardAgainstMissedRow(change);
            }
            transaction.write(change);
            affected.add(row);
        });
        return affected;
    }

    private Affected delete(BoundStatement.Delete delete, List<Object[]> keyRows) {
        transaction.makeRoomToBind(BYTES_PER_DELETED_KEY * keyRows.size());
        RowEncoder encoder = open(delete.table());
        var affected = new Affected(transaction, "DELETE", Optional.empty(), parameters);
        var distinct = new HashSet<ByteBuffer>();
        var deletions = new ArrayList<RowChange>();

        for (Object[] row : keyRows) {
            RowChange change = encoder.delete(row);
            if (distinct.add(ByteBuffer.wrap(change.key()))) {
                deletions.add(change);
            }
        }
        Store.Table table = catalog.tables().get(delete.table().name()).store();
        transaction.delete(table, deletions, affected.count());
        return affected;
    }

    private RowEncoder open(TableDefinition definition) {
        Catalog.Writable table = catalog.tables().get(definition.name());
        transaction.include(table);
        return new RowEncoder(table);
    }
}
