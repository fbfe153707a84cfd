package dev.shunt.estimate;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.change.Budget;
import dev.shunt.planner.Plan;
import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Under a limit on disk, the rows of joins whose size no sample shows are counted: neither too few nor too many. */
class LargeKeysTest {
    private static final String TABLES = """
            CREATE TABLE scans (id BIGINT PRIMARY KEY, depot INT, parcel BIGINT NOT NULL, kg INT NOT NULL);
            CREATE TABLE audits (id INT PRIMARY KEY, depot INT NOT NULL, score INT NOT NULL);
            """;
    private static final String PAIRS = "SELECT a.parcel, b.parcel AS other, count(*) FROM %s GROUP BY 1, 2";
    private static final Budget DISK =
            new Budget(Optional.empty(), Optional.of(1L << 30), Optional.empty(), Optional.empty());

    private final EstimateRig rig = new EstimateRig(TABLES);

    @AfterEach
    void close() {
        rig.close();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "scans a JOIN scans b ON a.depot = b.depot WHERE a.kg > 0 AND b.kg > 0",
                "scans a JOIN scans b ON a.depot = b.depot AND a.id < b.id WHERE a.kg > 0 AND b.kg > 0",
                "scans a LEFT JOIN scans b ON a.depot + 1 = b.depot + 1 AND b.kg > 0 WHERE a.kg > 0",
                "scans a JOIN audits u ON u.id = a.kg JOIN scans b ON a.depot = b.depot WHERE a.kg > 0 AND b.kg > 0"
            })
    void aRareKeyWithManyRows(String join) {
        loadWithARareKey(0L, 100);

        assertFits(with(PAIRS.formatted(join)));
    }

    /** A row with several stored versions can be drawn for each of them, which is no sign that the groups are few. */
    @Test
    void aRareKeyWhileRowsAreWrittenAgain() {
        rig.lookAsCloselyAsANode();
        rig.load("scans", 20_000, id -> scanOfRound(id, 0));
        Plan plan = rig.plan(with("""
                SELECT a.id % 9973 AS one, b.id % 9973 AS other, count(*)
                FROM scans a JOIN scans b USING (depot) WHERE a.kg > 0 AND b.kg > 0 GROUP BY 1, 2"""));

        for (int round = 1; round <= 30; round++) {
            long written = round;
            rig.engine()
                    .write(
                            rig.live().dataflow(),
                            LongStream.range(200 * written, 200 * (written + 1))
                                    .mapToObj(id -> rig.upsert("scans", scanOfRound(id, written)))
                                    .toList());

            assertThat(estimate(plan)).as("after %d rounds", round).isBetween(10_000L, 25_000L);
        }
    }

    /** Of the key's 100 rows, a sample draws up to twice its share, and would make four times the pairs of that. */
    @Test
    void aRareKeyThatIsDrawnTooOften() {
        rig.lookAsCloselyAsANode();
        rig.load("scans", 20_000, id -> new Object[] {id, id + 1, 0L, 0L});

        for (long place = 0; place < 60; place++) {
            long rare = place;
            Plan plan = rig.plan(with("""
                    WITH some_scans AS (SELECT id, CASE WHEN id / 100 = %d THEN -1 ELSE depot END AS k FROM scans WHERE id / 100 = %<d OR id %% 41 = 0)
                    SELECT a.id %% 9973 AS one, b.id %% 9973 AS other, count(*) FROM some_scans a JOIN some_scans b USING (k) GROUP BY 1, 2""".formatted(rare)));

            assertThat(estimate(plan)).as("at %d", place).isBetween(5_500L, 14_000L);
        }
    }

    private static Object[] scanOfRound(long id, long round) {
        boolean rare = id / 100 == 77;
        return new Object[] {id, rare ? 0L : id + 1, round, rare || id % 41 == 0 ? 1L : 0L};
    }

    @Test
    void aRareKeyThatIsJoinedTwice() {
        loadWithARareKey(0L, 30);

        assertFits(with("""
                SELECT a.parcel, b.parcel AS second, c.parcel AS third, count(*)
                FROM scans a JOIN scans b USING (depot) JOIN scans c USING (depot)
                WHERE a.kg > 0 AND b.kg > 0 AND c.kg > 0 GROUP BY 1, 2, 3"""));
    }

    @Test
    void aRareKeyOfManyNewGroups() {
        loadWithARareKey(0L, 100);
        String groups = "(SELECT DISTINCT depot, parcel FROM scans WHERE kg > 0)";

        assertFits(with(PAIRS.formatted("%s a JOIN %<s b ON a.depot = b.depot".formatted(groups))));
    }

    /** Its rows are many, but its groups are not. */
    @Test
    void aRareKeyOfFewNewGroups() {
        loadWithARareKey(0L, 100);
        String groups = "(SELECT DISTINCT depot, kg AS parcel FROM scans WHERE kg > 0)";

        assertFits(with(PAIRS.formatted("%s a JOIN %<s b ON a.depot = b.depot".formatted(groups))));
    }

    /** There are more groups than a scan keeps. */
    @ParameterizedTest
    @ValueSource(ints = {1, 500})
    void aRareKeyAmongVeryManyNewGroups(int groupsOfTheKey) {
        int rows = 150_000;
        rig.load("scans", rows, id -> {
            boolean rare = id >= 7_777 && id < 7_777 + 500;
            return new Object[] {id, rare ? 0L : id + 1, rare ? id % groupsOfTheKey : id, 1L};
        });
        String groups = "(SELECT DISTINCT depot, parcel FROM scans)";
        String pairs = PAIRS.formatted("%s a JOIN %<s b ON a.depot = b.depot".formatted(groups));
        long alone = estimate(rig.plan(with(groups)));
        long written = rows + groupsOfTheKey * groupsOfTheKey;

        assertThat(estimate(rig.plan(with(pairs))) - 2 * alone).isBetween(written / 2, 2 * written);
    }

    @Test
    void aRareKeyOfManyNewGroupsOfAJoin() {
        loadWithARareKey(0L, 100);
        String groups = "(SELECT DISTINCT s.depot, parcel FROM scans s JOIN audits u ON u.id = s.kg WHERE kg > 0)";

        assertFits(with(PAIRS.formatted("%s a JOIN %<s b ON a.depot = b.depot".formatted(groups))));
    }

    @Test
    void aRareKeyOfALargeTableIsCounted() {
        assertIsCountedOrRefused(2_000);
    }

    @Test
    void soIsOneOfATableThatIsTooLargeToScan() {
        assertIsCountedOrRefused(3_000);
    }

    @Test
    void withoutLimitsALargeTablesKeysAreCountedOnlyIfTheDiskIsNear() {
        loadWithARareKey(0L, 100);
        Plan plan = rig.plan(
                with(PAIRS.formatted("scans a JOIN scans b ON a.depot = b.depot WHERE a.kg > 0 AND b.kg > 0")));
        CostModel roomy = rig.modelEnlargedOnADisk(plan, 50, Long.MAX_VALUE);
        long bound = roomy.forecast().estimate().diskBytes();

        assertThat(roomy.scansWanted()).isEmpty();
        assertThat(rig.modelEnlargedOnADisk(plan, 50, 5 * bound).scansWanted()).isNotEmpty();
    }

    /** The rare key stands for at least 200,000 rows. Their pairs pass the limit even at one byte each. */
    private void assertIsCountedOrRefused(int times) {
        loadWithARareKey(0L, 100);
        Plan plan = rig.plan(
                with(PAIRS.formatted("scans a JOIN scans b ON a.depot = b.depot WHERE a.kg > 0 AND b.kg > 0")));
        var disk = new Budget(Optional.empty(), Optional.of(30L << 30), Optional.empty(), Optional.empty());
        CostModel model = rig.modelEnlarged(plan, times, disk);
        Forecast forecast = model.forecast();

        if (model.scansWanted().isEmpty()) {
            assertThat(Judge.objections(forecast, disk, Long.MAX_VALUE))
                    .as(
                            "objections to %,d pairs, estimated at %,d rows",
                            10_000L * times * times, forecast.estimate().rowsWritten())
                    .isNotEmpty();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"JOIN", "LEFT JOIN", "FULL JOIN"})
    void nullsFindNoPartners(String join) {
        loadWithARareKey(null, 200);

        assertFits(with(PAIRS.formatted(
                "(SELECT * FROM scans WHERE kg > 0) a %s (SELECT * FROM scans WHERE kg > 0) b ON a.depot = b.depot"
                        .formatted(join))));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT depot FROM audits WHERE score > %d GROUP BY depot",
                "SELECT depot FROM audits GROUP BY depot HAVING max(score) > %d",
                "SELECT depot FROM audits WHERE score > %d",
                "SELECT a.depot FROM (SELECT depot FROM audits WHERE score > %d GROUP BY depot) a JOIN audits b ON b.id = a.depot GROUP BY 1"
            })
    void anEditThatLetsAHotKeyIn(String good) {
        String graph = belowAJoinWith(good);
        loadWithAHotKey(0);

        assertFits(graph.formatted(40));
    }

    @Test
    void anEditThatLetsInAKeyBesideTheHotOne() {
        String graph = belowAJoinWith("SELECT depot FROM audits WHERE score > %d GROUP BY depot");
        loadWithAHotKey(7);

        assertThat(estimate(rig.plan(graph.formatted(40)))).isLessThan(100);
    }

    private String belowAJoinWith(String good) {
        String graph = TABLES + "CREATE MATERIALIZED VIEW good AS " + good + ";" + """
                CREATE MATERIALIZED VIEW parcels AS SELECT parcel, sum(kg) AS kg FROM scans JOIN good USING (depot) GROUP BY 1;
                CREATE MATERIALIZED VIEW labels AS SELECT -parcel AS label, sum(kg) FROM parcels GROUP BY 1;
                CREATE MATERIALIZED VIEW weights AS SELECT label * 3 + sum AS weight, count(*) FROM labels GROUP BY 1;
                """;
        rig.migrate(rig.plan(graph.formatted(50)));
        return graph;
    }

    private void loadWithAHotKey(long depotLetIn) {
        rig.load("audits", 4_000, id -> new Object[] {id, id, id == depotLetIn ? 45L : id == 0 ? 10L : 90L});
        rig.load("scans", 9_000, id -> new Object[] {id, id < 8_000 ? 0L : 1 + id % 1_000, id, id % 3});
    }

    /** All other keys have one row, and of those one in a hundred has a weight. */
    private void loadWithARareKey(Long key, int rows) {
        rig.load("audits", 10, id -> new Object[] {id, id, id});
        rig.load("scans", 40_000, id -> {
            boolean rare = id >= 7_777 && id < 7_777 + rows;
            return new Object[] {id, rare ? key : Long.valueOf(id + 1), id, rare || id % 100 == 0 ? 1L : 0L};
        });
    }

    private void assertFits(String graph) {
        Plan plan = rig.plan(graph);
        long estimated = estimate(plan);

        long written = rig.migrate(plan).rowsWrittenByStore().values().stream()
                .mapToLong(Long::longValue)
                .sum();

        assertThat(estimated).as("the estimate of %,d rows", written).isBetween(written / 2, 2 * written);
    }

    private long estimate(Plan plan) {
        return rig.forecast(plan, Observations.Traffic.NONE, DISK).estimate().rowsWritten();
    }

    private static String with(String query) {
        return TABLES + "CREATE MATERIALIZED VIEW v AS " + query + ";";
    }
}
