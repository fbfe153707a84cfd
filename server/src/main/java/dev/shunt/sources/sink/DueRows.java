package dev.shunt.sources.sink;

import dev.shunt.database.ScratchMap;
import dev.shunt.dataflow.RowChange;
import java.util.Arrays;
import java.util.function.Consumer;

/**
 * Which old rows of a table that is read again are behind its frontier. Expiry may add such a row to its totals at any moment, and the log
 * would not take it back once the reading had touched its key. So a change of that key waits here, as a later record may void it.
 */
public final class DueRows implements AutoCloseable {
    private static final byte NOT_DUE = 0;
    private static final byte DUE = 1;
    private static final byte CHANGED = 2;

    private final Target target;
    /** By key, the change that waits, if one does, and then one of those marks. */
    private final ScratchMap rows;

    private boolean hasChanges;

    DueRows(Target target, ScratchMap scratch) {
        this.target = target;
        rows = scratch;
    }

    void addOld(RowChange row, boolean isDue) {
        rows.put(row.key(), new byte[] {isDue ? DUE : NOT_DUE});
    }

    /** Whether the table had a row with this one's key, due or not. */
    public boolean hadRow(Object[] keyRow) {
        return rows.get(target.delete(keyRow).key()) != null;
    }

    public boolean isDue(Object[] keyRow) {
        byte[] entry = rows.get(target.delete(keyRow).key());
        return entry != null && entry[entry.length - 1] != NOT_DUE;
    }

    /** For a row that {@link #isDue}. */
    public void putOff(RowChange change) {
        byte[] entry = Arrays.copyOf(change.row(), change.row().length + 1);
        entry[entry.length - 1] = CHANGED;
        rows.put(change.key(), entry);
        hasChanges = true;
    }

    /** Voids what was {@link #putOff}. */
    public void leaveAlone(Object[] keyRow) {
        addOld(target.delete(keyRow), true);
    }

    public void forEachChange(Consumer<RowChange> taker) {
        if (hasChanges) {
            rows.forEach((key, entry) -> {
                if (entry[entry.length - 1] == CHANGED) {
                    taker.accept(
                            new RowChange(target.table().store().id(), key, Arrays.copyOf(entry, entry.length - 1)));
                }
            });
        }
    }

    @Override
    public void close() {
        rows.close();
    }
}
