package dev.shunt.session.transaction;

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

/** A transaction's changes, in order. They are indexed by key only if the transaction goes on to read. */
final class WriteBuffer {
    /** The heap that one entry takes beyond its bytes: a record, array headers and a place in a list. */
    private static final int ENTRY_OVERHEAD_BYTES = 72;

    private final WriteMemory.Account memory;
    private final long maxBytes;
    private final Map<String, Catalog.Writable> tables = new LinkedHashMap<>();
    private final List<RowChange> changes = new ArrayList<>();
    private final List<Write.KeyRead> reads = new ArrayList<>();
    private final Map<StoreId, OwnRows> indexes = new HashMap<>();
    private int indexed;
    private long bytes;

    WriteBuffer(WriteMemory.Account memory, long maxBytes) {
        this.memory = memory;
        this.maxBytes = maxBytes;
    }

    boolean isEmpty() {
        return changes.isEmpty();
    }

    void include(Catalog.Writable table) {
        Catalog.Writable earlier = tables.putIfAbsent(table.definition().name(), table);
        if (earlier != null && !earlier.equals(table)) {
            throw Transaction.redefined();
        }
    }

    void add(RowChange change) {
        count(change.key().length + change.row().length);
        changes.add(change);
    }

    void add(Write.KeyRead read) {
        count(read.key().length);
        reads.add(read);
    }

    Write toWrite() {
        return new Write(List.copyOf(tables.values()), changes, reads, Optional.empty());
    }

    /** Lays the changes made so far over a snapshot. Later ones will not show in it. */
    Snapshot over(Snapshot committed) {
        for (; indexed < changes.size(); indexed++) {
            memory.charge(ENTRY_OVERHEAD_BYTES);
            RowChange change = changes.get(indexed);
            indexes.computeIfAbsent(change.table(), _ -> new OwnRows()).put(indexed, change);
        }
        return new OwnWritesSnapshot(committed, List.copyOf(tables.values()), Map.copyOf(indexes), indexed);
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
