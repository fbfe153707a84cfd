package dev.shunt.storage.disk;

import dev.shunt.storage.run.Cursor;
import dev.shunt.storage.run.KeyRange;
import java.util.Arrays;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;

/**
 * Reads a range of one layer in batches, each under one hold of its version's lock. They start at one entry and double,
 * because many scans want only their first.
 */
final class DiskCursor extends Cursor {
    private static final int MOST_BATCH_ENTRIES = 256;
    private static final int FULL_BATCH_BYTES = 32 * 1024;

    private final DiskVersion version;
    private final IteratorPool pool;
    private final int layer;
    private final KeyRange range;

    /** Null before the first batch and after the last. */
    private BoundedIterator lent;

    private boolean exhausted;
    private byte[] batch = new byte[128];
    /** Where each key and each value in the batch ends, after a leading 0. */
    private int[] ends = new int[3];

    private int batchEntries = 1;
    private int size;
    private int index;

    DiskCursor(DiskVersion version, IteratorPool pool, int layer, KeyRange range) {
        this.version = version;
        this.pool = pool;
        this.layer = layer;
        this.range = range;
    }

    @Override
    public boolean next() {
        if (index == size && (exhausted || !version.read(this::readBatch))) {
            return false;
        }
        int at = 2 * index++;
        show(batch, ends[at] + DiskKeys.PREFIX_BYTES, ends[at + 1], ends[at + 2], false);
        return true;
    }

    private boolean readBatch() throws RocksDBException {
        size = 0;
        index = 0;
        if (ends.length <= 2 * batchEntries) {
            ends = new int[2 * batchEntries + 1];
        }
        while (size < batchEntries && ends[2 * size] < FULL_BATCH_BYTES) {
            RocksIterator iterator = step();
            if (!iterator.isValid() || !readEntry(iterator)) {
                // An iterator that met a bad block looks as if it had reached the end.
                iterator.status();
                giveBack();
                break;
            }
        }
        batchEntries = Math.min(2 * batchEntries, MOST_BATCH_ENTRIES);
        return size > 0;
    }

    private RocksIterator step() throws RocksDBException {
        if (lent == null) {
            lent = pool.take();
            lent.seek(layer, range);
        } else if (size > 0 || lent.iterator().isValid()) {
            lent.iterator().next();
        } else {
            // Only a failed batch leaves it so, and stepping an invalid iterator is undefined.
            lent.iterator().status();
        }
        return lent.iterator();
    }

    private boolean readEntry(RocksIterator iterator) {
        int keyFrom = ends[2 * size];
        int keyTo = keyFrom + iterator.key(batch, keyFrom, batch.length - keyFrom);
        if (grow(keyTo)) {
            iterator.key(batch, keyFrom, batch.length - keyFrom);
        }
        if (!range.reaches(batch, keyFrom + DiskKeys.PREFIX_BYTES, keyTo)) {
            return false;
        }
        int valueTo = keyTo + iterator.value(batch, keyTo, batch.length - keyTo);
        if (grow(valueTo)) {
            iterator.value(batch, keyTo, batch.length - keyTo);
        }
        ends[2 * size + 1] = keyTo;
        ends[2 * size + 2] = valueTo;
        size++;
        return true;
    }

    private boolean grow(int needed) {
        if (needed < batch.length) {
            return false;
        }
        batch = Arrays.copyOf(batch, Math.max(needed + 1, 2 * batch.length));
        return true;
    }

    private void giveBack() {
        exhausted = true;
        pool.giveBack(lent);
        lent = null;
    }

    @Override
    public void close() {
        if (lent != null) {
            version.unlessEnded(this::giveBack);
        }
        exhausted = true;
    }
}
