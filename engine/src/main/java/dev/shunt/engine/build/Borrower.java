package dev.shunt.engine.build;

import dev.shunt.storage.StateSnapshot;
import dev.shunt.topology.NodeId;
import dev.shunt.topology.ShardId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * The follower's side of the {@linkplain LoanMessage loans}. It joins the scan of the leader that is furthest behind, and borrows from it
 * whenever it is ahead. It does not wait until its own pieces have run out: the leader must still sort all the rows, and this node's own
 * followers can help it in turn. Safe from any thread.
 */
final class Borrower {
    /** So the next has come before the threads run out of pieces. */
    private static final int LOANS_AT_ONCE = 2;

    /** Joining costs the loading of copies, and the longer a time is, the rougher. */
    private static final double TIMES_ITS_OWN = 1.33;

    private record Want(NodeId leader, LoanMessage.Wanted wanted) {
        boolean isFor(BorrowedScan scan) {
            return wanted.shard() == scan.shard && wanted.scan().equals(scan.plan.key);
        }
    }

    private final BulkBuilder builder;
    private final OtherReplicas replicas;
    private final Map<ScanKey, ScanPlan> plans = new HashMap<>();
    private final Map<NodeId, Want> wants = new TreeMap<>();

    /** What a change under the lock has made due. It is done once the lock is free. */
    private final List<Runnable> due = new ArrayList<>();

    /** Null unless it has joined one. */
    private BorrowedScan scan;

    private boolean isOpening;
    private boolean isAsking;
    private long asks;
    private int loans;

    Borrower(BulkBuilder builder, OtherReplicas replicas) {
        this.builder = builder;
        this.replicas = replicas;
    }

    /** For each epoch, with the scans that it starts. */
    void learn(List<ScanPlan> starting) {
        change(() -> starting.forEach(plan -> plans.put(plan.key, plan)));
    }

    void wanted(NodeId leader, LoanMessage.Wanted wanted) {
        change(() -> wants.put(leader, new Want(leader, wanted)));
    }

    void unwanted(NodeId leader) {
        change(() -> wants.remove(leader));
    }

    void lent(LoanMessage.Loan loan) {
        change(() -> {
            if (answers(loan.number())) {
                loans++;
                List<BuildTask> tasks =
                        new BorrowedLoan(builder, scan, loan, replicas, () -> change(() -> loans--)).tasks();
                due.add(() -> tasks.forEach(builder.scheduler::add));
            }
        });
    }

    void refused(LoanMessage.Refusal refusal) {
        change(() -> {
            if (answers(refusal.number())) {
                wants.values().removeIf(want -> want.isFor(scan));
                if (refusal.isFinal()) {
                    leave();
                }
            }
        });
    }

    private boolean answers(long ask) {
        boolean answers = isAsking && ask == asks;
        isAsking &= !answers;
        return answers;
    }

    /** A led shard has dealt its last piece, or a backfill has ended. */
    void review() {
        change(() -> {});
    }

    private void change(Runnable change) {
        List<Runnable> calls;
        synchronized (this) {
            change.run();
            decide();
            calls = List.copyOf(due);
            due.clear();
        }
        calls.forEach(Runnable::run);
    }

    private void decide() {
        plans.values().removeIf(ScanPlan::hasEnded);
        wants.values().removeIf(want -> !plans.containsKey(want.wanted.scan()));
        if (scan != null && scan.plan.hasEnded()) {
            leave();
        }
        if (isOpening || isAsking || (scan == null && wants.isEmpty())) {
            return;
        }
        boolean isFree = !builder.hasPiecesLeft();
        Optional<Want> joined = wants.values().stream()
                .filter(want -> scan != null && want.isFor(scan))
                .findFirst();
        if (joined.filter(want -> isFree || isAheadOf(want, 1, 0)).isPresent()) {
            ask();
            return;
        }
        // Copies that it keeps for later must not be what its own pieces wait for.
        if (!isFree && !(joined.isPresent() && builder.lender.isScanningAllOf(scan.plan))) {
            leave();
        }
        wants.values().stream()
                .filter(want -> planOf(want).compiled.isDone())
                .filter(want -> isFree ? canHelpWith(want) : isFarAheadOf(want))
                .max(Comparator.comparingLong(want -> want.wanted.backlog()))
                .ifPresent(this::join);
    }

    private ScanPlan planOf(Want want) {
        return plans.get(want.wanted.scan());
    }

    private boolean isFarAheadOf(Want want) {
        return isAheadOf(want, TIMES_ITS_OWN, builder.lender.leastNanosWorthJoining())
                && builder.lender.mayJoinAnother(planOf(want));
    }

    /** Only times of the same scan are compared, as nodes learn at different moments what the others cost. */
    private boolean isAheadOf(Want want, double times, double byNanos) {
        // Borrowed pieces go before all of a node's own.
        if (builder.lender.hasMoreUrgentThan(planOf(want))
                || !plans.values().stream().allMatch(plan -> plan.compiled.isDone())) {
            return false;
        }
        return want.wanted
                .nanosLeft()
                .flatMap(theirs -> builder.lender.nanosLeft(planOf(want)).filter(own -> theirs > times * own + byNanos))
                .isPresent();
    }

    /** A node that was slow with its own pieces would only hold up one that is nearly done. */
    private boolean canHelpWith(Want want) {
        return want.wanted.backlog() >= LOANS_AT_ONCE * (builder.lender.slowdown.factor() - 1);
    }

    private void ask() {
        if (loans < LOANS_AT_ONCE) {
            PieceSize size = scan.plan.pieceSize;
            long pieceRows = size.next(Long.MAX_VALUE);
            double threads = builder.resources.threads() / builder.lender.slowdown.factor();
            long rows = (long) ((size.isMeasured() ? size.rowsInThatTime() : pieceRows) * threads);
            var ask = new LoanMessage.Ask(++asks, scan.plan.key, scan.shard, pieceRows, rows);
            NodeId leader = scan.leader;
            isAsking = true;
            due.add(() -> replicas.send(leader, ask));
        }
    }

    private void join(Want want) {
        leave();
        isOpening = true;
        due.add(() -> {
            var _ = replicas.read(new ShardId(want.wanted.shard()), want.wanted.checkpoint())
                    .whenComplete((checkpoint, _) -> change(() -> opened(want, checkpoint)));
        });
    }

    /** @param checkpoint null if the replica no longer has it. The leader then does without this node */
    private void opened(Want want, StateSnapshot checkpoint) {
        isOpening = false;
        ScanPlan plan = plans.get(want.wanted.scan());
        if (checkpoint != null && plan != null && ShardSnapshot.isSavedIn(checkpoint, plan)) {
            scan = new BorrowedScan(plan, want.leader, want.wanted.shard(), checkpoint, builder);
            return;
        }
        wants.remove(want.leader, want);
        if (checkpoint != null) {
            due.add(checkpoint::close);
        }
    }

    /** Its loans go on. */
    private void leave() {
        if (scan != null) {
            BorrowedScan left = scan;
            due.add(() -> {
                left.release();
                builder.scheduler.wake();
            });
            scan = null;
            isAsking = false;
        }
    }
}
