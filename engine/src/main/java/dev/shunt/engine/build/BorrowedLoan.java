package dev.shunt.engine.build;

import dev.shunt.batch.WeightedBatch;
import dev.shunt.topology.NodeId;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/** One loan on its follower: a task for each piece, their rows on the way to the shards, and then the Done. Safe from any thread. */
final class BorrowedLoan {
    private final BulkBuilder builder;
    private final BorrowedScan scan;
    private final ScanPlan plan;
    private final LoanMessage.Loan loan;
    private final OtherReplicas replicas;
    private final Runnable whenRead;

    /** For each backfill. */
    private final List<HeldRows> held;

    private final List<CompletableFuture<Void>> deliveries = new ArrayList<>();
    private final AtomicInteger unread;
    private final AtomicInteger unclosed;
    private final AtomicLong rowsRead = new AtomicLong();

    /** @param whenRead runs once no task is left, even if some were dropped */
    BorrowedLoan(
            BulkBuilder builder, BorrowedScan scan, LoanMessage.Loan loan, OtherReplicas replicas, Runnable whenRead) {
        this.builder = builder;
        this.scan = scan;
        this.loan = loan;
        this.replicas = replicas;
        this.whenRead = whenRead;
        plan = scan.plan;
        held = plan.backfills.stream().map(_ -> new HeldRows()).toList();
        unread = new AtomicInteger(loan.pieces().size());
        unclosed = new AtomicInteger(loan.pieces().size());
        scan.retain();
    }

    List<BuildTask> tasks() {
        return loan.pieces().stream().<BuildTask>map(PieceTask::new).toList();
    }

    private void shuffle(ScanPlan.Target target, WeightedBatch[] byShard) {
        int backfill = plan.backfills.indexOf(target.backfill());
        long messageBytes = builder.bytesOfAMessage();
        for (int shard = 0; shard < byShard.length; shard++) {
            if (byShard[shard] != null) {
                NodeId peer = builder.leaders.get(shard);
                var rows = new ShuffleMessage.Rows(target.part(), shard, byShard[shard].pack());
                boolean isFull;
                synchronized (this) {
                    isFull = held.get(backfill).add(peer, rows) >= messageBytes;
                }
                if (isFull) {
                    send(backfill, peer);
                }
            }
        }
    }

    private void send(int backfill, NodeId peer) {
        List<ShuffleMessage.Rows> rows;
        synchronized (this) {
            rows = held.get(backfill).take(peer);
        }
        if (!rows.isEmpty()) {
            CompletableFuture<Void> delivery = plan.backfills
                    .get(backfill)
                    .sendBorrowed(peer, loan.ranges().get(backfill), rows);
            synchronized (this) {
                deliveries.add(delivery);
            }
        }
    }

    /** A backfill that has failed here, or whose generation has ended, has dropped rows. Its leader must never hear that they are done. */
    private void finish() {
        scan.count(rowsRead.get());
        for (NodeId peer : new TreeSet<>(builder.leaders)) {
            for (int backfill = 0; backfill < held.size(); backfill++) {
                send(backfill, peer);
            }
        }
        CompletableFuture<?>[] all;
        synchronized (this) {
            all = deliveries.toArray(CompletableFuture[]::new);
        }
        var _ = CompletableFuture.allOf(all).thenRun(() -> {
            if (!builder.isClosed
                    && plan.backfills.stream().allMatch(each -> each.failure().isEmpty())) {
                replicas.send(scan.leader, new LoanMessage.Done(loan.number(), rowsRead.get()));
            }
        });
    }

    private final class PieceTask implements BuildTask {
        private final ScanPiece piece;
        private final PieceScan reading = new PieceScan(builder, scan.reader);

        PieceTask(ScanPiece piece) {
            this.piece = piece;
        }

        @Override
        public List<RunningBackfill> owners() {
            return plan.backfills;
        }

        /** It waits for no admission, as a range waits for it. Copies that do not fit are probed instead. */
        @Override
        public boolean claimStep() {
            return builder.memory.allowsScans();
        }

        @Override
        public boolean step() {
            return reading.supervised(this::advance);
        }

        private boolean advance() {
            if (!reading.hasBegun()) {
                reading.begin(scan.reader.read(piece, reading.work), target -> byShard -> shuffle(target, byShard));
            }
            if (reading.readWhile(() -> true)) {
                return true;
            }
            reading.measure(piece.rows());
            builder.lender.slowdown.spentForOthers(reading.processorNanos());
            rowsRead.addAndGet(reading.rowsRead());
            if (unread.decrementAndGet() == 0) {
                finish();
            }
            return false;
        }

        @Override
        public void close() {
            reading.close();
            if (unclosed.decrementAndGet() == 0) {
                scan.release();
                whenRead.run();
            }
        }
    }
}
