package dev.shunt.estimate;

import dev.shunt.algebra.SourceFile;
import dev.shunt.change.Budget;
import dev.shunt.change.Estimate;
import dev.shunt.change.PlanOptions;
import dev.shunt.dataflow.RowChange;
import dev.shunt.dataflow.StoreId;
import dev.shunt.engine.EpochOutcome;
import dev.shunt.estimate.sample.Depth;
import dev.shunt.estimate.sample.ExpressionTimer;
import dev.shunt.estimate.sample.KeyHistogram;
import dev.shunt.estimate.sample.KeyScan;
import dev.shunt.estimate.sample.SampledRows;
import dev.shunt.planner.GraphVersion;
import dev.shunt.planner.Plan;
import dev.shunt.planner.Planner;
import dev.shunt.planner.Precautions;
import dev.shunt.storage.StateSnapshot;
import dev.shunt.testing.EngineRig;
import dev.shunt.testing.Shapes;
import dev.shunt.topology.ClusterShape;
import dev.shunt.topology.ShardId;
import dev.shunt.work.WorkContext;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;

/** A planner and an engine in memory, to hold forecasts against what migrations then do. */
public final class EstimateRig implements AutoCloseable {
    public static final int SHARDS = 4;
    private static final int FEW_ROWS = 1_000;
    private static final PlanOptions OPTIONS = new PlanOptions(false, false, false, Optional.empty());

    private final Planner planner = new Planner();
    private final EngineRig engine = EngineRig.inMemory(1, SHARDS, 1);
    private GraphVersion live = GraphVersion.EMPTY;
    private boolean glancing;
    private boolean atFullDepth;
    private int freeNumber = 1;

    public EstimateRig(String definitions) {
        migrate(plan(definitions));
    }

    public void glanceOnly() {
        glancing = true;
    }

    void lookAsCloselyAsANode() {
        atFullDepth = true;
    }

    /** A node's would see so much of a test's small tables that no key were rare. */
    private static Depth smallCloseLook(Scope scope, int shards) {
        return Depth.onAllShards(Math.min(2_000, scope.closeLook(shards).entriesPerShard() * shards), shards);
    }

    public EngineRig engine() {
        return engine;
    }

    public GraphVersion live() {
        return live;
    }

    public RowChange upsert(String table, Object... values) {
        return EngineRig.upsert(live.catalog().tables().get(table), values);
    }

    public void load(String table, int rows, LongFunction<Object[]> row) {
        engine.write(
                live.dataflow(),
                LongStream.range(0, rows)
                        .mapToObj(id -> upsert(table, row.apply(id)))
                        .toList());
    }

    public Plan plan(String definitions) {
        return plan(definitions, OPTIONS);
    }

    Plan plan(String definitions, Precautions precautions) {
        return planner.taking(precautions)
                .plan(live, List.of(new SourceFile("graph.sql", definitions)), OPTIONS, freeNumber);
    }

    ForkChoice forkChoice(Plan plan) {
        return model(plan, Observations.Traffic.NONE, Budget.UNLIMITED).forkChoice();
    }

    Plan plan(String definitions, PlanOptions options) {
        return planner.plan(live, List.of(new SourceFile("graph.sql", definitions)), options, freeNumber);
    }

    /** As if every stored row stood for so many. Only here are expressions timed. */
    Forecast forecastEnlarged(Plan plan, int times) {
        return forecastEnlarged(plan, times, Budget.UNLIMITED, System::nanoTime);
    }

    Forecast forecastEnlarged(Plan plan, int times, Budget budget, LongSupplier clock) {
        return enlargedModel(engine, live, plan, times, budget, clock).forecast();
    }

    Forecast forecastEnlarged(Plan plan, int times, Speed speed, ExpressionTimer timer) {
        var scope = new Scope(live, plan);
        Observations observed =
                observe(engine, plan, scope, smallCloseLook(scope, SHARDS), times, Observations.Traffic.NONE);
        return new CostModel(plan, scope, observed, speed, Budget.UNLIMITED, timer).forecast();
    }

    /** Stores of a few rows, such as the clock's, stay as they are. */
    Forecast forecastEnlarged(Plan plan, int times, Observations.Traffic traffic) {
        var scope = new Scope(live, plan);
        Observations observed = observe(engine, plan, scope, smallCloseLook(scope, SHARDS), 1, traffic);
        observed.samples()
                .replaceAll((_, runs) ->
                        runs.stream().mapToDouble(SampledRows::rows).sum() < FEW_ROWS
                                ? runs
                                : runs.stream().map(run -> run.scaled(times)).toList());
        return new CostModel(plan, scope, observed, Speed.FIRST_GUESS, Budget.UNLIMITED, new ExpressionTimer(() -> 0))
                .forecast();
    }

    /** As if every stored row stood for so many, and before any scan. */
    CostModel modelEnlarged(Plan plan, int times, Budget budget) {
        return enlargedModel(engine, live, plan, times, budget, () -> 0);
    }

    /** The same without a budget, where the fullest node has so much free disk. */
    CostModel modelEnlargedOnADisk(Plan plan, int times, long freeBytes) {
        Observations roomy = modelEnlarged(plan, times, Budget.UNLIMITED).observed();
        var observed = new Observations(roomy.samples(), roomy.traffic(), roomy.shape(), freeBytes);
        return new CostModel(
                plan,
                new Scope(live, plan),
                observed,
                Speed.FIRST_GUESS,
                Budget.UNLIMITED,
                new ExpressionTimer(() -> 0));
    }

    public Forecast forecast(Plan plan, Observations.Traffic traffic, Budget budget) {
        return model(plan, traffic, budget).forecast();
    }

    CostModel model(Plan plan, Observations.Traffic traffic, Budget budget) {
        var scope = new Scope(live, plan);
        Depth depth =
                glancing ? scope.glance(SHARDS) : atFullDepth ? scope.closeLook(SHARDS) : smallCloseLook(scope, SHARDS);
        Observations observed = observe(engine, plan, scope, depth, 1, traffic);
        while (true) {
            var model = new CostModel(plan, scope, observed, Speed.FIRST_GUESS, budget, new ExpressionTimer(() -> 0));
            if (glancing || model.scansWanted().isEmpty()) {
                return model;
            }
            for (KeyScan scan : model.scansWanted()) {
                observed = observed.with(Map.of(scan, count(scan)));
            }
        }
    }

    private KeyHistogram count(KeyScan scan) {
        var keys = new KeyHistogram();
        for (int shard = 0; shard < SHARDS; shard++) {
            try (StateSnapshot state = engine.states().get(shard).seal()) {
                KeyScan.Progress progress = KeyScan.Progress.start();
                while (progress.next().isPresent()) {
                    progress = scan.advance(state, progress);
                }
                keys = keys.plus(progress.keys());
            }
        }
        return KeyHistogram.decode(keys.encode());
    }

    /** Estimates a plan as if every stored row stood for many, so that a few rows take the paths of a sample. */
    public static Estimate enlarged(EngineRig engine, GraphVersion live, Plan plan, int times) {
        return enlargedModel(engine, live, plan, times, Budget.UNLIMITED, () -> 0)
                .forecast()
                .estimate();
    }

    /** The plan that admission takes in place of this one, if the stores are large enough for a second plan to pay. */
    public static Plan withForksChosen(
            EngineRig engine, GraphVersion live, Plan plan, Function<Precautions, Plan> planning) {
        var scope = new Scope(live, plan);
        Observations observed =
                observe(engine, plan, scope, scope.glance(engine.states().size()), 1, Observations.Traffic.NONE);
        ForkChoice choice = new CostModel(
                        plan, scope, observed, Speed.FIRST_GUESS, Budget.UNLIMITED, new ExpressionTimer(() -> 0))
                .forkChoice();
        return choice.builtAnew().isEmpty()
                ? plan
                : planning.apply(Precautions.NONE.withoutForksOf(choice.builtAnew()));
    }

    /** With timed expressions. */
    public static CostModel model(
            EngineRig engine, GraphVersion live, Plan plan, Observations.Traffic traffic, boolean glancing) {
        var scope = new Scope(live, plan);
        int shards = engine.states().size();
        Observations observed =
                observe(engine, plan, scope, glancing ? scope.glance(shards) : scope.closeLook(shards), 1, traffic);
        return new CostModel(
                plan, scope, observed, Speed.FIRST_GUESS, Budget.UNLIMITED, new ExpressionTimer(System::nanoTime));
    }

    private static CostModel enlargedModel(
            EngineRig engine, GraphVersion live, Plan plan, int times, Budget budget, LongSupplier clock) {
        var scope = new Scope(live, plan);
        Observations observed = observe(
                engine, plan, scope, smallCloseLook(scope, engine.states().size()), times, Observations.Traffic.NONE);
        return new CostModel(plan, scope, observed, Speed.FIRST_GUESS, budget, new ExpressionTimer(clock));
    }

    private static Observations observe(
            EngineRig engine, Plan plan, Scope scope, Depth depth, int times, Observations.Traffic traffic) {
        int shards = engine.states().size();
        var samples = new HashMap<StoreId, List<SampledRows>>();
        var stores = new LinkedHashSet<>(scope.sampled());
        stores.addAll(traffic.equals(Observations.Traffic.NONE) ? List.of() : scope.sampledToCompare());
        stores.addAll(new RetainedState(plan.next()).sampled(traffic));
        for (int shard = 0; shard < shards; shard++) {
            try (StateSnapshot state = engine.states().get(shard).seal()) {
                for (StoreId store : stores) {
                    List<SampledRows> runs = samples.computeIfAbsent(store, _ -> new ArrayList<>());
                    depth.sample(state, new ShardId(shard), scope.asSampled(store), WorkContext.ofQuery(_ -> {}))
                            .forEach(run -> runs.add(run.scaled(times)));
                }
            }
        }
        return new Observations(
                samples, traffic, new ClusterShape(Shapes.onHosts("abc").peers(), shards), Long.MAX_VALUE);
    }

    public Forecast forecast(Plan plan) {
        return forecast(plan, Observations.Traffic.NONE, Budget.UNLIMITED);
    }

    /** Fills and swaps, and gives the sum of the epochs. */
    public EpochOutcome migrate(Plan plan) {
        EpochOutcome outcome = engine.fill(plan.transition(), 100_000);
        live = plan.next();
        freeNumber = plan.nextFreeNumber();
        engine.write(live.dataflow(), List.of());
        return outcome;
    }

    @Override
    public void close() {
        engine.close();
    }
}
