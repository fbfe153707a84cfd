package dev.shunt.engine.guard;

import dev.shunt.batch.BatchCursor;
import dev.shunt.batch.WeightedBatch;
import dev.shunt.dataflow.StoreId;
import dev.shunt.storage.StorageException;
import dev.shunt.value.vector.Vector;
import dev.shunt.work.WorkContext;
import dev.shunt.work.WorkFailure;
import dev.shunt.work.WorkMonitor;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** One shard's end of an {@link EpochGuard}, for one thread at a time. It monitors the contexts that it gives out. */
public final class ShardGuard implements WorkMonitor {

    /** Some fifty times what they usually take, as in code that is not compiled yet. */
    private static final long NANOS_TO_EVALUATE = 40_000;

    /** The entry may have to be read from disk. */
    private static final long NANOS_TO_LOOK_UP = 250_000;

    private static final long NANOS_PER_STEP = 250;
    private static final int LONG_BYTES_PER_STEP = 16;
    private static final long OVERWHELMING_STEPS = 1L << 44;
    private static final long MOST_BYTES_OF_A_BATCH = 4 << 20;

    /** Fewer cannot take long without passing some store's own allowance. */
    private static final int LEAST_ROWS_FORECAST = 2 * Vector.USUAL_ROWS;

    private final EpochGuard epoch;
    private final TimeSheet sheet;
    private final Stopwatch stopwatch;

    private final Map<List<StoreId>, Share> shares = new HashMap<>();
    private Share current;
    private boolean interrupted;
    private long spentNanos;
    private long turnBeganAt;
    private long spentBeforeTurn;

    /** Among many readers one stray sample is enough for a share of the blame. */
    private boolean timesEachTurn;

    /** What some stores have taken on this shard. */
    private final class Share {
        private final List<StoreId> stores;
        private final EpochGuard.Account account;
        private final TimeSheet.Line time;
        private long ordinaryRows = epoch.limit.ordinarySteps() / WorkLimit.STEPS_PER_ENTRY;
        private final WorkContext work;
        private final WorkContext.Reservation kept;
        private long keptBytes;
        private long spentNanos;

        Share(List<StoreId> stores) {
            this.stores = stores;
            account = epoch.accountOf(stores);
            time = sheet.lineOf(stores);
            work = account.memory.child("a store on a shard", Long.MAX_VALUE, ShardGuard.this);
            kept = work.newReservation();
        }
    }

    ShardGuard(EpochGuard epoch, TimeSheet sheet) {
        this.epoch = epoch;
        this.sheet = sheet;
        stopwatch = new Stopwatch(epoch.node.meter());
    }

    /** For work that no store can be blamed for, as that of tables. */
    public WorkContext unlimited() {
        return epoch.whole;
    }

    /** Runs a table's own work, which is {@link #unlimited}, and only timed. */
    public void runTable(StoreId table, Consumer<WorkContext> work) {
        stopwatch.resume();
        long start = System.nanoTime();
        work.accept(unlimited());
        long elapsed = System.nanoTime() - start;
        epoch.timeOf(List.of(table))
                .add(processorTime(elapsed, elapsed < Stopwatch.NANOS_BETWEEN_SAMPLES ? 0 : stopwatch.exactLap()));
    }

    /** For memory that its user can do without. */
    public WorkContext buffers() {
        return epoch.buffers;
    }

    /** How much the long values that are computed of one batch may take, before it is cut into parts. */
    public long bytesOfABatch() {
        return Math.min(MOST_BYTES_OF_A_BATCH, epoch.node.bytes() / 4);
    }

    /** Calls may be nested, and the innermost is charged. */
    public void run(List<StoreId> stores, Consumer<WorkContext> work) {
        Share outer = current;
        if (outer == null) {
            epoch.deadline.shardBegins();
            stopwatch.resume();
            beginTurn(System.nanoTime());
        } else {
            endTurn();
        }
        current = shares.computeIfAbsent(stores, Share::new);
        epoch.node.trail().mark(stores, false);
        try {
            work.accept(current.work);
            endTurn();
        } catch (WorkFailure.OutOfMemory full) {
            throw epoch.outOfMemory(stores, full);
        } catch (StorageException | WorkFailure.DiskError | WorkFailure.DamagedFile failure) {
            if (!interrupted) {
                interrupted = true;
                epoch.node.trail().interrupt(stores);
            }
            throw failure;
        } catch (RuntimeException | StackOverflowError | AssertionError other) {
            throw attribute(stores, other);
        } finally {
            current = outer;
            if (outer == null) {
                epoch.deadline.shardEnds();
            }
            epoch.node.trail().mark(outer == null ? List.of() : outer.stores, false);
        }
    }

    /**
     * Within {@link #run}, gives so many rows to the work. If all would take too long, it blames the stores that take the time.
     *
     * @param trial does the same work, but throws its results away
     */
    public void inBatches(
            long size, Supplier<BatchCursor> rows, Consumer<WeightedBatch> work, Consumer<WeightedBatch> trial) {
        BatchCursor cursor = rows.get();
        if (size < LEAST_ROWS_FORECAST) {
            // Few rows may yet be long, and have spilled for that.
            for (WeightedBatch batch = cursor.next(); batch != null; batch = cursor.next()) {
                work.accept(batch);
            }
            return;
        }
        var forecast = new PassForecast(size, epoch.node.epochTime());
        for (WeightedBatch batch = cursor.next(); batch != null; batch = cursor.next()) {
            for (int from = 0, count; from < batch.size(); from += count) {
                count = Math.min(forecast.nextRows(), batch.size() - from);
                long before = spentNanos;
                work.accept(count == batch.size() ? batch : batch.slice(from, from + count));
                forecast.took(count, spentNanos - before);
                if (forecast.isTooLong()) {
                    judge(forecast, forecast.sampleOfRest(rows.get()), trial);
                }
            }
        }
    }

    /** Rows that lie together are often alike, and say nothing of the rest. So a sample of the rest has the last word. */
    private void judge(PassForecast forecast, List<WeightedBatch> sample, Consumer<WeightedBatch> trial) {
        chargeTime(stopwatch.exactLap());
        timesEachTurn = true;
        Map<List<StoreId>, Long> spentBefore = spentSince(Map.of());
        long before = spentNanos;
        sample.forEach(trial);
        timesEachTurn = false;
        forecast.tried(sample.stream().mapToInt(WeightedBatch::size).sum(), spentNanos - before);
        if (forecast.isTooLong()) {
            throw epoch.stop(EpochGuard.blame(spentSince(spentBefore)));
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

    /** For work that is bounded in another way. */
    public static void runUntimed(List<StoreId> stores, Runnable work) {
        try {
            work.run();
        } catch (RuntimeException | StackOverflowError | AssertionError failure) {
            throw attribute(stores, failure);
        }
    }

    /** A failure of the disk is the node's and not the stores', so it passes through. */
    public static RuntimeException attribute(List<StoreId> stores, Throwable failure) {
        return switch (failure) {
            case StoreFailure _,
                    StorageException _,
                    CancellationException _,
                    WorkFailure.DiskError _,
                    WorkFailure.DamagedFile _,
                    WorkFailure.Cancelled _ -> (RuntimeException) failure;
            case Throwable bug -> new StoreFailure(stores, bug);
        };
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

    @Override
    public void countSteps(long steps) {
        current.account.addSteps(steps);
        current.time.add(-steps * NANOS_PER_STEP);
        chargeTime();
    }

    @Override
    public void foreseeSteps(long steps) {
        current.account.foreseeSteps(steps);
    }

    /** Counts rows that are sent to a store, whose long values have so many bytes. */
    public void countEntries(long rows, long longBytes) {
        keep(longBytes);
        countSteps(rows * WorkLimit.STEPS_PER_ENTRY + longBytes / LONG_BYTES_PER_STEP);
    }

    /** Counts the changes that a store makes of so many rows, beyond an update for each. One new row can move all of a ranking. */
    public Consumer<WeightedBatch> changeCounter(long rowsAdded) {
        var explained = new AtomicLong(2 * rowsAdded);
        return changes -> countSteps(
                WorkLimit.STEPS_PER_CHANGE * Math.clamp(-explained.addAndGet(-changes.size()), 0L, changes.size()));
    }

    /** The running store, or its backfill, is about to take some rows. */
    public void arriving(StoreId store) {
        if (epoch.node.extraWork().overwhelms(store)) {
            countSteps(OVERWHELMING_STEPS);
        }
    }

    /** Counts bytes that are on their way into the state, and so stay until the epoch ends. */
    public void keep(long bytes) {
        if (bytes > 0) {
            current.kept.resize(current.keptBytes + bytes);
            current.keptBytes += bytes;
        }
    }

    /** The same outside {@link #run}. */
    public void keep(List<StoreId> stores, long bytes) {
        if (!stores.isEmpty()) {
            run(stores, _ -> keep(bytes));
        }
    }

    /** Stops the work if the epoch is over, or the running stores have had their time. */
    public void betweenBatches() {
        epoch.checkNotAbandoned();
        if (current != null) {
            chargeTime();
        }
    }

    @Override
    public void check() {
        if (stopwatch.tick()) {
            betweenBatches();
        }
    }

    @Override
    public long allocatedBytes() {
        return epoch.node.meter().allocatedBytes();
    }

    private void endTurn() {
        chargeTime(timesEachTurn ? stopwatch.exactLap() : stopwatch.lap());
        long now = System.nanoTime();
        current.account.time.add(processorTime(now - turnBeganAt, spentNanos - spentBeforeTurn));
        beginTurn(now);
    }

    private void beginTurn(long now) {
        turnBeganAt = now;
        spentBeforeTurn = spentNanos;
    }

    /** A short turn may have no sample, but then it has hardly waited for a core either. */
    private static long processorTime(long elapsed, long sampled) {
        return elapsed < Stopwatch.NANOS_BETWEEN_SAMPLES ? elapsed : Math.min(elapsed, sampled);
    }

    private void chargeTime() {
        chargeTime(stopwatch.lap());
    }

    private void chargeTime(long nanos) {
        if (nanos > 0) {
            current.time.add(nanos);
            current.spentNanos += nanos;
            spentNanos += nanos;
            sheet.overrun()
                    .or(() -> epoch.limit
                            .allowanceMillis()
                            .map(Duration::ofMillis)
                            .flatMap(allowance ->
                                    epoch.deadline.charge(current.stores, nanos, current.account.fansOut(), allowance)))
                    .ifPresent(overrun -> {
                        throw epoch.stop(overrun);
                    });
        }
    }
}
