package dev.shunt.engine.store;

import dev.shunt.engine.row.RowScan;
import dev.shunt.storage.StateReader;
import java.util.List;

/** A layout whose entries are those of one space. */
interface SpaceLayout extends EntryLayout {
    int space();

    @Override
    default byte[][] getAll(StateReader state, List<byte[]> keys) {
        return state.getAll(space(), keys);
    }

    @Override
    default RowScan scan(StateReader state, RowScan.Range range) {
        return new EntryScan(this, state.scan(space(), range.prefix(), range.from()), range.limit());
    }
}
