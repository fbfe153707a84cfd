package dev.shunt.engine.store;

import dev.shunt.dataflow.RowChange;
import dev.shunt.dataflow.Store;
import dev.shunt.engine.row.Change;
import dev.shunt.engine.row.KeyMap;
import dev.shunt.storage.ShardState;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/** Applies clients' writes to a base table. */
public final class TableOperator {
    private final TableLayout layout;

    public TableOperator(Store.Table table, BitSet needed) {
        this.layout = new TableLayout(table, needed);
    }

    /** For a table that nothing reads, whose old rows need not be fetched. */
    public void overwrite(ShardState state, List<RowChange> writes) {
        writes.forEach(write -> store(state, write));
    }

    public List<Change> apply(ShardState state, List<RowChange> writes) {
        KeyMap<RowChange> latest = new KeyMap<>(writes.size());
        for (RowChange write : writes.reversed()) {
            latest.putIfAbsent(write.key(), write);
        }
        List<RowChange> effective = latest.values().reversed();
        byte[][] stored = state.getAll(
                layout.space(), effective.stream().map(RowChange::key).toList());
        List<Change> changes = new ArrayList<>(stored.length);
        for (int index = 0; index < stored.length; index++) {
            RowChange write = effective.get(index);
            byte[] row = write.deletes() ? null : write.row();
            if (!Arrays.equals(stored[index], row)) {
                store(state, write);
                Change change = Change.at(write.key(), decode(write, stored[index]), decode(write, row), 1);
                if (!change.isEmpty()) {
                    changes.add(change);
                }
            }
        }
        return changes;
    }

    private Object[] decode(RowChange write, byte[] row) {
        return row == null ? null : layout.row(write.key(), row);
    }

    private void store(ShardState state, RowChange write) {
        if (write.deletes()) {
            state.delete(layout.space(), write.key());
        } else {
            state.put(layout.space(), write.key(), write.row());
        }
    }
}
