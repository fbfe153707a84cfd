package dev.shunt.session.transaction;

import dev.shunt.database.Database;
import dev.shunt.database.Load;
import dev.shunt.database.Snapshot;
import dev.shunt.database.Write;
import dev.shunt.dataflow.Catalog;
import dev.shunt.dataflow.RowChange;
import dev.shunt.dataflow.StoreId;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** A transaction's changes, in order. They are indexed by key only if the transaction goes on to read. Many blind
 * ones go to a {@link Load} and not into memory. */
final class WriteBuffer {
    /** The heap that one entry takes beyond its bytes: a record, array headers and a place in a list. */
    private static final int ENTRY_OVERHEAD_BYTES = 72;

    /** From here on, files are cheaper than the log. */
    private static final long LOAD_BYTES = 1 << 20;

    private final WriteMemory.Account memory;
    private final Database database;
    private final long maxBytes;
    private final Map<String, Catalog.Writable> tables = new LinkedHashMap<>();
    private final List<RowChange> changes = new ArrayList<>();
    private final List<Write.KeyRead> reads = new ArrayList<>();
    private final Map<StoreId, OwnRows> indexes = new HashMap<>();
    private int indexed;
    private long bytes;

    /** While it is present, it has all the changes. */
    private Optional<Load> load = Optional.empty();

    WriteBuffer(WriteMemory.Account memory, Database database) {
        this.memory = memory;
        this.database = database;
        maxBytes = database.maxWriteBytes();
    }

    boolean isEmpty() {
        return changes.isEmpty() && load.isEmpty();
    }

    void include(Catalog.Writable table) {
        Catalog.Writable earlier = tables.putIfAbsent(table.definition().name(), table);
        if (earlier != null && !earlier.equals(table)) {
            throw Transaction.redefined();
        }
    }

    void add(RowChange change) {
        if (load.isPresent()) {
            load.get().add(change);
            return;
        }
        keep(change);
        if (bytes >= LOAD_BYTES && indexed == 0 && reads.isEmpty()) {
            load = Optional.of(database.beginLoad());
            memory.borrow(load.get().memoryBytes());
            changes.forEach(load.get()::add);
            changes.clear();
            bytes = 0;
        }
    }

    void add(Write.KeyRead read) {
        count(read.key().length);
        reads.add(read);
    }

    Database.Outcome commit() {
        List<Catalog.Writable> written = List.copyOf(tables.values());
        return load.isPresent()
                ? load.get().commit(written, reads)
                : database.commit(new Write(written, changes, reads, Optional.empty()));
    }

    void discard() {
        load.ifPresent(Load::close);
        load = Optional.empty();
    }

    /** Lays the changes made so far over a snapshot. Later ones will not show in it. */
    Snapshot over(Snapshot committed) {
        load.ifPresent(this::recall);
        for (; indexed < changes.size(); indexed++) {
            memory.charge(ENTRY_OVERHEAD_BYTES);
            RowChange change = changes.get(indexed);
            indexes.computeIfAbsent(change.table(), _ -> new OwnRows()).put(indexed, change);
        }
        return new OwnWritesSnapshot(committed, List.copyOf(tables.values()), Map.copyOf(indexes), indexed);
    }

    private void recall(Load sent) {
        try {
            sent.recall(List.copyOf(tables.values()), this::keep);
        } catch (SqlException e) {
            throw e.state() == SqlState.LIMIT_EXCEEDED
                    ? new SqlException(
                            e.state(), "a transaction that has written this much cannot read; commit it first")
                    : e;
        }
        discard();
    }

    private void keep(RowChange change) {
        count(change.key().length + change.row().length);
        changes.add(change);
    }

    private void count(int entryBytes) {
        bytes += entryBytes;
        if (bytes > maxBytes) {
            throw new SqlException(
                    SqlState.LIMIT_EXCEEDED,
                    "the transaction writes over %d bytes, which is the limit; commit in smaller parts"
                            .formatted(maxBytes));
        }
        memory.charge(entryBytes + ENTRY_OVERHEAD_BYTES);
    }
}
