package dev.shunt.simulation;

import static dev.shunt.testing.BrokenPromise.promised;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.algebra.SourceFile;
import dev.shunt.change.Blocker;
import dev.shunt.change.MigrationReport;
import dev.shunt.change.Phase;
import dev.shunt.change.PlanOptions;
import dev.shunt.coordinator.term.Limits;
import dev.shunt.database.Database.Outcome;
import dev.shunt.database.SetAside;
import dev.shunt.dataflow.StoreId;
import dev.shunt.engine.guard.StoreFailure;
import dev.shunt.ledger.Entry;
import dev.shunt.ledger.Ledger;
import dev.shunt.ledger.LoadRound;
import dev.shunt.ledger.Step;
import dev.shunt.protocol.Portion;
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
import dev.shunt.topology.NodeId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The stores below a costly large load catch up with it at once. The audit judges each read against the model. */
class LoadRoundTest implements Observer {
    private static final int LARGE_ROWS = 600;
    private static final PlanOptions OPTIONS = new PlanOptions(false, false, true, Optional.empty());

    private final List<Step> steps = new ArrayList<>();
    private Definition graph = Definition.WITH_CHANGELOGS;
    private Rehearsal rehearsal;
    private SimulatedCluster cluster;
    private World world;
    private Client.Reading basis;
    private int lastOrder = 10_000;

    @Test
    void noPartWritesThemButTheLastRow() {
        start(Setup.steady());
        beginARound();
        world.runFor(ofSeconds(5));
        var parts = new ArrayList<Long>();
        LoadRound round = ledger().loadRound().orElseThrow();
        world.watch(new Observer() {
            @Override
            public void handling(NodeProcess receiver, Object request, CompletableFuture<?> reply) {
                if (request instanceof ToWorker.RunEpoch epoch) {
                    long rows = epoch.writes().stream()
                            .mapToLong(Portion::filedRows)
                            .sum();
                    var _ = reply.thenAccept(report -> {
                        if (rows > 0
                                && round.stores().stream()
                                        .anyMatch(((ToWorker.EpochReport) report).rowsWritten()::containsKey)) {
                            parts.add(rows);
                        }
                    });
                }
            }
        });

        awaitItsEnd();

        assertThat(round.stores()).contains(storeOf("by_customer"), storeOf("by_region"));
        assertThat(parts).isNotEmpty().containsOnly(1L);
        assertThat(steps)
                .noneMatch(step -> step instanceof Step.StartGeneration || step instanceof Step.SetAsideStores);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aCostlyLoadHasOneIfItsPartsRenumberTheSameRows(boolean renumbers) {
        start(Setup.steady());
        if (renumbers) {
            addAViewThatRenumbers();
        }
        chargeForRows(ofMillis(200));
        rehearsal.await(load(1_000));
        until(() -> !ledger().loads().hasUnpublishedLargeLoad());

        assertThat(steps).filteredOn(Step.BeginLoadRound.class::isInstance).hasSize(renumbers ? 1 : 0);
    }

    /** As when each computes one large group again, and writes only its result. */
    @Test
    void soHasOneWhosePartsCostTheSameAtAnySize() {
        start(Setup.steady());
        chargeForEachPart(ofSeconds(1));

        rehearsal.await(load(1_000));
        awaitItsEnd();

        assertThat(steps).filteredOn(Step.BeginLoadRound.class::isInstance).hasSize(1);
        assertThat(steps).filteredOn(Step.AdvanceLoad.class::isInstance).hasSizeLessThan(30);
    }

    @Test
    @ExpectedToFail(
            value = "A store that a migration uses takes every part of a load",
            withExceptions = BrokenPromise.class)
    void soHasOneBelowAHeldVersion() {
        graph = Definition.PLAIN;
        start(Setup.steady());
        rehearsal.await(cluster.operator.begin(graph.toggle(Feature.LARGEST_AMOUNT), OPTIONS.holding(true)));
        until(() -> !cluster.state().published().held().isEmpty());

        beginARound();

        List<StoreId> stores = ledger().loadRound().orElseThrow().stores();
        promised(() -> assertThat(stores).contains(storeOf("by_customer")));
    }

    @Test
    @ExpectedToFail(
            value = "A second large transaction waits for the first, though they share no table",
            withExceptions = BrokenPromise.class)
    void aLargeLoadOfAnotherTableDoesNotWaitForIt() {
        start(Setup.steady());
        beginARound();
        cluster.network.stall(ToWorker.SHUFFLE, ofSeconds(30));

        CompletableFuture<Outcome> second = client().load(
                        basis,
                        IntStream.range(1_000, 1_000 + LARGE_ROWS)
                                .mapToObj(id -> new Put("counters", id, List.of(1), 1))
                                .toList());
        chargeForRows(Duration.ZERO);
        world.runFor(ofSeconds(15));

        assertThat(ledger().loadRound()).isPresent();
        promised(() -> assertThat(second).isDone());
    }

    @Test
    void aQuickLoadHasNone() {
        start(Setup.steady());
        addAViewThatRenumbers();
        rehearsal.await(load(1_000));
        until(() -> !ledger().loads().hasUnpublishedLargeLoad());

        assertThat(steps).anyMatch(Step.AdvanceLoad.class::isInstance).noneMatch(Step.BeginLoadRound.class::isInstance);
    }

    @Test
    void norHasOneBesideAnOlderRelease() {
        start(Setup.steady().atFeatureLevel(5));
        addAViewThatRenumbers();
        chargeForRows(ofMillis(200));
        rehearsal.await(load(1_000));
        until(() -> !ledger().loads().hasUnpublishedLargeLoad());

        assertThat(steps).noneMatch(Step.BeginLoadRound.class::isInstance);
    }

    enum Moment {
        BEGUN,
        FED,
        RUNNING,
        ENDED
    }

    @ParameterizedTest
    @EnumSource
    void itSurvivesARestartOfAll(Moment moment) {
        start(Setup.steady());
        beginARound();
        switch (moment) {
            case BEGUN -> {}
            case FED -> awaitTheTables();
            case RUNNING -> {
                awaitTheTables();
                cluster.network.stall(ToWorker.SHUFFLE, ofSeconds(6));
                world.runFor(ofSeconds(5));
                assertThat(ledger().loadRound()).isPresent();
            }
            case ENDED -> until(() -> ledger().loadRound().isEmpty());
        }

        cluster.nodes().forEach(cluster::crash);
        cluster.nodes().forEach(cluster::revive);

        awaitItsEnd();
        assertThat(steps).noneMatch(Step.SetAsideStores.class::isInstance);
    }

    @Test
    void otherWritesShowInItsViewsWhileItRuns() {
        start(Setup.steady());
        beginARound();
        awaitTheTables();
        cluster.network.stall(ToWorker.SHUFFLE, ofSeconds(30));
        world.runFor(ofSeconds(3));

        for (int write = 0; write < 5; write++) {
            var written = (Outcome.Committed) rehearsal.await(client().write(basis, List.of(order(++lastOrder))));
            world.runUntil(
                    "the write", ofSeconds(2), () -> ledger().latest().point().covers(written.point()));
            Client.Reading reading = rehearsal.await(client().readLatest(true, Duration.ZERO, _ -> true));
            assertThat(reading.ofTwins()).isTrue();
            assertThat(reading.rows()).containsKeys("by_customer", "by_region");
        }

        assertThat(ledger().loadRound()).isPresent();
        awaitItsEnd();
    }

    @Test
    void aChangeThatBuildsNothingGoesLiveMeanwhile() {
        graph = Definition.PLAIN;
        start(Setup.steady());
        beginARound();

        MigrationReport report = rehearsal.await(cluster.operator.follow(begin(Feature.DOUBLED_COUNT)));

        assertThat(report.phase()).isEqualTo(Phase.DONE);
        assertThat(ledger().loadRound()).isPresent();
        awaitItsEnd();
    }

    @ParameterizedTest
    @EnumSource(names = {"LARGEST_AMOUNT", "HIGHER_FLOOR", "COARSE_SPREAD"})
    void oneThatBuildsOnItsStoresQueuesAndBeginsBeforeTheNextLoad(Feature feature) {
        start(Setup.steady());
        beginARound();
        CompletableFuture<?> next = load(2_000);

        MigrationReport queued = begin(feature);

        assertThat(queued.waitingFor()).containsExactly(Blocker.LARGE_LOAD);
        until(() -> cluster.state().journal().running(queued.id()).isPresent());
        assertThat(next).isNotDone();
        assertThat(rehearsal.await(cluster.operator.follow(queued)).phase()).isEqualTo(Phase.DONE);
        rehearsal.await(next);
        awaitItsEnd();
    }

    @Test
    void theLoadDoesNotWaitForEverForIt() {
        start(Setup.steady());
        cluster.audits.migrations().expectSetAside(SetAside.Cause.HEAVY_WRITE);
        beginARound();
        Duration patience = ofMillis(ledger().loadRound().orElseThrow().patienceMillis());
        cluster.network.stall(ToWorker.SHUFFLE, patience.plusSeconds(30));
        awaitTheTables();

        world.runUntil(
                "the load's end",
                patience.plusSeconds(10),
                () -> !ledger().loads().hasUnpublishedLargeLoad());

        assertThat(ledger().setAside().all()).isNotEmpty().allMatch(SetAside::isCatchingUp);
        cluster.network.stall(ToWorker.SHUFFLE, Duration.ZERO);
        awaitItsEnd();
    }

    @Test
    void aStoreThatCannotCatchUpIsBuiltAgainAndTheOthersGoOn() {
        start(Setup.steady());
        cluster.audits.migrations().expectSetAside(SetAside.Cause.HEAVY_WRITE);
        beginARound();
        awaitTheTables();
        StoreId store = storeOf("by_region");
        world.watch(new Observer() {
            @Override
            public void writing(int space) {
                if (space == store.number()
                        && ledger().loadRound()
                                .filter(round -> round.stores().contains(store))
                                .isPresent()) {
                    throw StoreFailure.indivisible(List.of(store), "it changes too many of its rows");
                }
            }
        });

        until(() -> !ledger().setAside().all().isEmpty());

        assertThat(ledger().setAside().all()).singleElement().matches(SetAside::isCatchingUp);
        assertThat(ledger().loadRound().orElseThrow().stores())
                .contains(storeOf("by_customer"))
                .doesNotContain(store);
        awaitItsEnd();
    }

    @Override
    public void committed(Commit commit) {
        if (commit.verdict().applied()) {
            steps.add(commit.entry().step());
        }
    }

    private void start(Setup setup) {
        rehearsal = new Rehearsal(
                1,
                setup.withSlowestTask(ofMillis(2))
                        .with(new SimulatedReplicas.Hardware(ofMillis(5), ofMillis(300), 100_000))
                        .with(new Limits(1_000_000, 1_000, 1_000, Integer.MAX_VALUE, LARGE_ROWS)),
                graph);
        cluster = rehearsal.cluster;
        world = rehearsal.world;
        cluster.traffic.stop();
        world.runFor(ofSeconds(10));
        basis = rehearsal.await(client().read(true, Duration.ZERO, _ -> false));
        world.watch(this);
    }

    private void beginARound() {
        chargeForRows(ofMillis(50));
        rehearsal.await(load(1_000));
        until(() -> ledger().interim().isPresent());
        cluster.log.replay(new Entry(
                cluster.log.term(),
                new Step.BeginLoadRound(ledger().interim().orElseThrow().from(), 60_000)));
        until(() -> ledger().loadRound().isPresent());
    }

    /** The model lacks it, so nothing may be read afterwards. */
    private void addAViewThatRenumbers() {
        var view = new SourceFile("more.sql", """
                CREATE VIEW places AS SELECT place / 2 AS pair, sum(amount) AS amount
                FROM (SELECT amount, row_number() OVER (ORDER BY id DESC) AS place FROM orders) placed GROUP BY 1;""");
        rehearsal.await(cluster.operator
                .offerEdit(List.of(), List.of(view), OPTIONS)
                .thenCompose(reply -> cluster.operator.follow(reply.migration().orElseThrow())));
    }

    private void chargeForRows(Duration each) {
        cluster.network.chargeWork(epoch -> each.multipliedBy(
                epoch.writes().stream().mapToLong(Portion::filedRows).sum()));
    }

    private void chargeForEachPart(Duration time) {
        cluster.network.chargeWork(
                epoch -> epoch.writes().stream().anyMatch(portion -> portion.filedRows() > 0) ? time : Duration.ZERO);
    }

    private CompletableFuture<Outcome> load(int firstKey) {
        return client().load(
                        basis,
                        IntStream.range(firstKey, firstKey + LARGE_ROWS)
                                .mapToObj(LoadRoundTest::order)
                                .toList());
    }

    private static Put order(int id) {
        return new Put("orders", id, List.of(id % 8, 1 + id % 99, 1), 1);
    }

    private MigrationReport begin(Feature feature) {
        return rehearsal
                .await(cluster.operator.begin(graph.toggle(feature), OPTIONS))
                .orElseThrow();
    }

    private void awaitTheTables() {
        until(() -> ledger().loadRound().flatMap(LoadRound::startsAt).isPresent());
    }

    private void awaitItsEnd() {
        until(() -> !ledger().loads().hasUnpublishedLargeLoad()
                && cluster.state().published().setAside().isEmpty()
                && ledger().setAside().all().isEmpty());
        assertThat(rehearsal
                        .await(client().read(true, Duration.ZERO, _ -> true))
                        .rows())
                .containsKeys("by_customer", "by_region", "spread");
    }

    private void until(BooleanSupplier condition) {
        world.runUntil("the next moment", Duration.ofMinutes(10), condition);
    }

    private StoreId storeOf(String view) {
        return basis.catalog().relations().get(view).stores().findFirst().orElseThrow();
    }

    private Client client() {
        return cluster.member(new NodeId(0)).client();
    }

    private Ledger ledger() {
        return cluster.log.witness();
    }
}
