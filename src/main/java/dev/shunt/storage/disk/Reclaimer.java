package dev.shunt.storage.disk;

import java.util.ArrayList;
import java.util.List;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.FlushOptions;
import org.rocksdb.Range;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.SizeApproximationFlag;
import org.rocksdb.Slice;
import org.rocksdb.WriteOptions;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Frees the disk that dropped layers took. A checkpoint's file cannot carry range deletions, as RocksJava cannot write
 * them, so each replica deletes the layers that its manifest does not name. Their numbers are never used again, so this
 * changes no answer, and after a crash it is simply done again.
 */
final class Reclaimer implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Reclaimer.class);
    /** Less garbage than this part of the replica is left for the next compaction that happens to reach it. */
    private static final double WORTH_COMPACTING = 0.15;

    private final RocksDB database;
    private final Failures failures;
    private boolean deletionOwed = true;
    private boolean compactionOwed = true;
    /** The checkpoint after which the last deletion was made. Versions up to it keep the deleted entries alive. */
    private long deletedAt = -1;

    private Thread compaction;

    Reclaimer(RocksDB database, Failures failures) {
        this.database = database;
        this.failures = failures;
    }

    /** Does what has become possible. A failure is only logged, because the next checkpoint tries again. */
    void afterIngest(Manifest before, Manifest after, long oldestVersionInUse) {
        deletionOwed |= !after.ceilings().keySet().containsAll(before.ceilings().keySet());
        try {
            if (deletionOwed && deleteGaps(after)) {
                deletedAt = after.id().number();
                compactionOwed = true;
            }
            deletionOwed = false;
            if (compactionOwed && oldestVersionInUse > deletedAt && (compaction == null || !compaction.isAlive())) {
                compactionOwed = false;
                if (garbageBytes(after) > WORTH_COMPACTING * database.getLongProperty("rocksdb.live-sst-files-size")) {
                    compaction =
                            Thread.ofPlatform().name("storage-reclaim").daemon().start(this::compact);
                }
            }
        } catch (RocksDBException e) {
            LOG.warn(failures.of("free dropped spaces in", e).getMessage());
        }
    }

    private boolean deleteGaps(Manifest manifest) throws RocksDBException {
        boolean deleted = false;
        try (RocksIterator iterator = database.newIterator();
                WriteOptions unlogged = new WriteOptions().setDisableWAL(true)) {
            for (Gap gap : gaps(manifest)) {
                iterator.seek(DiskKeys.start(gap.from));
                iterator.status();
                if (iterator.isValid() && DiskKeys.layerOf(iterator.key()) < gap.to) {
                    database.deleteRange(unlogged, DiskKeys.start(gap.from), DiskKeys.start(gap.to));
                    deleted = true;
                }
            }
        }
        if (deleted) {
            try (FlushOptions flush = new FlushOptions().setAllowWriteStall(true)) {
                database.flush(flush);
            }
        }
        return deleted;
    }

    private long garbageBytes(Manifest manifest) {
        long bytes = 0;
        for (Gap gap : gaps(manifest)) {
            try (Slice from = new Slice(DiskKeys.start(gap.from));
                    Slice to = new Slice(DiskKeys.start(gap.to))) {
                List<Range> range = List.of(new Range(from, to));
                bytes += database.getApproximateSizes(range, SizeApproximationFlag.INCLUDE_FILES)[0];
            }
        }
        return bytes;
    }

    private void compact() {
        try (CompactRangeOptions options = new CompactRangeOptions().setExclusiveManualCompaction(false)) {
            database.compactRange(database.getDefaultColumnFamily(), null, null, options);
        } catch (RocksDBException e) {
            LOG.info(failures.of("compact", e).getMessage());
        }
    }

    private static List<Gap> gaps(Manifest manifest) {
        List<Gap> gaps = new ArrayList<>();
        List<Integer> ends = new ArrayList<>(manifest.layout().layers());
        ends.add(manifest.layout().nextLayer());
        int from = Layout.EMPTY.nextLayer();
        for (int end : ends) {
            if (from < end) {
                gaps.add(new Gap(from, end));
            }
            from = end + 1;
        }
        return gaps;
    }

    /** Waits for the compaction, which the caller must have cancelled. */
    @Override
    public void close() {
        boolean interrupted = false;
        while (compaction != null && compaction.isAlive()) {
            try {
                compaction.join();
            } catch (InterruptedException e) {
                interrupted = true;
            }
        }
        if (interrupted) {
            Thread.currentThread().interrupt();
        }
    }

    /** The layers from one number up to, but without, another, all of them dropped. */
    private record Gap(int from, int to) {}
}
