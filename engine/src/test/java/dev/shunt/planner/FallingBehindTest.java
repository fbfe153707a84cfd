package dev.shunt.planner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.algebra.SourceFile;
import dev.shunt.change.PlanOptions;
import dev.shunt.dataflow.Dataflow;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.testing.Postgres;
import java.io.IOException;
import java.nio.file.Files;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Each golden plan's hidden state misses writes, while it is built, once it is, and while it catches up. It must then equal PostgreSQL. */
class FallingBehindTest {
    private static final long SEED = Long.getLong("fuzz.first", 0);

    private static Connection postgres;

    @BeforeAll
    static void connect() throws SQLException {
        postgres = Postgres.shared().freshDatabase();
    }

    @AfterAll
    static void disconnect() throws SQLException {
        postgres.close();
    }

    @ParameterizedTest(name = "{0}")
    @MethodSource("dev.shunt.planner.Scenario#all")
    void eachWriteCountsOnceThroughFailovers(Scenario scenario) throws SQLException, IOException {
        migrate(scenario, PlannerRig.USUAL, true);
    }

    @ParameterizedTest(name = "{0}")
    @MethodSource("dev.shunt.planner.Scenario#all")
    void andInAFullRefresh(Scenario scenario) throws SQLException, IOException {
        migrate(scenario, PlannerRig.FULL_REFRESH, false);
    }

    @ParameterizedTest(name = "{0}")
    @MethodSource("dev.shunt.planner.Scenario#all")
    void anAbortedEpochLeavesNothingOfItsWrites(Scenario scenario) throws SQLException, IOException {
        createTables();
        var writes = new RandomWrites(40);
        var random = new Random(scenario.toString().hashCode());
        try (var rig = new PlannerRig(postgres, scenario.live(), scenario.planner())) {
            rig.epoch(writes.next(rig.live().catalog(), 60), 0);
            Plan plan = rig.begin(scenario.edits().getFirst().graph(), PlannerRig.USUAL);
            for (int epoch = 0; epoch < 12; epoch++) {
                var left = new AtomicInteger(3);
                // On some shards only, at any level, while backfills start, save ranges and are attached.
                rig.abortedEpochs(
                        writes.next(rig.live().catalog(), 3),
                        10L * random.nextInt(4),
                        _ -> random.nextInt(4) == 0 && left.getAndDecrement() > 0);
            }
            rig.verify("during the transition");
            rig.fill();
            rig.swap(plan);
            rig.epoch(writes.deletes(rig.live().catalog()), 0);
            rig.verify("after the swap");
        }
    }

    @ParameterizedTest(name = "{0}")
    @MethodSource("dev.shunt.planner.Scenario#all")
    void liveStoresCatchUpInRoundsThroughFailovers(Scenario scenario) throws SQLException, IOException {
        createTables();
        var writes = new RandomWrites(40);
        var random = new Random(scenario.toString().hashCode() + SEED);
        try (var rig = new PlannerRig(postgres, scenario.live(), scenario.planner())) {
            rig.epoch(writes.next(rig.live().catalog(), 60), 0);
            rig.failOverBetweenRanges();
            // Its stores then include forks, and groups whose accumulators have inputs of their own.
            Plan plan = rig.begin(scenario.edits().getFirst().graph(), PlannerRig.USUAL);
            rig.fill();
            rig.swap(plan);
            rig.epoch(List.of(), 0);
            Dataflow live = rig.live().dataflow();
            Set<StoreId> behind = Downstream.of(
                    live.stores().stream()
                            .filter(store -> store instanceof Store.Derived derived
                                    && !derived.inputs().isEmpty()
                                    && random.nextInt(3) == 0)
                            .map(Store::id)
                            .toList(),
                    List.of(live));
            Map<StoreId, StoreId> since = rig.images(behind);
            for (int left = 2; left >= 0; left--) {
                int round = rig.nextNumber();
                rig.catchUp(behind, round, since, Optional.empty());
                writeAWhile(rig, writes, random);
                if (left > 0) {
                    Map<StoreId, StoreId> until = rig.images(behind);
                    rig.catchUp(behind, round, since, Optional.of(until));
                    writeAWhile(rig, writes, random);
                    since = until;
                }
                assertThat(rig.fill().rowsScannedByFill())
                        .as("what is built again")
                        .isEmpty();
            }
            rig.cancel();
            rig.epoch(writes.next(rig.live().catalog(), 4), 0);
            rig.verify("once it has caught up");
            rig.epoch(writes.deletes(rig.live().catalog()), 0);
            rig.verify("after deletes");
        }
    }

    @ParameterizedTest
    @CsvSource({"500, 1100", "20000, 121000"})
    void aCatchUpReadsTheSalesOfTheShopOrScansAllOnceIfThoseAreMany(int sales, long mostRows) throws SQLException {
        String tables = """
                CREATE TABLE shops (id INT PRIMARY KEY, region INT NOT NULL);
                CREATE TABLE sales (id INT PRIMARY KEY, shop INT NOT NULL, customer INT NOT NULL);
                """;
        Postgres.execute(
                postgres,
                "DROP SCHEMA public CASCADE; CREATE SCHEMA public; " + tables
                        + """
                INSERT INTO shops SELECT i, i % 7 FROM generate_series(1, 1000) i;
                INSERT INTO sales SELECT i, CASE WHEN i % (100000 / SALES) = 0 THEN 1 ELSE 2 + i % 997 END, i FROM generate_series(1, 100000) i;
                """.replace("SALES", Integer.toString(sales)));
        String view =
                "CREATE MATERIALIZED VIEW spend AS SELECT region, customer, count(*) AS n FROM sales JOIN shops ON shops.id = shop GROUP BY 1, 2;";
        try (var rig = new PlannerRig(postgres, List.of(new SourceFile("graph.sql", tables + view)))) {
            Set<StoreId> behind = Set.copyOf(
                    rig.live().catalog().relations().get("spend").stores().toList());
            rig.catchUp(behind, rig.nextNumber(), rig.images(behind), Optional.empty());
            rig.epoch(List.of(new PlannerRig.Write("shops", "UPDATE shops SET region = 11 WHERE id = 1")), 0);
            long before = rig.rowsTouched();

            rig.fill();

            assertThat(rig.rowsTouched() - before).isLessThan(mostRows);
            rig.cancel();
            rig.epoch(List.of(), 0);
            rig.verify("once it has caught up");
        }
    }

    private static void writeAWhile(PlannerRig rig, RandomWrites writes, Random random) throws SQLException {
        for (int epoch = random.nextInt(6); epoch >= 0; epoch--) {
            rig.epoch(writes.next(rig.live().catalog(), 1 + random.nextInt(4)), 10L * random.nextInt(3));
        }
    }

    private static void createTables() throws SQLException, IOException {
        Postgres.execute(
                postgres, "DROP SCHEMA public CASCADE; CREATE SCHEMA public; " + Files.readString(Scenario.TABLES));
    }

    private static void migrate(Scenario scenario, PlanOptions options, boolean failsOver)
            throws SQLException, IOException {
        createTables();
        var writes = new RandomWrites(40);
        var random = new Random(scenario.toString().hashCode());
        try (var rig = new PlannerRig(postgres, scenario.live(), scenario.planner())) {
            rig.epoch(writes.next(rig.live().catalog(), 60), 0);
            if (failsOver) {
                rig.failOverBetweenRanges();
            }
            Plan plan = rig.begin(scenario.edits().getFirst().graph(), options);
            for (int round = 0; round < 2; round++) {
                for (int epoch = 0; epoch < 12; epoch++) {
                    var some = writes.next(rig.live().catalog(), 1 + random.nextInt(2));
                    long rows = 10L * random.nextInt(4);
                    var _ = random.nextInt(3) == 0 ? rig.missedEpoch(some, rows) : rig.epoch(some, rows);
                }
                rig.verify("during the transition");
                rig.fill();
            }
            rig.missedEpoch(writes.deletes(rig.live().catalog()), 0);
            assertThat(rig.fill().rowsScannedByFill()).as("what is built again").isEmpty();
            rig.swap(plan);
            rig.epoch(writes.next(rig.live().catalog(), 4), 0);
            rig.verify("after the swap");
            rig.epoch(writes.deletes(rig.live().catalog()), 0);
            rig.verify("after deletes");
        }
    }
}
