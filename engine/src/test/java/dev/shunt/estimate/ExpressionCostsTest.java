package dev.shunt.estimate;

import static dev.shunt.testing.BrokenPromise.promised;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.shunt.change.Budget;
import dev.shunt.change.Estimate;
import dev.shunt.change.MigrationReport;
import dev.shunt.change.Phase;
import dev.shunt.estimate.sample.ExpressionTimer;
import dev.shunt.planner.Plan;
import dev.shunt.testing.BrokenPromise;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.function.LongUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What the timing of expressions does to an estimate, by clocks that play cold code and costly calls. */
class ExpressionCostsTest {
    private static final String SCANS =
            "CREATE TABLE scans (id BIGINT PRIMARY KEY, depot INT NOT NULL, kg INT NOT NULL);";
    private static final Budget SHARE =
            new Budget(Optional.empty(), Optional.empty(), Optional.empty(), Optional.empty()).withShare(0.08);
    private static final String ARITHMETIC = "CASE WHEN kg > depot AND kg % 7 <> 0 THEN kg % 997 ELSE depot END";

    /** It has no kernel. */
    private static final String CALL = "width_bucket(kg, depot, 2000, 7)";

    /** For a batch of the timer's, so some 2 µs for each row. */
    private static final long COLD_NANOS = 250_000;

    private final EstimateRig rig = new EstimateRig(SCANS);

    @BeforeEach
    void load() {
        rig.load("scans", 3_000, id -> new Object[] {id, id % 100, id * 31 % 1_009});
    }

    @AfterEach
    void close() {
        rig.close();
    }

    @Test
    void coldKernelsDoNotSlowAChangeThatHasAShare() {
        assertThat(pace(ARITHMETIC, clock(_ -> COLD_NANOS))).isCloseTo(pace(ARITHMETIC, () -> 0), withinPercentage(1));
    }

    @Test
    void norDoesACallThatIsSlowOnlyUntilItIsCompiled() {
        LongSupplier warming = clock(readings -> readings < 300 ? COLD_NANOS : 1_000);

        assertThat(pace(CALL, warming)).isCloseTo(pace(CALL, () -> 0), withinPercentage(10));
    }

    @Test
    void aCallThatStaysSlowDoes() {
        assertThat(pace(CALL, clock(_ -> COLD_NANOS))).isLessThan(pace(CALL, () -> 0) / 3);
    }

    @Test
    void aNewClusterExpectsItsCallsToGetFasterButDoesNotCountOnIt() {
        var timed = forecast(CALL, Budget.UNLIMITED, clock(_ -> COLD_NANOS)).estimate();

        assertThat(timed.upperSeconds())
                .isGreaterThan(1.1 * CostModel.upperSeconds(timed.seconds(), 0, Speed.FIRST_GUESS));
    }

    @Test
    void soDoHundredsOfKernels() {
        String branches = IntStream.range(0, 400)
                .mapToObj(kg -> "WHEN kg * depot = %d THEN id + %<d".formatted(kg))
                .collect(Collectors.joining(" ", "CASE ", " END"));

        assertThat(pace(branches, () -> 0)).isLessThan(pace(ARITHMETIC, () -> 0) / 3);
    }

    /** Its time would pass for the cluster's slowness, and the next such change would pay for its expressions twice over. */
    @Test
    void aGlanceExpectsCallsToGetFasterOnAnyClusterAndTakesLittleTimeOverIt() {
        Plan plan = planOf(CALL);
        var warm = new Speed(500_000_000, 0.4, 0, 3, 2, 1e12);
        LongSupplier glancing = clock(_ -> COLD_NANOS);
        Estimate glance = rig.forecastEnlarged(plan, 200_000, warm, ExpressionTimer.forAGlance(glancing))
                .estimate();
        Estimate close = rig.forecastEnlarged(plan, 200_000, warm, new ExpressionTimer(clock(_ -> COLD_NANOS)))
                .estimate();

        assertThat(glance.seconds()).isLessThan(close.seconds() / 2);
        assertThat(glance.upperSeconds()).isCloseTo(close.upperSeconds(), withinPercentage(5));
        assertThat(glancing.getAsLong()).isLessThan(150_000_000);
    }

    @Test
    void aChangeThatIsMostlyExpressionsSaysNothingOfTheClustersSpeed() {
        assertThat(forecast(CALL, Budget.UNLIMITED, clock(_ -> 10 * COLD_NANOS))
                        .estimate()
                        .basis()
                        .stepsPerShard())
                .isZero();
    }

    @Test
    void oneWithALittleOfThemDoes() {
        assertThatSpeedIsLearnt(COLD_NANOS / 25);
    }

    /** Some 0.2 µs for each row, which is more than the rest of its work. */
    @Test
    @ExpectedToFail(
            value =
                    "A change whose expressions take longer than the rest of its work teaches the cluster nothing of its speed",
            withExceptions = AssertionError.class)
    void soDoesOneWithALittleMore() {
        assertThatSpeedIsLearnt(COLD_NANOS / 10);
    }

    private void assertThatSpeedIsLearnt(long nanosOfABatch) {
        var timed = forecast(CALL, Budget.UNLIMITED, clock(_ -> nanosOfABatch)).estimate();
        var untimed = forecast(CALL, Budget.UNLIMITED, () -> 0).estimate();

        assertThat(timed.seconds()).isGreaterThan(untimed.seconds());
        assertThat(timed.basis().stepsPerShard()).isCloseTo(untimed.basis().stepsPerShard(), withinPercentage(1));
    }

    /** As on a cluster with many more shards than cores, which may never make a change of another kind. */
    @Test
    void oneThatPassedItsBoundWidensTheNextBound() {
        Estimate estimate = mostlyExpressions();
        double took = 2 * estimate.upperSeconds();

        Speed speed = Speed.learntFrom(List.of(finished(estimate, took)));

        assertThat(CostModel.upperSeconds(estimate.seconds(), 0, speed)).isBetween(took, 2 * took);
        assertThat(speed.stepsPerSecond()).isEqualTo(Speed.learntFrom(List.of()).stepsPerSecond());
    }

    /** The figures of two such changes, with 48 shards on four cores. */
    @Test
    void theAllowanceForColdCodeDoesNotHideAnOverrun() {
        var basis = new Estimate.Basis(0, 1, 4, 0);
        var first = new Estimate(9.9, 65.3, 1_000_000, 570, 0, 0, Estimate.Upkeep.NONE, basis, List.of());

        Speed speed = Speed.learntFrom(List.of(finished(first, 42.7)));

        assertThat(CostModel.upperSeconds(4.2, 0, speed)).isGreaterThan(33.1);
    }

    /** The second of those changes, on a cluster that has not yet shown how slow it is. */
    @Test
    void theFirstBoundCoversASlowClusterToo() {
        Speed speed = Speed.learntFrom(List.of(), 4.0 / 48);
        double slowness = Speed.FIRST_GUESS.stepsPerSecond() / speed.stepsPerSecond();

        // Of the 4.2 s that a core for each shard was expected to take, 1.5 were work, and the rest overhead and cold
        // code.
        assertThat(CostModel.upperSeconds(2.7 + 1.5 * slowness, 0, speed)).isGreaterThan(33.1);
    }

    /** The same change and time, where each shard has a core of its own that is a twelfth as fast. */
    @Test
    void andOneOfSlowCoresThatHaveBeenMeasured() {
        Speed speed = Speed.learntFrom(List.of(), 1);

        assertThat(CostModel.upperSeconds(4.2, 0, speed.onCores(1.0 / 12))).isGreaterThan(33.1);
        assertThat(speed.onCores(0.25)).isEqualTo(speed);
    }

    /** As in a node's first ten seconds. */
    @Test
    @ExpectedToFail(
            value = "A first change passes its bound on slow cores that have not been measured",
            withExceptions = BrokenPromise.class)
    void andOneOfSlowCores() {
        Speed speed = Speed.learntFrom(List.of(), 1);

        promised(() -> assertThat(CostModel.upperSeconds(4.2, 0, speed)).isGreaterThan(33.1));
    }

    @Test
    void oneThatOnlyMetAFailoverDoesNot() {
        Estimate estimate = mostlyExpressions();

        assertThat(Speed.learntFrom(List.of(finished(estimate, estimate.seconds() + 6))))
                .isEqualTo(Speed.learntFrom(List.of()));
    }

    /** It may have waited for something else, such as a large load. */
    @Test
    void aWideBoundIsLimitedAndNarrowsAgain() {
        Estimate estimate = mostlyExpressions();
        var history = new ArrayList<>(List.of(finished(estimate, 1_000 * estimate.seconds())));
        assertThat(Speed.learntFrom(history).doubt()).isLessThanOrEqualTo(30);

        history.addAll(Collections.nCopies(8, finished(estimate, estimate.seconds())));
        assertThat(Speed.learntFrom(history)).isEqualTo(Speed.learntFrom(List.of()));
    }

    private Estimate mostlyExpressions() {
        return forecast(CALL, Budget.UNLIMITED, clock(_ -> 20 * COLD_NANOS)).estimate();
    }

    private static MigrationReport finished(Estimate estimate, double seconds) {
        return new MigrationReport(
                1,
                "ann",
                Phase.DONE,
                "",
                List.of(),
                List.of(),
                List.of(),
                estimate,
                0,
                (long) (1000 * seconds),
                0,
                0,
                false,
                Optional.empty(),
                Optional.empty(),
                List.of(),
                0,
                List.of(),
                Optional.empty());
    }

    private double pace(String expression, LongSupplier clock) {
        return forecast(expression, SHARE, clock)
                .pacing()
                .allowedRowsPerSecond()
                .orElseThrow();
    }

    private Forecast forecast(String expression, Budget budget, LongSupplier clock) {
        return rig.forecastEnlarged(planOf(expression), 200, budget, clock);
    }

    private Plan planOf(String expression) {
        return rig.plan(SCANS
                + "CREATE MATERIALIZED VIEW v AS SELECT depot, sum(%s) FROM scans GROUP BY 1;".formatted(expression));
    }

    /** Goes on at each reading, by an amount that depends on how many there have been. */
    private static LongSupplier clock(LongUnaryOperator nanos) {
        var readings = new AtomicLong();
        var now = new AtomicLong();
        return () -> now.addAndGet(nanos.applyAsLong(readings.getAndIncrement()));
    }
}
