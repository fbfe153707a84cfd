package dev.shunt.engine;

import dev.shunt.dataflow.Dataflow;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.engine.build.BuildOrder;
import dev.shunt.engine.build.BuildResources;
import dev.shunt.engine.build.BuildStatus;
import dev.shunt.engine.build.BulkBuilder;
import dev.shunt.engine.build.Efforts;
import dev.shunt.engine.build.LoanMessage;
import dev.shunt.engine.build.OtherReplicas;
import dev.shunt.engine.build.SavedShard;
import dev.shunt.engine.build.ScanGrant;
import dev.shunt.engine.changelog.ShardChangelog;
import dev.shunt.engine.changelog.Stamp;
import dev.shunt.engine.exchange.Router;
import dev.shunt.engine.guard.EpochGuard;
import dev.shunt.engine.guard.NodeLimit;
import dev.shunt.engine.guard.WorkLimit;
import dev.shunt.engine.program.BackfillId;
import dev.shunt.engine.program.Program;
import dev.shunt.engine.program.ProgramCompiler;
import dev.shunt.engine.shard.BuildStep;
import dev.shunt.engine.shard.Shard;
import dev.shunt.operator.table.ShardWrites;
import dev.shunt.storage.ShardState;
import dev.shunt.topology.NodeId;
import dev.shunt.topology.ShardId;
import dev.shunt.work.WorkContext;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;

/**
 * One node's part in computing epochs, for one generation. Every node among the leaders runs the same epochs with the
 * same dataflows, in rising order. No method blocks, and the engine has no clock or thread of its own.
 */
public final class Engine {
    private final NavigableMap<ShardId, ShardState> states;
    private final Map<ShardId, Shard> shards = new ConcurrentHashMap<>();
    private final Router router;
    private final ProgramCompiler compiler;
    private final WorkContext pool;
    private final Tasks tasks;
    private final Exchange exchange;
    private final BulkBuilder builder;
    private final Backfills backfills;

    private Dataflow compiled;
    private Program program;
    private final NodeLimit nodeLimit;

    private EpochGuard latestGuard;
    private boolean continuesTransaction;
    private volatile boolean wasAborted;
    private CompletableFuture<EpochOutcome> latest = CompletableFuture.completedFuture(null);

    /**
     * @param leaders the leader of each shard, by its number
     * @param led the states of the shards that this node leads; the engine owns all their spaces
     */
    public Engine(
            NodeId self,
            List<NodeId> leaders,
            Map<ShardId, ShardState> led,
            Outbox outbox,
            Executor executor,
            BuildResources resources) {
        this(self, leaders, led, outbox, executor, resources, OtherReplicas.NONE);
    }

    /** With followers that may scan pieces of its backfills, and leaders whose pieces it may scan. */
    public Engine(
            NodeId self,
            List<NodeId> leaders,
            Map<ShardId, ShardState> led,
            Outbox outbox,
            Executor executor,
            BuildResources resources,
            OtherReplicas replicas) {
        for (int shard = 0; shard < leaders.size(); shard++) {
            if (leaders.get(shard).equals(self) != led.containsKey(new ShardId(shard))) {
                throw new IllegalArgumentException(self + " has the states " + led.keySet() + " under " + leaders);
            }
        }
        this.states = new TreeMap<>(led);
        this.router = new Router(self, leaders);
        this.nodeLimit = resources.limit();
        this.pool = resources.pool();
        this.latestGuard = new EpochGuard(WorkLimit.NONE, nodeLimit, pool);
        this.compiler = new ProgramCompiler(leaders.size(), resources.sizes());
        this.tasks = new Tasks(executor);
        this.exchange = new Exchange(self, leaders, outbox, resources.sizes());
        this.builder = new BulkBuilder(self, leaders, led.keySet(), resources, replicas);
        this.backfills = new Backfills(builder, shards.values());
    }

    /**
     * Runs an epoch, after the one before has succeeded. The caller then seals the states, also if it fails with
     * {@link EpochAborted}. After any other failure they are left halfway, and are good only for closing.
     *
     * @param dataflow compiled anew only if it is another object than last time
     * @param changes the last change of a key wins, and those of unknown tables are ignored
     */
    public CompletableFuture<EpochOutcome> run(
            long epoch, Dataflow dataflow, Map<ShardId, ShardWrites> changes, BuildOrder order, WorkLimit limit) {
        EpochGuard guard;
        CompletableFuture<EpochOutcome> outcome = new CompletableFuture<>();
        synchronized (this) {
            if (!latest.isDone()) {
                throw new IllegalStateException("Epoch " + epoch + " was started before the last one ended");
            }
            if (latest.isCompletedExceptionally() && !wasAborted) {
                return latest.copy();
            }
            latest = outcome;
            wasAborted = false;
            guard = continuesTransaction ? latestGuard.continued(limit) : new EpochGuard(limit, nodeLimit, pool);
            continuesTransaction = false;
            latestGuard = guard;
        }
        var _ = adopt(dataflow)
                .thenCompose(_ -> tasks.submit(() -> backfills.begin(epoch, program, order)))
                .thenCompose(step -> compute(epoch, step, guard, changes, limit))
                .whenComplete((result, failure) -> {
                    exchange.endEpoch(epoch);
                    guard.close();
                    if (failure == null) {
                        outcome.complete(result);
                    } else {
                        outcome.completeExceptionally(failure);
                    }
                });
        return outcome;
    }

    private CompletableFuture<EpochOutcome> compute(
            long epoch, BuildStep step, EpochGuard guard, Map<ShardId, ShardWrites> changes, WorkLimit limit) {
        var run = new EpochRun(
                epoch,
                program,
                states.navigableKeySet(),
                tasks,
                router,
                exchange,
                limit.aborts().isPresent());
        return run.start(id -> shard(id).begin(step, guard), changes).thenApply(reports -> {
            EpochOutcome outcome = backfills.end(program, step, reports);
            run.asAborted(outcome).ifPresent(aborted -> {
                wasAborted = true;
                throw aborted;
            });
            return outcome;
        });
    }

    /** Spares a later epoch the compiling of this dataflow. Any thread may call it at any time, and does the work. */
    public void compileAhead(Dataflow likely) {
        compiler.compileAhead(likely);
    }

    /** Says that the last epoch ended within a transaction, so that the next has only the time that it left. */
    public synchronized void continueTransaction() {
        continuesTransaction = true;
    }

    @SuppressWarnings("ReferenceEquality") // Comparing whole dataflows each epoch would cost more than an idle epoch.
    private CompletableFuture<?> adopt(Dataflow dataflow) {
        if (dataflow == compiled) {
            return CompletableFuture.completedFuture(null);
        }
        compiled = dataflow;
        return tasks.submit(() -> program = compiler.compile(dataflow))
                .thenCompose(next -> tasks.submitEach(states.keySet(), id -> {
                    shard(id).adopt(next);
                    return id;
                }));
    }

    /** Lets each shard's backfills scan so many more rows, and says how far they are. Call it at any time after the first epoch. */
    public BuildStatus poll(long scanRows) {
        return poll(ScanGrant.of(scanRows));
    }

    /** The same, for each of several migrations. */
    public BuildStatus poll(ScanGrant grant) {
        builder.allow(grant);
        return backfills.status();
    }

    /** What this node's threads have spent on each backfill since the last call. */
    public Map<BackfillId, Efforts.Effort> takeEfforts() {
        return builder.takeEfforts();
    }

    /** Completes once more than so many things {@linkplain BuildStatus#waiting wait for an epoch}, or sooner. */
    public CompletableFuture<BuildStatus> watchBuilds(int waiting) {
        return backfills.statusBeyond(waiting);
    }

    /** Like {@link #receive}, for what a peer gave the outbox of its {@link BuildResources}. */
    public void receiveBuilt(NodeId from, byte[] message) {
        builder.receive(from, message);
    }

    /** Like {@link #receive}, for what a peer gave its {@link OtherReplicas}. */
    public void receive(NodeId from, LoanMessage message) {
        builder.receive(from, message);
    }

    /** From now on its followers may scan pieces of the backfills that this checkpoint has. */
    public void saved(ShardId shard, SavedShard saved) {
        builder.saved(shard, saved);
    }

    private Shard shard(ShardId id) {
        if (!shards.containsKey(id)) {
            shards.put(id, new Shard(id, states.get(id), router));
        }
        return shards.get(id);
    }

    /** Call it after an epoch, and before the shard's state is sealed. */
    public void stamp(ShardId shard, Stamp stamp) {
        ShardState state = states.get(shard);
        try (WorkContext work = pool.child("a changelog", Long.MAX_VALUE)) {
            for (StoreId id : stamp.outputs()) {
                var output = (Store.Output) program.node(id).store();
                output.twinOf()
                        .ifPresentOrElse(
                                origin -> new ShardChangelog(state, (Store.Output)
                                                program.node(origin).store())
                                        .stampFrom(id, stamp, state, work),
                                () -> new ShardChangelog(state, output).stamp(stamp, state, work));
            }
        }
    }

    /** The rows or entries written to a store on all the led shards so far. Call it between epochs. */
    public long written(Store store) {
        long total = 0;
        for (Shard shard : shards.values()) {
            total += shard.written(store.id());
        }
        return total;
    }

    /** Takes what a peer gave its outbox. Messages may come on any thread, early, late, twice or out of order. */
    public void receive(NodeId from, byte[] message) {
        exchange.receive(from, message);
    }

    /** Abandons the running epoch. Completes once no task touches a state any more; the states stay open. */
    public CompletableFuture<Void> close() {
        CompletableFuture<Void> drained = tasks.close().thenCompose(_ -> builder.close());
        exchange.endEpoch(Long.MAX_VALUE);
        CompletableFuture<EpochOutcome> abandoned;
        synchronized (this) {
            abandoned = latest;
            latestGuard.close();
        }
        abandoned.completeExceptionally(new CancellationException("The engine is closed"));
        return drained;
    }
}
