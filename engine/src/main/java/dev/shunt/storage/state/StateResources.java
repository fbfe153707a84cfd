package dev.shunt.storage.state;

import dev.shunt.batch.Sizes;
import dev.shunt.storage.ReserveReachedException;
import dev.shunt.trace.files.CheckedFiles;
import dev.shunt.work.WorkContext;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/**
 * What all the shards that one node leads share.
 *
 * @param smallMerges for those that take milliseconds; lookups get slower while they wait
 * @param unsavedBytes of sealed runs on the heap that no file holds; only whoever schedules work can keep this in bounds
 * @param pinnedBytes of runs on the heap that only snapshots keep alive; only whoever holds those can
 * @param backfillBytes of the files that running backfills have written
 */
public record StateResources(
        Sizes sizes,
        Executor smallMerges,
        Executor largeMerges,
        DiskAccount disk,
        AtomicLong unsavedBytes,
        AtomicLong pinnedBytes,
        AtomicLong backfillBytes) {
    /** Room for the log, a checkpoint and a merge, all of which must go on for space ever to be freed. */
    public static final long LEAST_FREE_DISK_BYTES = 256 << 20;

    /** Builds and merges leave writers some room above that, for as long as it takes to give a build up and free its files. */
    public static final long LEAST_FREE_BESIDE_BUILDS = LEAST_FREE_DISK_BYTES + (128 << 20);

    /** A build may always take so much, or else a graph could not be edited to free a disk that is nearly full. */
    public static final long SMALL_BUILD_BYTES = 16 << 20;

    /** A node that cannot write its log exits. */
    static final long BYTES_LEFT_TO_THE_LOG = 32 << 20;

    public StateResources(Sizes sizes, Executor smallMerges, Executor largeMerges, LongSupplier freeDiskBytes) {
        this(
                sizes,
                smallMerges,
                largeMerges,
                new DiskAccount(freeDiskBytes),
                new AtomicLong(),
                new AtomicLong(),
                new AtomicLong());
    }

    /** Each merge runs within the seal that starts it, and takes effect at the next. */
    public static StateResources withoutThreads(Sizes sizes) {
        return new StateResources(sizes, Runnable::run, Runnable::run, () -> Long.MAX_VALUE);
    }

    /** A merge holds one block of each of a few runs. It is never refused memory, as memory is freed only through it. */
    WorkContext newWork() {
        return WorkContext.ofNode(Long.MAX_VALUE, sizes);
    }

    /** For the files of a backfill that starts now, whatever its estimate was. */
    CheckedFiles.Action checkOfRoomForWriters() {
        long least = Math.clamp(disk.freeBytes() - SMALL_BUILD_BYTES, BYTES_LEFT_TO_THE_LOG, LEAST_FREE_BESIDE_BUILDS);
        return () -> checkFree(least);
    }

    void checkRoomForTheLog() throws ReserveReachedException {
        checkFree(BYTES_LEFT_TO_THE_LOG);
    }

    private void checkFree(long least) throws ReserveReachedException {
        if (disk.freeBytes() < least) {
            throw new ReserveReachedException();
        }
    }

    /** Up to here a merge or a file is small: 4 MiB at the standard sizes. */
    long smallBytes() {
        return 64L * sizes.bufferRows();
    }
}
