package dev.shunt.engine.guard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import dev.shunt.algebra.SourceFile;
import dev.shunt.batch.BatchCursor;
import dev.shunt.batch.Sizes;
import dev.shunt.batch.WeightedBatch;
import dev.shunt.change.PlanOptions;
import dev.shunt.dataflow.RowChange;
import dev.shunt.dataflow.RowFailure;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.estimate.sample.Sample;
import dev.shunt.estimate.sample.SampleLimit;
import dev.shunt.expression.Calls;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Function;
import dev.shunt.planner.GraphVersion;
import dev.shunt.planner.Plan;
import dev.shunt.planner.Planner;
import dev.shunt.rehearsal.RehearsalOutcome;
import dev.shunt.rehearsal.Rehearser;
import dev.shunt.testing.EngineRig;
import dev.shunt.topology.ShardId;
import dev.shunt.value.Type;
import dev.shunt.value.vector.Vector;
import dev.shunt.work.WorkContext;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.assertj.core.api.AbstractThrowableAssert;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Work that would take a node's heap, or hours, either needs no more than its result does, or is stopped with its store named. */
@Timeout(120)
class NodeLimitTest {
    private static final ThreadMeter METER = ThreadMeter.ofThisProcess();
    private static final NodeLimit SMALL = new NodeLimit(2 << 20, Duration.ofHours(1), Duration.ofHours(1), METER);
    private static final NodeLimit BRIEF = new NodeLimit(1 << 30, Duration.ofMillis(50), Duration.ofMillis(50), METER);
    private static final String TABLES = """
        CREATE TABLE t (id INT PRIMARY KEY, n INT, body TEXT);
        CREATE TABLE notes (id INT PRIMARY KEY, note TEXT);
        """;
    private static final String QUADRATIC_PATTERN = "SELECT sum(regexp_count(body, '<.*>|<')) FROM t";

    private final EngineRig engine = EngineRig.inMemory(1, 2, 1);
    private GraphVersion live = GraphVersion.EMPTY;
    private int freeNumber = 1;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "string_to_table(body, ' ')",
                "regexp_split_to_table(body, ' ')",
                "unnest(string_to_array(body, ' '))",
                "jsonb_array_elements_text(('[' || replace(body, ' ', ',') || ']')::JSONB)"
            })
    void theElementsOfOneValueCostAsMuchEachHoweverManyThereAre(String function) {
        String words = IntStream.range(0, 4_000).mapToObj(n -> "" + n % 7).collect(Collectors.joining(" "));
        String counted = "SELECT count(*) FROM (SELECT w, count(*) FROM t, %s w GROUP BY w) c".formatted(function);
        apply(counted);

        assertThat(allocatedBy(() -> write(1, _ -> row(1, 0, words))))
                .as("in an epoch")
                .isLessThan(40 << 20);
        assertThat(read()).containsExactly("[7]");
        assertThat(allocatedBy(() -> apply("SELECT max(w) FROM t, %s w".formatted(function))))
                .as("in a backfill")
                .isLessThan(80 << 20);
        assertThat(read()).containsExactly("[6]");
    }

    @Test
    void manyShortColumnsCountAsOneLongValueDoes() {
        engine.within(SMALL);
        apply(IntStream.range(0, 300)
                .mapToObj(n -> "sum(n # %d) AS s%d".formatted(n, n))
                .collect(Collectors.joining(", ", "SELECT id / 2, ", " FROM t GROUP BY 1")));

        assertStopped(() -> write(8_000, id -> row(2L * id, id, "")));
    }

    @Test
    void theWordsOfOneTextCanBeJoined() {
        engine.within(SMALL);
        apply("SELECT count(*) FROM t, string_to_table(body, ' ') w JOIN notes ON note = w");
        String words = IntStream.range(0, 2_000).mapToObj(n -> "w" + n).collect(Collectors.joining(" "));
        write(1, _ -> EngineRig.upsert(live.catalog().tables().get("notes"), 1L, "w7"));

        write(1, _ -> row(1, 0, words));

        assertThat(read()).containsExactly("[1]");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "notes JOIN string_to_table(body, ' ') w ON note = w",
                "string_to_table(body, ' ') w LEFT JOIN notes ON note = w",
                "string_to_table(body, ' ') w JOIN notes ON note = w JOIN t other ON other.id = notes.id"
            })
    void soTheyCanInOtherOrders(String joined) {
        assertWordsAreJoined("SELECT count(note) FROM t, " + joined);
    }

    @Test
    void andInASubquery() {
        assertWordsAreJoined(
                "SELECT sum((SELECT count(*) FROM string_to_table(body, ' ') w JOIN notes ON note = w)) FROM t");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT count(*) FROM t WHERE EXISTS (SELECT 1 FROM string_to_table(body, ' ') w JOIN notes ON note = w)",
                "SELECT sum(c) FROM t, LATERAL (SELECT count(*) AS c FROM notes, string_to_table(body, ' ') w WHERE note = w) s",
                "SELECT sum((SELECT count(*) FROM string_to_table(body, ' ') w WHERE w IN (SELECT note FROM notes))) FROM t"
            })
    void andInOtherKindsOfSubquery(String view) {
        assertWordsAreJoined(view);
    }

    @Test
    @ExpectedToFail(
            value = "Only a table's primary key stands in for a text, so an index holds that of a view with each word",
            withExceptions = CompletionException.class)
    void andIfTheTextIsThatOfAView() {
        assertWordsAreJoined("""
            SELECT sum((SELECT count(*) FROM string_to_table(body, ' ') w JOIN notes ON note = w)) FROM texts;
            CREATE VIEW texts AS SELECT id, body FROM t""");
    }

    private void assertWordsAreJoined(String view) {
        engine.within(SMALL);
        apply(view);
        write(1, _ -> EngineRig.upsert(live.catalog().tables().get("notes"), 1L, "w7"));

        write(1, _ -> row(1, 0, IntStream.range(0, 2_000).mapToObj(n -> "w" + n).collect(Collectors.joining(" "))));

        assertThat(read()).containsExactly("[1]");
    }

    /** No other write shows while the pairs are made, and the epoch is then run again. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1_000})
    void aKeyWithTooManyPairsIsStoppedBeforeTheyAreMade(int stored) {
        apply("SELECT count(*) FROM t a JOIN t b ON a.n = b.n AND a.id <> b.id");
        write(stored, id -> row(id, 0, ""));
        engine.limitWork(new WorkLimit(0, 900_000));

        assertThat(allocatedBy(() ->
                        assertStopped(() -> write(stored == 0 ? 2_000 : 400, id -> row(stored + id, 0, "")))))
                .isLessThan(15 << 20);
    }

    @Test
    void soItIsOnANodeWithManyCoresThoughOnlyOneWouldWork() {
        apply("SELECT count(*) FROM t a JOIN t b ON a.n = b.n AND a.id <> b.id");
        engine.limitWork(WorkLimit.of(6_000, 64 * 500_000));

        assertStopped(() -> write(6_000, id -> row(id, 0, "")));
    }

    /** No other write shows until the epoch has ended. */
    @Test
    void aTransactionIsStoppedBeforeAllItsViewsTogetherHaveTakenTenSeconds() {
        int rows = 20_000;
        var nanos = new AtomicLong();
        ShardGuard shard = new EpochGuard(
                        WorkLimit.of(rows, 1_000_000),
                        NodeLimit.of(1 << 30, ThreadMeter.of(nanos::get, () -> 0)),
                        WorkContext.ofNode(Long.MAX_VALUE, Sizes.STANDARD))
                .forShard(new ShardId(0));
        Consumer<WorkContext> view = _ -> {
            shard.expectRows(rows);
            nanos.addAndGet(rows * 40_000L);
            // The meter is read only once the wall clock has moved on.
            for (long start = System.nanoTime(); System.nanoTime() - start < 3_000_000; ) {
                Thread.onSpinWait();
            }
        };

        assertThatThrownBy(
                        () -> IntStream.range(0, 30).forEach(store -> shard.run(List.of(new StoreId(store)), view)),
                        "30 views that take 0.8 s each")
                .isInstanceOf(StoreFailure.class);
    }

    /** Those of 300 large groups have spilled as they do not fit the heap, though they are only 600 rows. */
    @Test
    void aFewChangesAreReadBackOneBatchAtATime() {
        ShardGuard shard = new EpochGuard(WorkLimit.NONE, SMALL, WorkContext.ofNode(Long.MAX_VALUE, Sizes.STANDARD))
                .forShard(new ShardId(0));
        var read = new AtomicLong();
        var readAtEachBatch = new ArrayList<Long>();
        BatchCursor changes =
                () -> read.incrementAndGet() > 3 ? null : new WeightedBatch(new Vector[0], new long[] {1}, 1);

        shard.run(
                List.of(new StoreId(1)),
                _ -> shard.inBatches(3, () -> changes, _ -> readAtEachBatch.add(read.get()), _ -> {}));

        assertThat(readAtEachBatch).containsExactly(1L, 2L, 3L);
    }

    @Test
    void aRunningConcatenationIsStoppedIfItsResultsAreStored() {
        engine.within(SMALL);
        apply("SELECT DISTINCT string_agg(body, '>') OVER (ORDER BY id) FROM t");

        assertStopped(() -> write(1_500, id -> row(id, 0, "hub")));
    }

    @Test
    void oneThatIsOnlyReadCostsAWriteNothing() {
        engine.within(SMALL);
        apply("SELECT id, string_agg(body, '>') OVER (ORDER BY id) FROM t");

        write(1_500, id -> row(id, 0, "hub"));

        assertThat(read()).hasSize(1_500).contains("[2, hub>hub>hub]");
    }

    @Test
    void aWindowDoesNotStoreTheCopiesOfARow() {
        engine.within(SMALL);
        apply("SELECT id, count(*) OVER (ORDER BY id) FROM (SELECT id FROM t, generate_series(1, n)) units");

        assertThat(allocatedBy(() -> write(1, _ -> row(1, 200_000, "")))).isLessThan(10 << 20);
        assertThat(read()).hasSize(200_000).allMatch("[1, 200000]"::equals);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT t.id / 2, max(note) FROM t JOIN notes ON notes.id = n GROUP BY 1",
                "SELECT t.id, note, count(*) OVER (PARTITION BY t.id / 9 ORDER BY t.id) FROM t JOIN notes ON notes.id = n"
            })
    void aLongValueWithManyPartnersIsStopped(String view) {
        engine.within(SMALL);
        apply(view);
        write(500, id -> row(id, 1, ""));

        assertStopped(() ->
                write(1, _ -> EngineRig.upsert(live.catalog().tables().get("notes"), 1L, "x".repeat(20_000))));
    }

    @Test
    void theOldRowsOfADeleteAreChargedToThoseWhoReadTheirLongValues() {
        engine.within(SMALL);
        apply("SELECT (SELECT sum(length(body)) FROM t) AS a, (SELECT count(DISTINCT n) FROM t) AS b");
        for (int id = 0; id < 100; id++) {
            engine.write(live.dataflow(), List.of(row(id, 0, "x".repeat(50_000))));
        }

        assertStopped(() -> write(
                        100,
                        id -> EngineRig.delete(live.catalog().tables().get("t").store(), (long) id)))
                .isInstanceOfSatisfying(
                        StoreFailure.class,
                        failure -> assertThat(failure.stores()).hasSize(1));
    }

    @Test
    void aValueIsCountedBeforeItIsMade() {
        engine.within(SMALL);
        apply("SELECT sum(length(repeat(body, n))) FROM t");

        assertStopped(() -> write(1, _ -> row(1, 9_000_000, "x")));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "cardinality(string_to_array(body, NULL))",
                "cardinality(regexp_split_to_array(body, ''))",
                "jsonb_array_length(body::JSONB)"
            })
    void thePartsOfATextAreCountedAsTheyAreMade(String parts) {
        engine.within(SMALL);
        apply("SELECT sum(%s) FROM t".formatted(parts));

        assertStopped(() -> write(1, _ -> row(1, 0, "[" + "{},".repeat(40_000) + "1]")));
    }

    @Test
    void longValuesThatAreOnlyPassedThroughNeedRoomForOneRow() {
        engine.within(SMALL);
        apply(
                "SELECT sum(length(long)), sum(octet_length(long)) AS bytes FROM (SELECT rpad(body, n + id, 'ab') AS long FROM t) padded");
        write(600, id -> row(id, 30_000, "x"));
        assertThat(read()).containsExactly("[18179700, 18179700]");

        apply("SELECT max(length(lpad(body, n + id, '0'))) FROM t");
        assertThat(read()).containsExactly("[30599]");
    }

    @Test
    void sharedValuesAreNotKeptForLaterInputsIfTheyAreLong() {
        engine.within(SMALL);
        apply("""
        SELECT (SELECT sum(length(rpad(body, n + id, 'ab'))) FROM t) AS a,
               (SELECT count(DISTINCT octet_length(rpad(body, n + id, 'ab'))) FROM t) AS b""");

        write(600, id -> row(id, 30_000, "x"));

        assertThat(read()).containsExactly("[18179700, 600]");
        assertThat(engine.bytesHeld()).isZero();
    }

    @Test
    void aMedianHoldsOnlyTheValuesOfItsGroup() {
        engine.within(SMALL);
        apply("SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY n) FROM t");
        for (int first = 0; first < 20_000; first += 1_000) {
            int from = first;
            write(1_000, id -> row(from + id, (from + id) * 7919 % 20_000, ""));
        }

        assertThat(read()).containsExactly("[9999.5]");
    }

    @Test
    void theBackfillOfAMedianReadsItsGroupOnceHoweverManyPiecesItHas() {
        apply("SELECT 1");
        write(10_000, id -> row(id, id * 7919L % 10_000, ""));
        String median = "SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY %s) FROM t GROUP BY id %% 2";

        long whole = rowsReadBy(() -> apply(median.formatted("n * 2"), 10_000));
        apply("SELECT 1");
        long inPieces = rowsReadBy(() -> apply(median.formatted("n"), 50));

        assertThat(read()).containsExactlyInAnyOrder("[4999.0]", "[5000.0]");
        assertThat(inPieces).isLessThan(2 * whole);
    }

    @Test
    void aRankingHoldsFewRowsEvenIfAllMove() {
        engine.within(SMALL);
        apply("SELECT sum(place) FROM (SELECT rank() OVER (ORDER BY n) AS place FROM t) ranked");
        for (int first = 0; first < 40_000; first += 4_000) {
            int from = first;
            write(4_000, id -> row(from + id, 2 * (from + id), ""));
        }
        write(1, _ -> row(0, 7, ""));
        assertThat(read()).containsExactly("[800020000]");

        write(1, _ -> row(-1, -1, ""));
        assertThat(read()).containsExactly("[800060001]");
    }

    @Test
    void itIsStoppedWhileTooManyMoveAndBeforeItsReadersRun() {
        apply("SELECT sum(place) FROM (SELECT rank() OVER (ORDER BY n) AS place FROM t) ranked");
        write(40_000, id -> row(id, id, ""));
        engine.limitWork(new WorkLimit(0, 200_000));

        assertStopped(() -> write(1, _ -> row(-1, -1, "")))
                .isInstanceOfSatisfying(
                        StoreFailure.class,
                        failure -> assertThat(failure.stores())
                                .map(live.dataflow().storesById()::get)
                                .singleElement()
                                .isInstanceOf(Store.Ranking.class));
    }

    @Test
    void anEpochIsStoppedInsideAFunction() {
        engine.within(BRIEF);
        apply(QUADRATIC_PATTERN);

        assertStopped(() -> write(1, _ -> row(1, 0, "<".repeat(50_000))));
    }

    @Test
    void aBackfillIsStoppedInsideAFunction() {
        engine.within(BRIEF);
        apply("SELECT 1");
        write(1, _ -> row(1, 0, "<".repeat(50_000)));

        assertStopped(() -> apply(QUADRATIC_PATTERN)).hasMessageContaining("one row takes over");
    }

    @Test
    void aBackfillIsStoppedBeforeItMakesAValueThatIsTooLong() {
        engine.within(SMALL);
        apply("SELECT 1");
        write(3, id -> row(id, 9_000_000, "x"));

        assertStopped(() -> apply("SELECT sum(length(repeat(body, n))) FROM t")).hasMessageContaining("2 MB");
    }

    @Test
    void aBackfillOfLongKeysEndsWithinItsLimit() {
        engine.within(SMALL);
        apply("SELECT 1");
        write(100, id -> row(id, 0, "x" + id));

        apply("SELECT rpad(body, 90000, body), count(*) FROM t GROUP BY 1");

        assertThat(engine.read(live.catalog().relations().get("v").flows().getFirst()))
                .hasSize(100);
    }

    @Test
    void aFailureShowsOnlyTheStartOfALongValue() {
        apply("SELECT sum(body::NUMERIC) FROM t");

        List<RowFailure> failures = engine.write(live.dataflow(), List.of(row(1, 0, "😀".repeat(50_000))))
                .failures();

        assertThat(failures)
                .singleElement()
                .satisfies(failure -> assertThat(List.of(failure.message(), failure.row()))
                        .allSatisfy(
                                text -> assertThat(text).hasSizeLessThan(500).endsWith("😀...")));
    }

    @ParameterizedTest
    @ValueSource(strings = {"ORDER BY id", "PARTITION BY n ORDER BY id"})
    void aRehearsalEndsByItselfLongBeforeItHasTakenTheHeap(String window) {
        apply("SELECT 1");
        var sources =
                sources("SELECT id, count(*) OVER (%s) FROM (SELECT id, n FROM t, generate_series(1, 9000000)) units"
                        .formatted(window));
        Plan plan = plan(sources);
        var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long before = threads.getTotalThreadAllocatedBytes();

        assertThat(new Rehearser(live, plan, new Planner().read(sources)).rehearse(Duration.ofHours(1)))
                .isInstanceOf(RehearsalOutcome.Passed.class);
        assertThat(threads.getTotalThreadAllocatedBytes() - before).isLessThan(200 << 20);
    }

    @Test
    void anEstimateIsStoppedBeforeItsSampleTakesTheHeap() {
        var sample = new Sample(IntStream.range(0, 100_000)
                .mapToObj(n -> new Sample.Row(new Object[] {4_000_000L}, 1, n))
                .toList());
        Expression bar =
                Calls.of(Function.REPEAT, new Expression.Constant("*", Type.TEXT), new Expression.Column(0, Type.INT));

        assertThatThrownBy(() -> SampleLimit.call(() -> sample.select(List.of(bar))))
                .hasMessageContaining("cannot be estimated");
    }

    private AbstractThrowableAssert<?, ?> assertStopped(Runnable work) {
        return assertThatThrownBy(work::run)
                .rootCause()
                .isInstanceOfSatisfying(
                        StoreFailure.class,
                        failure -> assertThat(failure.stores()).isNotEmpty());
    }

    private long rowsReadBy(Runnable work) {
        long before = engine.rowsRead();
        work.run();
        return engine.rowsRead() - before;
    }

    private static long allocatedBy(Runnable work) {
        long before = METER.allocatedBytes();
        work.run();
        return METER.allocatedBytes() - before;
    }

    private static List<SourceFile> sources(String view) {
        return List.of(new SourceFile("v.sql", TABLES + "CREATE MATERIALIZED VIEW v AS " + view));
    }

    private Plan plan(List<SourceFile> sources) {
        return new Planner().plan(live, sources, new PlanOptions(false, false, true, Optional.empty()), freeNumber);
    }

    private void apply(String view) {
        apply(view, 10_000);
    }

    private void apply(String view, long rowsOfAPiece) {
        Plan plan = plan(sources(view));
        freeNumber = plan.nextFreeNumber();
        engine.fill(plan.transition(), rowsOfAPiece);
        live = plan.next();
        engine.write(live.dataflow(), List.of());
    }

    private RowChange row(long id, long n, String body) {
        return EngineRig.upsert(live.catalog().tables().get("t"), id, n, body);
    }

    private void write(int rows, IntFunction<RowChange> row) {
        engine.write(live.dataflow(), IntStream.range(0, rows).mapToObj(row).toList());
    }

    private List<String> read() {
        return live.catalog().relations().get("v").flows().stream()
                .flatMap(flow -> engine.read(flow).stream())
                .map(Arrays::toString)
                .toList();
    }
}
