package dev.shunt.engine.build;

import dev.shunt.batch.WeightedBatch;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/**
 * Reads one piece of a led shard's scan, and sends what the inputs make of its rows to the shards that will hold it. Its first step takes
 * the piece, and leaves a task for the next one, which another core may begin at once.
 */
final class ScanTask implements BuildTask {
    private final BulkBuilder builder;
    private final ScanPieces scan;
    private final ScanPlan plan;
    private final long number;
    private final AtomicLong allowance;
    private final PieceScan reading;

    private ScanPieces.Deal deal;
    private boolean owesNextTask;
    private long rowsCharged;
    private long rowsReported;

    ScanTask(BulkBuilder builder, ScanPieces scan, long number) {
        this.builder = builder;
        this.scan = scan;
        this.number = number;
        plan = scan.plan;
        allowance = scan.allowance;
        reading = new PieceScan(builder, scan.reader);
        scan.reader.retain();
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
    public long rowsOfItsScan() {
        return scan.rows;
    }

    @Override
    public boolean claimStep() {
        return hasLostItsPiece()
                || ((reading.hasBegun() || !builder.scansArePaused)
                        && allowance.get() > 0
                        && builder.memory.allowsScans()
                        && scan.reader.tryAdmit());
    }

    /** Followers have borrowed all that was left. */
    private boolean hasLostItsPiece() {
        return !reading.hasBegun() && scan.isDealt();
    }

    @Override
    public boolean step() {
        return reading.supervised(this::advance);
    }

    private boolean advance() {
        if (!reading.hasBegun()) {
            // The step may have waited for a thread since before the pause.
            if (builder.scansArePaused) {
                return !scan.isDealt();
            }
            if (!takePiece()) {
                return false;
            }
        }
        boolean more = reading.readWhile(this::mayGoOn);
        charge();
        builder.counts.add(plan, new ScanCount(0, reading.rowsRead() - rowsReported));
        rowsReported = reading.rowsRead();
        if (!more) {
            end();
        }
        return more;
    }

    /** With nothing left and no debt, the piece has often only its end to find, which should not wait for the next grant. */
    private boolean mayGoOn() {
        charge();
        return allowance.get() >= 0;
    }

    private boolean takePiece() {
        long allowed = Math.max(1, allowance.get() / plan.price());
        deal = scan.take(plan.pieceSize.next(allowed), reading.work).orElse(null);
        if (deal == null) {
            return false;
        }
        owesNextTask = !deal.isLast();
        if (plan.pieceSize.allowsSeveralAtOnce(allowed)) {
            addNextTask();
        }
        reading.begin(
                deal.pieces().isEmpty()
                        ? () -> null
                        : scan.reader.read(deal.pieces().getFirst(), reading.work),
                this::shuffleFor);
        return true;
    }

    private Consumer<WeightedBatch[]> shuffleFor(ScanPlan.Target target) {
        ScanRange range = deal.ranges().get(plan.backfills.indexOf(target.backfill()));
        return byShard -> target.backfill().shuffle(range, target.part(), number, byShard);
    }

    private void addNextTask() {
        if (owesNextTask) {
            owesNextTask = false;
            builder.scheduler.add(new ScanTask(builder, scan, number + 1));
        }
    }

    private void end() {
        if (!deal.isLast()) {
            reading.measure(deal.rows());
        }
        addNextTask();
        builder.lender.slowdown.spent(reading.processorNanos());
        scan.ended(deal, reading.rowsRead());
        builder.lender.remind();
    }

    private void charge() {
        long due = reading.rowsToCharge();
        allowance.addAndGet((rowsCharged - due) * plan.price());
        rowsCharged = due;
    }

    @Override
    public void close() {
        reading.close();
        scan.reader.release();
    }
}
