package dev.shunt.storage.disk;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongPredicate;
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
    /**
     * Less garbage than this part of the replica is left for the next compaction that happens to reach it. Compacting
     * for it rewrites the whole replica, and every large backfill drops a buffer.
     */
    private static final double WORTH_COMPACTING = 1.0 / 3;

    private static final long POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private final RocksDB database;
    private final DiskFailures failures;
    private final LongPredicate hasVersionBefore;
    private boolean deletionOwed = true;
    /** The last of a chain of threads, each of which first waits for the one before. Null if there never was one. */
    private Thread compaction;

    private volatile boolean closed;

    Reclaimer(RocksDB database, DiskFailures failures, LongPredicate hasVersionBefore) {
        this.database = database;
        this.failures = failures;
        this.hasVersionBefore = hasVersionBefore;
    }

    /** A failure is only logged, because the next checkpoint tries again. */
    void afterIngest(CheckpointManifest before, CheckpointManifest after) {
        deletionOwed |= !after.ceilings().keySet().containsAll(before.ceilings().keySet());
        if (!deletionOwed) {
            return;
        }
        try {
            deleteGaps(after);
            if (isWorthCompacting(after)) {
                Thread earlier = compaction;
                compaction = Thread.ofPlatform()
                        .name("storage-reclaim")
                        .daemon()
                        .start(() -> {
                            await(earlier);
                            compact(after);
                        });
            }
            deletionOwed = false;
        } catch (RocksDBException e) {
            LOG.warn("{}", failures.of("free dropped spaces in", e).getMessage());
        }
    }

    private void deleteGaps(CheckpointManifest manifest) throws RocksDBException {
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
    }

    private boolean isWorthCompacting(CheckpointManifest manifest) throws RocksDBException {
        long bytes = 0;
        for (Gap gap : gaps(manifest)) {
            try (Slice from = new Slice(DiskKeys.start(gap.from));
                    Slice to = new Slice(DiskKeys.start(gap.to))) {
                List<Range> range = List.of(new Range(from, to));
                bytes += database.getApproximateSizes(range, SizeApproximationFlag.INCLUDE_FILES)[0];
            }
        }
        return bytes > WORTH_COMPACTING * database.getLongProperty("rocksdb.live-sst-files-size");
    }

    /** Waits until no version can read the dropped layers, as a compaction would have to keep them until then. */
    private void compact(CheckpointManifest manifest) {
        while (!closed && hasVersionBefore.test(manifest.id().number())) {
            LockSupport.parkNanos(POLL_NANOS);
        }
        try (CompactRangeOptions options = new CompactRangeOptions().setExclusiveManualCompaction(false)) {
            if (!closed && isWorthCompacting(manifest)) {
                database.compactRange(database.getDefaultColumnFamily(), null, null, options);
            }
        } catch (RocksDBException e) {
            if (!closed) {
                LOG.warn("{}", failures.of("compact", e).getMessage());
            }
        }
    }

    private static List<Gap> gaps(CheckpointManifest manifest) {
        List<Gap> gaps = new ArrayList<>();
        List<Integer> ends = new ArrayList<>(manifest.layout().layers());
        ends.add(manifest.layout().nextLayer());
        int from = LayerChains.EMPTY.nextLayer();
        for (int end : ends) {
            if (from < end) {
                gaps.add(new Gap(from, end));
            }
            from = end + 1;
        }
        return gaps;
    }

    /** Cancels all of the database's background work for good, and waits until no thread of its own is inside it. */
    @Override
    public void close() {
        closed = true;
        database.cancelAllBackgroundWork(false);
        await(compaction);
    }

    private static void await(Thread thread) {
        boolean interrupted = false;
        while (thread != null && thread.isAlive()) {
            try {
                thread.join();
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
