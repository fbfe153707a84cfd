package dev.shunt.storage.disk;

import dev.shunt.storage.run.KeyRange;
import java.nio.ByteBuffer;
import org.rocksdb.DirectSlice;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksIterator;

/**
 * A RocksDB iterator whose upper bound is rewritten before each seek, so that one can serve many scans. Without a bound,
 * the step past a prefix's last key would cross every tombstone up to the next live key.
 */
final class BoundedIterator implements AutoCloseable {
    /** A longer prefix is bounded by this much of it. */
    private static final int BOUND_BYTES = 256;

    private final ByteBuffer boundBytes = ByteBuffer.allocateDirect(BOUND_BYTES);
    private final DirectSlice bound = new DirectSlice(boundBytes, BOUND_BYTES);
    private final ReadOptions options;
    private final RocksIterator iterator;

    BoundedIterator(RocksDB database, ReadOptions version, boolean fillsCache) {
        options = new ReadOptions(version).setIterateUpperBound(bound).setFillCache(fillsCache);
        iterator = database.newIterator(options);
    }

    void seek(int layer, KeyRange range) {
        byte[] prefix = range.prefix();
        int prefixLength = Math.min(prefix.length, BOUND_BYTES - DiskKeys.PREFIX_BYTES);
        boundBytes.putInt(0, layer).put(DiskKeys.PREFIX_BYTES, prefix, 0, prefixLength);
        // Layers are positive, so the first byte ends this loop at the latest.
        int last = DiskKeys.PREFIX_BYTES + prefixLength - 1;
        while (boundBytes.get(last) == (byte) 0xFF) {
            last--;
        }
        boundBytes.put(last, (byte) (boundBytes.get(last) + 1));
        bound.setLength(last + 1);
        iterator.seek(DiskKeys.of(layer, range.start()));
    }

    RocksIterator iterator() {
        return iterator;
    }

    @Override
    public void close() {
        iterator.close();
        options.close();
        bound.close();
    }
}
