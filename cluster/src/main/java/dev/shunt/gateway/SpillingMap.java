package dev.shunt.gateway;

import dev.shunt.database.ScratchMap;
import dev.shunt.replica.files.Scratch;
import dev.shunt.storage.StorageException;
import dev.shunt.storage.disk.ScratchDatabase;
import java.util.Arrays;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongConsumer;

/** A tree in the heap while it is small, and then a RocksDB instance of its own. */
final class SpillingMap implements ScratchMap {
    private static final int ENTRY_OVERHEAD_BYTES = 72;

    private final Scratch.Place place;
    private final LongConsumer memory;
    private final NavigableMap<byte[], byte[]> small = new TreeMap<>(Arrays::compareUnsigned);
    /** Null until the entries have moved there. */
    private ScratchDatabase large;

    private long chargedBytes;
    private boolean closed;

    SpillingMap(Scratch scratch, LongConsumer memory) {
        place = scratch.newPlace();
        this.memory = memory;
    }

    @Override
    public synchronized void put(byte[] key, byte[] value) {
        checkOpen();
        try {
            if (large != null) {
                large.put(key, value);
                return;
            }
            small.put(key, value);
            charge(key.length + value.length + ENTRY_OVERHEAD_BYTES);
            if (chargedBytes >= ScratchDatabase.MEMORY_BYTES) {
                large = new ScratchDatabase(place.path());
                small.forEach(large::put);
                small.clear();
            }
        } catch (StorageException e) {
            throw Scratch.noRoom(e);
        }
    }

    @Override
    public synchronized byte[] get(byte[] key) {
        checkOpen();
        return large == null ? small.get(key) : large.get(key);
    }

    @Override
    public synchronized Map.Entry<byte[], byte[]> ceiling(byte[] key) {
        checkOpen();
        return large == null ? small.ceilingEntry(key) : large.ceiling(key);
    }

    @Override
    public synchronized void close() {
        if (!closed && large != null) {
            large.close();
        }
        if (chargedBytes >= ScratchDatabase.MEMORY_BYTES) {
            place.close();
        }
        closed = true;
        charge(-chargedBytes);
    }

    private void charge(long bytes) {
        chargedBytes += bytes;
        memory.accept(bytes);
    }

    /** RocksDB would crash the process. */
    private void checkOpen() {
        if (closed) {
            throw new IllegalStateException("The transaction has ended");
        }
    }
}
