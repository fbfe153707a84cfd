package dev.shunt.storage.disk;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.Cache;
import org.rocksdb.CompactionOptionsUniversal;
import org.rocksdb.CompactionStyle;
import org.rocksdb.CompressionType;
import org.rocksdb.Env;
import org.rocksdb.IndexType;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LRUCache;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.Options;
import org.rocksdb.Priority;
import org.rocksdb.RocksDB;

/** What a node's RocksDB instances share: the library, one block cache, the background threads and the options. */
public final class RocksEnvironment implements AutoCloseable {
    private static final long KIB = 1024;
    private static final long MIB = 1024 * KIB;
    private static final int NEVER = 1 << 20;

    private final Cache blockCache;
    private final BloomFilter filter;
    private final Options options;

    /**
     * @param scratch where the library is unpacked. By default it would go to a new temporary file at every start,
     *     which a killed process leaves behind
     */
    public RocksEnvironment(Path scratch, long nativeBudgetBytes, int threads) {
        loadLibrary(scratch);
        // Compactions' buffers, table readers and the allocator's slack take the other quarter.
        blockCache = new LRUCache(nativeBudgetBytes * 3 / 4, -1, false, 0.5);
        filter = new BloomFilter(10);
        options = new Options().setTableFormatConfig(tableFormat());
        configureFiles();
        configureCompaction();
        // Compactions into the oldest run take long, and in a pool of their own they cannot hold up the small ones.
        Env.getDefault()
                .incBackgroundThreadsIfNeeded(Math.max(2, threads / 2), Priority.LOW)
                .incBackgroundThreadsIfNeeded(Math.max(1, threads / 4), Priority.BOTTOM);
        // A shard that waits for a core holds up every other shard, and compaction can use the time in which they wait.
        Env.getDefault().lowerThreadPoolCPUPriority(Priority.LOW).lowerThreadPoolCPUPriority(Priority.BOTTOM);
    }

    private static void loadLibrary(Path scratch) {
        try {
            NativeLibraryLoader.getInstance()
                    .loadLibrary(scratch.toAbsolutePath().toString());
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot unpack RocksDB into " + scratch, e);
        }
        RocksDB.loadLibrary();
    }

    /** Indexes and filters are split into blocks and cached like data, so no amount of state outgrows the budget. */
    private BlockBasedTableConfig tableFormat() {
        return new BlockBasedTableConfig()
                .setBlockCache(blockCache)
                .setBlockSize(16 * KIB)
                .setFilterPolicy(filter)
                .setIndexType(IndexType.kTwoLevelIndexSearch)
                .setPartitionFilters(true)
                .setCacheIndexAndFilterBlocks(true)
                .setCacheIndexAndFilterBlocksWithHighPriority(true)
                .setPinTopLevelIndexAndFilter(true);
    }

    private void configureFiles() {
        options.setCompressionType(CompressionType.LZ4_COMPRESSION)
                .setWriteBufferSize(MIB)
                .setAllowFAllocate(false)
                .setBytesPerSync(4 * MIB)
                .setMaxManifestFileSize(8 * MIB)
                .setMaxFileOpeningThreads(2)
                .setAvoidUnnecessaryBlockingIO(true)
                .setStatsDumpPeriodSec(0)
                .setStatsPersistPeriodSec(0)
                .setMaxLogFileSize(MIB)
                .setKeepLogFileNum(2)
                .setInfoLogLevel(InfoLogLevel.WARN_LEVEL);
    }

    /** See journal/storage-rocksdb.md. RocksDB's own stalls are off, as a stalled install holds memory back. */
    private void configureCompaction() {
        try (CompactionOptionsUniversal universal = new CompactionOptionsUniversal()) {
            options.setCompactionStyle(CompactionStyle.UNIVERSAL)
                    .setCompactionOptionsUniversal(
                            universal.setMinMergeWidth(5).setSizeRatio(50).setMaxSizeAmplificationPercent(100))
                    .setLevel0FileNumCompactionTrigger(14)
                    .setLevel0SlowdownWritesTrigger(NEVER)
                    .setLevel0StopWritesTrigger(NEVER)
                    .setSoftPendingCompactionBytesLimit(0)
                    .setHardPendingCompactionBytesLimit(0)
                    .setTargetFileSizeBase(128 * MIB)
                    .setCompactionReadaheadSize(256 * KIB)
                    .setMaxBackgroundJobs(3);
        }
    }

    Options options() {
        return options;
    }

    /** Every database and writer must be closed first. */
    @Override
    public void close() {
        options.close();
        filter.close();
        blockCache.close();
    }
}
