package dev.shunt.engine.store;

import dev.shunt.dataflow.Store;
import dev.shunt.engine.row.RowScan;
import dev.shunt.storage.StateReader;
import java.util.BitSet;

/** Reads a store's rows, decoding only the columns that were asked for. Rows end after the last of those. */
public interface StoreReader {
    static StoreReader of(Store store, BitSet needed) {
        return switch (store) {
            case Store.Table table -> new TableLayout(table, needed);
            case Store.Groups groups -> new GroupLayout(groups, needed);
            case Store.Index index -> new MultisetLayout(index.id(), index.keyWidth(), needed);
            case Store.Check check -> new MultisetLayout(check.id(), 1, needed);
            case Store.Ranking _ -> throw new UnsupportedOperationException();
        };
    }

    RowScan scan(StateReader state, RowScan.Range range);

    /** All rows from a position or a {@linkplain RowScan#bookmark bookmark} on. */
    default RowScan resume(StateReader state, byte[] from) {
        return scan(state, RowScan.Range.within(new byte[0], from));
    }
}
