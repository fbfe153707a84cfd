package dev.shunt.engine.build;

import dev.shunt.batch.BatchCursor;
import dev.shunt.batch.PositionRange;
import dev.shunt.work.WorkContext;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.atomic.AtomicInteger;

/** One shard's way through one pass. It hands out pieces in the order of their keys, to one task at a time, and any number run at once. */
final class ScanPieces {
    /** @param rows about how many it has at most */
    record Piece(PositionRange keys, long rows) {}

    final ScanPlan plan;
    final int shard;
    private final BuildResources resources;
    private final ShardSnapshot snapshot;
    private final boolean resumes;
    private final WorkContext shared;
    private final Deque<Piece> pieces = new ArrayDeque<>();
    private final AtomicInteger tasks = new AtomicInteger();
    private final ScanAdmission admission;
    private final long expectedBytes;
    private volatile boolean admitted;
    private PassRows rows;

    ScanPieces(ScanPlan plan, int shard, ShardSnapshot snapshot, ScanPoint start, BulkBuilder builder) {
        this.plan = plan;
        this.shard = shard;
        this.snapshot = snapshot;
        resources = builder.resources;
        shared = builder.sharedByScans.child("a backfill's scan", Long.MAX_VALUE);
        admission = builder.admission;
        expectedBytes = plan.source.bytesOfCopies(snapshot.now());
        resumes = start.position() == null || start.position().length > 0;
        if (start.position() != null) {
            pieces.add(
                    new Piece(resumes ? PositionRange.ALL.from(start.position()) : PositionRange.ALL, Long.MAX_VALUE));
        }
    }

    /** Whether its pieces may run. For one thread at a time. */
    boolean tryAdmit() {
        admitted = admitted || admission.tryAdmit(migration(), expectedBytes);
        return admitted;
    }

    private int migration() {
        return plan.backfills.getFirst().migration;
    }

    /** The next piece, of about so many rows. Null if an earlier generation has left none. */
    Piece take(long size, WorkContext work) {
        if (pieces.isEmpty()) {
            return null;
        }
        rows = rows == null ? PassRows.open(plan, shard, snapshot, resumes, resources.bufferBytes(), shared) : rows;
        cutFirst(work.sizes().bufferRows(), work);
        cutFirst(size, work);
        Piece piece = pieces.removeFirst();
        while (!pieces.isEmpty() && piece.rows + pieces.getFirst().rows <= size) {
            Piece more = pieces.removeFirst();
            piece = new Piece(more.keys.from(piece.keys.start()), piece.rows + more.rows);
        }
        return piece;
    }

    private void cutFirst(long size, WorkContext work) {
        if (pieces.getFirst().rows / 2 >= size) {
            rows.split(pieces.removeFirst().keys, size, work)
                    .reversed()
                    .forEach(keys -> pieces.addFirst(new Piece(keys, size)));
        }
    }

    /** The key at which the pieces that have not been taken begin, or null if there are none. */
    byte[] position() {
        return pieces.isEmpty() ? null : pieces.getFirst().keys.start();
    }

    BatchCursor read(Piece piece, WorkContext work) {
        return piece == null ? () -> null : rows.read(piece.keys, work);
    }

    void retain() {
        tasks.incrementAndGet();
    }

    void release() {
        if (tasks.decrementAndGet() == 0) {
            shared.close();
            if (admitted) {
                admission.leave(migration(), expectedBytes);
            }
        }
    }
}
