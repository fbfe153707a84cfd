package dev.shunt.planner;

import dev.shunt.change.ChangeClass;
import dev.shunt.dataflow.Dataflow;
import dev.shunt.dataflow.Flow;
import dev.shunt.dataflow.Partitioner;
import dev.shunt.dataflow.Source;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.dataflow.StoreInput;
import dev.shunt.engine.EpochOutcome;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expressions;
import dev.shunt.planner.wiring.Lifting;
import dev.shunt.planner.wiring.StoredCopies;
import dev.shunt.testing.EngineRig;
import dev.shunt.value.KeyCodec;
import dev.shunt.value.Type;
import dev.shunt.workload.DrawnWrites;
import dev.shunt.workload.Workload;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Counts what a workload's layout costs, in memory: the rows that it holds, the work of a live write, and the work of
 * each change. It prints no times, so a busy machine does not matter. The arguments are the workload's folder and its
 * rows. {@code -DonlyIndexes=true} counts the layout without lookups.
 */
final class LayoutBenchmark {
    private static final int SHARDS = Integer.getInteger("shards", 4);
    private static final int EPOCHS = 20;
    /** As at 20M rows and 60,000 changes a second, few writes of an epoch meet in one row. */
    private static final int WRITES_EACH_EPOCH = 100;

    private static final long WHOLE_FILL = 1_000_000_000;

    private final Planner planner =
            new Planner().taking(Boolean.getBoolean("onlyIndexes") ? Precautions.ONLY_INDEXES : Precautions.NONE);
    private final EngineRig rig;
    private Plan plan;

    private LayoutBenchmark(EngineRig rig) {
        this.rig = rig;
    }

    public static void main(String[] arguments) throws IOException {
        try (EngineRig rig = EngineRig.inMemory(1, SHARDS, 1)) {
            new LayoutBenchmark(rig).run(Workload.read(Path.of(arguments[0]), Long.parseLong(arguments[1]), 1));
        }
    }

    private void run(Workload workload) {
        plan = planner.plan(GraphVersion.EMPTY, workload.baseTables(), PlannerRig.USUAL, 1);
        var writes = new DrawnWrites(workload, plan.next().catalog());
        rig.write(plan.next().dataflow(), writes.firstRows().toList());
        migrate(new Workload.Change("first build", "", false, workload.graph()));
        printState();
        printLiveWork(writes);
        workload.changes().forEach(this::migrate);
        printState();
        printLiveWork(writes);
    }

    private void migrate(Workload.Change change) {
        Map<StoreId, Store> before = plan.next().dataflow().storesById();
        plan = planner.plan(plan.next(), change.graph(), PlannerRig.USUAL, plan.nextFreeNumber());
        EpochOutcome outcome = rig.fill(plan.transition(), WHOLE_FILL);
        Predicate<Store.Derived> isWorked = store -> !before.containsKey(store.id())
                || store.inputs().stream().anyMatch(input -> input.fill().isPresent());
        List<Store.Derived> worked =
                derived(plan.transition()).stream().filter(isWorked).toList();
        long patched = written(outcome, worked, store -> store.forkOf().isPresent());
        System.out.printf(
                "%-40s %3d views, %3d stores, %2d deep; written: %,9d to new stores, %,8d to forks; %,9d scanned%n",
                change.name(),
                plan.tables().stream()
                        .filter(table -> table.changeClass() != ChangeClass.METADATA)
                        .count(),
                worked.size(),
                depth(worked),
                written(outcome, worked, _ -> true) - patched,
                patched,
                outcome.rowsScannedByFill().values().stream()
                        .mapToLong(Long::longValue)
                        .sum());
        rig.write(plan.next().dataflow(), List.of());
        printSpread(worked.stream()
                .filter(store -> store.forkOf().isEmpty() && !before.containsKey(store.id()))
                .toList());
    }

    private static long written(EpochOutcome outcome, List<Store.Derived> stores, Predicate<Store.Derived> counted) {
        return stores.stream()
                .filter(counted)
                .mapToLong(store ->
                        outcome.rowsWrittenByStore().getOrDefault(store.id().number(), 0L))
                .sum();
    }

    private void printState() {
        List<Store.Derived> stores = derived(plan.next().dataflow());
        long rows = 0;
        long indexRows = 0;
        long indexValues = 0;
        for (Store.Derived store : stores) {
            boolean isShownWhole = store instanceof Store.Index || store instanceof Store.Groups;
            long count = isShownWhole
                    ? count(new Source.Stored(store.id()))
                    : store.inputs().stream()
                            .mapToLong(input -> rig.read(input.flow()).size())
                            .sum();
            rows += count;
            if (store instanceof Store.Index) {
                indexRows += count;
                indexValues +=
                        count * store.inputs().getFirst().flow().columns().size();
            }
        }
        System.out.printf(
                "held: %d stores, %d deep, %,d rows; in indexes %,d rows and %,d values%n",
                stores.size(), depth(stores), rows, indexRows, indexValues);
        printSpread(stores);
    }

    /** Of those that serve joins: indexes, copies, demand and referrers. Bytes are those of the values as keys. */
    private void printSpread(List<Store.Derived> stores) {
        Dataflow dataflow = plan.next().dataflow();
        var copies = new StoredCopies(Lifting.lift(dataflow));
        var values = new long[SHARDS];
        long bytes = 0;
        for (Store.Derived store : stores) {
            if (copies.has(store.id())
                    || (store instanceof Store.Index && copies.stored().has(store.id()))) {
                List<Type> types = store.inputs().getFirst().flow().columns().stream()
                        .map(Expression::type)
                        .toList();
                for (Object[] row : rig.read(new Flow(
                        new Source.Stored(store.id()), Expression.TRUE, Expressions.identity(types), Expression.ONE))) {
                    byte[] key = KeyCodec.encode(Arrays.copyOf(row, store.partitionWidth()));
                    values[Partitioner.shardOf(key, key.length, SHARDS)] += row.length;
                    bytes += KeyCodec.encode(row).length;
                }
            }
        }
        Arrays.sort(values);
        if (bytes > 0) {
            System.out.printf(
                    "  for joins: %,d values, %,d bytes; the fullest shard has %.2f times the median%n",
                    Arrays.stream(values).sum(), bytes, (double) values[SHARDS - 1] / values[SHARDS / 2]);
        }
    }

    private long count(Source source) {
        return rig.read(new Flow(source, Expression.TRUE, List.of(), Expression.ONE))
                .size();
    }

    private void printLiveWork(DrawnWrites writes) {
        long readBefore = rig.rowsRead();
        long changedBefore = rig.rowsTouched() - readBefore;
        long changed = 0;
        for (int epoch = 0; epoch < EPOCHS; epoch++) {
            changed += rig.write(plan.next().dataflow(), writes.traffic(WRITES_EACH_EPOCH))
                    .rowsChanged();
        }
        double count = EPOCHS * WRITES_EACH_EPOCH;
        System.out.printf(
                "a live write: %.1f rows changed, %.1f entries read, %.1f written%n",
                changed / count,
                (rig.rowsRead() - readBefore) / count,
                (rig.rowsTouched() - rig.rowsRead() - changedBefore) / count);
    }

    private static List<Store.Derived> derived(Dataflow dataflow) {
        return dataflow.stores().stream()
                .filter(Store.Derived.class::isInstance)
                .map(Store.Derived.class::cast)
                .toList();
    }

    /** The longest chain among these stores, each of which must come after those that feed it. */
    private static int depth(List<Store.Derived> stores) {
        var depths = new HashMap<StoreId, Integer>();
        for (Store.Derived store : stores) {
            int above = store.inputs().stream()
                    .map(StoreInput::flow)
                    .flatMap(flow -> Lifting.storesOf(flow).stream())
                    .mapToInt(input -> depths.getOrDefault(input, 0))
                    .max()
                    .orElse(0);
            depths.put(store.id(), above + 1);
        }
        return depths.values().stream().mapToInt(Integer::intValue).max().orElse(0);
    }
}
