package dev.shunt.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.batch.PositionRange;
import dev.shunt.dataflow.Dataflow;
import dev.shunt.dataflow.Source;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.testing.Batches;
import dev.shunt.testing.Batches.Weighted;
import dev.shunt.testing.RandomSizes;
import dev.shunt.value.KeyCodec;
import dev.shunt.work.WorkContext;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * What any operator on batches must pass. A random dataflow grows under random writes, at tiny sizes. After every epoch each store, and
 * the sum of the changes that it has given, must equal the {@link Oracle}'s. {@code -Dengine.seeds=N} runs more seeds.
 */
class BatchOperatorsTest {
    private static final int EPOCHS = 12;

    /** Joins multiply rows, so a store is left out if it is too large for the oracle. */
    private static final int MOST_ROWS = 150;

    private final Map<StoreId, Map<List<Object>, List<Object>>> tables = new HashMap<>();
    private final Map<StoreId, List<Weighted>> changesSoFar = new HashMap<>();
    private RandomExpressions draw;
    private RandomDataflow builder;
    private BatchGraph graph;

    static LongStream seeds() {
        return LongStream.range(0, Long.getLong("engine.seeds", 40));
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void everyStoreEqualsItsDefinition(long seed) {
        draw = new RandomExpressions(new Random(new Random(seed).nextLong()));
        builder = new RandomDataflow(draw);
        try (WorkContext work = WorkContext.ofNode(64 << 20, RandomSizes.tiny(seed))) {
            graph = new BatchGraph(1 + draw.random().nextInt(3), work);
            for (int epoch = 0; epoch < EPOCHS; epoch++) {
                Map<StoreId, List<Weighted>> writes =
                        write(epoch == 0 ? 60 : draw.random().nextInt(15));
                grow();
                graph.epoch(builder.dataflow(), writes);
                Oracle oracle = oracle();
                builder.dataflow().stores().forEach(store -> compare(store, oracle.rows(store.id())));
                builder.settle();
                assertThat(work.bytes()).as("memory that finished cursors hold").isZero();
            }
        }
    }

    private void grow() {
        Dataflow before = builder.dataflow();
        builder.addStore();
        Oracle oracle = oracle();
        if (oracle.rows(builder.dataflow().stores().getLast().id()).size() > MOST_ROWS) {
            builder.returnTo(before);
        }
    }

    private Map<StoreId, List<Weighted>> write(int count) {
        var writes = new HashMap<StoreId, List<Weighted>>();
        for (int write = 0; write < count; write++) {
            var table =
                    (Store.Table) builder.dataflow().stores().get(draw.random().nextInt(3));
            Object[] row = builder.types(table).stream().map(draw::valueOrNull).toArray();
            table.keyColumns()
                    .forEach(slot -> row[slot] =
                            draw.random().nextLong(-1, table.keyColumns().size() == 1 ? 30 : 5));
            List<Object> key =
                    table.keyColumns().stream().map(slot -> row[slot]).toList();
            Map<List<Object>, List<Object>> rows = tables.computeIfAbsent(table.id(), _ -> new LinkedHashMap<>());
            List<Weighted> own = writes.computeIfAbsent(table.id(), _ -> new ArrayList<>());
            List<Object> old = rows.remove(key);
            if (old != null) {
                own.add(new Weighted(old, -1));
            }
            if (!draw.oneIn(4)) {
                rows.put(key, Arrays.asList(row));
                own.add(Weighted.of(1, row));
            }
        }
        return writes;
    }

    private Oracle oracle() {
        return new Oracle(
                builder.dataflow(),
                table -> List.copyOf(tables.getOrDefault(table, Map.of()).values()));
    }

    private void compare(Store store, List<List<Object>> expected) {
        var source = new Source.Stored(store.id());
        assertThat(Batches.sum(graph.read(source, PositionRange.ALL)))
                .as("%s", store)
                .isEqualTo(Oracle.counted(expected));
        List<Weighted> changes = changesSoFar.computeIfAbsent(store.id(), _ -> new ArrayList<>());
        changes.addAll(graph.changesOf(store.id()));
        assertThat(Batches.sum(changes)).as("the changes of %s", store).isEqualTo(Oracle.counted(expected));
        if (!expected.isEmpty() && !store.keyColumns().isEmpty()) {
            int column = store.keyColumns().getFirst();
            byte[] prefix = KeyCodec.encode(draw.pick(expected).subList(column, column + 1));
            List<List<Object>> within = expected.stream()
                    .filter(row -> Arrays.equals(KeyCodec.encode(row.subList(column, column + 1)), prefix))
                    .toList();
            assertThat(Batches.sum(graph.read(source, PositionRange.within(prefix))))
                    .as("one key of %s", store)
                    .isEqualTo(Oracle.counted(within));
        }
    }
}
