package dev.shunt.storage.disk;

import dev.shunt.storage.StorageException;
import dev.shunt.storage.run.Cursor;
import dev.shunt.storage.run.KeyRange;
import dev.shunt.value.Supervision;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.StampedLock;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.rocksdb.Range;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SizeApproximationFlag;
import org.rocksdb.Slice;
import org.rocksdb.Snapshot;

/**
 * A replica as it stood at one checkpoint, for any threads. It ends when its last holder releases it or its database
 * closes. Every native call happens under a read lock and the end under the write lock, so a late reader gets an
 * exception and not a freed pointer.
 */
public final class DiskVersion {
    private static final int FEWEST_KEYS_SWEPT = 512;

    /** Stepping over so much of the disk, some ten entries, costs about as much as one get. */
    private static final int BYTES_SWEPT_FOR_A_KEY = 300;

    private static final int FEWEST_BYTES_COUNTED = 16 << 10;

    private final RocksDB database;
    private final CheckpointManifest manifest;
    private final DiskFailures failures;
    private final Consumer<DiskVersion> onEnd;
    private final Snapshot snapshot;
    private final ReadOptions options;
    private final IteratorPool probes;
    /** For scans without a prefix. They are mostly long, and would push everything else out of the block cache. */
    private final IteratorPool sweeps;

    private final StampedLock lock = new StampedLock();
    private final AtomicInteger holders = new AtomicInteger(1);
    private volatile boolean ended;

    DiskVersion(RocksDB database, CheckpointManifest manifest, DiskFailures failures, Consumer<DiskVersion> onEnd) {
        this.database = database;
        this.manifest = manifest;
        this.failures = failures;
        this.onEnd = onEnd;
        this.snapshot = database.getSnapshot();
        this.options = new ReadOptions().setSnapshot(snapshot);
        this.probes = new IteratorPool(() -> new BoundedIterator(database, options, /* fillsCache= */ true));
        this.sweeps = new IteratorPool(() -> new BoundedIterator(database, options, /* fillsCache= */ false));
    }

    public CheckpointManifest manifest() {
        return manifest;
    }

    /** Adds a holder. The caller must be one already. */
    public void retain() {
        holders.incrementAndGet();
    }

    public void release() {
        if (holders.decrementAndGet() == 0) {
            end();
        }
    }

    public void checkOpen() {
        if (ended) {
            throw new StorageException("The snapshot is closed, or its replica was replaced or discarded");
        }
    }

    public byte[] get(int layer, byte[] key) {
        return read(() -> database.get(options, DiskKeys.of(layer, key)));
    }

    /** Not by RocksJava's {@code multiGetAsList}, which reports a key in a damaged block as absent. */
    public List<byte[]> getAll(int layer, List<byte[]> keys) {
        if (keys.size() >= FEWEST_KEYS_SWEPT) {
            byte[] least = Collections.min(keys, Arrays::compareUnsigned);
            byte[] greatest = Collections.max(keys, Arrays::compareUnsigned);
            if (approximateBytes(layer, least, greatest) < (long) BYTES_SWEPT_FOR_A_KEY * keys.size()) {
                return sweep(layer, keys, least);
            }
        }
        List<byte[]> values = new ArrayList<>(keys.size());
        for (byte[] key : keys) {
            values.add(counted(get(layer, key)));
        }
        return values;
    }

    /** Nobody knows how long a batch's values are before reading them. Counting may wait, so the lock must not be held. */
    private static byte[] counted(byte[] value) {
        if (value != null && value.length >= FEWEST_BYTES_COUNTED) {
            Supervision.reserve(value.length);
        }
        return value;
    }

    /** Reads all the entries from the least of some keys to the greatest, and keeps theirs. */
    private List<byte[]> sweep(int layer, List<byte[]> keys, byte[] least) {
        int[] order = IntStream.range(0, keys.size()).toArray();
        IntArrays.quickSort(order, (first, second) -> Arrays.compareUnsigned(keys.get(first), keys.get(second)));
        byte[][] values = new byte[order.length][];
        try (Cursor entries = cursor(layer, new KeyRange(new byte[0], least))) {
            boolean hasEntry = entries.next();
            for (int index : order) {
                while (hasEntry && entries.compareKey(keys.get(index)) < 0) {
                    hasEntry = entries.next();
                }
                values[index] = hasEntry && entries.compareKey(keys.get(index)) == 0 ? counted(entries.value()) : null;
            }
        }
        return Arrays.asList(values);
    }

    /** {@code until} is null for the layer's end. */
    public long approximateBytes(int layer, byte[] from, byte[] until) {
        return read(() -> {
            try (var start = new Slice(DiskKeys.of(layer, from));
                    var limit = new Slice(until == null ? DiskKeys.start(layer + 1) : DiskKeys.of(layer, until))) {
                return database.getApproximateSizes(
                                List.of(new Range(start, limit)), SizeApproximationFlag.INCLUDE_FILES)[0];
            }
        });
    }

    public Cursor cursor(int layer, KeyRange range) {
        return new DiskCursor(this, range.prefix().length == 0 ? sweeps : probes, layer, range);
    }

    <T> T read(NativeRead<T> read) {
        long stamp = lock.readLock();
        try {
            checkOpen();
            return read.run();
        } catch (RocksDBException e) {
            throw failures.of("read", e);
        } finally {
            lock.unlockRead(stamp);
        }
    }

    /** Tidies up native objects, unless the version's end has freed them already. */
    void unlessEnded(Runnable action) {
        long stamp = lock.readLock();
        try {
            if (!ended) {
                action.run();
            }
        } finally {
            lock.unlockRead(stamp);
        }
    }

    void stopKeepingIterators() {
        unlessEnded(probes::stopKeeping);
        unlessEnded(sweeps::stopKeeping);
    }

    void end() {
        long stamp = lock.writeLock();
        try {
            if (!ended) {
                ended = true;
                probes.close();
                sweeps.close();
                options.close();
                database.releaseSnapshot(snapshot);
                onEnd.accept(this);
            }
        } finally {
            lock.unlockWrite(stamp);
        }
    }

    interface NativeRead<T> {
        T run() throws RocksDBException;
    }
}
