package dev.shunt.operator.table;

import dev.shunt.dataflow.RowChange;
import dev.shunt.value.ByteReader;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** Some writes to one table, in order. They stay in the arrays that they came in. */
public final class TableWrites {
    private final List<byte[]> arrays = new ArrayList<>();
    /** For each write, the number of its array above its offset there. */
    private final LongArrayList places = new LongArrayList();

    private final BitSet deletions = new BitSet();
    private byte[] lastArray;

    public static TableWrites of(List<RowChange> changes) {
        var writes = new TableWrites();
        changes.forEach(writes::add);
        return writes;
    }

    public void add(RowChange change) {
        add(change.deletes() ? change.key() : change.row(), 0, change.deletes());
    }

    /** At the offset lies a deletion's key, or else a row, as in a {@link RowChange}. */
    public void add(byte[] array, int offset, boolean deletes) {
        if (array != lastArray) {
            arrays.add(array);
            lastArray = array;
        }
        if (deletes) {
            deletions.set(size());
        }
        places.add((arrays.size() - 1L) << Integer.SIZE | offset);
    }

    public int size() {
        return places.size();
    }

    boolean deletes(int index) {
        return deletions.get(index);
    }

    ByteReader read(int index) {
        long place = places.getLong(index);
        return new ByteReader(arrays.get((int) (place >>> Integer.SIZE)), (int) place);
    }
}
