package dev.shunt.engine.build;

import dev.shunt.engine.program.Backfill;
import dev.shunt.engine.program.BackfillId;
import dev.shunt.engine.program.Program;
import dev.shunt.topology.NodeId;
import dev.shunt.topology.ShardId;
import dev.shunt.work.WorkContext;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;

/** One node's running backfills, for one generation. Safe from any thread. */
public final class BulkBuilder {
    private static final int MESSAGE_BYTES = 256 << 10;

    final BuildResources resources;
    final List<NodeId> leaders;
    final SortedSet<NodeId> peers;
    final SortedSet<ShardId> led;
    final TaskScheduler scheduler;
    final ShuffleMemory memory;
    final ScanCounts counts = new ScanCounts();
    final WorkContext sharedByScans;
    volatile boolean scansArePaused;
    volatile boolean isClosed;
    final ScanAdmission admission;
    final Lender lender;
    final Borrower borrower;

    /** As in a {@link ScanGrant}. */
    volatile Set<Integer> paced = Set.of();

    private final NodeId self;

    private final Map<BackfillId, RunningBackfill> running = new ConcurrentSkipListMap<>();

    /** How many more rows each shard may scan for each migration. A scan reads whole batches, so this may be a debt. */
    private final Map<Scanner, AtomicLong> allowances = new ConcurrentHashMap<>();

    private final AtomicReference<CompletableFuture<Void>> news = new AtomicReference<>(new CompletableFuture<>());

    /** Messages that a peer has sent in an epoch that has not begun here. */
    private final List<Runnable> early = new ArrayList<>();

    private long epoch = Long.MIN_VALUE;

    private record Scanner(int migration, int shard) {}

    public BulkBuilder(
            NodeId self, List<NodeId> leaders, Set<ShardId> led, BuildResources lent, OtherReplicas replicas) {
        this.self = self;
        long bytes = lent.limit().bytes();
        // So that an epoch always finds its own share of the node's pool.
        this.resources = lent.drawingOn(lent.pool().child("a node's backfills", bytes));
        this.sharedByScans = resources.pool().child("what scans keep at hand", bytes / 2);
        this.admission = new ScanAdmission(bytes / 5 * 2);
        this.leaders = List.copyOf(leaders);
        this.peers = new TreeSet<>(leaders);
        this.peers.remove(self);
        this.led = new TreeSet<>(led);
        this.scheduler = new TaskScheduler(resources);
        this.memory = new ShuffleMemory(resources);
        this.lender = new Lender(this, replicas);
        this.borrower = new Borrower(this, replicas);
    }

    /**
     * Begins an epoch. It ends the backfills that the program no longer has, and starts more. The result must then be given each led
     * shard's snapshots, unless there was none to start.
     */
    public BiConsumer<ShardId, Map<BackfillId, ShardSnapshot>> begin(
            long next, Program program, List<BackfillStart> starting, BuildOrder order) {
        retain(program.backfills().stream().map(Backfill::id).collect(Collectors.toSet()));
        if (order.advances()) {
            scansArePaused = order.scans().pauses();
            paced = order.scans().paced();
        }
        running.values().forEach(backfill -> backfill.beginEpoch(next, order));
        // What an earlier migration left unused is not the next one's.
        allowances
                .keySet()
                .removeIf(scanner -> running.values().stream().noneMatch(each -> each.migration == scanner.migration));
        for (BackfillStart start : starting) {
            BackfillId id = start.backfill().id();
            running.put(
                    id,
                    new RunningBackfill(this, start.backfill(), order.scans().migrationOf(id.fill()), next));
        }
        Map<BackfillId, Integer> chains = starting.isEmpty() ? Map.of() : Backfill.longestChains(program.backfills());
        List<ScanPlan> plans = new SharedScans(order.scans())
                .of(starting, running).stream()
                        .map(members -> new ScanPlan(members, program, chains))
                        .toList();
        plans.stream()
                .sorted(Comparator.comparingInt(plan -> -plan.priority))
                .forEach(plan -> scheduler.add(plan.compiling(program)));
        deliverEarly(next);
        allow(order.scans());
        borrower.learn(plans);
        lender.callForHelp();
        return (shard, snapshots) -> {
            snapshots.forEach((id, snapshot) -> running.get(id).start(shard.number(), snapshot));
            plans.forEach(plan -> scan(plan, shard.number(), snapshots));
        };
    }

    private void scan(ScanPlan plan, int shard, Map<BackfillId, ShardSnapshot> snapshots) {
        ShardSnapshot snapshot = ShardSnapshot.ofAll(plan.backfills.stream()
                .map(each -> snapshots.get(each.backfill.id()))
                .toList());
        ScanPoint start = snapshot.saved().points().get(plan.members.getFirst().passNumber());
        // Those that share a pass are first reported together, or the rows that it reads again would count for each.
        counts.add(plan, new ScanCount(start.rowsRead(), 0));
        var _ = plan.compiled
                .thenRun(() -> {
                    var pieces = new ScanPieces(plan, shard, snapshot, start, this);
                    var first = new ScanTask(this, pieces, 0);
                    lender.add(pieces);
                    scheduler.add(first);
                })
                .exceptionally(failure -> {
                    plan.backfills.forEach(backfill -> backfill.fail(failure.getCause()));
                    return null;
                });
    }

    private void deliverEarly(long next) {
        List<Runnable> waiting;
        synchronized (this) {
            epoch = next;
            waiting = List.copyOf(early);
            early.clear();
        }
        waiting.forEach(resources.executor()::execute);
    }

    /** All that a shard has saved of a running backfill, if this epoch adds a range to it. If that has failed, this throws what it threw. */
    public Optional<SavedRanges> save(BackfillId id, ShardId shard, SavedRanges before) {
        return healthy(id).save(shard.number(), before);
    }

    /** Of a computed backfill. */
    public BuiltRuns result(BackfillId id, ShardId shard) {
        return healthy(id).built(shard.number()).result;
    }

    private RunningBackfill healthy(BackfillId id) {
        RunningBackfill backfill = running.get(id);
        if (backfill.failure().isPresent()) {
            throw backfill.failure().get();
        }
        return backfill;
    }

    private void retain(Set<BackfillId> wanted) {
        running.keySet().stream().filter(id -> !wanted.contains(id)).toList().forEach(this::end);
    }

    /** Frees what a backfill holds, once all shards have attached it or it is given up. */
    public void end(BackfillId id) {
        RunningBackfill backfill = running.remove(id);
        if (backfill != null) {
            backfill.end();
            lender.forgetEnded();
            borrower.review();
            scheduler.wake();
        }
    }

    /** Lets each shard scan so many more rows. What it left unused before is gone. */
    public void allow(ScanGrant grant) {
        grant.rowsByMigration().forEach((migration, rows) -> {
            if (rows > 0) {
                for (ShardId shard : led) {
                    allowance(migration, shard.number()).updateAndGet(left -> Math.min(0, left) + rows);
                }
                scheduler.wake();
            }
        });
    }

    AtomicLong allowance(int migration, int shard) {
        return allowances.computeIfAbsent(new Scanner(migration, shard), _ -> new AtomicLong());
    }

    /** Since the last call, which was at the end of the last epoch. */
    public Map<Integer, Long> takeRowsScanned() {
        return counts.report(running.keySet().stream().map(BackfillId::store).collect(Collectors.toSet()));
    }

    /** Since the last call. */
    public Map<BackfillId, Efforts.Effort> takeEfforts() {
        return scheduler.efforts.take();
    }

    /** How much of a range's rows may wait to be sent together. A backfill has two ranges at most, so all take an eighth of the shuffle's heap. */
    long bytesOfAMessage() {
        return Math.min(MESSAGE_BYTES, resources.heapBytes() / 16 / Math.max(1, peers.size() * running.size()));
    }

    /** Whether a led shard has pieces that could run at full speed, and have not begun. */
    boolean hasPiecesLeft() {
        return running.values().stream().anyMatch(each -> !paced.contains(each.migration) && each.hasPiecesLeft());
    }

    void send(NodeId peer, ShuffleMessage message) {
        if (peer.equals(self)) {
            deliver(self, message);
        } else {
            resources.outbox().accept(peer, message.encode());
        }
    }

    public void saved(ShardId shard, SavedShard saved) {
        lender.saved(shard.number(), saved);
    }

    /** Takes what a peer gave its {@link OtherReplicas}. */
    public void receive(NodeId from, LoanMessage message) {
        switch (message) {
            case LoanMessage.Wanted wanted -> borrower.wanted(from, wanted);
            case LoanMessage.Unwanted _ -> borrower.unwanted(from);
            case LoanMessage.Ask ask -> lender.asked(from, ask);
            case LoanMessage.Loan loan -> borrower.lent(loan);
            case LoanMessage.Refusal refusal -> borrower.refused(refusal);
            case LoanMessage.Done done -> lender.done(from, done);
        }
    }

    /** Has the largest piles of chunks sorted, until the rest fit into their share of the heap. */
    void relieve() {
        while (memory.wantsSort()) {
            RunningBackfill fullest = null;
            long most = 0;
            for (RunningBackfill backfill : running.values()) {
                long bytes = backfill.bytesOfLargestPile();
                fullest = bytes > most ? backfill : fullest;
                most = Math.max(most, bytes);
            }
            if (fullest == null) {
                return;
            }
            fullest.sortLargestPile();
        }
    }

    /** Takes what a peer gave its outbox. It only files the rows, which is too little work to wait behind a step for. */
    public void receive(NodeId from, byte[] message) {
        deliver(from, ShuffleMessage.decode(message));
    }

    private void deliver(NodeId from, ShuffleMessage message) {
        synchronized (this) {
            if (message.epoch() > epoch) {
                early.add(() -> deliver(from, message));
                return;
            }
        }
        RunningBackfill backfill = running.get(message.backfill());
        if (backfill != null) {
            try {
                backfill.receive(from, message);
            } catch (RuntimeException failure) {
                backfill.fail(failure);
            }
            scheduler.wake();
        }
    }

    /** Something more waits for an epoch, or one has ended, whose report replaces any news. */
    public void announce() {
        news.getAndSet(new CompletableFuture<>()).complete(null);
    }

    /** Completes once a backfill is computed, has a range to save, or has failed. */
    public CompletableFuture<Void> news() {
        return news.get();
    }

    /** {@code done} is what the shards know of the attached backfills. */
    public BuildStatus status(SortedSet<BackfillId> done) {
        List<RunningBackfill> all = List.copyOf(running.values());
        var begun = new TreeSet<BackfillId>();
        var computed = new TreeSet<BackfillId>();
        var endedRanges = new TreeSet<BackfillId>();

        // Those that may share a pass are saved together, or a failover would cost one of them what the other has kept.
        Set<RunningBackfill.Start> unsettled = all.stream()
                .filter(each -> !each.hasEndedRange())
                .map(RunningBackfill::startedWith)
                .collect(Collectors.toSet());
        boolean failed = false;
        for (RunningBackfill each : all) {
            begun.add(each.backfill.id());
            if (each.failure().isPresent()) {
                failed = true;
            } else if (each.isComputed()) {
                computed.add(each.backfill.id());
            }
            if (!unsettled.contains(each.startedWith())) {
                endedRanges.add(each.backfill.id());
            }
        }
        return new BuildStatus(computed, done, endedRanges, begun, failed, counts.reported());
    }

    /** Completes once no task reads a snapshot any more. */
    public CompletableFuture<Void> close() {
        isClosed = true;
        retain(Set.of());
        announce();
        return scheduler.close().thenRun(resources.pool()::close);
    }
}
