package dev.shunt.engine.build;

import dev.shunt.batch.BatchCursor;
import dev.shunt.batch.WeightedBatch;
import dev.shunt.engine.guard.BackgroundGuard;
import dev.shunt.engine.guard.NodeLimit;
import dev.shunt.engine.guard.StoreFailure;
import dev.shunt.operator.join.CrowdedKeys;
import dev.shunt.value.Supervision;
import dev.shunt.value.vector.Batch;
import dev.shunt.work.Credits;
import dev.shunt.work.WorkContext;
import dev.shunt.work.WorkMonitor;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Takes the rows of one piece through the inputs that share its scan, on the shard's leader or on a follower. */
final class PieceScan implements AutoCloseable {
    private static final long MOST_BYTES_OF_A_PART = 4 << 20;

    final WorkContext work;

    private final BulkBuilder builder;
    private final ScanReader scan;
    private final ScanPlan plan;
    private final NodeLimit limit;
    private final BackgroundGuard guard;

    private List<ShuffleWriter> writers;
    private Map<Integer, CrowdedKeys.Tally> tallies;
    private BatchCursor rows;
    private int rowsAtOnce;
    private boolean isAFirst;

    /** The backfill whose expressions are running, unless they are those of the source. */
    private RunningBackfill evaluating;

    private long nanos;
    private long rowsGiven;

    PieceScan(BulkBuilder builder, ScanReader scan) {
        this.builder = builder;
        this.scan = scan;
        plan = scan.plan;
        limit = builder.resources.limit();
        guard = new BackgroundGuard(limit, plan::hasEnded);
        work = builder.resources
                .forScanOf(plan.bytesOfARow, builder.resources.pool())
                .child("a backfill's scan", limit.bytes(), new WorkMonitor() {
                    @Override
                    public void check() {
                        guard.check();
                    }
                });
        rowsAtOnce = work.sizes().batchRows();
    }

    /** All that reads rows must be within such a step. */
    boolean supervised(BooleanSupplier step) {
        try {
            return guard.call(step::getAsBoolean);
        } catch (BackgroundGuard.Overrun overrun) {
            List<RunningBackfill> blamed = evaluating == null ? plan.backfills : List.of(evaluating);
            throw StoreFailure.indivisible(
                    blamed.stream().map(each -> each.backfill.store()).toList(), overrun.getMessage());
        }
    }

    boolean hasBegun() {
        return rows != null;
    }

    /** @param shuffles for each target, what takes a batch for each shard */
    void begin(BatchCursor piece, Function<ScanPlan.Target, Consumer<WeightedBatch[]>> shuffles) {
        var capacity = new ShuffleWriter.Capacity(
                builder.leaders.size(),
                2 * work.sizes().bufferRows(),
                builder.resources.bufferBytes() / plan.targets.size());
        writers = plan.targets.stream()
                .map(target -> new ShuffleWriter(target, capacity, shuffles.apply(target)))
                .toList();
        tallies = scan.newTallies();
        rows = piece;
        isAFirst = !scan.hasEndedAPiece;
    }

    /** Reads a step's worth of batches, and returns whether there are more. If not, all rows have gone to the shuffles. */
    boolean readWhile(BooleanSupplier mayGoOn) {
        long startedAt = limit.meter().processorNanos();
        boolean more = true;
        for (int count = 0;
                more && count < BuildTask.BATCHES_IN_A_STEP && mayGoOn.getAsBoolean() && builder.memory.allowsScans();
                count++) {
            more = takeBatch();
        }
        nanos += limit.meter().processorNanos() - startedAt;
        if (!more) {
            tallies.forEach((target, tally) -> writers.get(target).add(tally.marks()));
            writers.forEach(ShuffleWriter::flush);
        }
        return more;
    }

    private boolean takeBatch() {
        Credits.OF_NODE.giveWay();
        guard.releaseResults();
        WeightedBatch batch = rows.next();
        Supervision.nextRow();
        if (batch != null && batch.size() > 0) {
            rowsGiven += batch.size();
            feed(batch.asBatch(), plan.readers);
        }
        return batch != null;
    }

    /** In parts, if the values that are made of the rows are long. A part lets go of its values before the next. */
    private void feed(Batch batch, List<ScanPlan.Reader> readers) {
        for (int from = 0; from < batch.size(); ) {
            int until = Math.min(batch.size(), from + rowsAtOnce);
            int served = serve(until - from == batch.size() ? batch : part(batch, from, until), readers);
            if (served < readers.size()) {
                rowsAtOnce = Math.ceilDiv(until - from, 4);
                feed(part(batch, from, until), readers.subList(served, readers.size()));
            } else if (rowsAtOnce < work.sizes().batchRows()) {
                rowsAtOnce++;
            }
            from = until;
        }
    }

    private static Batch part(Batch batch, int from, int until) {
        return batch.apart(IntStream.range(from, until).toArray());
    }

    /** Returns how many of the readers got the rows before their values took too much room. */
    private int serve(Batch batch, List<ScanPlan.Reader> readers) {
        var served = new AtomicInteger();
        Runnable all = () -> readers.forEach(reader -> {
            evaluating = reader.owner();
            limit.trail().mark(List.of(evaluating.backfill.store()), true);
            List<WeightedBatch> made = reader.flow().apply(batch);
            Supervision.nextRow();
            for (int output = 0; output < made.size(); output++) {
                write(reader.targets().get(output), made.get(output));
            }
            served.incrementAndGet();
        });
        guard.within(batch.size() == 1 ? Long.MAX_VALUE : Math.min(MOST_BYTES_OF_A_PART, limit.bytes() / 4), all);
        evaluating = null;
        return served.get();
    }

    private void write(int target, WeightedBatch made) {
        CrowdedKeys.Tally tally = tallies.get(target);
        writers.get(target).add(tally == null ? made : tally.listed(made));
    }

    /** A store's row counts once, however many runs have a part in it. */
    long rowsRead() {
        return plan.source.isJoin() ? work.rowsRead() : rowsGiven;
    }

    /** A join that multiplies rows is charged for what it gives, as that is then most of the work. */
    long rowsToCharge() {
        return Math.max(rowsRead(), rowsGiven);
    }

    long processorNanos() {
        return nanos;
    }

    /** Once it has ended, sizes later pieces by it. */
    void measure(long storedRows) {
        plan.pieceSize.measured(storedRows, nanos, rowsToCharge(), isAFirst);
        scan.hasEndedAPiece = true;
    }

    @Override
    public void close() {
        work.close();
    }
}
