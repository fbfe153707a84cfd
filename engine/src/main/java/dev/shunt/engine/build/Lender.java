package dev.shunt.engine.build;

import dev.shunt.topology.NodeId;
import dev.shunt.work.WorkContext;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/** The leader's side of the {@linkplain LoanMessage loans}, for all the shards that a node leads. Safe from any thread. */
final class Lender {
    /** About a second. With less left, a follower would hardly have loaded the shard's copies before the end. */
    private static final int LEAST_BACKLOG = 6;

    private static final Duration BETWEEN_CALLS = Duration.ofNanos((long) PieceSize.NANOS_OF_A_PIECE);

    private record LoanId(NodeId follower, long number) {}

    private record Lent(ScanPieces scan, ScanPieces.Deal deal) {}

    final ScanSlowdown slowdown;

    private final BulkBuilder builder;
    private final OtherReplicas replicas;
    private final int leastBacklog;
    private final List<ScanPieces> scans = new ArrayList<>();
    private final Map<Integer, SavedShard> savedByShard = new HashMap<>();

    /** The scan that each follower last borrowed from. It keeps to that, as it has the copies. */
    private final Map<NodeId, ScanPieces> joined = new HashMap<>();

    private final Map<NodeId, Long> lastAsks = new HashMap<>();
    private final Map<LoanId, Lent> loans = new HashMap<>();
    private Set<NodeId> called = Set.of();
    private Duration calledAt = Duration.ZERO;

    Lender(BulkBuilder builder, OtherReplicas replicas) {
        this.builder = builder;
        this.replicas = replicas;
        slowdown = new ScanSlowdown(builder.resources.threads());
        // The random tests have tiny batches, and so lend from a dozen rows too.
        leastBacklog = Math.min(LEAST_BACKLOG, builder.resources.sizes().batchRows() / 16);
    }

    synchronized void add(ScanPieces scan) {
        if (scans.stream().allMatch(ScanPieces::isDealt)) {
            observeScans();
            slowdown.forget();
        }
        scans.add(scan);
        scan.plan.rowsOfAShard = scan.rows;
        observeScans();
    }

    /** Call it when they may have begun or ceased to run. */
    synchronized void observeScans() {
        slowdown.observe(
                !builder.scansArePaused && scans.stream().anyMatch(scan -> !scan.isDealt() && !isPaced(scan)),
                replicas.now());
    }

    synchronized void forgetEnded() {
        scans.removeIf(scan -> scan.isDealt() || scan.plan.hasEnded());
        joined.values().removeIf(scan -> scan.isDealt() || scan.plan.hasEnded());
        loans.values().removeIf(lent -> lent.scan.plan.hasEnded());
    }

    void saved(int shard, SavedShard saved) {
        synchronized (this) {
            savedByShard.put(shard, saved);
        }
        callForHelp();
    }

    /** The scans have moved on. Followers compare their own with them, so they are told several times a second. */
    void remind() {
        synchronized (this) {
            if (replicas.now().minus(calledAt).compareTo(BETWEEN_CALLS) < 0) {
                return;
            }
            calledAt = replicas.now();
        }
        callForHelp();
    }

    /** Tells each follower what it could take over, if anything. */
    void callForHelp() {
        var messages = new TreeMap<NodeId, LoanMessage>();
        synchronized (this) {
            called.forEach(follower -> messages.put(follower, new LoanMessage.Unwanted()));
            Map<NodeId, LoanMessage.Wanted> wants = wants();
            messages.putAll(wants);
            called = wants.keySet();
        }
        messages.forEach(replicas::send);
    }

    private synchronized Map<NodeId, LoanMessage.Wanted> wants() {
        forgetEnded();
        var wants = new TreeMap<NodeId, LoanMessage.Wanted>();
        observeScans();
        if (scans.isEmpty() || builder.scansArePaused) {
            return wants;
        }
        long backlog = backlog();
        var followers = new TreeSet<NodeId>();
        savedByShard.values().forEach(saved -> followers.addAll(saved.followers()));
        var helped = new ArrayList<>(joined.values());
        for (NodeId follower : followers) {
            Optional<ScanPieces> scan = Optional.ofNullable(joined.get(follower));
            if (scan.isEmpty() && backlog >= leastBacklog) {
                scan = bestFor(follower, helped);
                scan.ifPresent(helped::add);
            }
            scan.filter(its -> mayLend(its, follower))
                    .ifPresent(its -> wants.put(
                            follower,
                            new LoanMessage.Wanted(
                                    its.plan.key,
                                    its.shard,
                                    savedByShard.get(its.shard).checkpoint(),
                                    backlog,
                                    nanosLeft(its.plan)
                                            .filter(_ ->
                                                    replicas.featureLevel() >= LoanMessage.Wanted.LEVEL_OF_TIMES))));
        }
        return wants;
    }

    /** Followers go to different shards if they can, as each has to load its shard's copies. */
    private Optional<ScanPieces> bestFor(NodeId follower, List<ScanPieces> helped) {
        return scans.stream()
                .filter(scan -> mayLend(scan, follower))
                .max(Comparator.<ScanPieces>comparingInt(scan -> scan.plan.priority)
                        .thenComparingDouble(scan -> timesOfAPiece(scan) / (1 + Collections.frequency(helped, scan))));
    }

    /** One that has joined has the snapshot open, and may be late with a checkpoint. */
    private boolean mayLend(ScanPieces scan, NodeId follower) {
        SavedShard saved = savedByShard.get(scan.shard);
        return saved != null
                && saved.afterEpoch() >= scan.plan.key.epoch()
                && (scan.equals(joined.get(follower)) ? saved.followers() : saved.holders()).contains(follower)
                && scan.rowsToLend() > 0
                && !isPaced(scan);
    }

    /** Such a migration is to leave the processors idle. */
    private boolean isPaced(ScanPieces scan) {
        return builder.paced.contains(scan.plan.backfills.getFirst().migration);
    }

    private long backlog() {
        return (long) (scans.stream()
                        .filter(scan -> !isPaced(scan))
                        .mapToDouble(Lender::timesOfAPiece)
                        .sum()
                * slowdown.factor()
                / builder.resources.threads());
    }

    /** How long the led shards' rest of this scan would take without help, if nothing else were scanned. Empty until that can be told. */
    synchronized Optional<Long> nanosLeft(ScanPlan plan) {
        observeScans();
        long rows = undealt(plan).mapToLong(ScanPieces::rowsToLend).sum();
        return rows == 0
                ? Optional.of(0L)
                : plan.pieceSize.nanosOfARow().stream()
                        .mapToObj(each -> (long) (rows * each * slowdown.factor() / builder.resources.threads()))
                        .findFirst();
    }

    /** Of a follower's lead. That is less than it takes to be called, as it may be in one of several scans. */
    double leastNanosWorthJoining() {
        return leastBacklog * PieceSize.NANOS_OF_A_PIECE * 2 / 3;
    }

    /** Whether some led shards have a rest of this scan, and none of them waits for room. */
    synchronized boolean isScanningAllOf(ScanPlan plan) {
        return undealt(plan).findAny().isPresent() && undealt(plan).allMatch(scan -> scan.reader.isAdmitted());
    }

    /** It must know its own pace, and have room for another shard's copies. One that is being helped has its helpers' rows to sort. */
    synchronized boolean mayJoinAnother(ScanPlan plan) {
        return undealt(plan)
                .allMatch(scan -> slowdown.isKnown()
                        && scan.reader.isAdmitted()
                        && scan.reader.leavesRoomForAnother()
                        && !joined.containsValue(scan));
    }

    /** Whether a led shard has pieces that this node would run before its own of that scan. */
    synchronized boolean hasMoreUrgentThan(ScanPlan plan) {
        return scans.stream()
                .filter(scan -> !scan.isDealt() && !scan.plan.equals(plan))
                .anyMatch(scan -> scan.plan.priority > plan.priority
                        || TaskQueue.isShort(scan.rows, plan.rowsOfAShard)
                        || scan.plan.backfills.getFirst().migration != plan.backfills.getFirst().migration);
    }

    private Stream<ScanPieces> undealt(ScanPlan plan) {
        return scans.stream().filter(scan -> scan.plan.equals(plan) && !scan.isDealt());
    }

    private static double timesOfAPiece(ScanPieces scan) {
        return (double) scan.rowsToLend() / scan.plan.pieceSize.rowsInThatTime();
    }

    void asked(NodeId follower, LoanMessage.Ask ask) {
        Optional<ScanPieces> scan;
        synchronized (this) {
            if (ask.number() <= lastAsks.getOrDefault(follower, 0L)) {
                return;
            }
            lastAsks.put(follower, ask.number());
            scan = scans.stream()
                    .filter(each -> each.shard == ask.shard() && each.plan.key.equals(ask.scan()))
                    .findFirst()
                    .filter(its -> mayLend(its, follower))
                    .filter(its -> its.equals(joined.get(follower)) || backlog() >= leastBacklog);
        }
        scan.ifPresentOrElse(
                its -> replicas.execute(() -> answer(follower, ask, its)), () -> refuseForGood(follower, ask));
    }

    private void answer(NodeId follower, LoanMessage.Ask ask, ScanPieces scan) {
        if (builder.scansArePaused || scan.allowance.get() <= 0) {
            replicas.send(follower, new LoanMessage.Refusal(ask.number(), false));
            return;
        }
        long allowed = scan.allowance.get() / scan.plan.price();
        try (WorkContext work = scan.plan.backfills.getFirst().newWork()) {
            scan.lend(Math.clamp(allowed, 1, ask.pieceRows()), Math.min(allowed, ask.rows()), work)
                    .ifPresentOrElse(deal -> lend(follower, ask, scan, deal), () -> refuseForGood(follower, ask));
        } catch (RuntimeException failure) {
            scan.plan.backfills.forEach(backfill -> backfill.fail(failure));
        }
    }

    private void lend(NodeId follower, LoanMessage.Ask ask, ScanPieces scan, ScanPieces.Deal deal) {
        scan.allowance.addAndGet(-deal.rows() * scan.plan.price());
        synchronized (this) {
            loans.put(new LoanId(follower, ask.number()), new Lent(scan, deal));
            joined.put(follower, scan);
        }
        List<Long> ranges = deal.ranges().stream().map(range -> range.epoch).toList();
        replicas.send(follower, new LoanMessage.Loan(ask.number(), deal.pieces(), ranges));
        // A task that waits for room may have nothing left to wait for.
        builder.scheduler.wake();
        remind();
    }

    private void refuseForGood(NodeId follower, LoanMessage.Ask ask) {
        LoanMessage.Wanted next;
        synchronized (this) {
            joined.remove(follower);
            next = wants().get(follower);
        }
        replicas.send(follower, new LoanMessage.Refusal(ask.number(), true));
        if (next != null && !(next.shard() == ask.shard() && next.scan().equals(ask.scan()))) {
            replicas.send(follower, next);
        }
    }

    void done(NodeId follower, LoanMessage.Done done) {
        Lent lent;
        synchronized (this) {
            lent = loans.remove(new LoanId(follower, done.number()));
        }
        if (lent != null) {
            builder.counts.add(lent.scan.plan, new ScanCount(0, done.rowsRead()));
            lent.scan.ended(lent.deal, done.rowsRead());
        }
    }
}
