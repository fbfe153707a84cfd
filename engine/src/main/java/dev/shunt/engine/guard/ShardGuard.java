package dev.shunt.engine.guard;

import dev.shunt.dataflow.StoreId;
import dev.shunt.storage.StorageException;
import dev.shunt.value.Supervision;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.function.Consumer;

/** One shard's end of an {@link EpochGuard}, for one thread at a time. It supervises the expressions that the shard evaluates. */
public final class ShardGuard implements Supervision.Supervisor {
    static final ScopedValue<ShardGuard> CURRENT = ScopedValue.newInstance();

    /** Some fifty times what they usually take, as in code that is not compiled yet. */
    private static final long NANOS_TO_EVALUATE = 40_000;

    /** The entry may have to be read from disk. */
    private static final long NANOS_TO_LOOK_UP = 250_000;

    private static final long NANOS_PER_STEP = 250;

    private final EpochGuard epoch;
    private final TimeSheet sheet;
    private final Stopwatch stopwatch;
    private final RowBytes row;
    private final Map<List<StoreId>, Share> shares = new HashMap<>();
    private Share current;
    private boolean interrupted;
    private long spentNanos;

    /** Among many readers one stray sample is enough for a share of the blame. */
    private boolean timesEachTurn;

    /** What some stores have taken on this shard. */
    private final class Share {
        private final List<StoreId> stores;
        private final EpochGuard.Account account;
        private final TimeSheet.Line time;
        private long ordinaryRows = epoch.limit.ordinarySteps() / WorkLimit.STEPS_PER_ENTRY;
        private long heldBytes;
        private long spentNanos;

        Share(List<StoreId> stores) {
            this.stores = stores;
            account = epoch.accountOf(stores);
            time = sheet.lineOf(stores);
        }
    }

    ShardGuard(EpochGuard epoch, TimeSheet sheet) {
        this.epoch = epoch;
        this.sheet = sheet;
        stopwatch = new Stopwatch(epoch.node.meter());
        row = new RowBytes(epoch.node.meter());
    }

    /** Calls may be nested, and the innermost is charged. */
    public void run(List<StoreId> stores, Runnable work) {
        Share outer = current;
        if (outer == null) {
            stopwatch.resume();
        } else {
            release();
            endTurn();
        }
        current = shares.computeIfAbsent(stores, Share::new);
        epoch.node.trail().mark(stores, false);
        try {
            runUntimed(stores, () -> {
                if (outer == null) {
                    ScopedValue.where(CURRENT, this).run(() -> supervise(work));
                } else {
                    work.run();
                }
            });
            endTurn();
        } catch (StorageException failure) {
            if (!interrupted) {
                interrupted = true;
                epoch.node.trail().interrupt(stores);
            }
            throw failure;
        } finally {
            release();
            current = outer;
            epoch.node.trail().mark(outer == null ? List.of() : outer.stores, false);
        }
    }

    /** Within {@link #run}, gives the rows to the work in batches. If all would take too long, it blames the stores that take the time. */
    public <T> void inBatches(List<T> rows, Consumer<List<T>> work) {
        var forecast = new PassForecast(rows.size(), epoch.node.epochTime());
        Map<List<StoreId>, Long> spentBefore = Map.of();
        try {
            for (List<T> left = rows; !left.isEmpty(); ) {
                int count = forecast.nextRows();
                // Rows that lie together are often alike, and say nothing of the rest.
                boolean suspect = timesEachTurn && forecast.isTooLong();
                left = suspect ? PassForecast.withSampleFirst(left, count) : left;
                long before = spentNanos;
                work.accept(left.subList(0, count));
                forecast.took(spentNanos - before);
                left = left.subList(count, left.size());
                if (suspect && forecast.isTooLong()) {
                    throw epoch.stop(EpochGuard.blame(spentSince(spentBefore)));
                }
                if (!timesEachTurn && forecast.isCostly()) {
                    timesEachTurn = true;
                    chargeTime(stopwatch.exactLap());
                    spentBefore = spentSince(Map.of());
                }
            }
        } finally {
            timesEachTurn = false;
        }
    }

    private Map<List<StoreId>, Long> spentSince(Map<List<StoreId>, Long> before) {
        var spent = new HashMap<List<StoreId>, Long>();
        shares.forEach((stores, share) -> spent.put(stores, share.spentNanos - before.getOrDefault(stores, 0L)));
        if (current.stores.size() > 1) {
            // That is the time between their turns.
            spent.remove(current.stores);
        }
        return spent;
    }

    private void supervise(Runnable work) {
        Supervision.call(this, () -> {
            work.run();
            return null;
        });
    }

    /** For work that is bounded in another way. A failure of the disk is the node's and not the stores', so it passes through. */
    public static void runUntimed(List<StoreId> stores, Runnable work) {
        try {
            work.run();
        } catch (StoreFailure | StorageException | CancellationException notTheirs) {
            throw notTheirs;
        } catch (RuntimeException | StackOverflowError | AssertionError bug) {
            throw new StoreFailure(stores, bug);
        }
    }

    /** Gives the running work time to evaluate its expressions for so many rows. */
    public void expectRows(long rows) {
        explain(rows, NANOS_TO_EVALUATE);
    }

    /** Gives the running work time to read and write so many entries of the state. */
    public void expectEntries(long entries) {
        current.time.add(-entries * WorkLimit.STEPS_PER_ENTRY * NANOS_PER_STEP);
        explain(entries, NANOS_TO_LOOK_UP);
    }

    /** Rows beyond those that the writes explain get no more time than their steps do. */
    private void explain(long rows, long nanosEach) {
        long ordinary = Math.min(rows, current.ordinaryRows);
        current.ordinaryRows -= ordinary;
        current.time.add(-ordinary * nanosEach);
    }

    /** Nobody needs the store's changes any more. */
    public void changesPassedOn(StoreId store) {
        Share share = shares.get(List.of(store));
        if (share != null && share.heldBytes != 0) {
            share.account.addBytes(-share.heldBytes);
            share.heldBytes = 0;
        }
    }

    void countSteps(long steps) {
        current.account.addSteps(steps);
        current.time.add(-steps * NANOS_PER_STEP);
        chargeTime();
    }

    void foreseeSteps(long steps) {
        current.account.foreseeSteps(steps);
    }

    /** Outside {@link #run}, counts bytes until the epoch ends. */
    public void keep(List<StoreId> stores, long bytes) {
        if (!stores.isEmpty()) {
            epoch.accountOf(stores).addBytes(bytes);
        }
    }

    void keep(long bytes) {
        current.account.addBytes(bytes);
    }

    void indivisibly(String what, Runnable work) {
        Share share = current;
        long before = share.heldBytes;
        try {
            work.run();
        } catch (StoreFailure overrun) {
            // Other work may have taken most of the memory.
            throw share.heldBytes - before > epoch.node.bytes() / 4 * 3
                    ? StoreFailure.indivisible(
                            share.stores,
                            "%s needs over %d MB of a node's memory".formatted(what, epoch.node.bytes() >> 20))
                    : overrun;
        }
    }

    @Override
    public void hold(long bytes) {
        current.heldBytes += bytes;
        current.account.addBytes(bytes);
    }

    @Override
    public void check() {
        if (stopwatch.tick()) {
            epoch.checkNotAbandoned();
            chargeTime();
        }
    }

    @Override
    public void reserve(long bytes) {
        current.account.addBytes(row.reserve(bytes));
    }

    @Override
    public void release() {
        if (row.total() > 0) {
            current.account.addBytes(-row.release());
        }
    }

    private void endTurn() {
        chargeTime(timesEachTurn ? stopwatch.exactLap() : stopwatch.lap());
    }

    private void chargeTime() {
        chargeTime(stopwatch.lap());
    }

    private void chargeTime(long nanos) {
        if (nanos > 0) {
            current.time.add(nanos);
            current.spentNanos += nanos;
            spentNanos += nanos;
            sheet.overrun().ifPresent(overrun -> {
                throw epoch.stop(overrun);
            });
        }
    }
}
