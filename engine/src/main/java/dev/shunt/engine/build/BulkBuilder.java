package dev.shunt.engine.build;

import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.engine.program.Backfill;
import dev.shunt.engine.program.BackfillId;
import dev.shunt.engine.program.Program;
import dev.shunt.topology.NodeId;
import dev.shunt.topology.ShardId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** One node's running backfills, for one generation. Safe from any thread. */
public final class BulkBuilder {
    final BuildResources resources;
    final List<NodeId> leaders;
    final SortedSet<NodeId> peers;
    final SortedSet<ShardId> led;
    final TaskScheduler scheduler;
    final AtomicLong chunkBytes = new AtomicLong();
    final AtomicLong unacknowledgedBytes = new AtomicLong();

    private final Map<BackfillId, RunningBackfill> running = new TreeMap<>();

    /** How many more rows each shard may scan for each migration. A scan reads whole batches, so this may be a debt. */
    private final Map<Scanner, AtomicLong> allowances = new ConcurrentHashMap<>();

    private Map<Integer, Long> rowsScannedByFill = new TreeMap<>();

    /** Messages of backfills that a peer has started, in an epoch that has not begun here. */
    private final List<Runnable> early = new ArrayList<>();

    private long epoch = Long.MIN_VALUE;
    /** What the shards are to save in that epoch. */
    private final Map<BackfillId, Map<ShardId, ShuffledRows>> toSave = new TreeMap<>();

    private record Scanner(int migration, ShardId shard) {}

    public BulkBuilder(NodeId self, List<NodeId> leaders, Set<ShardId> led, BuildResources resources) {
        this.resources = resources;
        this.leaders = List.copyOf(leaders);
        this.peers = new TreeSet<>(leaders);
        this.peers.remove(self);
        this.led = new TreeSet<>(led);
        this.scheduler = new TaskScheduler(resources);
    }

    int shardCount() {
        return leaders.size();
    }

    /**
     * Begins an epoch. It ends the backfills that the program no longer has, and
     * starts more. The result must then be given each led shard's snapshot, unless there was none to start.
     *
     * @param resuming those of {@code starting} that have ranges saved
     */
    public Consumer<ShardSnapshot> begin(
            long next, Program program, List<Backfill> starting, Set<BackfillId> resuming, BuildOrder order) {
        retain(program.backfills().stream().map(Backfill::id).collect(Collectors.toSet()));
        List<RunningBackfill> started = starting.stream()
                .map(backfill -> new RunningBackfill(
                        this,
                        backfill,
                        order.scans().migrationOf(backfill.id().fill()),
                        next,
                        order.endsRanges().isPresent(),
                        resuming.contains(backfill.id())))
                .toList();
        advanceRanges(next, order);
        List<Runnable> waiting;
        synchronized (this) {
            // What an earlier stage or migration left unused is not the next one's.
            allowances
                    .keySet()
                    .removeIf(scanner ->
                            running.values().stream().noneMatch(backfill -> backfill.migration == scanner.migration));
            started.forEach(backfill -> running.put(backfill.backfill.id(), backfill));
            epoch = next;
            waiting = List.copyOf(early);
            early.clear();
        }
        waiting.forEach(resources.executor()::execute);
        allow(order.scans());
        var stores = new HashMap<StoreId, Store>();
        if (!started.isEmpty()) {
            program.stores().forEach(node -> stores.put(node.store().id(), node.store()));
        }
        // Migrations share no scan, as each has its own pace and may be cancelled alone.
        List<ScanPlan> plans = started.stream()
                .filter(backfill -> !resuming.contains(backfill.backfill.id()))
                .collect(Collectors.groupingBy(backfill -> backfill.migration, TreeMap::new, Collectors.toList()))
                .values()
                .stream()
                .flatMap(own -> ScanPlan.of(own, stores::get).stream())
                .toList();
        // Those that share a pass are first reported together, or the rows that it reads again would count for each.
        plans.forEach(plan -> plan.backfills.forEach(backfill -> backfill.count(plan.fills, new ScanCount(0, 0))));
        // Resumed backfills share none either, as each has its own snapshot and its own points.
        List<ScanPlan> resumed = started.stream()
                .filter(backfill -> resuming.contains(backfill.backfill.id()))
                .flatMap(backfill -> ScanPlan.of(List.of(backfill), stores::get).stream())
                .toList();
        return snapshot -> {
            plans.forEach(plan ->
                    scheduler.add(new ScanTask(this, plan, snapshot.retain(), snapshot.state(), ScanPoint.START)));
            resumed.forEach(plan -> resume(plan, snapshot));
            snapshot.release();
        };
    }

    private void resume(ScanPlan plan, ShardSnapshot snapshot) {
        RunningBackfill owner = plan.backfills.getFirst();
        SavedRanges saved = snapshot.resumed().get(owner.backfill.id());
        int source = owner.backfill.sources().indexOf(plan.source);
        ScanPoint point = saved.points().get(source);
        owner.count(plan.fills, new ScanCount(point.rowsRead(), 0));
        scheduler.add(new ScanTask(this, plan, snapshot.retain(), saved.sourcesIn(snapshot.state()), point));
        if (source == 0) {
            scheduler.add(new ReloadTask(owner, snapshot.retain(), saved));
        }
    }

    /** This comes before the epoch counts as begun, as only then do the peers' rows of the next range come in. */
    private void advanceRanges(long next, BuildOrder order) {
        List<RunningBackfill> all;
        synchronized (this) {
            toSave.clear();
            all = order.advances() ? List.copyOf(running.values()) : List.of();
        }
        for (RunningBackfill backfill : all) {
            Map<ShardId, ShuffledRows> rows = backfill.advanceRange(next, order, bytesForEachShard());
            synchronized (this) {
                toSave.put(backfill.backfill.id(), new TreeMap<>(rows));
            }
        }
        scheduler.wake();
    }

    /** What a shard is to save of a running backfill in this epoch. */
    public synchronized ShuffledRows takeShuffled(BackfillId id, ShardId shard) {
        ShuffledRows rows = toSave.containsKey(id) ? toSave.get(id).remove(shard) : null;
        return rows == null ? ShuffledRows.NONE : rows;
    }

    private void retain(Set<BackfillId> wanted) {
        List<BackfillId> unwanted;
        synchronized (this) {
            unwanted =
                    running.keySet().stream().filter(id -> !wanted.contains(id)).toList();
        }
        unwanted.forEach(this::end);
    }

    /** Frees what a backfill holds, once all shards have attached it or it is given up. */
    public void end(BackfillId id) {
        RunningBackfill backfill;
        synchronized (this) {
            backfill = running.remove(id);
        }
        if (backfill != null) {
            backfill.end();
            scheduler.wake();
        }
    }

    /** Lets each shard scan so many more rows. What it left unused before is gone. */
    public void allow(ScanGrant grant) {
        grant.rowsByMigration().forEach((migration, rows) -> {
            if (rows > 0) {
                led.forEach(shard -> allowance(migration, shard).updateAndGet(left -> Math.min(0, left) + rows));
                scheduler.wake();
            }
        });
    }

    private AtomicLong allowance(int migration, ShardId shard) {
        return allowances.computeIfAbsent(new Scanner(migration, shard), _ -> new AtomicLong());
    }

    long rowsAllowed(int migration, ShardId shard) {
        return allowance(migration, shard).get();
    }

    boolean mayScan(int migration, ShardId shard) {
        return allowance(migration, shard).get() > 0 && unacknowledgedBytes.get() < resources.windowBytes();
    }

    void scanned(int migration, ShardId shard, Set<Integer> fills, long rows, long price) {
        allowance(migration, shard).addAndGet(-price);
        synchronized (this) {
            fills.forEach(fill -> rowsScannedByFill.merge(fill, rows, Long::sum));
        }
    }

    /** Since the last call. */
    public synchronized Map<Integer, Long> takeRowsScanned() {
        Map<Integer, Long> scanned = rowsScannedByFill;
        rowsScannedByFill = new TreeMap<>();
        return scanned;
    }

    /** Takes what a peer gave its outbox. */
    public void receive(NodeId from, byte[] message) {
        resources.executor().execute(() -> deliver(from, ShuffleMessage.decode(message)));
    }

    private void deliver(NodeId from, ShuffleMessage message) {
        RunningBackfill backfill;
        synchronized (this) {
            if (message.epoch() > epoch) {
                early.add(() -> deliver(from, message));
                return;
            }
            backfill = running.get(message.backfill());
        }
        if (backfill != null) {
            try {
                backfill.receive(from, message);
            } catch (RuntimeException failure) {
                backfill.fail(failure);
            }
            scheduler.wake();
        }
    }

    /** One for each of a running backfill's shapes. If the backfill has failed, this throws what it threw. */
    public synchronized List<BuiltSegment> segments(BackfillId id, ShardId shard) {
        RunningBackfill backfill = running.get(id);
        if (backfill.failure().isPresent()) {
            throw backfill.failure().get();
        }
        return backfill.segments(shard);
    }

    /** How many bytes of one backfill's blocks one epoch stores on one shard. */
    public synchronized long bytesForEachShard() {
        return Math.ceilDiv(resources.epochBytes(), Math.max(1, led.size() * running.size()));
    }

    /** {@code done} and {@code applying} are what the shards know of the attached backfills. */
    public synchronized BuildStatus status(SortedSet<BackfillId> done, boolean applying) {
        var computed = new TreeSet<BackfillId>();
        boolean wantsEpoch = applying;
        for (RunningBackfill backfill : running.values()) {
            boolean sorted = backfill.isSorted();
            if (backfill.failure().isPresent()
                    || Math.max(backfill.mostWaitingBytes(), backfill.bytesToSave()) > bytesForEachShard()) {
                wantsEpoch = true;
            } else if (sorted) {
                computed.add(backfill.backfill.id());
            }
        }
        Optional<RangeStatus> ranges = running.values().stream()
                .filter(RunningBackfill::savesRanges)
                .map(backfill -> backfill.rangeStatus(bytesForEachShard()))
                .reduce(RangeStatus::plus);
        return new BuildStatus(computed, done, !running.isEmpty(), wantsEpoch, ranges);
    }

    /** Completes once no snapshot is held any more. */
    public CompletableFuture<Void> close() {
        retain(Set.of());
        return scheduler.close();
    }
}
