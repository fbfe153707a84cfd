package dev.shunt.sources.sink;

import dev.shunt.database.ScratchMap;
import dev.shunt.dataflow.RowChange;
import dev.shunt.dataflow.StoreId;
import java.util.Arrays;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * The old rows of a table that is read again. One that comes again as it was is neither deleted nor written, and so reaches no view.
 */
final class Replacement implements AutoCloseable {
    private enum Fate {
        AWAITED,
        KEPT,
        OVERWRITTEN
    }

    private static final Fate[] FATES = Fate.values();

    private final StoreId table;
    /** If so, a row counts as deleted until it has come again. */
    private final boolean deletesTheRest;
    /** By key, the row and then its fate. */
    private final ScratchMap rows;

    private long awaited;
    private boolean isUntouched = true;

    Replacement(StoreId table, ScratchMap scratch, boolean deletesTheRest) {
        this.deletesTheRest = deletesTheRest;
        this.table = table;
        rows = scratch;
    }

    void addOld(RowChange row) {
        put(row.key(), Arrays.copyOf(row.row(), row.row().length + 1), Fate.AWAITED);
        awaited++;
    }

    boolean isUntouched() {
        return isUntouched;
    }

    /** True if the change only brings an old row back, and need not be written. */
    boolean absorbs(RowChange change) {
        isUntouched = false;
        byte[] old = rows.get(change.key());
        if (old == null || fateOf(old) == Fate.OVERWRITTEN) {
            return false;
        }
        awaited -= fateOf(old) == Fate.AWAITED ? 1 : 0;
        boolean isSame = Arrays.equals(old, 0, old.length - 1, change.row(), 0, change.row().length);
        put(change.key(), isSame ? old.clone() : new byte[1], isSame ? Fate.KEPT : Fate.OVERWRITTEN);
        return isSame;
    }

    /** For a key of which no change has been written, the last that was left out. */
    Optional<RowChange> latestOf(byte[] key) {
        return Optional.ofNullable(rows.get(key))
                .filter(old -> deletesTheRest || fateOf(old) == Fate.KEPT)
                .map(old -> fateOf(old) == Fate.KEPT
                        ? new RowChange(table, key, Arrays.copyOf(old, old.length - 1))
                        : RowChange.delete(table, key));
    }

    /** How many changes of this key were left out. */
    int changesOf(byte[] key) {
        return latestOf(key)
                .map(last -> deletesTheRest && !last.deletes() ? 2 : 1)
                .orElse(0);
    }

    /** Gives the deletions of the rows that have not come again. */
    void finish(Consumer<RowChange> taker) {
        for (byte[] from = {}; deletesTheRest && awaited > 0; ) {
            Map.Entry<byte[], byte[]> row = rows.ceiling(from);
            if (fateOf(row.getValue()) == Fate.AWAITED) {
                taker.accept(RowChange.delete(table, row.getKey()));
                awaited--;
            }
            from = Arrays.copyOf(row.getKey(), row.getKey().length + 1);
        }
    }

    @Override
    public void close() {
        rows.close();
    }

    private void put(byte[] key, byte[] entry, Fate fate) {
        entry[entry.length - 1] = (byte) Arrays.binarySearch(FATES, fate);
        rows.put(key, entry);
    }

    private static Fate fateOf(byte[] entry) {
        return FATES[entry[entry.length - 1]];
    }
}
