package dev.shunt.engine;

import static dev.shunt.engine.Oracle.counted;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.dataflow.Dataflow;
import dev.shunt.dataflow.Flow;
import dev.shunt.dataflow.RowChange;
import dev.shunt.dataflow.RowFailure;
import dev.shunt.dataflow.Source;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expressions;
import dev.shunt.testing.EngineRig;
import dev.shunt.testing.RandomSizes;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Migrates a random dataflow again and again under random writes, cancels and crashes. After every epoch each store
 * that owes no fill must equal the {@link Oracle}'s. {@code -Dengine.seeds=N} runs more seeds.
 */
class RandomDataflowTest {
    private static final int MIGRATIONS = 6;

    /** A small heap lets an epoch store one block, so with blocks of one row a backfill can need hundreds of epochs in a row. */
    private static final int EPOCHS_WITH_CRASHES = 200;

    private static final int MOST_EPOCHS = 5000;

    /** Joins multiply rows, so a dataflow is cancelled before it grows too large for the oracle. */
    private static final int MOST_ROWS = 400;

    private final Map<StoreId, Map<List<Object>, List<Object>>> tables = new HashMap<>();
    private final List<RowChange> sinceCheckpoint = new ArrayList<>();
    private RandomExpressions draw;
    private RandomDataflow builder;
    private EngineRig rig;
    private RigStorage storage;
    private Dataflow live;
    private boolean crashes = true;

    static LongStream seeds() {
        return LongStream.range(0, Long.getLong("engine.seeds", 100));
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void everyStoreEqualsItsDefinition(long seed) {
        run(seed, RigStorage.InMemory::new);
    }

    static LongStream diskSeeds() {
        return LongStream.range(0, Long.getLong("engine.diskSeeds", 4)).map(seed -> -1 - seed);
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("diskSeeds")
    void theSameHoldsOverRealStorage(long seed, @TempDir Path folder) {
        run(seed, shards -> new RigStorage.OnDisk(folder, shards));
    }

    private void run(long seed, IntFunction<RigStorage> newStorage) {
        Random random = new Random(new Random(seed).nextLong());
        draw = new RandomExpressions(random);
        builder = new RandomDataflow(draw);
        int nodes = 1 + random.nextInt(3);
        try (RigStorage shards = newStorage.apply(1 + random.nextInt(5));
                EngineRig opened = EngineRig.seeded(nodes, shards.open(), seed, 1L << (11 + 2 * Math.floorMod(seed, 6)))
                        .sized(RandomSizes.of(seed))) {
            storage = shards;
            rig = opened;
            live = builder.dataflow();
            rig.write(
                    live,
                    Stream.generate(this::write).limit(random.nextInt(400)).toList());
            takeCheckpoint();
            for (int migration = 0; migration < MIGRATIONS; migration++) {
                migrate();
                crashes = true;
                for (int epoch = 0; epoch < 3; epoch++) {
                    compare(live, epoch(live, 0));
                }
            }
            emptyTheTables();
        }
    }

    private void migrate() {
        if (draw.oneIn(4)) {
            builder.addSlot();
            live = builder.dataflow();
        }
        for (int edit = draw.random().nextInt(5); edit >= 0; edit--) {
            Dataflow before = builder.dataflow();
            draw.pick(List.<Runnable>of(
                            builder::addStore, builder::addStore, builder::addAccumulator, builder::addFork))
                    .run();
            Oracle oracle = oracle(builder.dataflow());
            if (builder.dataflow().stores().stream()
                    .anyMatch(store -> oracle.rows(store.id()).size() > MOST_ROWS)) {
                builder.returnTo(before);
            }
        }
        Dataflow transition = builder.dataflow();
        int epochsUntilCancel = draw.oneIn(5) ? draw.random().nextInt(4) : Integer.MAX_VALUE;
        int pace = 1 + draw.random().nextInt(40);
        for (int epoch = 0; epoch < epochsUntilCancel; epoch++) {
            // The pace rises, so that crashes cannot keep a long fill from its end.
            crashes = epoch < EPOCHS_WITH_CRASHES;
            assertThat(epoch).as("the epochs of one migration").isLessThan(MOST_EPOCHS);
            EpochOutcome outcome = epoch(transition, draw.random().nextInt(pace + 3 * epoch + 1));
            compareStores(live);
            if (outcome.filled()) {
                compare(transition, outcome);
                takeCheckpoint();
                builder.settle();
                live = builder.dataflow();
                return;
            }
        }
        builder.returnTo(live);
    }

    private EpochOutcome epoch(Dataflow dataflow, long fillRows) {
        List<RowChange> writes = Stream.generate(this::write)
                .limit(draw.oneIn(6) ? 0 : draw.random().nextInt(30))
                .toList();
        sinceCheckpoint.addAll(writes);
        if (draw.oneIn(10) && crashes) {
            rig.interrupt(dataflow, writes, fillRows, draw.random().nextInt(30));
            rig.restartOn(storage::open);
            writes = sinceCheckpoint;
        }
        EpochOutcome outcome = rig.epoch(dataflow, writes, fillRows);
        if (draw.oneIn(4)) {
            takeCheckpoint();
        }
        return outcome;
    }

    private void takeCheckpoint() {
        storage.checkpoint();
        sinceCheckpoint.clear();
    }

    private RowChange write() {
        Store.Table table = (Store.Table) live.stores().get(draw.random().nextInt(3));
        Object[] row = builder.types(table).stream().map(draw::valueOrNull).toArray();
        table.keyColumns()
                .forEach(slot -> row[slot] =
                        draw.random().nextLong(-1, table.keyColumns().size() == 1 ? 80 : 8));
        List<Object> key = table.keyColumns().stream().map(slot -> row[slot]).toList();
        Map<List<Object>, List<Object>> rows = tables.computeIfAbsent(table.id(), _ -> new LinkedHashMap<>());
        if (draw.oneIn(4)) {
            rows.remove(key);
            return EngineRig.delete(table, key.toArray());
        }
        List<Object> old = rows.getOrDefault(key, List.of());
        for (int slot = 0; slot < old.size(); slot++) {
            row[slot] = draw.oneIn(3) ? row[slot] : old.get(slot);
        }
        rows.put(key, Arrays.asList(row));
        return EngineRig.upsert(table, row);
    }

    private void emptyTheTables() {
        for (Store store : live.stores().subList(0, 3)) {
            List<List<Object>> keys =
                    List.copyOf(tables.getOrDefault(store.id(), Map.of()).keySet());
            tables.remove(store.id());
            compare(
                    live,
                    rig.write(
                            live,
                            keys.stream()
                                    .map(key -> EngineRig.delete((Store.Table) store, key.toArray()))
                                    .toList()));
        }
    }

    private Oracle oracle(Dataflow dataflow) {
        return new Oracle(
                dataflow,
                table -> List.copyOf(tables.getOrDefault(table, Map.of()).values()));
    }

    private void compare(Dataflow dataflow, EpochOutcome outcome) {
        Oracle oracle = compareStores(dataflow);
        assertThat(outcome.failures().stream().map(RowFailure::check))
                .containsExactlyInAnyOrderElementsOf(dataflow.stores().stream()
                        .filter(store -> store instanceof Store.Check
                                && !oracle.rows(store.id()).isEmpty())
                        .map(Store::id)
                        .toList());
        Source source = builder.source(dataflow.stores());
        Flow flow = new Flow(source, Expression.TRUE, Expressions.identity(builder.types(source)), Expression.ONE);
        assertThat(counted(read(flow))).as("%s", flow).isEqualTo(counted(oracle.rows(flow)));
    }

    private Oracle compareStores(Dataflow dataflow) {
        Oracle oracle = oracle(dataflow);
        for (Store store : dataflow.stores()) {
            List<Expression> columns = Expressions.identity(builder.types(store));
            Flow flow = new Flow(new Source.Stored(store.id()), Expression.TRUE, columns, Expression.ONE);
            List<List<Object>> expected = oracle.rows(store.id());
            assertThat(counted(read(flow))).as("%s", store).isEqualTo(counted(expected));
            if (!expected.isEmpty() && !store.keyColumns().isEmpty()) {
                int column = store.keyColumns().getFirst();
                List<Object> prefix = Oracle.canonical(draw.pick(expected).subList(column, column + 1));
                List<List<Object>> within = expected.stream()
                        .filter(row -> Oracle.canonical(row.subList(column, column + 1))
                                .equals(prefix))
                        .toList();
                assertThat(counted(read(flow, prefix.toArray())))
                        .as("%s", store)
                        .isEqualTo(counted(within));
            }
        }
        return oracle;
    }

    private List<List<Object>> read(Flow flow, Object... keyPrefix) {
        return rig.read(flow, keyPrefix).stream().map(Arrays::asList).toList();
    }
}
