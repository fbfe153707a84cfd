package dev.shunt.engine.store;

import dev.shunt.dataflow.RowChange;
import dev.shunt.dataflow.Store;
import dev.shunt.engine.row.Change;
import dev.shunt.engine.table.TableWriter;
import dev.shunt.storage.ShardState;
import dev.shunt.value.LongValues;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;

/** Applies clients' writes to a base table. */
public final class TableOperator {
    private final Store.Table table;
    private final TableLayout layout;
    private final int blockRows;

    public TableOperator(Store.Table table, BitSet needed, int blockRows) {
        this.blockRows = blockRows;
        this.table = table;
        this.layout = new TableLayout(table, needed);
    }

    /** For a table that nothing reads, whose old rows need not be fetched. Returns the rows written. */
    public int overwrite(ShardState state, List<RowChange> writes) {
        return new TableWriter(table, state, blockRows).overwrite(writes);
    }

    /** Adds to {@code changes} how the needed columns changed, and returns the rows written. Long rows are shown to {@code weigh} too. */
    public int apply(ShardState state, List<RowChange> writes, List<Change> changes, Consumer<Object[]> weigh) {
        return new TableWriter(table, state, blockRows).write(writes, (write, old) -> {
            Change change =
                    new Change(write.key(), decode(write, old), decode(write, write.deletes() ? null : write.row()), 1);
            if (!change.isEmpty()) {
                changes.add(change);
                if (old != null && old.length > LongValues.ORDINARY_BYTES) {
                    weigh.accept(change.before());
                }
                if (!write.deletes() && write.row().length > LongValues.ORDINARY_BYTES) {
                    weigh.accept(change.after());
                }
            }
        });
    }

    private Object[] decode(RowChange write, byte[] row) {
        return row == null ? null : layout.row(write.key(), row);
    }
}
