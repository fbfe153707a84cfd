package dev.shunt.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunt.algebra.SourceFile;
import dev.shunt.change.PlanOptions;
import dev.shunt.codec.Codec;
import dev.shunt.dataflow.RowChange;
import dev.shunt.engine.Engine;
import dev.shunt.engine.build.BuildOrder;
import dev.shunt.engine.build.BuildResources;
import dev.shunt.engine.guard.WorkLimit;
import dev.shunt.operator.table.ShardWrites;
import dev.shunt.planner.GraphVersion;
import dev.shunt.planner.Planner;
import dev.shunt.rehearsal.EngineExercise;
import dev.shunt.rehearsal.Practice;
import dev.shunt.storage.memory.MemoryState;
import dev.shunt.topology.NodeId;
import dev.shunt.topology.ShardId;
import dev.shunt.value.KeyCodec;
import dev.shunt.value.RowCodec;
import java.math.BigDecimal;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class EngineWarmUpTest {
    private static final String GRAPH = """
            CREATE TABLE shops (id INT PRIMARY KEY, town TEXT);
            CREATE TABLE sales (id BIGINT PRIMARY KEY, shop INT, amount NUMERIC(7,2));
            CREATE MATERIALIZED VIEW by_town AS SELECT town, SUM(amount) FROM sales JOIN shops ON shop = shops.id GROUP BY town;
            CREATE MATERIALIZED VIEW counted AS SELECT COUNT(*) FROM sales;
            CREATE INDEX of_shop ON sales (shop);
            """;

    private final GraphVersion live = versionOf(GRAPH);
    private final byte[] sent = Codec.encodeCompressed(EngineExercise.of(live));

    @Test
    void theExerciseThatArrivesRunsTheWholeGraph() {
        EngineExercise arrived = Codec.decodeCompressed(sent, EngineExercise.class);

        assertThat(arrived.dataflow().stores()).hasSameSizeAs(live.dataflow().stores());
        assertThat(arrived.run()).isGreaterThan(100);
    }

    @Test
    void aPracticeWritesTheReplicasOwnRowsThroughTheWholeGraph() {
        try (var replica = new MemoryState()) {
            fill(replica, 1_000);
            try (var practice = new Practice(EngineExercise.of(live), Map.of(new ShardId(0), replica), 1 << 20)) {
                assertThat(practice.rowCount()).isEqualTo(1_010);
                // Enough for inserts, updates and deletes of each row, over runs in files.
                assertThat(IntStream.range(0, 22).map(_ -> practice.runEpoch()).sum())
                        .isGreaterThan(3_000);
            }
        }
    }

    @Test
    void itsEpochsGrowFromAFewRowsSoThatItsSizeCanBeWatched() {
        try (var replica = new MemoryState()) {
            fill(replica, 1_000);
            try (var practice = new Practice(EngineExercise.of(live), Map.of(new ShardId(0), replica), 1 << 20)) {
                assertThat(practice.runEpoch()).isLessThan(10);
                long atFirst = practice.bytesAfterNextEpoch();
                assertThat(IntStream.range(0, 10)
                                .map(_ -> practice.runEpoch())
                                .max()
                                .orElseThrow())
                        .isBetween(150, 250);
                assertThat(practice.bytesAfterNextEpoch()).isGreaterThan(atFirst);
            }
        }
    }

    @Test
    void aGraphOfManyViewsIsNotTooMuchWork() {
        String views = IntStream.range(2, 42)
                .mapToObj(
                        "CREATE MATERIALIZED VIEW v%d AS SELECT id / %<d AS k, max(amount) FROM sales GROUP BY 1;"
                                ::formatted)
                .collect(Collectors.joining());

        assertThat(practise(versionOf(GRAPH + views))).isGreaterThan(3_000);
    }

    @Test
    void butOneThatMultipliesItsRowsIs() {
        String view =
                "CREATE MATERIALIZED VIEW pairs AS SELECT a.id + 1000 * b.id AS k, count(*) FROM sales a, sales b GROUP BY 1;";

        assertThatThrownBy(() -> practise(versionOf(GRAPH + view))).hasMessageContaining("too much work");
    }

    /** Returns the changes that it made. The version must have the live one's tables. */
    private int practise(GraphVersion version) {
        try (var replica = new MemoryState()) {
            fill(replica, 1_000);
            try (var practice = new Practice(EngineExercise.of(version), Map.of(new ShardId(0), replica), 1 << 20)) {
                return IntStream.range(0, 22).map(_ -> practice.runEpoch()).sum();
            }
        }
    }

    private static GraphVersion versionOf(String graph) {
        return new Planner()
                .plan(
                        GraphVersion.EMPTY,
                        List.of(new SourceFile("graph.sql", graph)),
                        new PlanOptions(false, false, false, Optional.empty()),
                        1)
                .next();
    }

    @Test
    void itTakesNoMoreOfThemThanItMay() {
        try (var replica = new MemoryState()) {
            fill(replica, 1_000);
            try (var practice = new Practice(EngineExercise.of(live), Map.of(new ShardId(0), replica), 1_000)) {
                assertThat(practice.rowCount()).isBetween(20, 200);
            }
        }
    }

    private void fill(MemoryState replica, int sales) {
        var changes = new ArrayList<RowChange>();
        for (long id = 0; id < sales; id++) {
            changes.add(upsert("sales", id, id % 10, BigDecimal.valueOf(id, 2)));
            changes.add(upsert("shops", id % 10, "town " + id % 5));
        }
        var node = new NodeId(0);
        var tasks = new ArrayDeque<Runnable>();
        var engine = new Engine(
                node,
                List.of(node),
                Map.of(new ShardId(0), replica),
                (_, _) -> {},
                tasks::add,
                new BuildResources(tasks::add, 1, 1 << 20));
        var epoch = engine.run(1, live.dataflow(), ShardWrites.byShard(changes, 1), BuildOrder.NONE, WorkLimit.NONE);
        while (!epoch.isDone()) {
            tasks.remove().run();
        }
        var _ = epoch.join();
    }

    private RowChange upsert(String table, Object... row) {
        return new RowChange(
                live.catalog().tables().get(table).store().id(),
                KeyCodec.encode(new Object[] {row[0]}),
                RowCodec.encode(row));
    }

    @Test
    void itIsOverHoweverTheExerciseEnds() throws InterruptedException {
        for (byte[] exercise : List.of(sent, new byte[0])) {
            var warmUp = new EngineWarmUp(Map::of);
            assertThat(warmUp.isOver()).isFalse();
            warmUp.warmUp(exercise);
            while (!warmUp.isOver()) {
                Thread.sleep(10);
            }
        }
    }

    @Test
    void andOnceTheNodeLeads() {
        var warmUp = new EngineWarmUp(Map::of);
        warmUp.end();
        assertThat(warmUp.isOver()).isTrue();
    }
}
