package dev.shunt.engine.build;

import dev.shunt.batch.BatchCursor;
import dev.shunt.batch.WeightedBatch;
import dev.shunt.engine.guard.BackgroundGuard;
import dev.shunt.engine.guard.NodeLimit;
import dev.shunt.engine.guard.StoreFailure;
import dev.shunt.value.Supervision;
import dev.shunt.value.vector.Batch;
import dev.shunt.work.Credits;
import dev.shunt.work.WorkContext;
import dev.shunt.work.WorkMonitor;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;

/**
 * Reads one piece of a shard's scan, and sends what the inputs make of its rows to the shards that will hold it. Its first step takes
 * the piece, and leaves a task for the next one, which another core may begin at once.
 */
final class ScanTask implements BuildTask {
    private static final long MOST_BYTES_OF_A_PART = 4 << 20;

    private final BulkBuilder builder;
    private final ScanPieces scan;
    private final ScanPlan plan;
    private final long number;
    private final NodeLimit limit;
    private final AtomicLong allowance;
    private final BackgroundGuard guard;
    private final WorkContext work;

    /** For each backfill. */
    private final List<ScanRange> ranges = new ArrayList<>();

    private List<ShuffleWriter> writers;
    private ScanPieces.Piece piece;
    private BatchCursor rows;
    private boolean isLast;
    private boolean owesNextTask;
    private int rowsAtOnce;

    /** The backfill whose expressions are running, unless they are those of the source. */
    private RunningBackfill evaluating;

    private long nanos;
    private long rowsGiven;
    private long rowsCharged;
    private long rowsReported;

    ScanTask(BulkBuilder builder, ScanPieces scan, long number) {
        this.builder = builder;
        this.scan = scan;
        this.number = number;
        plan = scan.plan;
        limit = builder.resources.limit();
        allowance = plan.isPaced() ? builder.allowance(migration(), scan.shard) : new AtomicLong(Long.MAX_VALUE);
        guard = new BackgroundGuard(limit, () -> plan.backfills.stream().allMatch(RunningBackfill::hasEnded));
        work = builder.resources.pool().child("a backfill's scan", limit.bytes(), new WorkMonitor() {
            @Override
            public void check() {
                guard.check();
            }
        });
        rowsAtOnce = work.sizes().batchRows();
        scan.retain();
    }

    @Override
    public List<RunningBackfill> owners() {
        return plan.backfills;
    }

    @Override
    public int priority() {
        return plan.priority;
    }

    @Override
    public boolean claimStep() {
        return (rows != null || !builder.scansArePaused)
                && allowance.get() > 0
                && builder.memory.allowsScans()
                && scan.tryAdmit();
    }

    @Override
    public boolean step() {
        try {
            return guard.call(this::advance);
        } catch (BackgroundGuard.Overrun overrun) {
            List<RunningBackfill> blamed = evaluating == null ? plan.backfills : List.of(evaluating);
            throw StoreFailure.indivisible(
                    blamed.stream().map(each -> each.backfill.store()).toList(), overrun.getMessage());
        }
    }

    private boolean advance() {
        if (rows == null) {
            // The step may have waited for a thread since before the pause.
            if (builder.scansArePaused) {
                return true;
            }
            takePiece();
        }
        long startedAt = limit.meter().processorNanos();
        boolean more = true;
        for (int count = 0; more && count < BATCHES_IN_A_STEP && mayGoOn(); count++) {
            more = takeBatch();
        }
        nanos += limit.meter().processorNanos() - startedAt;
        builder.counts.add(plan, new ScanCount(0, rowsRead() - rowsReported));
        rowsReported = rowsRead();
        if (!more) {
            end();
        }
        return more;
    }

    /** With nothing left and no debt, the piece has often only its end to find, which should not wait for the next grant. */
    private boolean mayGoOn() {
        return allowance.get() >= 0 && builder.memory.allowsScans();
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
        charge();
        return batch != null;
    }

    private void takePiece() {
        long allowed = Math.max(1, allowance.get() / plan.price());
        piece = scan.take(plan.pieceSize.next(allowed), work);
        byte[] next = scan.position();
        for (int index = 0; index < plan.backfills.size(); index++) {
            ranges.add(plan.backfills
                    .get(index)
                    .pieceBegan(scan.shard, plan.members.get(index).passNumber(), next));
        }
        isLast = next == null;
        owesNextTask = !isLast;
        if (plan.pieceSize.allowsSeveralAtOnce(allowed)) {
            addNextTask();
        }
        var capacity = new ShuffleWriter.Capacity(
                builder.leaders.size(),
                2 * work.sizes().bufferRows(),
                builder.resources.bufferBytes() / plan.targets.size());
        writers =
                plan.targets.stream().map(target -> writerOf(target, capacity)).toList();
        rows = scan.read(piece, work);
    }

    private ShuffleWriter writerOf(ScanPlan.Target target, ShuffleWriter.Capacity capacity) {
        ScanRange range = ranges.get(plan.backfills.indexOf(target.backfill()));
        return new ShuffleWriter(
                target, capacity, byShard -> target.backfill().shuffle(range, target.part(), number, byShard));
    }

    private void addNextTask() {
        if (owesNextTask) {
            owesNextTask = false;
            builder.scheduler.add(new ScanTask(builder, scan, number + 1));
        }
    }

    private void end() {
        if (!isLast) {
            plan.pieceSize.measured(piece.rows(), nanos, rowsCharged);
        }
        addNextTask();
        writers.forEach(ShuffleWriter::flush);
        for (int index = 0; index < plan.backfills.size(); index++) {
            plan.backfills
                    .get(index)
                    .pieceEnded(
                            ranges.get(index),
                            scan.shard,
                            plan.members.get(index).passNumber(),
                            rowsRead());
        }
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
                writers.get(reader.targets().get(output)).add(made.get(output));
            }
            served.incrementAndGet();
        });
        guard.within(batch.size() == 1 ? Long.MAX_VALUE : Math.min(MOST_BYTES_OF_A_PART, limit.bytes() / 4), all);
        evaluating = null;
        return served.get();
    }

    /** A store's row counts once, however many runs have a part in it. */
    private long rowsRead() {
        return plan.source.isJoin() ? work.rowsRead() : rowsGiven;
    }

    /** A join that multiplies rows is charged for what it gives, as that is then most of the work. */
    private void charge() {
        long due = Math.max(rowsRead(), rowsGiven);
        allowance.addAndGet((rowsCharged - due) * plan.price());
        rowsCharged = due;
    }

    @Override
    public void close() {
        work.close();
        scan.release();
    }
}
