package dev.shunt.engine.build;

import dev.shunt.engine.scan.SourceScan;
import dev.shunt.value.vector.Batch;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Scans one source on one shard, and sends what its inputs make of the rows to the shards that will hold it. */
final class ScanTask implements BuildTask {
    private static final int PIECES_IN_A_STEP = 24;

    private final BulkBuilder builder;
    private final ScanPlan plan;
    private final ShardSnapshot snapshot;
    private final Map<ScanPlan.Target, ShuffleWriter> writers = new LinkedHashMap<>();
    private SourceScan scan;
    private long rowsGiven;
    private long rowsCharged;
    private long rowsReported;

    ScanTask(BulkBuilder builder, ScanPlan plan, ShardSnapshot snapshot) {
        this.builder = builder;
        this.plan = plan;
        this.snapshot = snapshot;
        long bufferBytes = builder.resources.taskBytes() / plan.targets.size();
        plan.targets.forEach(
                target -> writers.put(target, new ShuffleWriter(target, builder.shardCount(), bufferBytes)));
    }

    @Override
    public List<RunningBackfill> owners() {
        return plan.backfills;
    }

    @Override
    public boolean isReady() {
        return builder.mayScan(migration(), snapshot.shard());
    }

    @Override
    public boolean step() {
        if (scan == null) {
            scan = plan.reader.open(snapshot.state(), snapshot.shard(), snapshot.overflowSpaces());
        }
        for (int piece = 0; piece < PIECES_IN_A_STEP && isReady(); piece++) {
            boolean more = scan.advance(this::take);
            charge();
            if (!more) {
                writers.values().forEach(ShuffleWriter::flush);
                plan.backfills.forEach(RunningBackfill::scanEnded);
                return false;
            }
        }
        return true;
    }

    private void take(Batch rows) {
        rowsGiven += rows.size();
        plan.evaluate(rows, (target, made) -> writers.get(target).add(made));
    }

    /** A join that multiplies rows is charged for what it gives, as that is then most of the work. */
    private void charge() {
        long rows = Math.max(scan.rowsRead(), rowsGiven);
        builder.scanned(
                migration(),
                snapshot.shard(),
                plan.fills,
                scan.rowsRead() - rowsReported,
                (rows - rowsCharged) * plan.price);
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
