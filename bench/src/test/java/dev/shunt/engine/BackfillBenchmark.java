package dev.shunt.engine;

import com.sun.management.OperatingSystemMXBean;
import dev.shunt.algebra.SourceFile;
import dev.shunt.change.PlanOptions;
import dev.shunt.dataflow.Catalog;
import dev.shunt.dataflow.Dataflow;
import dev.shunt.dataflow.Flow;
import dev.shunt.dataflow.RowChange;
import dev.shunt.dataflow.Store;
import dev.shunt.engine.build.BuildOrder;
import dev.shunt.engine.build.BuildStatus;
import dev.shunt.planner.GraphVersion;
import dev.shunt.planner.Plan;
import dev.shunt.planner.Planner;
import dev.shunt.storage.ShardState;
import dev.shunt.storage.StateSnapshot;
import dev.shunt.testing.EngineRig;
import dev.shunt.topology.ShardId;
import dev.shunt.value.RowCursor;
import dev.shunt.value.ValueText;
import dev.shunt.workload.ColumnTotals;
import dev.shunt.workload.TableData;
import dev.shunt.workload.Workload;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Loads a workload into three shards on real storage in one JVM, builds its graph and applies its changes, with steady
 * traffic before and after. It prints CPU seconds, which a busy machine distorts less than it does time. The arguments are the
 * workload's folder, its rows, an empty folder, the size of a piece, and how many changes to apply. With
 * {@code -Dscatter=true} keys arrive in random order, {@code -Dchanges} sets the writes of an epoch, and {@code -Dsteady}
 * the epochs of steady traffic.
 */
final class BackfillBenchmark {
    private static final PlanOptions OPTIONS = new PlanOptions(false, false, true, Optional.empty());
    private static final int SHARDS = 3;
    private static final int LOADED_EACH_EPOCH = 50_000;
    private static final int CHANGES_EACH_EPOCH = Integer.getInteger("changes", 2_000);
    private static final int STEADY_EPOCHS = Integer.getInteger("steady", 100);
    private static final int POINT_READS = 20_000;
    // Times keys that arrive in random order; no figure for it is recorded. Off, so that keys are the workload's own.
    // Turn it on to judge storage under random keys. No journal entry or page in docs/ covers it.
    private static final boolean SCATTER = Boolean.getBoolean("scatter");

    private final Workload workload;
    private final RigStorage storage;
    private final EngineRig rig;
    private final Planner planner = new Planner();
    private final SplittableRandom random = new SplittableRandom(1);
    private final Map<String, Long> lastKeys = new HashMap<>();
    private Plan plan = new Plan(List.of(), Dataflow.EMPTY, GraphVersion.EMPTY, 1, Map.of());
    private long epochs;
    private long untimedNanos;

    private BackfillBenchmark(Workload workload, RigStorage storage, EngineRig rig) {
        this.workload = workload;
        this.storage = storage;
        this.rig = rig;
    }

    public static void main(String[] arguments) throws IOException {
        Workload workload = Workload.read(Path.of(arguments[0]), Long.parseLong(arguments[1]), 1)
                .firstChanges(Integer.parseInt(arguments[4]));
        Path folder = Path.of(arguments[2]);
        try (ExecutorService pool = Executors.newFixedThreadPool(SHARDS);
                var storage = new RigStorage.OnDisk(folder, SHARDS, 1024 << 20, 600 << 20);
                EngineRig rig = EngineRig.pooled(1, storage.open(), pool)) {
            new BackfillBenchmark(workload, storage, rig).run(folder, Long.parseLong(arguments[3]));
        }
    }

    private void run(Path folder, long piece) throws IOException {
        apply(workload.baseTables(), piece);
        time("load", () -> workload.tables().forEach(this::load));
        try (Stream<Path> files = Files.walk(folder)) {
            long bytes = files.filter(file -> file.toString().endsWith(".runs"))
                    .mapToLong(file -> file.toFile().length())
                    .sum();
            System.out.printf("%.1f bytes a row%n", (double) bytes / workload.rows());
        }
        time("traffic, tables only", this::steady);
        time("first build", () -> apply(workload.graph(), piece));
        time("traffic", this::steady);
        time("point reads", this::readPoints);
        for (Workload.Change change : workload.changes()) {
            time(change.name(), () -> apply(change.graph(), piece));
        }
        time("traffic after the changes", this::steady);
    }

    private void time(String name, Runnable work) {
        var system = (OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
        long cpu = system.getProcessCpuTime() - untimedNanos - compilerNanos();
        long epochsBefore = epochs;
        System.out.printf("%-32s", name);
        work.run();
        System.out.printf(
                "%7.2f s of CPU, %d epochs%n",
                (system.getProcessCpuTime() - untimedNanos - compilerNanos() - cpu) / 1e9, epochs - epochsBefore);
    }

    /** Compiling is left out, as it would be spread over ten times the work on a cluster. */
    private static long compilerNanos() {
        try (Stream<Path> threads = Files.list(Path.of("/proc/self/task"))) {
            long nanos = 0;
            for (Path thread : threads.toList()) {
                if (Files.readString(thread.resolve("comm")).contains("Compiler")) {
                    nanos += Long.parseLong(
                            Files.readString(thread.resolve("schedstat")).split(" ", 2)[0]);
                }
            }
            return nanos;
        } catch (IOException ended) {
            return compilerNanos();
        }
    }

    private <T> T untimed(Supplier<T> work) {
        long start = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        T result = work.get();
        untimedNanos += ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - start;
        return result;
    }

    private void apply(List<SourceFile> graph, long piece) {
        plan = untimed(() -> planner.plan(plan.next(), graph, OPTIONS, plan.nextFreeNumber()));
        boolean filled = false;
        while (!filled) {
            filled = epoch(plan.transition(), List.of(), piece).filled();
            for (BuildStatus status = rig.status(); isOnlyComputing(status); status = rig.status()) {
                rig.finishComputing();
            }
        }
        storage.checkpoint();
        epoch(plan.next().dataflow(), List.of(), piece);
    }

    private static boolean isOnlyComputing(BuildStatus status) {
        return status.computing() && !status.wantsEpoch() && status.computed().isEmpty();
    }

    private EpochOutcome epoch(Dataflow dataflow, List<RowChange> changes, long piece) {
        EpochOutcome outcome =
                rig.epoch(dataflow, changes, BuildOrder.scanning(rig.status(), piece == 0 ? 0 : Integer.MAX_VALUE));
        if (++epochs % 8 == 0) {
            storage.checkpoint();
        }
        return outcome;
    }

    private void load(TableData table) {
        for (long first = 1; first <= table.rows(); first += LOADED_EACH_EPOCH) {
            long from = first;
            List<RowChange> rows = untimed(() -> {
                var batch = new ArrayList<RowChange>();
                for (long key = from; key < from + LOADED_EACH_EPOCH && key <= table.rows(); key++) {
                    batch.add(row(table, key, key));
                }
                return batch;
            });
            epoch(plan.next().dataflow(), rows, 0);
        }
        lastKeys.put(table.name(), table.rows());
    }

    private void steady() {
        for (int epoch = 0; epoch < STEADY_EPOCHS; epoch++) {
            epoch(plan.next().dataflow(), untimed(this::traffic), 0);
        }
    }

    /** An update redraws the whole row. Only the tables that grow get traffic. */
    private List<RowChange> traffic() {
        var changes = new ArrayList<RowChange>();
        for (TableData table : workload.tables()) {
            if (lastKeys.containsKey(table.name())) {
                for (int left = share(table, "insert"); left > 0; left--) {
                    long key = lastKeys.merge(table.name(), 1L, Long::sum);
                    changes.add(row(table, key, key));
                }
                for (int left = share(table, "update"); left > 0; left--) {
                    changes.add(row(table, anyKey(table), random.nextLong()));
                }
                for (int left = share(table, "delete"); left > 0; left--) {
                    changes.add(EngineRig.delete(writable(table).store(), stored(table, anyKey(table))));
                }
            }
        }
        return changes;
    }

    private static int share(TableData table, String verb) {
        return (int) (table.trafficWeight(verb) * CHANGES_EACH_EPOCH / 100);
    }

    private long anyKey(TableData table) {
        return 1 + random.nextLong(lastKeys.get(table.name()));
    }

    /** Only the two largest tables are scattered, as nothing refers to their keys. */
    private long stored(TableData table, long key) {
        return SCATTER && table.rows() > workload.rows() / 4 ? (key * 0x9E3779B97F4A7C15L) >>> 1 : key;
    }

    private RowChange row(TableData table, long key, long drawnAs) {
        var line = new StringBuilder();
        table.appendLine(line, drawnAs, new ColumnTotals(table));
        String[] texts = line.substring(0, line.length() - 1).split("\t", -1);
        var values = new Object[texts.length];
        values[0] = stored(table, key);
        var columns = writable(table).definition().columns();
        for (int column = 1; column < values.length; column++) {
            values[column] = texts[column].equals("\\N")
                    ? null
                    : ValueText.parse(texts[column], columns.get(column).type());
        }
        return EngineRig.upsert(writable(table), values);
    }

    private Catalog.Writable writable(TableData table) {
        return plan.next().catalog().tables().get(table.name());
    }

    private void readPoints() {
        TableData table = workload.tables().stream()
                .max((first, second) -> Long.compare(first.rows(), second.rows()))
                .orElseThrow();
        Store.Table store = writable(table).store();
        Flow flow = plan.next().catalog().relations().get(table.name()).flows().getFirst();
        List<StateSnapshot> shards = rig.states().stream().map(ShardState::seal).toList();
        for (int read = 0; read < POINT_READS; read++) {
            long key = stored(table, anyKey(table));
            int shard = EngineRig.delete(store, key).shard(SHARDS);
            try (RowCursor rows = new FlowReader(shards.get(shard), new ShardId(shard), _ -> store, flow, _ -> {})
                    .within(List.of(key))) {
                while (rows.next() != null) {
                    // Only the time matters.
                }
            }
        }
        shards.forEach(StateSnapshot::close);
    }
}
