package dev.shunt.session.write;

import dev.shunt.algebra.TableDefinition;
import dev.shunt.database.CommitPoint;
import dev.shunt.database.Snapshot;
import dev.shunt.dataflow.Catalog;
import dev.shunt.dataflow.Flow;
import dev.shunt.dataflow.RowChange;
import dev.shunt.session.transaction.Transaction;
import dev.shunt.value.RowCursor;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import dev.shunt.value.ValueText;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;

/**
 * One reading statement's changes to its table. Every key that it writes or looks up, present or not, becomes a
 * condition of the commit.
 */
final class TableEdit implements AutoCloseable {
    /** Scans start when they are opened, so this many lookups share one wait for the network. */
    static final int LOOKUPS_AT_ONCE = 128;

    private final Transaction transaction;
    private final Snapshot snapshot;
    private final CommitPoint readAt;
    private final Catalog.Writable table;
    private final RowEncoder encoder;
    private final Affected affected;

    private final TouchedKeys touched;
    private boolean keysMoved;
    private long written;

    TableEdit(Transaction transaction, Snapshot snapshot, TableDefinition definition, Affected affected) {
        this.readAt = snapshot.point();
        this.transaction = transaction;
        this.snapshot = snapshot;
        this.table = snapshot.catalog().tables().get(definition.name());
        this.encoder = new RowEncoder(table);
        this.affected = affected;
        transaction.include(table);
        touched = new TouchedKeys(transaction.scratchMap());
    }

    /** Comes before any other use of a row that a statement has made. */
    Object[] identified(Object[] row) {
        return encoder.identified(row);
    }

    boolean hasTouched(Object[] row) {
        return touched.contains(encoder.key(row));
    }

    /** Passes on each row with the one that had its key when the statement began. */
    void findEach(List<Object[]> rows, BiConsumer<Object[], Optional<Object[]>> action) {
        for (Object[] row : rows) {
            // As in PostgreSQL, a row must be valid even if it is then not inserted.
            transaction.dependOn(table.store().id(), encoder.upsert(row).key(), readAt);
        }
        List<Optional<Object[]>> existing =
                lookUp(rows.stream().map(encoder::keyValues).toList());
        for (int i = 0; i < rows.size(); i++) {
            action.accept(rows.get(i), existing.get(i));
        }
    }

    /** Writes a row without remembering its key, for a statement that will not ask about it again. */
    void overwrite(Object[] row) {
        transaction.writeIfUnchanged(encoder.upsert(row), readAt);
        count(row);
    }

    /** For an INSERT that does not look whether its key has a row. */
    void insertOver(Object[] row) {
        RowChange change = encoder.upsert(row);
        transaction.guardAgainstMissedRow(change);
        transaction.writeIfUnchanged(change, readAt);
        count(row);
    }

    void insert(Object[] row) {
        touched.occupy(encoder.key(row));
        overwrite(row);
    }

    void delete(Object[] row) {
        transaction.writeIfUnchanged(encoder.delete(row), readAt);
        count(row);
    }

    /** Does nothing if this statement has replaced the old row already. */
    void replace(Object[] oldRow, Object[] newRow) {
        byte[] oldKey = encoder.key(oldRow);
        if (!touched.vacate(oldKey)) {
            return;
        }
        RowChange change = encoder.upsert(newRow);
        boolean moves = !Arrays.equals(change.key(), oldKey);
        keysMoved |= moves;
        if (!(moves ? touched.moveTo(change.key(), encoder.keyValues(newRow)) : touched.occupy(change.key()))) {
            throw duplicate(encoder.keyValues(newRow));
        }
        transaction.writeIfUnchanged(change, readAt);
        count(newRow);
    }

    /** Settles the rows that changed key. Uniqueness is checked only now, so that {@code SET id = id + 1} works. */
    void finish() {
        if (!keysMoved) {
            return;
        }
        touched.newKeys().gather(Gatherers.windowFixed(LOOKUPS_AT_ONCE)).forEach(keys -> {
            for (Optional<Object[]> existing : lookUp(keys)) {
                if (existing.isPresent()) {
                    throw duplicate(encoder.keyValues(existing.get()));
                }
            }
        });
        touched.emptyKeys()
                .forEach(key -> transaction.writeIfUnchanged(
                        RowChange.delete(table.store().id(), key), readAt));
    }

    /** Only a statement that names its keys, and has written them all, is sure to have missed no row. */
    void noteMisses(OptionalInt namedKeys) {
        if (namedKeys.isEmpty() || written < namedKeys.getAsInt()) {
            transaction.mayHaveMissedRows(table.store().id(), readAt);
        }
    }

    @Override
    public void close() {
        touched.close();
    }

    private void count(Object[] row) {
        written++;
        affected.add(row);
    }

    private List<Optional<Object[]>> lookUp(List<List<Object>> keys) {
        Flow wholeTable = snapshot.catalog()
                .relations()
                .get(table.definition().name())
                .flows()
                .getFirst();
        var scans = new ArrayList<RowCursor>();
        try {
            keys.forEach(key -> scans.add(snapshot.scan(wholeTable, key)));
            return scans.stream()
                    .map(scan -> Optional.ofNullable(transaction.nextRow(scan)))
                    .toList();
        } finally {
            scans.forEach(RowCursor::close);
        }
    }

    private SqlException duplicate(List<Object> key) {
        return new SqlException(
                SqlState.UNIQUE_VIOLATION,
                "duplicate key value violates unique constraint \"%s_pkey\": key (%s) already exists"
                        .formatted(
                                table.definition().name(),
                                key.stream().map(ValueText::format).collect(Collectors.joining(", "))));
    }
}
