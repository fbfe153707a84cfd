package dev.shunt.session.write;

import dev.shunt.algebra.Relation;
import dev.shunt.database.Snapshot;
import dev.shunt.expression.Evaluator;
import dev.shunt.expression.Expression;
import dev.shunt.query.QueryRunner;
import dev.shunt.session.transaction.Transaction;
import dev.shunt.sql.BoundStatement;
import dev.shunt.sql.BoundStatement.OnConflict;
import dev.shunt.value.RowCursor;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Runs any write, by reading what it needs from a snapshot. */
public final class ReadingWrites {
    private final Transaction transaction;
    private final QueryRunner runner;
    private final Snapshot snapshot;
    private final List<Object> parameters;

    /** The statement must have been bound against this snapshot's catalog. */
    public ReadingWrites(Transaction transaction, QueryRunner runner, Snapshot snapshot, List<Object> parameters) {
        this.transaction = transaction;
        this.runner = runner;
        this.snapshot = snapshot;
        this.parameters = parameters;
    }

    public Affected run(BoundStatement statement) {
        return switch (statement) {
            case BoundStatement.Insert insert -> insert(insert);
            case BoundStatement.Update update -> update(update);
            case BoundStatement.Delete delete -> delete(delete);
            case BoundStatement.Query _ -> throw new IllegalArgumentException("A query writes nothing");
        };
    }

    static SqlException affectedTwice() {
        return new SqlException(
                SqlState.CARDINALITY_VIOLATION, "ON CONFLICT DO UPDATE command cannot affect row a second time");
    }

    private Affected insert(BoundStatement.Insert insert) {
        var affected = new Affected(transaction, "INSERT 0", insert.returning(), parameters);
        try (var edit = new TableEdit(transaction, snapshot, insert.table(), affected)) {
            switch (insert.onConflict()) {
                case OnConflict.Overwrite _ -> forEach(insert.rows(), row -> edit.insertOver(edit.identified(row)));
                case OnConflict.DoNothing _ ->
                    forEachWithExisting(insert.rows(), edit, (proposed, existing) -> {
                        if (existing.isEmpty() && !edit.hasTouched(proposed)) {
                            edit.insert(proposed);
                        }
                    });
                case OnConflict.Refuse _ ->
                    forEachWithExisting(insert.rows(), edit, (proposed, existing) -> {
                        if (existing.isPresent() || edit.hasTouched(proposed)) {
                            throw new SqlException(
                                    SqlState.UNIQUE_VIOLATION,
                                    "duplicate key value violates unique constraint \"%s_pkey\", and replacing the row needs the privilege UPDATE"
                                            .formatted(insert.table().name()));
                        }
                        edit.insert(proposed);
                    });
                case OnConflict.DoUpdate doUpdate ->
                    forEachWithExisting(insert.rows(), edit, insertOrUpdate(doUpdate, edit));
            }
            edit.finish();
        }
        return affected;
    }

    private BiConsumer<Object[], Optional<Object[]>> insertOrUpdate(OnConflict.DoUpdate clause, TableEdit edit) {
        Evaluator condition = RowExpressions.compile(clause.condition(), parameters);
        var newRow = new RowExpressions(clause.newRow(), parameters);
        return (proposed, existing) -> {
            if (edit.hasTouched(proposed)) {
                throw affectedTwice();
            }

            if (existing.isEmpty()) {
                edit.insert(proposed);
                return;
            }
            Object[] both = Arrays.copyOf(existing.get(), 2 * proposed.length);
            System.arraycopy(proposed, 0, both, proposed.length, proposed.length);
            if (condition.test(both)) {
                edit.replace(existing.get(), edit.identified(newRow.apply(both)));
            }
        };
    }

    private Affected update(BoundStatement.Update update) {
        var affected = new Affected(transaction, "UPDATE", update.returning(), parameters);
        int width = update.table().columns().size();
        boolean inPlace = isInPlace(update);
        try (var edit = new TableEdit(transaction, snapshot, update.table(), affected)) {
            forEach(update.rows(), both -> {
                Object[] newRow = edit.identified(Arrays.copyOfRange(both, width, 2 * width));
                if (inPlace) {
                    edit.overwrite(newRow);
                } else {
                    edit.replace(Arrays.copyOf(both, width), newRow);
                }
            });
            edit.finish();
            edit.noteMisses(KeyedWrites.keysNamedBy(update.rows(), update.table(), parameters));
        }
        return affected;
    }

    /** Whether each row comes once and keeps its key, so that no key need be remembered. */
    static boolean isInPlace(BoundStatement.Update update) {
        int width = update.table().columns().size();
        return update.rows() instanceof Relation.Project(Relation input, List<Expression> columns)
                && (input instanceof Relation.Scan || input instanceof Relation.Filter(Relation.Scan _, Expression _))
                && update.table().primaryKey().stream()
                        .allMatch(column -> columns.get(width + column).equals(columns.get(column)));
    }

    private Affected delete(BoundStatement.Delete delete) {
        var affected = new Affected(transaction, "DELETE", delete.returning(), parameters);
        try (var edit = new TableEdit(transaction, snapshot, delete.table(), affected)) {
            forEach(delete.rows(), edit::delete);
            edit.noteMisses(KeyedWrites.keysNamedBy(delete.rows(), delete.table(), parameters));
        }
        return affected;
    }

    private void forEachWithExisting(
            Relation relation, TableEdit edit, BiConsumer<Object[], Optional<Object[]>> action) {
        var batch = new ArrayList<Object[]>();
        forEach(relation, row -> {
            batch.add(edit.identified(row));
            if (batch.size() == TableEdit.LOOKUPS_AT_ONCE) {
                edit.findEach(batch, action);
                batch.clear();
            }
        });
        edit.findEach(batch, action);
    }

    private void forEach(Relation relation, Consumer<Object[]> action) {
        try (RowCursor rows = runner.run(relation, parameters, snapshot)) {
            for (Object[] row = transaction.nextRow(rows); row != null; row = transaction.nextRow(rows)) {
                action.accept(row);
            }
        }
    }
}
