package dev.shunt.engine.store;

import dev.shunt.dataflow.Store;
import dev.shunt.engine.row.RowScan;
import dev.shunt.storage.StateReader;
import java.util.BitSet;

/** Reads a store's rows, decoding only the columns that were asked for. Rows end after the last of those. */
public interface Layout {
    static Layout of(Store store, BitSet needed) {
        return store instanceof Store.Ranking ranking ? new RankingLayout(ranking) : EntryLayout.of(store, needed);
    }

    RowScan scan(StateReader state, RowScan.Range range);
}
