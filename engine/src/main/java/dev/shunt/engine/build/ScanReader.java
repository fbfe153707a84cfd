package dev.shunt.engine.build;

import dev.shunt.batch.BatchCursor;
import dev.shunt.work.WorkContext;
import java.util.concurrent.atomic.AtomicInteger;

/** What all of a node's pieces of one scan on one shard share, such as its loaded copies. Safe from any thread. */
final class ScanReader {
    private final ScanPlan plan;
    private final int shard;
    private final ShardSnapshot snapshot;
    private final boolean resumes;
    private final BulkBuilder builder;
    private final WorkContext shared;
    private final AtomicInteger holders = new AtomicInteger();
    private final long expectedBytes;
    private volatile boolean admitted;
    private PassRows rows;

    /** @param resumes whether another node or an earlier generation reads some of the keys */
    ScanReader(ScanPlan plan, int shard, ShardSnapshot snapshot, boolean resumes, BulkBuilder builder) {
        this.plan = plan;
        this.shard = shard;
        this.snapshot = snapshot;
        this.resumes = resumes;
        this.builder = builder;
        shared = builder.resources
                .forScanOf(plan.bytesOfARow, builder.sharedByScans)
                .child("a backfill's scan", Long.MAX_VALUE);
        expectedBytes = plan.source.bytesOfCopies(snapshot.now());
    }

    /** Whether its pieces may run. For one thread at a time. */
    boolean tryAdmit() {
        admitted = admitted || builder.admission.tryAdmit(migration(), expectedBytes);
        return admitted;
    }

    private int migration() {
        return plan.backfills.getFirst().migration;
    }

    synchronized PassRows rows() {
        if (rows == null) {
            rows = PassRows.open(plan, shard, snapshot, resumes, builder.resources.bufferBytes(), shared);
        }
        return rows;
    }

    BatchCursor read(ScanPiece piece, WorkContext work) {
        return rows().read(piece.keys(), work);
    }

    void retain() {
        holders.incrementAndGet();
    }

    /** Returns whether that was its last holder. */
    boolean release() {
        boolean isLast = holders.decrementAndGet() == 0;
        if (isLast) {
            shared.close();
            if (admitted) {
                builder.admission.leave(migration(), expectedBytes);
            }
        }
        return isLast;
    }
}
