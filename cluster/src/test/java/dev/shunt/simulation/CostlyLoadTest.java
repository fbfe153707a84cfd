package dev.shunt.simulation;

import static dev.shunt.testing.BrokenPromise.promised;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.algebra.SourceFile;
import dev.shunt.change.Blocker;
import dev.shunt.change.Budget;
import dev.shunt.change.MigrationReport;
import dev.shunt.change.Phase;
import dev.shunt.change.PlanOptions;
import dev.shunt.coordinator.term.Limits;
import dev.shunt.database.CommitPoint;
import dev.shunt.database.Database.Outcome;
import dev.shunt.database.SetAside;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.gateway.EventDrivenGateway;
import dev.shunt.ledger.Entry;
import dev.shunt.ledger.Ledger;
import dev.shunt.ledger.Step;
import dev.shunt.protocol.KeyBounds;
import dev.shunt.protocol.Portion;
import dev.shunt.protocol.ToCoordinator;
import dev.shunt.protocol.ToCoordinator.FindFrontier;
import dev.shunt.protocol.ToCoordinator.Frontier;
import dev.shunt.protocol.ToWorker;
import dev.shunt.simulation.client.Client;
import dev.shunt.simulation.disk.SimulatedReplicas;
import dev.shunt.simulation.model.Definition;
import dev.shunt.simulation.model.Feature;
import dev.shunt.simulation.model.Put;
import dev.shunt.simulation.world.NodeProcess;
import dev.shunt.simulation.world.Observer;
import dev.shunt.simulation.world.World;
import dev.shunt.testing.BrokenPromise;
import dev.shunt.testing.EngineRig;
import dev.shunt.topology.NodeId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Loads that take a minute of virtual time, at a hundredth of the real limits. */
class CostlyLoadTest {
    private static final int ALWAYS_LARGE_ROWS = 3_000;
    private static final Duration ROW_COST = ofMillis(50);
    private static final Duration PATIENCE = ofMinutes(10);
    private static final Definition GRAPH = Definition.PLAIN.toggle(Feature.NOTES);
    private static final int FIRST_KEY = 1_000;

    private final World world = new World(1);
    private final SimulatedCluster cluster = new SimulatedCluster(
            world,
            Setup.steady()
                    .withSlowestTask(ofMillis(2))
                    .with(new SimulatedReplicas.Hardware(ofMillis(5), ofMillis(300), 100_000))
                    .with(new Limits(1_000_000, 1_000, 1_000, Integer.MAX_VALUE, ALWAYS_LARGE_ROWS)));
    private final Client.Reading basis;

    CostlyLoadTest() {
        await(cluster.operator.setUp(GRAPH, cluster.rows));
        cluster.traffic.stop();
        world.runFor(ofSeconds(10));
        basis = await(client().read(true, Duration.ZERO, _ -> false));
    }

    /** K9 and A7. Either is one slice, so it has to be divided. */
    @ParameterizedTest
    @ValueSource(ints = {ALWAYS_LARGE_ROWS - 100, ALWAYS_LARGE_ROWS + 100})
    void anotherTableStaysFreshWhateverTheRowsOfALoadCost(int rows) {
        assertThat(longestWriteUntilSeen(costlyLoad(rows))).isLessThan(Rehearsal.FRESHNESS);
    }

    @Test
    void andThoughOtherWorkTakesMostOfTheProcessorsMeanwhile() {
        Duration each = ROW_COST.multipliedBy(3);
        chargeForRows(each);
        CommitPoint load = pointOf(client().load(basis, orders(FIRST_KEY, ALWAYS_LARGE_ROWS / 10)));
        world.runFor(ofSeconds(6));

        chargeForRows(each.multipliedBy(6));

        assertThat(longestWriteUntilSeen(load)).isLessThan(Rehearsal.FRESHNESS);
    }

    /** A6. */
    @Test
    void cheapLoadsOfOneTableSayNothingOfAnother() {
        List<Put> cheap = IntStream.range(FIRST_KEY, FIRST_KEY + 1_500)
                .mapToObj(id -> put("customers", id, 1))
                .toList();
        awaitReadable(pointOf(client().load(basis, cheap)));
        awaitReadable(pointOf(client().load(basis, cheap)));

        assertThat(longestWriteUntilSeen(costlyLoad(1_500))).isLessThan(Rehearsal.FRESHNESS);
    }

    @Test
    void aLoadOfRowsThatHaveBeenCheapIsTakenWhole() {
        CommitPoint first = pointOf(client().load(basis, orders(FIRST_KEY, 1_000)));
        assertThat(ledger().loads().isUnpublishedLargeLoad(first)).isTrue();
        awaitReadable(first);
        assertThat(ledger().loads().isUnpublishedLargeLoad(first)).isFalse();

        pointOf(client().load(basis, orders(FIRST_KEY, 300)));

        assertThat(ledger().loads().hasUnpublishedLargeLoad()).isFalse();
    }

    @Test
    void smallLoadsOfCostlyRowsDoNotFillTheBacklogTogether() {
        chargeForRows();
        List<CompletableFuture<Outcome>> loads = IntStream.range(0, 8)
                .mapToObj(each -> client().load(basis, orders(FIRST_KEY + 200 * each, 200)))
                .toList();

        Duration longest = Duration.ZERO;
        while (!loads.stream().allMatch(CompletableFuture::isDone)
                || ledger().loads().unpublishedFiledRows() > 0) {
            longest = Collections.max(List.of(longest, writeUntilSeen()));
        }

        assertThat(longest).isLessThan(Rehearsal.FRESHNESS);
    }

    /** The edit feeds the loaded table to a new accumulator of {@code bands}, and {@code beside} needs a twin that reads those groups. */
    @ParameterizedTest
    @CsvSource({"false,false", "true,false", "false,true"})
    void liveViewsStayFreshThoughAnEditMakesThemReadTheTableOfALoad(boolean hold, boolean crash) {
        String beside =
                "CREATE VIEW beside AS SELECT band, sum(n) AS n FROM bands JOIN notes ON topic = band GROUP BY band;";
        String bands = "CREATE VIEW bands AS SELECT amount / 10 AS band, count(*) AS n%s FROM orders o %s GROUP BY 1;";
        List<SourceFile> base = List.of(new SourceFile("more.sql", bands.formatted("", "") + beside));
        List<SourceFile> edited = List.of(new SourceFile(
                "more.sql",
                bands.formatted(", sum(topic) AS topics", "LEFT JOIN notes ON notes.id = o.customer") + beside));
        var options = new PlanOptions(false, false, true, Optional.empty());
        await(cluster.operator.follow(await(cluster.operator.offerEdit(List.of(), base, options))
                .migration()
                .orElseThrow()));
        loadOfNotes();
        world.runFor(ofSeconds(3));

        MigrationReport begun = await(cluster.operator.offerEdit(base, edited, options.holding(hold)))
                .migration()
                .orElseThrow();
        if (crash) {
            for (NodeId node : cluster.nodes()) {
                cluster.crash(node);
                cluster.revive(node);
            }
        }
        CommitPoint write = pointOf(client().write(basis, orders(FIRST_KEY, 1)));
        world.runUntil("its epoch", PATIENCE, () -> ledger().latest().point().covers(write));

        assertThat(ledger().interim()
                        .orElseThrow()
                        .unreadableIn(cluster.state().journal().live().catalog()))
                .isEmpty();
        assertThat(await(cluster.operator.follow(begun)).phase()).isEqualTo(hold ? Phase.HELD : Phase.DONE);
    }

    /** Neither has rows to scan, but each adds state below the load, which has no twin. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT topic, count(*) AS n FROM orders JOIN fresh ON fresh.id = amount GROUP BY 1",
                "SELECT topic, count(amount) AS n FROM fresh LEFT JOIN orders ON orders.id = topic GROUP BY 1"
            })
    void aViewStaysFreshThoughAnEditJoinsItToANewTableDuringALoad(String query) {
        List<SourceFile> base = List.of(new SourceFile(
                "more.sql", "CREATE VIEW j AS SELECT amount AS topic, count(*) AS n FROM orders GROUP BY 1;"));
        List<SourceFile> edited = List.of(new SourceFile(
                "more.sql",
                "CREATE TABLE fresh (id INT PRIMARY KEY, topic INT); CREATE VIEW j AS %s;".formatted(query)));
        var options = new PlanOptions(false, false, true, Optional.empty());
        await(cluster.operator.follow(await(cluster.operator.offerEdit(List.of(), base, options))
                .migration()
                .orElseThrow()));
        CommitPoint first = costlyLoad(ALWAYS_LARGE_ROWS + 100);
        var _ = client().load(basis, orders(FIRST_KEY, ALWAYS_LARGE_ROWS + 100));
        world.runFor(ofSeconds(3));

        MigrationReport begun = await(cluster.operator.offerEdit(base, edited, options))
                .migration()
                .orElseThrow();
        assertThat(cluster.state().journal().filling()).isEmpty();
        // As if it had been on its way to the log when the load began.
        cluster.log.replay(new Entry(cluster.log.term(), new Step.Swap(begun.id(), 0)));
        world.runFor(ofSeconds(5));

        assertThat(ledger().interim()
                        .orElseThrow()
                        .unreadableIn(cluster.state().journal().live().catalog()))
                .isEmpty();
        assertThat(cluster.state().journal().swapping()).isEmpty();
        awaitReadable(first);
        assertThat(awaitInTime(cluster.operator.follow(begun)).phase())
                .as("its phase before the next load")
                .isEqualTo(Phase.DONE);
    }

    /** K10 and A5. */
    @Test
    void aRebuildWaitsForALoadAndTheWritersDoNot() {
        CommitPoint load = costlyLoad(ALWAYS_LARGE_ROWS + 100);
        world.runFor(ofSeconds(3));

        MigrationReport queued = regroup(new PlanOptions(false, true, true, Optional.empty()));

        assertThat(queued.phase()).isEqualTo(Phase.QUEUED);
        assertThat(queued.waitingFor())
                .singleElement()
                .satisfies(blocker -> assertThat(blocker.inWords()).startsWith("a large transaction"));
        assertThat(longestWriteUntilSeen(load)).isLessThan(Rehearsal.FRESHNESS);
        assertThat(await(cluster.operator.follow(queued)).phase()).isEqualTo(Phase.DONE);
    }

    /** A4, and (c) of K8. */
    @Test
    void aWindowBeginsOnlyAfterALoad() {
        long window = ofSeconds(30).toMillis();
        var budget = new Budget(Optional.of(window), Optional.empty(), Optional.empty(), Optional.empty());
        costlyLoad(ALWAYS_LARGE_ROWS + 100);
        world.runFor(ofSeconds(3));

        MigrationReport queued = regroup(new PlanOptions(false, false, true, Optional.of(budget)));
        MigrationReport done = await(cluster.operator.follow(queued));

        assertThat(done.phase()).isEqualTo(Phase.DONE);
        assertThat(done.elapsedMillis()).isLessThan(window);
    }

    @Test
    void aLoadThatComesLaterDoesNotMakeAChangePassItsWindow() {
        long window = ofSeconds(30).toMillis();
        var budget = new Budget(Optional.of(window), Optional.empty(), Optional.empty(), Optional.empty());
        cluster.network.chargeFor(request -> request instanceof ToWorker.RunEpoch ? ofSeconds(1) : Duration.ZERO);
        MigrationReport begun = regroup(new PlanOptions(false, false, true, Optional.of(budget)));

        pointOf(client().load(basis, orders(FIRST_KEY, ALWAYS_LARGE_ROWS + 100)));
        chargeForRows();

        assertThat(await(cluster.operator.follow(begun)).elapsedMillis()).isLessThan(window);
    }

    @Test
    void aLoadOfMinutesDoesNotMakeAChangePassALongWindow() {
        Duration window = ofSeconds(70);
        slowEpochs();
        MigrationReport begun = regroup(within(window));

        pointOf(client().load(basis, orders(FIRST_KEY, 2 * ALWAYS_LARGE_ROWS)));
        chargeForRows();

        assertThat(await(cluster.operator.follow(begun)).elapsedMillis()).isLessThan(window.toMillis());
    }

    /** It is expected to take 40 s, which the window holds three times, and takes five minutes. */
    @Test
    @ExpectedToFail(
            value = "A later load that takes far longer than expected takes a change past its window",
            withExceptions = BrokenPromise.class)
    void norDoesOneThatTakesFarLongerThanExpected() {
        Duration window = ofSeconds(150);
        slowEpochs();
        MigrationReport begun = regroup(within(window));

        pointOf(client().load(basis, orders(FIRST_KEY, 2 * ALWAYS_LARGE_ROWS)));
        chargeForRows();

        MigrationReport ended = await(cluster.operator.follow(begun));
        promised(() -> assertThat(ended.elapsedMillis()).isLessThan(window.toMillis()));
    }

    @Test
    void itWaitsForOverAMinuteIfTheChangeTakesThatLong() {
        slowEpochs();
        MigrationReport begun = regroup(within(ofSeconds(110)));
        cluster.network.chargeFor(request -> request instanceof ToWorker.RunEpoch ? ofSeconds(35) : Duration.ZERO);
        CompletableFuture<Outcome> load = client().load(basis, orders(FIRST_KEY, 2 * ALWAYS_LARGE_ROWS));
        world.runFor(ofSeconds(68));

        assertThat(cluster.state().journal().running(begun.id())).isPresent();
        assertThat(load).isNotDone();
        cluster.network.chargeFor(_ -> Duration.ZERO);
        pointOf(load);
    }

    @Test
    void aStatementDoesNotReserveItsPlaceWhileAWindowCloses() {
        slowEpochs();
        MigrationReport begun = regroup(within(ofSeconds(30)));
        Store.Table orders = basis.catalog().tables().get("orders").store();
        byte[] key = EngineRig.delete(orders, 1L).key();
        List<KeyBounds> bounds = List.of(new KeyBounds(orders.id(), key, key));

        assertThat(await(client().gateway().reserve(bounds))).isFalse();
        await(cluster.operator.follow(begun));
        assertThat(await(client().gateway().reserve(bounds))).isTrue();
    }

    @Test
    void oneOfMinutesWaitsForALongWindowToo() {
        slowEpochs();
        MigrationReport begun = regroup(within(ofSeconds(110)));
        Store.Table orders = basis.catalog().tables().get("orders").store();
        List<KeyBounds> bounds = List.of(KeyBounds.ofWholeTable(orders.id()));
        Optional<Long> rows = Optional.of(10L * ALWAYS_LARGE_ROWS);

        assertThat(await(client().gateway().reserve(bounds, rows))).isFalse();
        await(cluster.operator.follow(begun));
        assertThat(await(client().gateway().reserve(bounds, rows))).isTrue();
    }

    /** The statement would fail if it could not read its rows at the point before its place. */
    @Test
    void aHoldLeavesAStatementThatHasReservedItsPlaceTheEpochBefore() {
        Store.Table notes = basis.catalog().tables().get("notes").store();
        byte[] key = EngineRig.delete(notes, 1L).key();
        assertThat(await(client().gateway().reserve(List.of(new KeyBounds(notes.id(), key, key)))))
                .isTrue();
        MigrationReport begun = regroup(new PlanOptions(false, false, true, Optional.empty()).holding(true));
        world.runUntil(
                "the build", PATIENCE, () -> !cluster.state().journal().held().isEmpty());
        world.runFor(ofMillis(500));

        assertThat(awaitAtOnce(client().gateway().pin(FindFrontier.latest(CommitPoint.START, true)))
                        .frontier()
                        .beforeLoad())
                .isPresent();
        assertThat(await(cluster.operator.follow(begun)).phase()).isEqualTo(Phase.HELD);
    }

    @Test
    void aLoadOfOtherTablesDoesNotWaitForAWindowNorMakeItPass() {
        slowEpochs();
        MigrationReport begun = regroup(within(ofSeconds(30)));

        loadOfNotes();

        assertThat(cluster.state().journal().running(begun.id())).isPresent();
        assertEndsDuringTheLoad(cluster.operator.follow(begun), Phase.DONE);
    }

    /** With a crash, it swaps in a generation that has published nothing but epochs in mid-load. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void migrationsOfOtherTablesBeginAndEndDuringALoad(boolean crash) {
        loadOfNotes();
        var share = new Budget(Optional.empty(), Optional.empty(), Optional.empty(), Optional.of(0.5));
        MigrationReport begun = regroup(new PlanOptions(false, false, true, Optional.of(share)));
        if (crash) {
            for (NodeId node : cluster.nodes()) {
                cluster.crash(node);
                cluster.revive(node);
            }
        }

        assertEndsDuringTheLoad(cluster.operator.follow(begun), Phase.DONE);
        assertEndsDuringTheLoad(cluster.operator.migrate(GRAPH).thenApply(Optional::orElseThrow), Phase.DONE);
        assertThat(world.counts()).containsKey("read: of twins");
    }

    @ParameterizedTest
    @EnumSource(names = {"OTHER_KEY", "DOUBLED_COUNT"})
    void aHoldOfOtherTablesIsServedAndPromotedDuringALoad(Feature feature) {
        loadOfNotes();
        PlanOptions hold = new PlanOptions(false, false, true, Optional.empty()).holding(true);
        MigrationReport begun =
                await(cluster.operator.begin(GRAPH.toggle(feature), hold)).orElseThrow();

        assertEndsDuringTheLoad(cluster.operator.follow(begun), Phase.HELD);
        assertThat(world.counts()).containsKey("read: of a held version's twins");
        assertEndsDuringTheLoad(cluster.operator.promote(begun.id()), Phase.DONE);
    }

    @Test
    void theViewsOfACancelledRebuildReturnDuringALoadOfOtherTables() {
        slowEpochs();
        MigrationReport begun = regroup(new PlanOptions(false, true, true, Optional.empty()));
        world.runUntil("the stop", PATIENCE, () -> ledger().latest().freeze().isPresent());
        loadOfNotes();

        assertEndsDuringTheLoad(cluster.operator.cancel(begun.id()), Phase.ROLLED_BACK);
        assertThat(ledger().latest().freeze()).isEmpty();
        assertThat(await(cluster.operator.status()).catchingUp()).isEmpty();
    }

    /** The audits check the last read, which has the whole load. */
    @ParameterizedTest
    @CsvSource({"DONE,false", "DONE,true", "ROLLED_BACK,false", "ROLLED_BACK,true"})
    void aRebuildEndsDuringALoadOfATableWhoseRetainedStateItFrees(Phase end, boolean crash) {
        List<StoreId> retained = retainAViewOfNotes();
        slowEpochs();
        MigrationReport begun = regroup(new PlanOptions(false, true, true, Optional.empty()));
        world.runUntil("the stop", PATIENCE, () -> ledger().latest().freeze().isPresent());
        assertThat(cluster.state().journal().dataflow().storesById().keySet()).doesNotContainAnyElementsOf(retained);
        CommitPoint load = loadOfNotes();
        assertThat(cluster.state().journal().filling()).hasSize(1);

        CompletableFuture<MigrationReport> ended =
                end == Phase.DONE ? cluster.operator.follow(begun) : cluster.operator.cancel(begun.id());
        if (crash) {
            world.runFor(ofMillis(100));
            for (NodeId node : cluster.nodes()) {
                cluster.crash(node);
                cluster.revive(node);
            }
        }

        assertEndsDuringTheLoad(ended, end);
        assertThat(await(cluster.operator.status()).catchingUp()).isEmpty();
        if (crash) {
            for (NodeId node : cluster.nodes()) {
                cluster.crash(node);
                cluster.revive(node);
            }
        }
        awaitReadable(load);
        assertThat(await(client().read(true, Duration.ZERO, _ -> true)).rows()).containsKeys("topics", "by_customer");
    }

    @Test
    void aChangeThatFailsOnAnOldRowIsRolledBackDuringALoadOfOtherTables() {
        loadOfNotes();

        assertEndsDuringTheLoad(
                cluster.operator.migrate(GRAPH.toggle(Feature.FAILING)).thenApply(Optional::orElseThrow),
                Phase.ROLLED_BACK);
    }

    @Test
    void aHoldThatBuildsNothingWaitsForALoadBeforeItBeginsAndSoKeepsItsBound() {
        costlyLoad(ALWAYS_LARGE_ROWS + 100);
        world.runFor(ofSeconds(3));
        PlanOptions hold = new PlanOptions(false, false, true, Optional.empty()).holding(true);

        MigrationReport first = await(cluster.operator.begin(GRAPH.toggle(Feature.DOUBLED_COUNT), hold))
                .orElseThrow();
        MigrationReport held = await(cluster.operator.follow(first));

        assertThat(held.late()).as("late, after %d ms", held.elapsedMillis()).isFalse();
        assertThat(first.waitingFor()).containsExactly(Blocker.LARGE_LOAD);
        assertThat(awaitInTime(cluster.operator.promote(held.id())).phase()).isEqualTo(Phase.DONE);
    }

    /** Otherwise it would be judged between the two, saved too late for twins, and so wait for the second too. */
    @Test
    void aBuildThatHasWaitedForALoadEndsBeforeTheNext() {
        CommitPoint first = costlyLoad(ALWAYS_LARGE_ROWS + 100);
        MigrationReport begun = regroup(new PlanOptions(false, false, true, Optional.empty()));
        CompletableFuture<Outcome> next = client().load(basis, orders(FIRST_KEY, ALWAYS_LARGE_ROWS + 100));
        awaitReadable(first);

        assertThat(awaitInTime(cluster.operator.follow(begun)).phase()).isEqualTo(Phase.DONE);
        awaitInTime(next);
    }

    @Test
    void aSecondLoadDoesNotTakeTheTurnOfAMigrationThatWaitedForTheFirst() {
        costlyLoad(ALWAYS_LARGE_ROWS + 100);
        MigrationReport queued = regroup(new PlanOptions(false, true, true, Optional.empty()));

        pointOf(client().load(basis, orders(FIRST_KEY, ALWAYS_LARGE_ROWS + 100)));

        assertThat(cluster.state().journal().queue().find(queued.id())).isEmpty();
    }

    /** K11 and A8. */
    @Test
    void aWriteToTheTableOfALoadShowsWithinTenSeconds() {
        costlyLoad(ALWAYS_LARGE_ROWS + 100);
        world.runFor(ofSeconds(3));

        pointOf(client().write(basis, List.of(put("orders", FIRST_KEY - 1, 1, 50, 1))));
        world.runFor(Rehearsal.FRESHNESS);

        Client.Reading reading = awaitAtOnce(client().readLatest(false, Duration.ZERO, "orders"::equals));
        assertThat(reading.rows().getOrDefault("orders", List.of())).contains(List.of(FIRST_KEY - 1, 1, 50));
    }

    /** A9. */
    @Test
    void theTableOfALoadCanBeReadAfterAFailover() {
        costlyLoad(2 * ALWAYS_LARGE_ROWS);
        world.runFor(ofSeconds(3));

        cluster.crash(new NodeId(1));
        world.runFor(Rehearsal.FRESHNESS.multipliedBy(2));

        EventDrivenGateway.Pinned pinned =
                awaitAtOnce(client().gateway().pin(FindFrontier.latest(CommitPoint.START, false)));
        Frontier frontier = pinned.frontier();
        assertThat(frontier.interim().filter(_ -> frontier.beforeLoad().isEmpty()).stream()
                        .flatMap(interim -> interim.unreadableIn(pinned.catalog()).stream()))
                .isEmpty();
    }

    /** The replay first publishes the point before the load, which no read may use, as it lacks the write after that. */
    @Test
    void aClusterThatRestartsInALoadIsNotHealthyBeforeItAnswersReads() {
        chargeForRows();
        await(client().write(basis, orders(FIRST_KEY / 2, 100)));
        costlyLoad(2 * ALWAYS_LARGE_ROWS);
        await(client().write(basis, List.of(put("customers", 1, 1))));
        cluster.nodes().forEach(cluster::crash);
        cluster.nodes().forEach(cluster::revive);
        cluster.network.chargeFor(request -> request instanceof ToWorker.RunEpoch epoch
                        && epoch.writes().stream().anyMatch(portion -> portion.filedRows() > 0)
                ? ofSeconds(8)
                : Duration.ZERO);

        for (int tries = 0; !await(cluster.operator.status()).healthy(); tries++) {
            assertThat(tries).as("tenths of a second without health").isLessThan(600);
            world.runFor(ofMillis(100));
        }

        awaitAtOnce(client().gateway().pin(FindFrontier.latest(CommitPoint.START, false)));
    }

    /** One long load stands for many, as leaders move between two only if a checkpoint happens to fall there. */
    @Test
    void aRestartedNodeLeadsAgainThoughLargeLoadsGoOn() {
        var node = new NodeId(2);
        cluster.crash(node);
        world.runUntil("a generation without it", PATIENCE, () -> !leads(node));
        world.runFor(ofSeconds(5));
        costlyLoad(3 * ALWAYS_LARGE_ROWS);

        cluster.revive(node);
        world.runFor(ofMinutes(2));

        assertThat(leads(node) && await(cluster.operator.status()).healthy())
                .as("it leads a shard, and the cluster is healthy")
                .isTrue();
    }

    /** The load has the even keys. The audits check every read, and that no write goes before one that it overwrites. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void writesBetweenTheKeysOfALoadAreTakenAndShownInTimeThroughCrashes(int firstVictim) {
        CommitPoint load = costlyLoadOfEvenKeys(ALWAYS_LARGE_ROWS + 100);
        int crashes = 0;
        for (int step = 0; !cluster.state().published().point().covers(load); step++) {
            if (step % 6 == 3 && crashes < 3) {
                var victim = new NodeId((firstVictim + crashes++) % 3);
                cluster.crash(victim);
                world.runFor(ofSeconds(3));
                cluster.revive(victim);
                world.runFor(ofSeconds(5));
            }
            int key = FIRST_KEY + 1 + 2 * world.between(0, 20) * 150;
            Put order = step % 4 == 3 ? put("orders", key) : put("orders", key, step % 8, 1 + step % 99, 1);
            CommitPoint point = ((Outcome.Committed) world.await(
                            "a write",
                            Rehearsal.FRESHNESS,
                            client().write(basis, List.of(order, put("customers", step % 8, 1 + step % 3)))))
                    .point();
            world.runUntil(
                    "its epoch",
                    Rehearsal.FRESHNESS,
                    () -> ledger().latest().point().covers(point));
            await(client().readLatest(false, Duration.ZERO, _ -> true).exceptionally(_ -> null));
        }
        await(client().read(true, Duration.ZERO, _ -> true));

        assertThat(crashes).isEqualTo(3);
        assertThat(world.counts()).containsKeys("read: of twins", "write: between the keys of a large load");
    }

    @Test
    void aSmallLoadBetweenTheKeysOfALargeOneShowsInTime() {
        costlyLoadOfEvenKeys(ALWAYS_LARGE_ROWS + 100);
        world.runFor(ofSeconds(3));

        world.await("the small load", Rehearsal.FRESHNESS, client().load(basis, orders(FIRST_KEY + 1, 1)));
        world.runFor(Rehearsal.FRESHNESS);

        Client.Reading reading = awaitAtOnce(client().readLatest(false, Duration.ZERO, _ -> true));
        assertThat(reading.ofTwins()).isTrue();
        assertThat(reading.rows().get("orders")).anyMatch(row -> row.getFirst() == FIRST_KEY + 1);
    }

    /** Its first rows are in a checkpoint by then, and the coordinator that committed it is gone. */
    @Test
    void aWriteOfAKeyOfTheLoadWinsAfterARestartOfAll() {
        CommitPoint load = costlyLoad(ALWAYS_LARGE_ROWS + 100);
        world.runUntil(
                "a checkpoint",
                PATIENCE,
                () -> cluster.state().checkpoint().point().position() > load.position() + 10);
        for (NodeId node : cluster.nodes()) {
            cluster.crash(node);
            cluster.revive(node);
        }

        CompletableFuture<Outcome> write = client().write(basis, List.of(put("orders", FIRST_KEY, 1, 77, 1)));
        world.runFor(Rehearsal.FRESHNESS);
        assertThat(await(client().readLatest(false, Duration.ZERO, _ -> true)).ofTwins())
                .isTrue();
        await(write);

        assertThat(await(client().read(true, Duration.ZERO, _ -> true)).rows().get("orders"))
                .contains(List.of(FIRST_KEY, 1, 77));
    }

    /** If it counted a row as the load leaves it, its connection could then read that row as it was before. */
    @Test
    void aDeleteLooksInTheTwinAndLearnsWhichKeysAreLocked() {
        costlyReloadOfEvenKeys(ALWAYS_LARGE_ROWS + 100);
        world.runFor(ofSeconds(3));
        Store.Table orders = basis.catalog().tables().get("orders").store();
        LongFunction<ToCoordinator.Pending> lookUp = id -> awaitInTime(client().gateway()
                .pending(orders.id(), EngineRig.delete(orders, id).key()));

        ToCoordinator.Pending own = lookUp.apply(FIRST_KEY + 2);
        world.runFor(ofSeconds(1));

        assertThat(own.tables()).singleElement().matches(StoreId::isTwin);
        assertThat(own.writes()).allMatch(portion -> portion.files().isEmpty());
        assertThat(lookUp.apply(FIRST_KEY + 2).locked()).hasSize(1);
        assertThat(lookUp.apply(FIRST_KEY + 1).locked()).isEmpty();
    }

    /** Otherwise clients that load the same rows again and again would keep it waiting for ever. */
    @Test
    void aDeleteThatWaitedForARowOfALoadGoesBeforeTheNextLoad() {
        CommitPoint first = costlyReloadOfEvenKeys(ALWAYS_LARGE_ROWS + 100);
        CompletableFuture<Outcome> next = client().load(basis, orders(FIRST_KEY, ALWAYS_LARGE_ROWS + 100));
        Store.Table orders = basis.catalog().tables().get("orders").store();
        byte[] key = EngineRig.delete(orders, (long) FIRST_KEY).key();

        while (await(client().gateway().pending(orders.id(), key)).locked().length > 0) {
            assertThat(next).as("the next load").isNotDone();
            world.runFor(ofMillis(50));
        }
        awaitInTime(client().write(basis, List.of(put("orders", FIRST_KEY))));

        awaitReadable(first);
        awaitInTime(next);
    }

    /** Two are sent to the log when one has ended, and the ledger refuses the second. That must not cost it its place. */
    @Test
    void largeLoadsBeginInTheOrderInWhichTheyCame() {
        costlyLoad(ALWAYS_LARGE_ROWS + 100);
        var waiting = new ArrayList<CompletableFuture<Outcome>>();
        for (int i = 0; i < 4; i++) {
            waiting.add(client().load(basis, orders(FIRST_KEY, ALWAYS_LARGE_ROWS + 100)));
            world.runFor(ofSeconds(1));
        }
        cluster.network.chargeFor(_ -> Duration.ZERO);

        assertThat(waiting.stream().map(this::pointOf).toList()).isSorted();
    }

    @Test
    void aStatementThatAsksForItsPlaceGoesBeforeTheLoadsThatCameLater() {
        costlyLoad(ALWAYS_LARGE_ROWS + 100);
        Store.Table notes = basis.catalog().tables().get("notes").store();
        byte[] key = EngineRig.delete(notes, 1L).key();
        CompletableFuture<Boolean> place = client().gateway().awaitPlace(List.of(new KeyBounds(notes.id(), key, key)));
        world.runFor(ofSeconds(1));
        CompletableFuture<Outcome> later = client().load(basis, orders(FIRST_KEY, ALWAYS_LARGE_ROWS + 100));
        world.runFor(ofSeconds(1));
        cluster.network.chargeFor(_ -> Duration.ZERO);

        await(place);

        assertThat(later).isNotDone();
        pointOf(later);
    }

    /** Its deletion waits, as both loads delete the row too. */
    @Test
    void aWriterThatWaitedForALoadHasTimeToRunAgainBeforeTheNext() {
        CommitPoint first = costlyReloadOfEvenKeys(ALWAYS_LARGE_ROWS + 100);
        CompletableFuture<Outcome> next = client().reload(basis, orders(FIRST_KEY, ALWAYS_LARGE_ROWS + 100));
        List<Put> row = List.of(put("orders", FIRST_KEY));
        await(client().write(basis, row));
        awaitReadable(first);

        awaitInTime(client().write(basis, row));
        awaitInTime(next);
    }

    /** The audit checks that each increment follows the last, so the second load must come after the update. */
    @Test
    void soHasAnUpdateThatWaitedAndThenMetAConflict() {
        Client.Reading before = await(client().read(true, Duration.ZERO, "counters"::equals));
        int count = before.rows().get("counters").stream()
                .filter(row -> row.getFirst() == 1)
                .mapToInt(List::getLast)
                .sum();
        IntFunction<CompletableFuture<Outcome>> loadWithCount = value -> {
            var rows = new ArrayList<>(orders(FIRST_KEY, ALWAYS_LARGE_ROWS + 100));
            rows.add(put("counters", 1, value));
            return client().load(basis, rows);
        };
        chargeForRows();
        CommitPoint first = pointOf(loadWithCount.apply(count + 1));
        CompletableFuture<Outcome> next = loadWithCount.apply(count + 3);

        CompletableFuture<Outcome> update = client().write(before, List.of(put("counters", 1, count + 1)));
        world.runFor(Rehearsal.FRESHNESS);
        assertThat(update).isNotDone();
        assertThat(await(update)).isEqualTo(new Outcome.Conflict());
        awaitReadable(first);
        Client.Reading after = awaitInTime(client().read(true, Duration.ZERO, "counters"::equals));
        assertThat(awaitInTime(client().write(after, List.of(put("counters", 1, count + 2)))))
                .isInstanceOf(Outcome.Committed.class);
        awaitInTime(next);
    }

    /** Nobody waits for the copy, as when its client has gone. Its first key is in the live table by then, and its last is not. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void aCopyOverwritesNoLaterWriteThoughANodeCrashes(int victim) {
        List<Put> rows = orders(FIRST_KEY, ALWAYS_LARGE_ROWS + 100);
        chargeForRows();
        CommitPoint copy = pointOf(client().copy(basis, rows, Integer.MAX_VALUE));
        world.runFor(ofSeconds(20));
        cluster.crash(new NodeId(victim));
        cluster.revive(new NodeId(victim));
        int last = rows.getLast().id();

        pointOf(client().write(
                        basis,
                        List.of(
                                put("orders", FIRST_KEY, 1, 77, 1),
                                put("orders", last, 1, 77, 1),
                                put("orders", FIRST_KEY + 1))));
        awaitReadable(copy);

        assertThat(await(client().read(true, Duration.ZERO, _ -> true)).rows().get("orders"))
                .contains(List.of(FIRST_KEY, 1, 77), List.of(last, 1, 77))
                .noneMatch(row -> row.getFirst() == FIRST_KEY + 1);
    }

    @Test
    void aWriteOfAKeyOfTheLoadIsTakenWithinTenSeconds() {
        costlyLoad(ALWAYS_LARGE_ROWS + 100);

        CompletableFuture<Outcome> write = client().write(basis, List.of(put("orders", FIRST_KEY, 1, 77, 1)));
        world.runFor(Rehearsal.FRESHNESS);

        assertThat(write).isDone();
    }

    /** The audits check every read, and that the last has each write over the load. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void itsRowsAreWrittenAndDeletedInTimeUntilItsEnd(boolean crashes) {
        CommitPoint load = costlyLoadOfEvenKeys(ALWAYS_LARGE_ROWS + 100);
        Store.Table orders = basis.catalog().tables().get("orders").store();
        for (int step = 0; !cluster.state().published().point().covers(load); step++) {
            if (crashes && step % 5 == 4 && step < 15) {
                cluster.nodes().forEach(cluster::crash);
                cluster.nodes().forEach(cluster::revive);
                world.runFor(Rehearsal.FRESHNESS);
            }
            int key = FIRST_KEY + world.between(0, 8) * 751;
            byte[] encoded = EngineRig.delete(orders, (long) key).key();
            Duration deadline = world.now().plus(Rehearsal.FRESHNESS);
            while (await(client().gateway().pending(orders.id(), encoded)).locked().length > 0) {
                assertThat(world.now()).as("the wait for a count").isLessThan(deadline);
                world.runFor(ofMillis(50));
            }
            awaitInTime(client().write(
                            basis,
                            List.of(step % 3 == 2 ? put("orders", key) : put("orders", key, 1, 1 + step % 99, 1))));
            await(client().readLatest(true, Duration.ZERO, _ -> true));
        }
        await(client().read(true, Duration.ZERO, _ -> true));

        assertThat(world.counts()).containsKeys("read: of twins", "write: over a row of a large load");
    }

    @Test
    void aWriteThatOverwhelmsATwinSetsItsOriginAsideAndTheRestStaysFresh() {
        cluster.audits.migrations().expectSetAside(SetAside.Cause.HEAVY_WRITE);
        costlyLoad(ALWAYS_LARGE_ROWS + 100);
        world.runFor(ofSeconds(3));
        Map<StoreId, StoreId> twins = ledger().interim().orElseThrow().twins();
        StoreId origin = basis.catalog()
                .relations()
                .get("by_customer")
                .stores()
                .findFirst()
                .orElseThrow();
        overwhelm(twins.get(origin));

        pointOf(client().write(basis, List.of(put("orders", FIRST_KEY - 1, 1, 50, 1))));

        assertThat(await(client().readLatest(true, Duration.ZERO, _ -> true)).ofTwins())
                .isTrue();
        assertThat(ledger().setAside().all())
                .singleElement()
                .matches(group -> group.stores().contains(origin));
    }

    /** That epoch has no twins. The shorter ones that are tried in its place need them again, without the rows that the origins have by then. */
    @Test
    void noReadSeesAPartOfALoadThoughTheEpochThatEndsItFails() {
        cluster.audits.migrations().expectSetAside(SetAside.Cause.HEAVY_WRITE);
        CommitPoint load = costlyLoad(ALWAYS_LARGE_ROWS / 10);
        StoreId store =
                basis.catalog().relations().get("spread").stores().findFirst().orElseThrow();
        var failed = new AtomicBoolean();
        world.watch(new Observer() {
            private boolean endsTheLoad;

            @Override
            public void handling(NodeProcess receiver, Object request, CompletableFuture<?> reply) {
                if (request instanceof ToWorker.RunEpoch epoch) {
                    endsTheLoad = epoch.loadKeptFromTwins().isEmpty()
                            && !ledger().loads().hasLargeLoad();
                }
            }

            @Override
            public boolean overwhelms(StoreId applying) {
                return endsTheLoad && applying.equals(store) && !failed.getAndSet(true);
            }
        });

        var reads = new ArrayList<CompletableFuture<?>>();
        while (!cluster.state().published().point().covers(load)) {
            var _ = client().write(basis, List.of(put("notes", 1, 1)));
            reads.add(client().readLatest(true, Duration.ZERO, _ -> true));
            world.runFor(ofMillis(100));
        }

        assertThat(failed).isTrue();
        assertThat(reads).anyMatch(read -> read.state() == Future.State.SUCCESS);
        await(client().read(true, Duration.ZERO, _ -> true));
    }

    @Test
    void aHeldVersionStaysFreshDuringALoadAndCanBePromoted() {
        MigrationReport held = await(
                cluster.operator.follow(regroup(new PlanOptions(false, false, true, Optional.empty()).holding(true))));
        costlyLoad(ALWAYS_LARGE_ROWS + 100);
        world.runFor(ofSeconds(3));
        pointOf(client().write(basis, List.of(put("orders", FIRST_KEY - 1, 1, 50, 1))));
        awaitInTime(client().readLatest(true, Duration.ZERO, _ -> true));

        assertThat(awaitInTime(cluster.operator.promote(held.id())).phase()).isEqualTo(Phase.DONE);

        pointOf(client().write(basis, List.of(put("orders", FIRST_KEY - 2, 1, 50, 1))));
        assertThat(awaitInTime(client().readLatest(true, Duration.ZERO, _ -> true))
                        .ofTwins())
                .isTrue();
        assertThat(world.counts()).containsKey("read: of a held version's twins");
    }

    @ParameterizedTest
    @ValueSource(ints = {200, 300, 400, 500, 600, 700, 800})
    void oneThatCatchesUpTooLateForItsTwinsIsPromotedOnlyAfterTheLoad(int millisBeforeTheLoad) {
        long hold = await(cluster.operator.follow(
                        regroup(new PlanOptions(false, false, true, Optional.empty()).holding(true))))
                .id();
        var isHeavy = new AtomicBoolean(true);
        Outpacing.begin(
                cluster, epoch -> isHeavy.get() && epoch.writes().stream().anyMatch(writes -> writes.rows() > 0));
        pointOf(client().write(basis, List.of(put("orders", FIRST_KEY - 1, 1, 50, 1))));
        BooleanSupplier isBehind =
                () -> cluster.state().journal().running(hold).orElseThrow().isHeldButBehind();
        world.runUntil("a hold that is behind", PATIENCE, isBehind);
        isHeavy.set(false);
        world.runFor(ofMillis(millisBeforeTheLoad));
        CommitPoint load = costlyLoad(ALWAYS_LARGE_ROWS + 100);
        world.runUntil("its catching up", PATIENCE, () -> !isBehind.getAsBoolean());
        boolean lacksTwins = ledger().loads()
                .lacksTwins(
                        cluster.state().journal().running(hold).orElseThrow().migration());

        CompletableFuture<MigrationReport> promoted = cluster.operator.promote(hold);
        world.runUntil(
                "the swap",
                PATIENCE,
                () -> cluster.state()
                        .journal()
                        .running(hold)
                        .filter(running -> !running.swapped())
                        .isEmpty());

        assertThat(!lacksTwins || cluster.state().published().point().covers(load))
                .isTrue();
        assertThat(await(promoted).phase()).isEqualTo(Phase.DONE);
    }

    @Test
    void aHeldViewThatFailsOnARowWrittenDuringALoadIsNotPromoted() {
        List<Put> mended = await(client().read(true, Duration.ZERO, "orders"::equals)).rows().get("orders").stream()
                .map(row -> put("orders", row.getFirst(), 1, 1, 1))
                .toList();
        awaitReadable(pointOf(client().write(basis, mended)));
        PlanOptions hold = new PlanOptions(false, false, true, Optional.empty()).holding(true);
        MigrationReport held =
                await(cluster.operator.follow(await(cluster.operator.begin(GRAPH.toggle(Feature.FAILING), hold))
                        .orElseThrow()));
        costlyLoad(ALWAYS_LARGE_ROWS + 100);
        CommitPoint zero = pointOf(client().write(basis, List.of(put("orders", FIRST_KEY - 1, 1, 0, 1))));
        world.runUntil("its epoch", PATIENCE, () -> ledger().latest().point().covers(zero));

        assertThat(awaitInTime(cluster.operator.askToPromote(held.id())).problem())
                .hasValueSatisfying(problem -> assertThat(problem.message()).contains("stays held"));
    }

    @Test
    void theRebuildOfAViewOfOtherTablesBeginsDuringALoad() {
        cluster.audits.migrations().expectSetAside(SetAside.Cause.HEAVY_WRITE);
        costlyLoad(2 * ALWAYS_LARGE_ROWS);
        world.runFor(ofSeconds(3));
        List<StoreId> belowLoad = ledger().interim().orElseThrow().unfinished();
        cluster.state().journal().live().dataflow().stores().stream()
                .filter(store -> store instanceof Store.Derived && !belowLoad.contains(store.id()))
                .forEach(store -> overwhelm(store.id()));

        pointOf(client().write(basis, List.of(put("notes", 1, 2))));
        world.runUntil(
                "the set-aside", PATIENCE, () -> !ledger().setAside().all().isEmpty());
        int round = ledger().setAside().rounds().getFirst().number();
        cluster.log.replay(new Entry(cluster.log.term(), new Step.GiveUpRound(round)));

        world.runUntil(
                "the rebuild",
                ofSeconds(30),
                () -> !cluster.state().journal().running().isEmpty());
    }

    @Test
    void aViewThatIsSetAsideReturnsDuringALoadOfOtherTables() {
        cluster.audits.migrations().expectSetAside(SetAside.Cause.HEAVY_WRITE);
        loadOfNotes();
        world.runFor(ofSeconds(3));
        overwhelm(basis.catalog().relations().get("spread").stores().findFirst().orElseThrow());

        pointOf(client().write(basis, List.of(put("orders", FIRST_KEY, 1, 50, 1))));
        world.runUntil(
                "the set-aside", PATIENCE, () -> !ledger().setAside().all().isEmpty());
        world.runUntil(
                "its end",
                ofSeconds(30),
                () -> ledger().setAside().all().isEmpty()
                        && cluster.state().journal().running().isEmpty());

        assertThat(awaitInTime(client().readLatest(true, Duration.ZERO, _ -> true)))
                .matches(reading -> reading.ofTwins() && reading.rows().containsKey("spread"));
    }

    /** The audits check the read, and that it has the version or the hold which was reported. */
    private void assertEndsDuringTheLoad(CompletableFuture<MigrationReport> migration, Phase phase) {
        assertThat(world.await("the migration", ofSeconds(30), migration).phase())
                .isEqualTo(phase);
        assertThat(awaitInTime(client().readLatest(true, Duration.ZERO, _ -> true))
                        .ofTwins())
                .isTrue();
    }

    /** Adds one and drops it. Returns its stores. */
    private List<StoreId> retainAViewOfNotes() {
        var options = new PlanOptions(false, false, true, Optional.empty(), PATIENCE.toMillis());
        await(cluster.operator
                .editInAView("lots", "SELECT id % 5 AS lot, count(*) AS n FROM notes GROUP BY id % 5", options)
                .thenCompose(cluster.operator::follow));
        List<StoreId> stores = cluster.state()
                .journal()
                .live()
                .catalog()
                .relations()
                .get("lots")
                .stores()
                .toList();
        await(cluster.operator.follow(
                await(cluster.operator.begin(GRAPH, options)).orElseThrow()));
        assertThat(cluster.state().journal().live().catalog().relations()).doesNotContainKey("lots");
        assertThat(cluster.state().journal().dataflow().storesById().keySet()).containsAll(stores);
        return stores;
    }

    private CommitPoint loadOfNotes() {
        List<Put> notes = IntStream.range(FIRST_KEY, FIRST_KEY + 2 * ALWAYS_LARGE_ROWS)
                .mapToObj(id -> put("notes", id, 1 + id % 3))
                .toList();
        CommitPoint load = pointOf(client().load(basis, notes));
        chargeForRows();
        return load;
    }

    private void slowEpochs() {
        cluster.network.chargeFor(request -> request instanceof ToWorker.RunEpoch ? ofSeconds(1) : Duration.ZERO);
    }

    private static PlanOptions within(Duration window) {
        var budget = new Budget(Optional.of(window.toMillis()), Optional.empty(), Optional.empty(), Optional.empty());
        return new PlanOptions(false, false, true, Optional.of(budget));
    }

    private void overwhelm(StoreId store) {
        world.watch(new Observer() {
            @Override
            public boolean overwhelms(StoreId applying) {
                return applying.equals(store);
            }
        });
    }

    private CommitPoint costlyLoadOfEvenKeys(int rows) {
        chargeForRows();
        return pointOf(client().load(basis, evenOrders(rows)));
    }

    private CommitPoint costlyReloadOfEvenKeys(int rows) {
        chargeForRows();
        return pointOf(client().reload(basis, evenOrders(rows)));
    }

    private List<Put> evenOrders(int rows) {
        return orders(FIRST_KEY, 2 * rows).stream()
                .filter(order -> order.id() % 2 == 0)
                .toList();
    }

    private <T> T awaitInTime(CompletableFuture<T> future) {
        return world.await("an answer", Rehearsal.FRESHNESS, future);
    }

    private boolean leads(NodeId node) {
        return cluster.state().generation().leaders().contains(node);
    }

    private MigrationReport regroup(PlanOptions options) {
        return await(cluster.operator.begin(GRAPH.toggle(Feature.OTHER_KEY), options))
                .orElseThrow();
    }

    private CommitPoint costlyLoad(int rows) {
        chargeForRows();
        return pointOf(client().load(basis, orders(FIRST_KEY, rows)));
    }

    private void chargeForRows() {
        chargeForRows(ROW_COST);
    }

    private void chargeForRows(Duration each) {
        cluster.network.chargeFor(_ -> Duration.ZERO);
        cluster.network.chargeWork(epoch -> each.multipliedBy(
                epoch.writes().stream().mapToLong(Portion::rows).sum()));
    }

    /** Of writes to a table that the load has nothing to do with, until the load can be read and has been checked. */
    private Duration longestWriteUntilSeen(CommitPoint load) {
        Duration longest = Duration.ZERO;
        while (!cluster.state().published().point().covers(load)) {
            longest = Collections.max(List.of(longest, writeUntilSeen()));
        }
        await(client().read(true, Duration.ZERO, _ -> true));
        return longest;
    }

    private Duration writeUntilSeen() {
        Duration sent = world.now();
        CommitPoint point = pointOf(client().write(basis, List.of(put("notes", 1, 1))));
        world.runUntil("the write", PATIENCE, () -> ledger().latest().point().covers(point));
        return world.now().minus(sent);
    }

    private void awaitReadable(CommitPoint point) {
        world.runUntil(
                "the load", PATIENCE, () -> cluster.state().published().point().covers(point));
    }

    private List<Put> orders(int first, int count) {
        return IntStream.range(first, first + count)
                .mapToObj(id -> put("orders", id, id % 8, 1 + id % 99, 1))
                .toList();
    }

    private Put put(String table, int id, Integer... values) {
        return new Put(table, id, List.of(values), basis.publication().version());
    }

    private CommitPoint pointOf(CompletableFuture<Outcome> write) {
        return ((Outcome.Committed) await(write)).point();
    }

    private Client client() {
        return cluster.member(new NodeId(0)).client();
    }

    private Ledger ledger() {
        return cluster.log.witness();
    }

    private <T> T awaitAtOnce(CompletableFuture<T> future) {
        return world.await("a read", ofSeconds(1), future);
    }

    private <T> T await(CompletableFuture<T> future) {
        return world.await("an answer", PATIENCE, future);
    }
}
