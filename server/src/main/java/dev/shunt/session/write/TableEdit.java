package dev.shunt.session.write;

import dev.shunt.algebra.TableDefinition;
import dev.shunt.database.Snapshot;
import dev.shunt.dataflow.Catalog;
import dev.shunt.dataflow.Flow;
import dev.shunt.dataflow.RowChange;
import dev.shunt.session.transaction.Transaction;
import dev.shunt.value.RowCursor;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import dev.shunt.value.ValueText;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;

/**
 * One reading statement's changes to its table. Every key that it writes or looks up, present or not, becomes a
 * condition of the commit.
 */
final class TableEdit {
    /** Scans start when they are opened, so this many lookups share one wait for the network. */
    static final int LOOKUPS_AT_ONCE = 128;

    /** The heap that a key takes in the sets below. */
    private static final int TRACKING_BYTES = 200;

    private final Transaction transaction;
    private final Snapshot snapshot;
    private final Catalog.Writable table;
    private final RowEncoder encoder;
    private final Affected affected;

    /** The keys that this statement has given a row. */
    private final Set<ByteBuffer> occupied = new HashSet<>();

    /** The keys whose rows it has replaced, each with the change that empties it if no row takes its place. */
    private final Map<ByteBuffer, RowChange> replaced = new LinkedHashMap<>();

    /** The keys that rows have moved to, with their values. */
    private final Map<ByteBuffer, List<Object>> arrivals = new LinkedHashMap<>();

    TableEdit(Transaction transaction, Snapshot snapshot, TableDefinition definition, Affected affected) {
        this.transaction = transaction;
        this.snapshot = snapshot;
        this.table = snapshot.catalog().tables().get(definition.name());
        this.encoder = new RowEncoder(table);
        this.affected = affected;
        transaction.include(table);
    }

    boolean hasTouched(Object[] row) {
        ByteBuffer key = ByteBuffer.wrap(encoder.key(row));
        return occupied.contains(key) || replaced.containsKey(key);
    }

    /** Passes on each row with the one that had its key when the statement began. */
    void findEach(List<Object[]> rows, BiConsumer<Object[], Optional<Object[]>> action) {
        for (Object[] row : rows) {
            // As in PostgreSQL, a row must be valid even if it is then not inserted.
            transaction.dependOn(table.store().id(), encoder.upsert(row).key(), snapshot.point());
        }
        List<Optional<Object[]>> existing =
                lookUp(rows.stream().map(encoder::keyValues).toList());
        for (int i = 0; i < rows.size(); i++) {
            action.accept(rows.get(i), existing.get(i));
        }
    }

    void insert(Object[] row) {
        occupy(encoder.upsert(row));
        affected.add(row);
    }

    void delete(Object[] row) {
        transaction.writeIfUnchanged(encoder.delete(row), snapshot.point());
        affected.add(row);
    }

    /** Does nothing if this statement has replaced the old row already. */
    void replace(Object[] oldRow, Object[] newRow) {
        RowChange removal = encoder.delete(oldRow);
        if (replaced.putIfAbsent(ByteBuffer.wrap(removal.key()), removal) != null) {
            return;
        }
        RowChange change = encoder.upsert(newRow);
        if (!occupy(change)) {
            throw duplicate(encoder.keyValues(newRow));
        }
        if (!Arrays.equals(change.key(), removal.key())) {
            arrivals.put(ByteBuffer.wrap(change.key()), encoder.keyValues(newRow));
        }
        affected.add(newRow);
    }

    /** Settles the rows that changed key. Uniqueness is checked only now, so that {@code SET id = id + 1} works. */
    void finish() {
        arrivals.keySet().removeAll(replaced.keySet());
        arrivals.values().stream()
                .gather(Gatherers.windowFixed(LOOKUPS_AT_ONCE))
                .forEach(keys -> {
                    for (Optional<Object[]> existing : lookUp(keys)) {
                        if (existing.isPresent()) {
                            throw duplicate(encoder.keyValues(existing.get()));
                        }
                    }
                });
        replaced.forEach((key, removal) -> {
            if (!occupied.contains(key)) {
                transaction.writeIfUnchanged(removal, snapshot.point());
            }
        });
    }

    private boolean occupy(RowChange change) {
        transaction.charge(TRACKING_BYTES);
        transaction.writeIfUnchanged(change, snapshot.point());
        return occupied.add(ByteBuffer.wrap(change.key()));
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
