package dev.shunt.estimate;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.change.Budget;
import dev.shunt.change.Estimate;
import dev.shunt.change.PlanOptions;
import dev.shunt.dataflow.StoreId;
import dev.shunt.planner.Plan;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Changes that are admitted, and then take more than was allowed or than there is. */
class KnownBudgetBugsTest {
    private static final String SCANS = """
            CREATE TABLE scans (id BIGINT PRIMARY KEY, depot INT NOT NULL, parcel BIGINT NOT NULL, kg INT NOT NULL);
            CREATE TABLE audits (id INT PRIMARY KEY, depot INT NOT NULL, score INT NOT NULL);
            """;
    private static final int ROWS = 3_000;
    private static final long MUCH_DISK = 100L << 40;

    private final EstimateRig rig = new EstimateRig(SCANS);

    @AfterEach
    void close() {
        rig.close();
    }

    @Test
    void aChangeThatCannotFitTheDiskIsRefused() {
        loadScans();
        int hashes = 10;
        int times = 10_000;
        String label = IntStream.range(0, hashes)
                .mapToObj("md5(id || '-%d')"::formatted)
                .collect(Collectors.joining(" || "));
        Plan plan = rig.plan(with("SELECT %s AS label, sum(kg) FROM scans GROUP BY 1".formatted(label)));
        // Each of three nodes has every row, and nothing compresses a hash to less than its 16 bytes.
        long leastBytes = 16L * hashes * ROWS * times;

        assertThat(Judge.objections(rig.forecastEnlarged(plan, times), Budget.UNLIMITED, leastBytes - 1))
                .as("objections to a disk of under %,d bytes", leastBytes)
                .isNotEmpty();
    }

    /** A large backfill saves its rows twice: in the runs that it sorts, and in the one that those are merged into. */
    @ParameterizedTest
    @CsvSource(
            delimiter = ';',
            value = {
                "md5(id || 'a') || md5(id || 'b') || md5(id || 'c') || md5(id || 'd') || md5(id || 'e'); 1.9; 2.3",
                "repeat('abcd', 39) || id; 1.9; 2.6",
                "repeat(depot % 2 || 'bcd', 40); 0; 0.5"
            })
    void thePeakHasWhatIsSavedOnTheWay(String label, double leastCopies, double mostCopies) {
        loadScans();
        int times = 1_000;
        Plan plan = rig.plan(with("SELECT %s AS label, -id AS id, sum(kg) FROM scans GROUP BY 1, 2".formatted(label)));
        Forecast forecast = rig.forecastEnlarged(plan, times);
        // Each of three nodes saves all the rows.
        double onOneNode = forecast.peakBytes();

        assertThat(onOneNode / (160.0 * ROWS * times)).isBetween(leastCopies, mostCopies);
    }

    /** A backfill saves a run each second, however slowly it goes, and here each has every group. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "CREATE VIEW w AS SELECT n, max(label) AS m FROM v GROUP BY 1; CREATE VIEW x AS SELECT m, count(*) FROM w GROUP BY 1;"
            })
    void thePeakOfAPacedChangeHasARunForEachSecond(String furtherStages) {
        loadScans();
        Plan plan = rig.plan(
                with("SELECT md5((id % 500)::text) AS label, count(*) AS n FROM scans GROUP BY 1") + furtherStages);

        Forecast forecast = rig.forecastEnlarged(plan, 300, Budget.UNLIMITED.withShare(0.0001), () -> 0);

        double seconds = forecast.estimate().seconds();
        assertThat(seconds).isBetween(20.0, 300.0 * ROWS / 500);
        // Nothing compresses a hash to less than its 16 bytes.
        assertThat((double) forecast.peakBytes()).isGreaterThan(16 * 500 * seconds);
    }

    /** A fractional power of a NUMERIC takes tens of microseconds, and a sum takes nanoseconds. */
    @Test
    void aCostlyExpressionIsEstimatedToTakeLonger() {
        loadScans();
        String query = "SELECT depot, sum(round(%s, 2)) FROM scans GROUP BY 1";

        double cheap = enlarged(query.formatted("1.01 + kg")).seconds();
        double costly = enlarged(query.formatted("power(1.01 + depot / 1000.0, kg / 365.0)"))
                .seconds();

        assertThat(costly).as("seconds for 300 million powers").isGreaterThan(2 * cheap);
    }

    /** A first build is timed on cold code. If its speed were learnt from that, later changes would be underestimated. */
    @Test
    void theClustersSpeedIsNotLearntFromTimedExpressions() {
        loadScans();
        String query = "SELECT depot, sum(round(%s, 2)) FROM scans GROUP BY 1";

        double cheap = rig.forecastEnlarged(
                        rig.plan(with(query.formatted("1.01 + kg"))), 100_000, Budget.UNLIMITED, () -> 0)
                .estimate()
                .basis()
                .stepsPerShard();
        double costly = enlarged(query.formatted("power(1.01 + depot / 1000.0, kg / 365.0)"))
                .basis()
                .stepsPerShard();

        assertThat(costly).isLessThan(1.5 * cheap);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT depot, count(*) FROM scans WHERE %s > 500 GROUP BY 1",
                "SELECT score, count(*) FROM scans s JOIN audits a ON a.id = s.depot AND %s > score GROUP BY 1",
                "SELECT id FROM scans ORDER BY %s, id LIMIT 3"
            })
    void soIsOneThatFiltersJoinsOrSorts(String query) {
        loadScans();
        rig.load("audits", 100, id -> new Object[] {id, id, id * 20});

        double cheap = enlarged(query.formatted("1.01 + kg")).seconds();
        double costly = enlarged(query.formatted("power(1.01 + kg / 1000.0, kg / 365.0)"))
                .seconds();

        assertThat(costly).isGreaterThan(2 * cheap);
    }

    private Estimate enlarged(String query) {
        return rig.forecastEnlarged(rig.plan(with(query)), 100_000).estimate();
    }

    @Test
    @ExpectedToFail(
            value = "The bounds of a change without limits rest on a small sample, which misses a rare key",
            withExceptions = AssertionError.class)
    void aGlanceCountsARareJoinKeyToo() {
        rig.glanceOnly();

        aRareJoinKeyWithManyPairsIsCounted();
    }

    @Test
    void aRareJoinKeyWithManyPairsIsCounted() {
        rig.load("scans", 100_000, id -> {
            boolean unsorted = id % 997 == 977;
            return new Object[] {id, unsorted ? 0L : id + 1, id, unsorted || id % 100 == 0 ? 1L : 0L};
        });

        assertRowsAreAtMostTwiceTheEstimate(with("""
                SELECT a.parcel, b.parcel AS other, count(*) FROM (SELECT * FROM scans WHERE kg > 0) a
                JOIN (SELECT * FROM scans WHERE kg > 0) b ON a.depot = b.depot GROUP BY 1, 2"""));
    }

    @Test
    void aPatchThatLetsInTheHottestKeyIsCounted() {
        String graph = SCANS + """
                CREATE MATERIALIZED VIEW good AS SELECT depot, count(*) FROM audits WHERE score > %d GROUP BY depot;
                CREATE MATERIALIZED VIEW parcels AS SELECT parcel, sum(kg) FROM scans JOIN good USING (depot) GROUP BY parcel;
                """;
        rig.migrate(rig.plan(graph.formatted(50)));
        rig.load("audits", 101, id -> new Object[] {id, id, id == 0 ? 45L : 90L});
        rig.load("scans", 21_000, id -> new Object[] {id, id < 20_000 ? 0L : 1 + id % 100, id, id % 97});

        assertRowsAreAtMostTwiceTheEstimate(graph.formatted(40));
    }

    @Test
    @ExpectedToFail(
            value = "A filter takes a new window's made-up results for real, and passes no sampled row",
            withExceptions = AssertionError.class)
    void rowsBelowAFilterOnANewWindowAreCounted() {
        assertRowsBelowAreCounted(
                "SELECT * FROM (SELECT *, count(*) OVER (PARTITION BY depot ORDER BY id RANGE 5000 PRECEDING) AS n FROM scans) s WHERE n >= 5");
    }

    @Test
    @ExpectedToFail(
            value = "A new group's least and greatest value are taken to be the same",
            withExceptions = AssertionError.class)
    void rowsBelowAFilterOnANewSpreadAreCounted() {
        assertRowsBelowAreCounted(
                "SELECT s.* FROM scans s JOIN (SELECT depot, min(id) AS a, max(id) AS z FROM scans GROUP BY depot) d USING (depot) WHERE z - a > 100");
    }

    private void assertRowsBelowAreCounted(String filtered) {
        rig.load("scans", 20_000, id -> new Object[] {id, id % 50, id, id});

        assertRowsAreAtMostTwiceTheEstimate(SCANS + "CREATE VIEW most AS " + filtered + ";" + """
                CREATE VIEW a AS SELECT parcel, count(*) FROM most GROUP BY 1;
                CREATE VIEW b AS SELECT kg, count(*) FROM most GROUP BY 1;
                CREATE VIEW c AS SELECT kg + parcel AS both_, count(*) FROM most GROUP BY 1;
                """);
    }

    private void assertRowsAreAtMostTwiceTheEstimate(String graph) {
        Plan plan = rig.plan(graph);
        long estimated = rig.forecast(plan).estimate().rowsWritten();

        long written = rig.migrate(plan).rowsWrittenByStore().values().stream()
                .mapToLong(Long::longValue)
                .sum();

        assertThat(written).as("rows written, of an estimated %,d", estimated).isLessThanOrEqualTo(2 * estimated);
    }

    /** Cancelling it, or a failing row, would keep the view stopped until the old one has been built again. */
    @Test
    void aRebuildWhoseWayBackPassesTheWindowIsRefused() {
        loadScans();
        int times = 1_000_000;
        Plan old = rig.plan(with("SELECT parcel, kg, max(id) FROM scans GROUP BY 1, 2"));
        double wayBack = rig.forecastEnlarged(old, times).estimate().seconds();
        rig.migrate(old);
        Plan rebuild = rig.plan(
                with("SELECT depot, count(*) FROM scans WHERE depot = 7 GROUP BY 1"),
                new PlanOptions(false, true, false, Optional.empty()));
        var _ = rebuild.rebuild().orElseThrow();
        var window = new Budget(
                Optional.of((long) (wayBack * 1_000) / 2), Optional.empty(), Optional.empty(), Optional.empty());

        assertThat(Judge.objections(rig.forecastEnlarged(rebuild, times), window, MUCH_DISK))
                .as("objections to a window of half the %.0f s that the way back takes", wayBack)
                .isNotEmpty();
    }

    /** At some 14 MB, the state is small enough for any node's cache to keep it all. */
    @Test
    void theMemoryBoundCoversNewStateThatStaysInTheCache() {
        loadScans();
        Plan plan = rig.plan(with("SELECT parcel, count(*) FROM scans WHERE id < 2 GROUP BY 1"));

        Forecast forecast = rig.forecastEnlarged(plan, 3_000_000);

        assertThat(forecast.estimate().memoryBytes())
                .as("the bound on memory, against the packed state")
                .isGreaterThanOrEqualTo(forecast.peakBytes());
    }

    /** A held version is no different, but has no time that could be counted with. */
    @Test
    void theDiskBoundCoversAVersionThatIsRetainedUnderWrites() {
        loadScans();
        rig.migrate(rig.plan(with("SELECT parcel, sum(kg) FROM scans GROUP BY 1")));
        int seconds = 3_600;
        double rowsPerSecond = 10_000;
        Plan plan = rig.plan(
                with("SELECT depot, sum(kg) FROM scans GROUP BY 1"),
                new PlanOptions(false, false, false, Optional.empty(), seconds * 1_000L));
        Map<StoreId, Double> writes = rig.live().dataflow().storesById().keySet().stream()
                .collect(Collectors.toMap(store -> store, _ -> rowsPerSecond));

        Forecast forecast = rig.forecast(plan, new Observations.Traffic(0.1, 0.05, writes), Budget.UNLIMITED);

        assertThat(forecast.estimate().diskBytes())
                .as("the bound on disk, against one byte for each parcel that the old version gains")
                .isGreaterThan((long) (seconds * rowsPerSecond));
    }

    @Test
    void aChangeThatLeavesTooLittleForThePresentWritesIsRefused() {
        loadScans();
        Plan plan = rig.plan(with("SELECT parcel, sum(kg) FROM scans GROUP BY 1"));
        StoreId scans = rig.live().catalog().tables().get("scans").store().id();

        Forecast forecast =
                rig.forecast(plan, new Observations.Traffic(0.9, 0.5, Map.of(scans, 700_000.0)), Budget.UNLIMITED);

        if (Judge.objections(forecast, Budget.UNLIMITED, MUCH_DISK).isEmpty()) {
            assertThat(forecast.estimate().upkeep().loadAfter())
                    .as("the part of the time that the present writes take afterwards")
                    .isLessThanOrEqualTo(1);
        }
    }

    @Test
    void soIsOneThatAlsoFreesALittle() {
        loadScans();
        rig.migrate(rig.plan(with("SELECT count(*) FROM scans")));
        Plan plan = rig.plan(with("SELECT parcel, sum(kg) FROM scans GROUP BY 1"));
        StoreId scans = rig.live().catalog().tables().get("scans").store().id();
        StoreId count = rig.live().dataflow().stores().getLast().id();
        var traffic = new Observations.Traffic(0.9, 0.5, Map.of(scans, 700_000.0, count, 2.0));

        Forecast forecast = rig.forecast(plan, traffic, Budget.UNLIMITED);

        if (Judge.objections(forecast, Budget.UNLIMITED, MUCH_DISK).isEmpty()) {
            assertThat(forecast.estimate().upkeep().loadAfter())
                    .as("the part of the time that the present writes take afterwards")
                    .isLessThanOrEqualTo(1);
        }
    }

    /** The way back leaves out what is retained, so its groups have fewer accumulators than the live ones. */
    @Test
    void theWayBackIsEstimatedWhileAVersionIsRetained() {
        loadScans();
        String graph = with("SELECT %s, count(*) FROM scans GROUP BY 1") + """
                CREATE MATERIALIZED VIEW depots AS SELECT depot, sum(kg) AS kg, %s AS other FROM scans GROUP BY 1;
                CREATE MATERIALIZED VIEW scores AS SELECT score, other FROM depots JOIN audits USING (depot) ORDER BY 2, 1 LIMIT 3;
                """;
        rig.migrate(rig.plan(graph.formatted("kg", "sum(parcel)")));
        rig.migrate(rig.plan(
                graph.formatted("kg", "sum(id)"), new PlanOptions(false, false, false, Optional.empty(), 60_000)));
        Plan rebuild = rig.plan(
                graph.formatted("parcel", "sum(id)"), new PlanOptions(false, true, false, Optional.empty(), 60_000));

        assertThat(rig.forecast(rebuild).secondsBack()).isPositive();
    }

    @Test
    void aChangeThatReplacesStateIsNotRefusedOnAGuessOfTheDifference() {
        loadScans();
        rig.migrate(rig.plan(with("SELECT parcel, sum(kg) FROM scans GROUP BY 1")));
        Plan plan = rig.plan(
                with("SELECT parcel + 1, sum(kg) FROM scans GROUP BY 1"),
                new PlanOptions(true, false, false, Optional.empty()));
        StoreId scans = rig.live().catalog().tables().get("scans").store().id();
        Map<StoreId, Double> writes = rig.live().dataflow().storesById().keySet().stream()
                .collect(Collectors.toMap(store -> store, store -> store.equals(scans) ? 700_000.0 : 10_000.0));

        Forecast forecast = rig.forecast(plan, new Observations.Traffic(0.9, 0.5, writes), Budget.UNLIMITED);

        assertThat(Judge.objections(forecast, Budget.UNLIMITED, MUCH_DISK)).isEmpty();
    }

    /** The groups stay, so no store is freed, but the aggregate that they lose took as much as the one that they gain. */
    @Test
    void norIsOneThatReplacesAnAggregateInPlace() {
        loadScans();
        rig.migrate(rig.plan(with("SELECT parcel, max(kg) FROM scans GROUP BY 1")));
        Plan plan = rig.plan(with("SELECT parcel, max(depot) FROM scans GROUP BY 1"));
        StoreId scans = rig.live().catalog().tables().get("scans").store().id();
        Map<StoreId, Double> writes = rig.live().dataflow().storesById().keySet().stream()
                .collect(Collectors.toMap(store -> store, store -> store.equals(scans) ? 700_000.0 : 10_000.0));

        Forecast forecast = rig.forecast(plan, new Observations.Traffic(0.9, 0.5, writes), Budget.UNLIMITED);

        assertThat(Judge.objections(forecast, Budget.UNLIMITED, MUCH_DISK)).isEmpty();
    }

    /** The ranking stays, and goes over to a wider index that the live graph lacks. */
    @Test
    void whatIsFreedIsCountedThoughAStoreThatStaysReadsANewOne() {
        loadScans();
        rig.load("audits", 100, id -> new Object[] {id, id, id * 20});
        String graph = with("SELECT kg, score FROM scans JOIN audits USING (depot) ORDER BY 1, 2 LIMIT 3");
        rig.migrate(rig.plan(graph));
        Plan plan = rig.plan(graph + """
                CREATE MATERIALIZED VIEW parcels AS SELECT parcel, sum(kg * score) FROM scans JOIN audits USING (depot) GROUP BY 1;
                CREATE MATERIALIZED VIEW weights AS SELECT kg, max(score) FROM v GROUP BY 1;
                """);
        StoreId scans = rig.live().catalog().tables().get("scans").store().id();
        Map<StoreId, Double> writes = rig.live().dataflow().storesById().keySet().stream()
                .collect(Collectors.toMap(store -> store, store -> store.equals(scans) ? 700_000.0 : 100.0));

        Forecast forecast = rig.forecast(plan, new Observations.Traffic(0.9, 0.5, writes), Budget.UNLIMITED);

        assertThat(forecast.bestDay().loadAfter()).isPositive();
    }

    /** The command line retains the old version unless it is told not to. */
    @Test
    void norBecauseTheOldStateIsRetainedForAWhile() {
        assertThat(Judge.objections(replacingOnABusyCluster(), Budget.UNLIMITED, MUCH_DISK))
                .isEmpty();
    }

    @Test
    @ExpectedToFail(
            value = "An admitted change holds writers back while both versions are kept fresh",
            withExceptions = AssertionError.class)
    void writersAreNotHeldBackWhileBothVersionsAreFresh() {
        Forecast forecast = replacingOnABusyCluster();

        if (Judge.objections(forecast, Budget.UNLIMITED, MUCH_DISK).isEmpty()) {
            assertThat(forecast.estimate().upkeep().loadAfter()).isLessThanOrEqualTo(1);
        }
    }

    @Test
    void norByThreeViewsThatReplaceAFarCheaperOne() {
        assertThreeViewsAreRefusedOrLeaveRoom("SELECT count(*) FROM scans", 2);
    }

    @Test
    void norIfTheyReplaceOneOfTheirOwnKind() {
        assertThreeViewsAreRefusedOrLeaveRoom("SELECT parcel, sum(kg) FROM scans GROUP BY 1", 450_000);
    }

    /** The last view needs one more column in the join's index, so a wider index replaces that. */
    @ParameterizedTest
    @ValueSource(doubles = {450_000, 300_000, 350_000, 400_000, 500_000, 600_000, 800_000, 1_200_000})
    void viewsThatLeaveNoRoomAreRefusedBesideOneThatWidensAnIndexToo(double rowsPerSecond) {
        loadScans();
        rig.load("audits", 100, id -> new Object[] {id, id, id * 20});
        String joined = "SELECT score, sum(%s) FROM scans JOIN audits USING (depot) GROUP BY 1";
        String graph = with(joined.formatted("kg"));
        rig.migrate(rig.plan(graph));
        String costly = graph + """
                CREATE VIEW v1 AS SELECT parcel, sum(kg) FROM scans GROUP BY 1;
                CREATE VIEW v2 AS SELECT parcel + 1, sum(kg) FROM scans GROUP BY 1;
                """;
        Plan widening = rig.plan(costly + "CREATE VIEW v3 AS " + joined.formatted("parcel"));
        StoreId scans = rig.live().catalog().tables().get("scans").store().id();
        StoreId index = rig.live().dataflow().stores().get(2).id();
        var traffic = new Observations.Traffic(0.9, 0.5, Map.of(scans, rowsPerSecond, index, rowsPerSecond));
        // Not an assertion, whose failure would pass for the expected one.
        var _ = Judge.objections(rig.forecast(rig.plan(costly), traffic, Budget.UNLIMITED), Budget.UNLIMITED, MUCH_DISK)
                .getFirst();

        Forecast forecast = rig.forecast(widening, traffic, Budget.UNLIMITED);

        assertThat(Judge.objections(forecast, Budget.UNLIMITED, MUCH_DISK)).isNotEmpty();
    }

    /** Nothing is retained, so the load is that of the new graph alone. */
    private void assertThreeViewsAreRefusedOrLeaveRoom(String replaced, double itsRowsPerSecond) {
        loadScans();
        rig.migrate(rig.plan(with(replaced)));
        Plan plan = rig.plan(
                IntStream.rangeClosed(1, 3)
                        .mapToObj(
                                "CREATE VIEW v%1$d AS SELECT parcel + %1$d, sum(kg) FROM scans GROUP BY 1;"::formatted)
                        .collect(Collectors.joining("", SCANS, "")),
                new PlanOptions(true, false, false, Optional.empty()));
        StoreId scans = rig.live().catalog().tables().get("scans").store().id();
        Map<StoreId, Double> writes = rig.live().dataflow().storesById().keySet().stream()
                .collect(Collectors.toMap(store -> store, store -> store.equals(scans) ? 450_000.0 : itsRowsPerSecond));

        Forecast forecast = rig.forecast(plan, new Observations.Traffic(0.9, 0.5, writes), Budget.UNLIMITED);

        if (Judge.objections(forecast, Budget.UNLIMITED, MUCH_DISK).isEmpty()) {
            assertThat(forecast.estimate().upkeep().loadAfter())
                    .as("the part of the time that the present writes take afterwards")
                    .isLessThanOrEqualTo(1);
        }
    }

    private Forecast replacingOnABusyCluster() {
        loadScans();
        rig.migrate(rig.plan(with("SELECT parcel, sum(kg) FROM scans GROUP BY 1")));
        Plan plan = rig.plan(
                with("SELECT parcel + 1, sum(kg) FROM scans GROUP BY 1"),
                new PlanOptions(true, false, false, Optional.empty(), 300_000));
        StoreId scans = rig.live().catalog().tables().get("scans").store().id();
        Map<StoreId, Double> writes = rig.live().dataflow().storesById().keySet().stream()
                .collect(Collectors.toMap(store -> store, store -> store.equals(scans) ? 700_000.0 : 10_000.0));
        return rig.forecast(plan, new Observations.Traffic(0.9, 0.5, writes), Budget.UNLIMITED);
    }

    /** On a machine that is short of processors an epoch takes this long, and such a change takes 2 s. */
    @Test
    void aSmallRebuildOnANewClusterFitsItsWindowThoughEpochsAreSlow() {
        assertThat(objectionsToASmallRebuild(0.5)).isEmpty();
    }

    @Test
    @ExpectedToFail(
            value = "A4: the bound of a change that takes 2 s passes a window of 15 s if epochs take a second",
            withExceptions = AssertionError.class)
    void evenIfTheyTakeASecond() {
        assertThat(objectionsToASmallRebuild(1)).isEmpty();
    }

    private List<Judge.Objection> objectionsToASmallRebuild(double epochSeconds) {
        rig.load("audits", 100, id -> new Object[] {id, id, id * 20});
        rig.migrate(rig.plan(with("SELECT depot, count(*) FROM audits GROUP BY 1")));
        Plan rebuild = rig.plan(
                with("SELECT score, count(*) FROM audits GROUP BY 1"),
                new PlanOptions(false, true, false, Optional.empty()));
        var window = new Budget(Optional.of(15_000L), Optional.empty(), Optional.empty(), Optional.empty());
        Forecast forecast = rig.forecast(rebuild, new Observations.Traffic(0.9, epochSeconds, Map.of()), window);
        return Judge.objections(forecast, window, MUCH_DISK);
    }

    private void loadScans() {
        rig.load("scans", ROWS, id -> new Object[] {id, id % 100, id * 7_919, id * 31 % 1_009});
    }

    private static String with(String query) {
        return SCANS + "CREATE MATERIALIZED VIEW v AS " + query + ";";
    }
}
