package dev.shunt.estimate;

import dev.shunt.admin.Budget;
import dev.shunt.admin.PlanOptions;
import dev.shunt.algebra.SourceFile;
import dev.shunt.dataflow.RowChange;
import dev.shunt.dataflow.StoreId;
import dev.shunt.engine.EpochOutcome;
import dev.shunt.estimate.sample.Depth;
import dev.shunt.estimate.sample.EntryRun;
import dev.shunt.planner.GraphVersion;
import dev.shunt.planner.Plan;
import dev.shunt.planner.Planner;
import dev.shunt.storage.StateSnapshot;
import dev.shunt.testing.EngineRig;
import dev.shunt.testing.Shapes;
import dev.shunt.topology.ClusterShape;
import dev.shunt.topology.ShardId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Optional;
import java.util.function.LongFunction;
import java.util.stream.LongStream;

/** A planner and an engine in memory, to hold forecasts against what migrations then do. */
public final class EstimateRig implements AutoCloseable {
    public static final int SHARDS = 4;
    private static final PlanOptions OPTIONS = new PlanOptions(false, false, false, Optional.empty());

    private final Planner planner = new Planner();
    private final EngineRig engine = EngineRig.inMemory(1, SHARDS, 1);
    private GraphVersion live = GraphVersion.EMPTY;
    private boolean glancing;
    private int freeNumber = 1;

    public EstimateRig(String definitions) {
        migrate(plan(definitions));
    }

    public void glanceOnly() {
        glancing = true;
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
        return planner.plan(live, List.of(new SourceFile("graph.sql", definitions)), OPTIONS, freeNumber);
    }

    public Forecast forecast(Plan plan, Observations.Traffic traffic, Budget budget) {
        var scope = new Scope(live.dataflow(), plan.transition());
        Depth depth = glancing ? scope.glance(SHARDS) : scope.closeLook(SHARDS);
        var samples = new HashMap<StoreId, List<EntryRun>>();
        for (int shard = 0; shard < SHARDS; shard++) {
            try (StateSnapshot state = engine.states().get(shard).seal()) {
                for (StoreId store : scope.sampled()) {
                    samples.computeIfAbsent(store, _ -> new ArrayList<>())
                            .addAll(depth.sample(state, new ShardId(shard), store));
                }
            }
        }
        var shape = new ClusterShape(Shapes.onHosts("abc").peers(), SHARDS);
        return CostModel.forecast(
                plan, scope, new Observations(samples, traffic, shape, Long.MAX_VALUE), Speed.FIRST_GUESS, budget);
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
