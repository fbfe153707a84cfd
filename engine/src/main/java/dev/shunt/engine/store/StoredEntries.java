package dev.shunt.engine.store;

import dev.shunt.dataflow.Store;
import dev.shunt.engine.row.RowScan;
import dev.shunt.engine.segment.SegmentCatalog;
import dev.shunt.storage.StateSnapshot;
import java.util.BitSet;
import java.util.List;

/** Shows a derived store as if all its rows were entries of its own space, and none lay in a segment. It is for sampling. */
public final class StoredEntries implements StateSnapshot {
    private final StateSnapshot state;
    private final Store.Derived store;
    private final StoreReader reader;

    public static StateSnapshot of(StateSnapshot state, Store.Derived store) {
        return SegmentCatalog.read(state, store.id()).isEmpty() ? state : new StoredEntries(state, store);
    }

    private StoredEntries(StateSnapshot state, Store.Derived store) {
        this.state = state;
        this.store = store;
        StoreReader own = StoreReader.of(store, new BitSet());
        this.reader = own;
    }

    @Override
    public Entries scan(int space, byte[] prefix, byte[] from) {
        var range = RowScan.Range.within(prefix, from);
        if (reader instanceof GroupLayout groups) {
            return groups.entries(state, range, true);
        }
        RowScan rows = reader.scan(state, range);
        return new Entries() {
            @Override
            public boolean next() {
                return rows.next();
            }

            @Override
            public byte[] key() {
                return rows.position();
            }

            @Override
            public byte[] value() {
                return Counts.encode(rows.count());
            }

            @Override
            public void close() {
                rows.close();
            }
        };
    }

    @Override
    public long approximateBytes(int space, byte[] from, byte[] until) {
        return state.approximateBytes(space, from, until)
                + SegmentCatalog.read(state, store.id()).stream()
                        .mapToLong(segment -> segment.index(state).bytesBetween(from, until))
                        .sum();
    }

    @Override
    public byte[] get(int space, byte[] key) {
        throw new UnsupportedOperationException("A sample only scans");
    }

    @Override
    public byte[][] getAll(int space, List<byte[]> keys) {
        throw new UnsupportedOperationException("A sample only scans");
    }

    /** The snapshot stays open. */
    @Override
    public void close() {}
}
