package dev.shunt.storage.disk;

import dev.shunt.storage.StorageException;
import java.nio.file.Path;
import java.util.Map;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.Cache;
import org.rocksdb.CompactionStyle;
import org.rocksdb.CompressionType;
import org.rocksdb.IndexType;
import org.rocksdb.LRUCache;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.WriteOptions;

/** A RocksDB instance that need not outlive its process, so it has no log. It is for one thread at a time. */
public final class ScratchDatabase implements AutoCloseable {
    /** Two write buffers, and a cache of half the size of one. */
    public static final long MEMORY_BYTES = 10 << 20;

    private static final long BUFFER_BYTES = MEMORY_BYTES * 2 / 5;

    private final Path folder;
    private final Cache cache;
    private final BloomFilter filter;
    private final Options options;
    private final WriteOptions unlogged;
    private final RocksDB database;
    /** Null if there has been a write since it was last needed. */
    private RocksIterator iterator;

    public ScratchDatabase(Path folder) {
        RocksDB.loadLibrary();
        this.folder = folder;
        cache = new LRUCache(BUFFER_BYTES / 2, 0);
        filter = new BloomFilter(10);
        options = new Options()
                .setCreateIfMissing(true)
                .setWriteBufferSize(BUFFER_BYTES)
                .setCompactionStyle(CompactionStyle.UNIVERSAL)
                .setCompressionType(CompressionType.LZ4_COMPRESSION)
                .setAllowFAllocate(false)
                .setAvoidFlushDuringShutdown(true)
                .setTableFormatConfig(new BlockBasedTableConfig()
                        .setBlockCache(cache)
                        .setFilterPolicy(filter)
                        .setIndexType(IndexType.kTwoLevelIndexSearch)
                        .setPartitionFilters(true));
        unlogged = new WriteOptions().setDisableWAL(true);
        try {
            database = RocksDB.open(options, folder.toString());
        } catch (RocksDBException e) {
            closeSettings();
            throw failure(e);
        }
    }

    public void put(byte[] key, byte[] value) {
        closeIterator();
        try {
            database.put(unlogged, key, value);
        } catch (RocksDBException e) {
            throw failure(e);
        }
    }

    /** Null if it is absent. */
    public byte[] get(byte[] key) {
        try {
            return database.get(key);
        } catch (RocksDBException e) {
            throw failure(e);
        }
    }

    /** The first entry whose key is not less than this one, or null. */
    public Map.Entry<byte[], byte[]> ceiling(byte[] key) {
        if (iterator == null) {
            iterator = database.newIterator();
        }
        iterator.seek(key);
        try {
            iterator.status();
        } catch (RocksDBException e) {
            throw failure(e);
        }
        return iterator.isValid() ? Map.entry(iterator.key(), iterator.value()) : null;
    }

    /** Leaves the folder to the caller. */
    @Override
    public void close() {
        closeIterator();
        database.close();
        closeSettings();
    }

    private void closeIterator() {
        if (iterator != null) {
            iterator.close();
            iterator = null;
        }
    }

    private void closeSettings() {
        unlogged.close();
        options.close();
        filter.close();
        cache.close();
    }

    private StorageException failure(RocksDBException cause) {
        return new StorageException("Cannot use " + folder + ": " + cause.getMessage(), cause, false);
    }
}
