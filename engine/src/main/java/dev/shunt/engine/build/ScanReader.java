package dev.shunt.engine.build;

import dev.shunt.batch.BatchCursor;
import dev.shunt.dataflow.Store;
import dev.shunt.operator.join.CrowdedKeys;
import dev.shunt.work.WorkContext;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;

/** What all of a node's pieces of one scan on one shard share, such as its loaded copies. Safe from any thread. */
final class ScanReader {
    final ScanPlan plan;

    private final int shard;
    private final ShardSnapshot snapshot;
    private final boolean resumes;
    private final BulkBuilder builder;
    private final WorkContext shared;
    private final AtomicInteger holders = new AtomicInteger();
    private final long expectedBytes;
    private volatile boolean admitted;
    private PassRows rows;
    private final Map<Integer, CrowdedKeys> crowdedKeys = new HashMap<>();

    /** Until then its pieces also load what they share. */
    volatile boolean hasEndedAPiece;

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

    boolean isAdmitted() {
        return admitted;
    }

    /** Whether the copies of one more shard like this one would fit. */
    boolean leavesRoomForAnother() {
        return builder.admission.hasRoomFor(expectedBytes);
    }

    private int migration() {
        return plan.backfills.getFirst().migration;
    }

    synchronized PassRows rows() {
        if (rows == null) {
            rows = PassRows.open(plan, shard, snapshot, resumes, builder.resources.bufferBytes(), shared);
            for (int target = 0; plan.isWhole() && target < plan.targets.size(); target++) {
                findCrowdedKeysOf(target);
            }
        }
        return rows;
    }

    private void findCrowdedKeysOf(int target) {
        Store store = plan.targets.get(target).backfill().backfill.target().store();
        if (rows instanceof PassRows.Whole whole) {
            CrowdedKeys.of(store, whole.rows().storedRows(), shared.sizes())
                    .ifPresent(keys -> crowdedKeys.put(target, keys));
        }
    }

    /** For a piece that has been opened, by the indexes of the targets that are referrers. */
    synchronized Map<Integer, CrowdedKeys.Tally> newTallies() {
        var tallies = new HashMap<Integer, CrowdedKeys.Tally>();
        crowdedKeys.forEach((target, keys) -> tallies.put(target, keys.new Tally()));
        return tallies;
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
