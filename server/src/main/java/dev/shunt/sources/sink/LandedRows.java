package dev.shunt.sources.sink;

import dev.shunt.database.Database;
import dev.shunt.database.ScratchMap;
import dev.shunt.database.Snapshot;
import dev.shunt.value.RowCursor;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** A table's committed rows. It is safe on another thread than the reader's. */
record LandedRows(Database database, Target target, Supplier<SourceRecord> record, Set<KeyWatch> watches)
        implements TableRows {
    @Override
    public void forEach(Consumer<Object[]> action) {
        try (Snapshot snapshot = database.flushedSnapshot();
                RowCursor rows = target.scanAll(snapshot)) {
            for (Object[] row = rows.next(); row != null; row = rows.next()) {
                action.accept(row);
            }
        }
    }

    @Override
    public void find(List<Object[]> keyRows, Consumer<Object[]> action) {
        try (Snapshot snapshot = database.flushedSnapshot()) {
            for (Object[] key : keyRows) {
                try (RowCursor found = target.scanKeyOf(snapshot, key)) {
                    Optional.ofNullable(found.next()).ifPresent(action);
                }
            }
        }
    }

    @Override
    public StaleRows stale() {
        return record.get().staleRows().orElse(StaleRows.NONE);
    }

    @Override
    public KeyWatch watch(Collection<ByteBuffer> keys) {
        var watch = new KeyWatch(target.table().store().id(), keys, watches::remove);
        watches.add(watch);
        return watch;
    }

    @Override
    public ScratchMap scratchMap() {
        return database.scratchMap(_ -> {});
    }
}
