package dev.shunt.engine.build;

import dev.shunt.batch.Sizes;
import dev.shunt.batch.WeightedBatch;
import dev.shunt.engine.guard.BackgroundGuard;
import dev.shunt.engine.guard.StoreFailure;
import dev.shunt.engine.scan.SourceScan;
import dev.shunt.storage.StateReader;
import dev.shunt.value.Supervision;
import dev.shunt.value.vector.Batch;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;

/** Scans one source on one shard, and sends what its inputs make of the rows to the shards that will hold it. */
final class ScanTask implements BuildTask {
    private static final int PIECES_IN_A_STEP = 24;

    private static final long MOST_BYTES_OF_A_PART = 4 << 20;

    private final BulkBuilder builder;
    private final ScanPlan plan;
    private final ShardSnapshot snapshot;
    private final Map<ScanPlan.Target, ShuffleWriter> writers = new LinkedHashMap<>();
    private final BackgroundGuard guard;
    private final StateReader state;
    private final ScanPoint start;
    private final Sizes sizes;
    private SourceScan scan;
    /** Where it could pause. Null between such places. */
    private volatile ScanPoint point;

    private int rowsAtOnce;

    /** The backfill whose expressions are running, unless they are those of the source. */
    private RunningBackfill evaluating;

    private long rowsGiven;
    private long rowsCharged;
    private long rowsReported;

    ScanTask(BulkBuilder builder, ScanPlan plan, ShardSnapshot snapshot, StateReader state, ScanPoint start) {
        this.state = state;
        this.start = start;
        point = start;
        this.builder = builder;
        this.plan = plan;
        this.snapshot = snapshot;
        sizes = builder.resources.sizes();
        rowsAtOnce = sizes.batchRows();
        guard = new BackgroundGuard(
                builder.resources.limit(), () -> plan.backfills.stream().allMatch(RunningBackfill::hasEnded));
        long bufferBytes = builder.resources.taskBytes() / plan.targets.size();
        plan.targets.forEach(target ->
                writers.put(target, new ShuffleWriter(target, builder.shardCount(), sizes.bufferRows(), bufferBytes)));
    }

    @Override
    public List<RunningBackfill> owners() {
        return plan.backfills;
    }

    @Override
    public boolean isReady() {
        return start.position() == null
                || (isPaused()
                        ? plan.backfills.stream().anyMatch(backfill -> backfill.awaits(this))
                        : builder.mayScan(migration(), snapshot.shard()));
    }

    private boolean isPaused() {
        return point != null && plan.backfills.stream().anyMatch(RunningBackfill::isPausing);
    }

    @Override
    public boolean step() {
        try {
            return guard.call(this::advance);
        } catch (BackgroundGuard.Overrun overrun) {
            List<RunningBackfill> blamed = evaluating == null ? plan.backfills : List.of(evaluating);
            throw StoreFailure.indivisible(
                    blamed.stream()
                            .map(each -> each.backfill.target().store().id())
                            .toList(),
                    overrun.getMessage());
        }
    }

    private boolean advance() {
        if (start.position() == null) {
            return end(start.rowsRead());
        }
        if (scan == null) {
            scan = plan.reader.open(state, snapshot.shard(), snapshot.overflowSpaces(), start.position());
        }
        for (int piece = 0; piece < PIECES_IN_A_STEP; piece++) {
            if (isPaused()) {
                report(point);
                return true;
            }
            if (!builder.mayScan(migration(), snapshot.shard())) {
                return true;
            }
            scan.limit(Math.min(sizes.batchRows(), builder.rowsAllowed(migration(), snapshot.shard()) / plan.price));
            guard.releaseResults();
            boolean more = scan.advance(this::take);
            charge();
            long rowsRead = start.rowsRead() + scan.rowsRead();
            if (!more) {
                return end(rowsRead);
            }
            byte[] position = scan.resumesAt();
            point = position == null ? null : new ScanPoint(position, rowsRead);
        }
        return true;
    }

    private void report(ScanPoint reached) {
        writers.values().forEach(ShuffleWriter::flush);
        plan.backfills.forEach(backfill -> backfill.reached(this, snapshot.shard(), plan.source, reached));
    }

    private boolean end(long rowsRead) {
        report(new ScanPoint(null, rowsRead));
        plan.backfills.forEach(RunningBackfill::scanEnded);
        return false;
    }

    private void take(Batch rows) {
        rowsGiven += rows.size();
        take(rows, plan.flows);
    }

    /** In parts, if the values that are made of the rows are long. A part lets go of its values before the next. */
    private void take(Batch rows, List<ScanPlan.CompiledFlow> flows) {
        for (int from = 0; from < rows.size(); ) {
            int[] wanted = IntStream.range(from, Math.min(rows.size(), from + rowsAtOnce))
                    .toArray();
            from += wanted.length;
            int served = serve(rows.apart(wanted), flows);
            if (served < flows.size()) {
                rowsAtOnce = Math.ceilDiv(wanted.length, 4);
                take(rows.apart(wanted), flows.subList(served, flows.size()));
            } else if (rowsAtOnce < sizes.batchRows()) {
                rowsAtOnce++;
            }
        }
    }

    /** Returns how many of the flows got the rows before their values took too much room. */
    private int serve(Batch rows, List<ScanPlan.CompiledFlow> flows) {
        var served = new AtomicInteger();
        Runnable all = () -> flows.forEach(flow -> {
            evaluating = flow.owner();
            builder.resources
                    .limit()
                    .trail()
                    .mark(List.of(evaluating.backfill.target().store().id()), true);
            List<WeightedBatch> made = flow.evaluate(rows);
            Supervision.nextRow();
            for (int output = 0; output < made.size(); output++) {
                writers.get(flow.targets().get(output)).add(made.get(output));
            }
            served.incrementAndGet();
        });
        long mostBytes =
                Math.min(MOST_BYTES_OF_A_PART, builder.resources.limit().bytes() / 4);
        guard.within(rows.size() == 1 ? Long.MAX_VALUE : mostBytes, all);
        evaluating = null;
        return served.get();
    }

    /** A join that multiplies rows is charged for what it gives, as that is then most of the work. */
    private void charge() {
        long rows = Math.max(scan.rowsRead(), rowsGiven);
        var read = new ScanCount(0, scan.rowsRead() - rowsReported);
        plan.backfills.forEach(backfill -> backfill.count(plan.fills, read));
        builder.scanned(migration(), snapshot.shard(), plan.fills, read.read(), (rows - rowsCharged) * plan.price);
        rowsReported = scan.rowsRead();
        rowsCharged = rows;
    }

    @Override
    public void close() {
        try (SourceScan _ = scan) {
            writers.clear();
        } finally {
            snapshot.release();
        }
    }
}
