package dev.shunt.sources.sink;

import dev.shunt.database.ScratchMap;
import dev.shunt.dataflow.RowChange;
import dev.shunt.dataflow.StoreId;
import java.util.Optional;
import java.util.function.Consumer;

/** The rows of a table that is being filled, kept in a scratch file until it has them all. */
final class HiddenRows implements AutoCloseable {
    private final StoreId table;
    /** By key, the row of its last change. */
    private final ScratchMap rows;

    HiddenRows(StoreId table, ScratchMap scratch) {
        this.table = table;
        rows = scratch;
    }

    void add(RowChange change) {
        rows.put(change.key(), change.row());
    }

    Optional<RowChange> latestOf(byte[] key) {
        return Optional.ofNullable(rows.get(key)).map(row -> new RowChange(table, key, row));
    }

    void forEach(Consumer<RowChange> taker) {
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
