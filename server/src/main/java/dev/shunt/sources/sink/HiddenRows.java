package dev.shunt.sources.sink;

import dev.shunt.database.ScratchMap;
import dev.shunt.dataflow.RowChange;
import dev.shunt.dataflow.StoreId;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** The rows of a table that is being filled, kept in a scratch file until it has them all. */
public final class HiddenRows implements AutoCloseable {
    private final StoreId table;
    private final Supplier<ScratchMap> scratch;
    /** By key, the row of its last change. */
    private ScratchMap rows;

    public HiddenRows(Target target, Supplier<ScratchMap> scratch) {
        this.scratch = scratch;
        table = target.table().store().id();
        rows = scratch.get();
    }

    public void delete(byte[] key) {
        add(RowChange.delete(table, key));
    }

    public void clear() {
        rows.close();
        rows = scratch.get();
    }

    public void add(RowChange change) {
        rows.put(change.key(), change.row());
    }

    Optional<RowChange> latestOf(byte[] key) {
        return Optional.ofNullable(rows.get(key)).map(row -> new RowChange(table, key, row));
    }

    public void forEach(Consumer<RowChange> taker) {
        rows.forEach((key, row) -> {
            var last = new RowChange(table, key, row);
            if (!last.deletes()) {
                taker.accept(last);
            }
        });
    }

    @Override
    public void close() {
        rows.close();
    }
}
