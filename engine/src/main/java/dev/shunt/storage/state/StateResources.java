package dev.shunt.storage.state;

import dev.shunt.batch.Sizes;
import dev.shunt.work.WorkContext;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/**
 * What all the shards that one node leads share.
 *
 * @param smallMerges for those that take milliseconds; lookups get slower while they wait
 * @param spareDiskBytes how much all merges together may write now
 * @param unsavedBytes of sealed runs on the heap that no file holds; only whoever schedules work can keep this in bounds
 * @param pinnedBytes of runs on the heap that only snapshots keep alive; only whoever holds those can
 */
public record StateResources(
        Sizes sizes,
        Executor smallMerges,
        Executor largeMerges,
        LongSupplier spareDiskBytes,
        AtomicLong mergingBytes,
        AtomicLong unsavedBytes,
        AtomicLong pinnedBytes) {
    public StateResources(Sizes sizes, Executor smallMerges, Executor largeMerges, LongSupplier spareDiskBytes) {
        this(sizes, smallMerges, largeMerges, spareDiskBytes, new AtomicLong(), new AtomicLong(), new AtomicLong());
    }

    /** Each merge runs within the seal that starts it, and takes effect at the next. */
    public static StateResources withoutThreads(Sizes sizes) {
        return new StateResources(sizes, Runnable::run, Runnable::run, () -> Long.MAX_VALUE);
    }

    /** A merge holds one block of each of a few runs. It is never refused memory, as memory is freed only through it. */
    WorkContext newWork() {
        return WorkContext.ofNode(Long.MAX_VALUE, sizes);
    }

    /** Up to here a merge or a file is small: 4 MiB at the standard sizes. */
    long smallBytes() {
        return 64L * sizes.bufferRows();
    }
}
