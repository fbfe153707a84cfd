package dev.shunt.engine.store;

import dev.shunt.dataflow.Store;
import dev.shunt.storage.StateReader;
import java.util.BitSet;
import java.util.List;

/** A layout in which each entry gives one row by itself. A row's position is its entry's key. */
public interface EntryLayout extends Layout {
    static EntryLayout of(Store store, BitSet needed) {
        return switch (store) {
            case Store.Table table -> new TableLayout(table, needed);
            case Store.Groups groups -> new GroupLayout(groups, needed);
            case Store.Index index -> new MultisetLayout(index.id().number(), index.keyWidth(), needed);
            case Store.Check check -> new MultisetLayout(check.id().number(), 1, needed);
            case Store.Ranking _ -> throw new IllegalArgumentException("A rank depends on other rows: " + store.id());
        };
    }

    /** Whether the first {@code columns} key columns are an entry's whole key. */
    boolean isKeyedBy(int columns);

    /** The entry's row, or null if it shows none. */
    Object[] row(byte[] key, byte[] value);

    /** How many copies of its row an entry stands for. */
    default long count(byte[] value) {
        return 1;
    }

    /** The values of some entries, in the order of their keys, with null for those absent. */
    byte[][] getAll(StateReader state, List<byte[]> keys);
}
