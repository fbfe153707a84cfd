package dev.shunt.engine.build;

import dev.shunt.storage.StateSnapshot;
import dev.shunt.topology.NodeId;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A scan of a shard that this node follows. The checkpoint's files stay until its maker and all its pieces have released it. */
final class BorrowedScan {
    private static final Logger LOG = LoggerFactory.getLogger(BorrowedScan.class);

    final ScanPlan plan;
    final NodeId leader;
    final int shard;
    final ScanReader reader;

    private final StateSnapshot checkpoint;
    private final AtomicLong rowsRead = new AtomicLong();
    private final AtomicBoolean hasBegun = new AtomicBoolean();

    BorrowedScan(ScanPlan plan, NodeId leader, int shard, StateSnapshot checkpoint, BulkBuilder builder) {
        this.plan = plan;
        this.leader = leader;
        this.shard = shard;
        this.checkpoint = checkpoint;
        // Like a generation that resumes, it reads between keys that it has not chosen, from runs that a checkpoint
        // wrote.
        reader = new ScanReader(plan, shard, ShardSnapshot.savedIn(checkpoint, plan), true, builder);
        reader.retain();
        // So that this node's next scans wait for the room that its copies take.
        reader.tryAdmit();
    }

    /** For a loan, which releases it. */
    void retain() {
        reader.retain();
        if (!hasBegun.getAndSet(true)) {
            LOG.info("scanning pieces of shard {} for {}", shard, leader);
        }
    }

    void count(long rows) {
        rowsRead.addAndGet(rows);
    }

    void release() {
        if (reader.release()) {
            checkpoint.close();
            if (hasBegun.get()) {
                LOG.info("read {} rows of shard {} for {}", rowsRead, shard, leader);
            }
        }
    }
}
