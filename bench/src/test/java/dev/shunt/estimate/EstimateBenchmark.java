package dev.shunt.estimate;

import dev.shunt.algebra.SourceFile;
import dev.shunt.change.PlanOptions;
import dev.shunt.dataflow.Catalog;
import dev.shunt.dataflow.Dataflow;
import dev.shunt.dataflow.RowChange;
import dev.shunt.dataflow.StoreId;
import dev.shunt.planner.GraphVersion;
import dev.shunt.planner.Plan;
import dev.shunt.planner.Planner;
import dev.shunt.planner.Precautions;
import dev.shunt.planner.reuse.Shortcut;
import dev.shunt.storage.memory.MemoryState;
import dev.shunt.testing.EngineRig;
import dev.shunt.trace.Run;
import dev.shunt.trace.Space;
import dev.shunt.workload.DrawnWrites;
import dev.shunt.workload.Workload;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Sets estimates against outcomes, on one thread, to measure the constants in {@link Steps}. The arguments are a number of rows, and a
 * workload's folder. Without a folder it builds views that each have one kind of work. {@code -Dstores} also lists the large stores,
 * {@code -Dglance=true} takes the small samples of an {@code apply} without a budget, and
 * {@code -Dpatches=false} plans without patches.
 */
final class EstimateBenchmark {
    private static final PlanOptions OPTIONS = new PlanOptions(false, false, true, Optional.empty());
    private static final int SHARDS = 6;
    private static final int EPOCHS = 20;
    private static final int WRITES_EACH_EPOCH = 500 * SHARDS;
    private static final String TABLES = """
            CREATE TABLE t (id BIGINT PRIMARY KEY, few INT NOT NULL, many BIGINT NOT NULL, a INT NOT NULL, b INT NOT NULL, name TEXT);
            CREATE TABLE u (id BIGINT PRIMARY KEY, kind INT NOT NULL, many BIGINT NOT NULL);
            """;
    private static final List<String> VIEWS = List.of(
            "SELECT few, count(*) FROM t WHERE a < 0 GROUP BY 1",
            "SELECT few, count(*) FROM t GROUP BY 1",
            "SELECT few, sum(a) a, sum(b) b, sum(id) c, sum(many) d, sum(a * b) e, sum(b % 7) f FROM t GROUP BY 1",
            "SELECT many, count(*) FROM t GROUP BY 1",
            "SELECT many, a, sum(b) b, sum(id) c, sum(few) d, sum(a * b) e, sum(b % 7) f FROM t GROUP BY 1, 2",
            "SELECT few, max(id) FROM t GROUP BY 1",
            "SELECT name, count(*) FROM t GROUP BY 1",
            "SELECT kind, sum(a) FROM t JOIN u ON u.id = t.id GROUP BY 1",
            "SELECT kind, sum(a) FROM t JOIN u ON u.id = t.few GROUP BY 1",
            "SELECT kind, sum(a) FROM t JOIN u ON u.id = t.many GROUP BY 1",
            "SELECT kind, sum(a) FROM t JOIN u ON u.many = t.many GROUP BY 1",
            "SELECT sum(a) FROM (SELECT a, row_number() OVER (PARTITION BY many ORDER BY id) n FROM t) r WHERE n = 1",
            "SELECT sum(x) FROM (SELECT lag(a) OVER (PARTITION BY few ORDER BY id) x FROM t) r");

    private final Planner planner = Boolean.parseBoolean(System.getProperty("patches", "true"))
            ? new Planner()
            : new Planner().taking(Precautions.avoiding(Shortcut.PATCH, Shortcut.RECOMPUTE));
    private final List<MemoryState> shards =
            Stream.generate(MemoryState::new).limit(SHARDS).toList();
    private final EngineRig rig = EngineRig.seeded(3, shards, 1, 512 << 20);
    private Plan live = new Plan(List.of(), Dataflow.EMPTY, GraphVersion.EMPTY, 1, Map.of());
    private Supplier<List<RowChange>> traffic;

    public static void main(String[] arguments) throws IOException {
        System.out.println(
                "estimated / actual: ms of work | rows written | kB that stay | ns of upkeep for a write | ms to estimate");
        long rows = Long.parseLong(arguments[0]);
        if (arguments.length > 1) {
            new EstimateBenchmark().run(Workload.read(Path.of(arguments[1]), rows, 1));
        } else {
            new EstimateBenchmark().runViews(rows);
        }
    }

    private void run(Workload workload) {
        apply(plan(workload.baseTables()));
        var writes = new DrawnWrites(workload, live.next().catalog());
        load(writes.firstRows());
        traffic = () -> writes.traffic(WRITES_EACH_EPOCH);
        System.out.println(measure(workload.graph()) + " | first build");
        traffic = List::of;
        workload.changes().forEach(change -> System.out.println(measure(change.graph()) + " | " + change.name()));
    }

    private void runViews(long rows) {
        List<SourceFile> tables = List.of(new SourceFile("t.sql", TABLES));
        apply(plan(tables));
        var random = new SplittableRandom(1);
        Map<String, Catalog.Writable> named = live.next().catalog().tables();
        LongFunction<RowChange> row = id -> EngineRig.upsert(
                named.get("t"),
                id,
                random.nextLong(100),
                random.nextLong(rows / 4),
                random.nextLong(1000),
                random.nextLong(1000),
                "name " + random.nextLong(rows));
        load(LongStream.range(0, rows).mapToObj(row));
        load(LongStream.range(0, rows / 4)
                .mapToObj(id -> EngineRig.upsert(named.get("u"), id, id % 10, random.nextLong(rows / 4))));
        traffic = () -> random.longs(WRITES_EACH_EPOCH, 0, rows).mapToObj(row).toList();
        for (String view : VIEWS) {
            String line = "";
            for (int round = 0; round < 3; round++) {
                line = measure(List.of(new SourceFile("t.sql", TABLES + "CREATE MATERIALIZED VIEW v AS " + view)));
                apply(plan(tables));
            }
            System.out.println(line + " | " + view);
        }
    }

    private String measure(List<SourceFile> graph) {
        Plan plan = plan(graph);
        Dataflow old = live.next().dataflow();
        var rates = new HashMap<StoreId, Double>();
        old.stores().forEach(store -> rates.put(store.id(), (double) rig.written(store.id())));
        double upkeepBefore = nanosOfAWrite();
        rates.replaceAll((store, before) -> (rig.written(store) - before) / EPOCHS / WRITES_EACH_EPOCH);
        Set<Run> runsBefore = new HashSet<>();
        checkpoint();
        old.stores().forEach(store -> runsOf(store.id()).forEach(runsBefore::add));

        long start = nanos();
        WorkCount count = EstimateRig.model(
                        rig, live.next(), plan, new Observations.Traffic(0, 0, rates), Boolean.getBoolean("glance"))
                .count();
        long estimated = nanos();
        Map<Integer, Long> written =
                rig.fill(plan.transition(), Integer.MAX_VALUE).rowsWrittenByStore();
        checkpoint();
        long built = nanos();

        long bytes = 0;
        for (var store : count.stores().entrySet()) {
            long own = runsOf(store.getKey())
                    .filter(run -> !runsBefore.contains(run))
                    .mapToLong(Run::bytes)
                    .sum();
            bytes += own;
            if (System.getProperty("stores") != null && own + store.getValue().storedBytes > 500_000) {
                System.out.printf(
                        "    %s %d | %,.0f / %,d | %,.0f / %,d%n",
                        plan.transition()
                                .storesById()
                                .get(store.getKey())
                                .getClass()
                                .getSimpleName(),
                        store.getKey().number(),
                        store.getValue().rowsWritten,
                        written.getOrDefault(store.getKey().number(), 0L),
                        store.getValue().storedBytes / 1000,
                        own / 1000);
            }
        }
        live = plan;
        return "%,.0f (%,.0f timed) / %,d | %,.0f / %,d | %,.0f / %,d | %,.0f / %,.0f | %d"
                .formatted(
                        count.steps() / 1e6,
                        count.total(work -> work.timedSteps) / 1e6,
                        (built - estimated) / 1_000_000,
                        count.total(work -> work.rowsWritten),
                        written.values().stream().mapToLong(rows -> rows).sum(),
                        count.total(work -> work.storedBytes) / 1000,
                        bytes / 1000,
                        count.total(work -> work.upkeepSteps),
                        nanosOfAWrite() - upkeepBefore,
                        (estimated - start) / 1_000_000);
    }

    private double nanosOfAWrite() {
        List<List<RowChange>> epochs = Stream.generate(traffic).limit(EPOCHS).toList();
        rig.write(live.next().dataflow(), List.of());
        long start = nanos();
        epochs.forEach(writes -> rig.write(live.next().dataflow(), writes));
        checkpoint();
        return (double) (nanos() - start) / EPOCHS / WRITES_EACH_EPOCH;
    }

    private Stream<Run> runsOf(StoreId store) {
        return shards.stream()
                .flatMap(shard -> shard.traces(Space.of(store)).values().stream())
                .flatMap(trace -> trace.runs().stream());
    }

    private void checkpoint() {
        for (MemoryState shard : shards) {
            shard.checkpoint();
            shard.seal().close();
        }
    }

    private Plan plan(List<SourceFile> graph) {
        return planner.plan(live.next(), graph, OPTIONS, live.nextFreeNumber());
    }

    private void apply(Plan plan) {
        rig.fill(plan.transition(), Integer.MAX_VALUE);
        live = plan;
        rig.write(live.next().dataflow(), List.of());
    }

    private void load(Stream<RowChange> rows) {
        rows.gather(Gatherers.windowFixed(200_000))
                .forEach(some -> rig.write(live.next().dataflow(), some));
        checkpoint();
    }

    private static long nanos() {
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    }
}
