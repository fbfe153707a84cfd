package dev.shunt.engine.store;

import dev.shunt.dataflow.Store;
import dev.shunt.engine.row.Keys;
import dev.shunt.engine.row.RowScan;
import dev.shunt.storage.StateReader;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;

/** Reads the rows of a ranking that has a window from its {@linkplain WindowPage pages}. A position is a partition and a slot. */
final class WindowScan implements RowScan {
    private final Store.Ranking store;
    private final StateReader.Entries pages;
    private final byte[] from;
    private Iterator<WindowPage.Row> rows = Collections.emptyIterator();
    private byte[] partition;
    private WindowPage.Row row;
    private byte[] position;

    WindowScan(Store.Ranking store, StateReader state, Range range) {

        this.store = store;
        this.from = range.from();
        this.pages = state.scan(store.id().number(), range.prefix(), from);
    }

    @Override
    public boolean next() {
        do {
            while (!rows.hasNext()) {
                if (!pages.next()) {
                    return false;
                }
                byte[] key = pages.key();
                partition = Keys.leading(key, store.keyWidth());
                if (key[partition.length] != WindowPage.DEBT) {
                    rows = new WindowPage(Arrays.copyOfRange(key, partition.length, key.length), pages.value())
                            .rows.iterator();
                }
            }
            row = rows.next();
            position = WindowPage.key(partition, row.slot);
        } while (Arrays.compareUnsigned(position, from) < 0);

        return true;
    }

    @Override
    public byte[] position() {
        return position;
    }

    @Override
    public Object[] row() {
        return row.with(row.results, store.order().size());
    }

    @Override
    public long count() {
        return 1;
    }

    @Override
    public void close() {
        pages.close();
    }
}
