package dev.shunt.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.InstanceOfAssertFactories.STRING;

import dev.shunt.admin.Problem;
import dev.shunt.algebra.SourceFile;
import dev.shunt.change.Estimate;
import dev.shunt.change.MigrationReport;
import dev.shunt.change.Phase;
import dev.shunt.change.PlanOptions;
import dev.shunt.database.SetAside;
import dev.shunt.dataflow.Semantics;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.estimate.Pacing;
import dev.shunt.ledger.Entry;
import dev.shunt.ledger.Journal;
import dev.shunt.ledger.Migration;
import dev.shunt.ledger.Step;
import dev.shunt.ledger.Submission;
import dev.shunt.planner.GraphVersion;
import dev.shunt.planner.OutdatedViews;
import dev.shunt.planner.Plan;
import dev.shunt.planner.PlanFootprint;
import dev.shunt.planner.Planner;
import dev.shunt.planner.explain.ViewDigest;
import dev.shunt.protocol.ToWorker;
import dev.shunt.simulation.model.Definition;
import dev.shunt.simulation.model.Feature;
import dev.shunt.simulation.world.Observer;
import dev.shunt.simulation.world.World;
import dev.shunt.topology.ClusterShape;
import dev.shunt.topology.Format;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class SemanticsTest {
    private static final Semantics OWN = Semantics.ofThisProcess();

    @Test
    void whatAnotherReleaseComputedIsBuiltAgainOnce() {
        var rehearsal = new Rehearsal(1);
        List<StoreId> old = derivedStores(rehearsal);

        failOverFrom(new Semantics(OWN.version() + 1, OWN.zones()), rehearsal);

        List<StoreId> rebuilt = derivedStores(rehearsal);
        assertThat(rebuilt).isNotEmpty().doesNotContainAnyElementsOf(old);
        assertThat(rehearsal.cluster.log.witness().semantics()).isEqualTo(OWN);
        failOver(rehearsal);
        assertThat(derivedStores(rehearsal)).isEqualTo(rebuilt);
        Calm.settle(rehearsal.cluster, CompletableFuture.completedFuture(null));
    }

    @Test
    void newRulesOfZonesLeaveViewsAloneThatUseNone() {
        var rehearsal = new Rehearsal(1);
        List<StoreId> old = derivedStores(rehearsal);

        failOverFrom(new Semantics(OWN.version(), Map.of()), rehearsal);

        assertThat(derivedStores(rehearsal)).isEqualTo(old);
        assertThat(rehearsal.cluster.log.witness().semantics()).isEqualTo(OWN);
    }

    @Test
    void aNewClusterIsAtTheNewestLevelBeforeItsFirstMigrationThoughAFounderIsDown() {
        Setup steady = Setup.steady();
        var world = new World(1);
        var cluster = new SimulatedCluster(
                world,
                new Setup(
                        new ClusterShape(steady.shape().peers(), steady.shape().shardCount()),
                        steady.limits(),
                        steady.hardware(),
                        steady.slowestTask(),
                        steady.longestThought(),
                        steady.orders(),
                        true));
        cluster.nodes()
                .forEach(node -> cluster.network
                        .at(node)
                        .serve(
                                ToWorker.FEATURE_LEVEL,
                                (_, _) -> CompletableFuture.completedFuture(Format.featureLevel())));
        cluster.crash(cluster.nodes().getLast());

        var _ = cluster.operator.setUp(Definition.PLAIN, cluster.rows);
        world.runUntil(
                "the first migration",
                Calm.PATIENCE,
                () -> cluster.state().journal().lastMigration() > 0);

        assertThat(cluster.state().shape().map(ClusterShape::featureLevel)).contains(Format.featureLevel());
        assertThat(cluster.log.witness().semantics()).isEqualTo(OWN);
    }

    @Test
    void aViewThatWasPlannedOtherwiseIsPlannedAgain() {
        assertIsPlannedAgain(new Rehearsal(1), _ -> false);
    }

    @Test
    void aViewThatWasPlannedOtherwiseIsPlannedAgainThoughTheCoordinatorIsLost() {
        assertIsPlannedAgain(new Rehearsal(1), new Step.AdoptSemantics(OWN)::equals);
    }

    @Test
    void soItIsIfTheCoordinatorIsLostAsSoonAsItHasRecordedAnything() {
        assertIsPlannedAgain(
                new Rehearsal(1),
                step -> step instanceof Step.AdoptSemantics(Semantics recorded)
                        && recorded.zones().equals(OWN.zones()));
    }

    @Test
    void aMigrationToAViewWithOtherChecksGoesOnAndTheViewIsReplacedAfterwards() {
        var rehearsal = new Rehearsal(1, Setup.steady().atFirstFeatureLevel(), Definition.PLAIN);
        long id = beginAViewWithOtherChecks(rehearsal);

        failOver(rehearsal);

        assertThat(rehearsal.cluster.state().journal().history().entries())
                .filteredOn(ended -> ended.report().id() >= id)
                .extracting(ended -> ended.report().phase())
                .containsExactly(Phase.DONE, Phase.DONE);
        assertThat(outdatedViews(rehearsal)).isEmpty();
    }

    /** The audit lets nothing be set aside. */
    @Test
    void aViewWithOtherChecksStaysLiveAndIsReplacedThoughTheFirstAttemptIsRolledBack() {
        var rehearsal = new Rehearsal(1, Setup.steady().atFirstFeatureLevel(), Definition.PLAIN);
        beginAViewWithOtherChecks(rehearsal);
        rehearsal.world.runUntil(
                "its end",
                Calm.PATIENCE,
                () -> rehearsal.cluster.state().journal().running().isEmpty());
        rehearsal.crashAWhile(rehearsal.cluster.log.leader().orElseThrow());
        rehearsal.world.runUntil(
                "the replacement",
                Calm.PATIENCE,
                () -> !rehearsal.cluster.state().journal().running().isEmpty());

        rehearsal.cancelNow();

        rehearsal.world.runFor(Duration.ofSeconds(1));
        assertThat(outdatedViews(rehearsal)).isNotEmpty();
        rehearsal.world.runFor(Duration.ofSeconds(30));
        assertThat(outdatedViews(rehearsal)).isEmpty();
    }

    @Test
    void aMigrationBeginsAgainIfAnotherReleaseHasBuiltAPartOfIt() {
        var rehearsal = new Rehearsal(1);
        SimulatedCluster cluster = rehearsal.cluster;
        cluster.traffic.stop();
        rehearsal.world.runFor(Duration.ofSeconds(5));
        cluster.audits.migrations().expectOtherSemantics();
        MigrationReport begun =
                rehearsal.await(cluster.operator.begin(Change.GREEN.target())).orElseThrow();
        assertThat(begun.phase()).isEqualTo(Phase.FILLING);
        Set<StoreId> hidden = rehearsal.migration().footprint().addedStores();
        cluster.log.replay(
                new Entry(cluster.log.term(), new Step.AdoptSemantics(new Semantics(OWN.version() + 1, OWN.zones()))));
        rehearsal.world.runUntil(
                "the other release",
                Calm.PATIENCE,
                () -> !cluster.log.witness().semantics().equals(OWN));

        failOver(rehearsal);

        assertThat(rehearsal.await(cluster.operator.follow(begun)).phase()).isEqualTo(Phase.DONE);
        assertThat(derivedStores(rehearsal)).doesNotContainAnyElementsOf(hidden);
        Calm.settle(cluster, CompletableFuture.completedFuture(null));
    }

    @Test
    @ExpectedToFail(
            value = "K4: until the upgrade is finished, a failover rolls back a migration that uses a mended function",
            withExceptions = AssertionError.class)
    void soItDoesAtTheFirstFeatureLevel() {
        var rehearsal = new Rehearsal(1, Setup.steady().atFirstFeatureLevel(), Definition.PLAIN);
        SimulatedCluster cluster = rehearsal.cluster;
        cluster.traffic.stop();
        cluster.audits.migrations().expectOtherSemantics();
        var added = cluster.operator.addView("extra", "SELECT count(*) FROM orders WHERE amount::text ~ '1'");
        rehearsal.world.runUntil(
                "its beginning",
                Calm.PATIENCE,
                () -> !cluster.state().journal().running().isEmpty());

        failOver(rehearsal);

        assertThat(rehearsal.await(added).phase()).isEqualTo(Phase.DONE);
    }

    @Test
    void theFirstClockIsNeitherBuiltNorHeldWhileItCannotTick() {
        var rehearsal = new Rehearsal(1, Setup.steady().atFirstFeatureLevel(), Definition.PLAIN);
        rehearsal.cluster.traffic.stop();
        var usual = new PlanOptions(false, false, false, Optional.empty());
        String stateless = "SELECT now()";

        assertThat(refusalOf(stateless, usual.holding(true), rehearsal))
                .get(STRING)
                .contains("upgrade --finish");
        assertThat(refusalOf("SELECT amount, count(*), now() FROM orders GROUP BY 1", usual, rehearsal))
                .get(STRING)
                .contains("upgrade --finish");
        assertThat(refusalOf(stateless, usual, rehearsal)).isEmpty();
    }

    private static Optional<String> refusalOf(String query, PlanOptions options, Rehearsal rehearsal) {
        return rehearsal
                .await(rehearsal.cluster.operator.offerView("extra", query, options))
                .problem()
                .map(Problem::message);
    }

    private static List<String> outdatedViews(Rehearsal rehearsal) {
        Journal journal = rehearsal.cluster.state().journal();
        return OutdatedViews.of(journal.live(), new Planner(), journal.firstFreeNumber())
                .views();
    }

    /** As if another release had planned a new view, and given its check another form. */
    private static long beginAViewWithOtherChecks(Rehearsal rehearsal) {
        // The model does not know the view, so nobody may read it.
        rehearsal.cluster.traffic.stop();
        rehearsal.world.runFor(Duration.ofSeconds(5));
        Journal journal = rehearsal.cluster.state().journal();
        GraphVersion now = addingAViewThatDividesBy("amount + 1000", journal).next();
        Plan plan = addingAViewThatDividesBy("amount + 2000", journal);
        GraphVersion next = plan.next();
        var other = new GraphVersion(
                next.number(), now.sources(), next.catalog(), next.dataflow(), next.labels(), now.views(), 0);
        assertThat(OutdatedViews.of(other, new Planner(), plan.nextFreeNumber()))
                .isEqualTo(new OutdatedViews(List.of("extra"), List.of(), Set.of()));
        rehearsal.cluster.audits.migrations().expectReplanning();
        begin(
                new Plan(plan.tables(), plan.transition(), other, plan.nextFreeNumber(), plan.work()),
                "extra",
                rehearsal);
        rehearsal.world.runUntil(
                "its beginning",
                Calm.PATIENCE,
                () -> !rehearsal.cluster.state().journal().running().isEmpty());
        return journal.lastMigration() + 1;
    }

    /** Only its check shows the quotient. */
    private static Plan addingAViewThatDividesBy(String divisor, Journal journal) {
        var sources = new ArrayList<>(journal.live().sources());
        sources.add(new SourceFile("extra.sql", """
                CREATE MATERIALIZED VIEW extra AS
                SELECT customer FROM (SELECT customer, sum(1 / (%s)) FROM orders GROUP BY 1) o;""".formatted(divisor)));
        var options = new PlanOptions(false, false, false, Optional.empty());
        return new Planner().plan(journal.live(), sources, options, journal.firstFreeNumber());
    }

    private static void assertIsPlannedAgain(Rehearsal rehearsal, Predicate<Step> losesCoordinator) {
        SimulatedCluster cluster = rehearsal.cluster;
        // The audit takes a migration without edits only once something has been set aside.
        failOverFrom(new Semantics(OWN.version() + 1, OWN.zones()), rehearsal);
        ViewDigest right = cluster.state().journal().live().views().get("by_customer");
        recordOtherColumnsFor("by_customer", rehearsal);
        var strikes = new AtomicBoolean(true);
        rehearsal.world.watch(new Observer() {
            @Override
            public void committed(Commit commit) {
                if (losesCoordinator.test(commit.entry().step()) && strikes.getAndSet(false)) {
                    var coordinator = cluster.log.leader().orElseThrow();
                    rehearsal.world.after(Duration.ZERO, () -> {
                        cluster.crash(coordinator);
                        rehearsal.world.after(Duration.ofSeconds(8), () -> cluster.revive(coordinator));
                    });
                }
            }
        });

        failOverFrom(new Semantics(OWN.version(), Map.of()), rehearsal);

        assertThat(cluster.state().journal().live().views().get("by_customer"))
                .as("the form of the view")
                .isEqualTo(right);
    }

    /** As if another release had given the view's formulas another form, over the same stores. */
    private static void recordOtherColumnsFor(String view, Rehearsal rehearsal) {
        Journal journal = rehearsal.cluster.state().journal();
        GraphVersion live = journal.live();
        GraphVersion other = new Planner()
                .plan(
                        live,
                        Definition.PLAIN.toggle(Feature.DOUBLED_COUNT).sources(),
                        new PlanOptions(false, false, true, Optional.empty()),
                        journal.firstFreeNumber())
                .next();
        var views = new HashMap<>(live.views());
        views.computeIfPresent(
                view,
                (_, old) -> new ViewDigest(
                        old.text(), old.rows(), other.views().get(view).columns(), old.inputs()));
        var next = new GraphVersion(
                live.number() + 1, live.sources(), other.catalog(), live.dataflow(), live.labels(), views, 0);
        begin(
                new Plan(List.of(), live.dataflow(), next, journal.firstFreeNumber(), Map.of(), Optional.empty()),
                view,
                rehearsal);
        rehearsal.world.runUntil(
                "the other form",
                Calm.PATIENCE,
                () -> rehearsal
                        .cluster
                        .state()
                        .journal()
                        .live()
                        .views()
                        .get(view)
                        .equals(views.get(view)));
    }

    private static void begin(Plan plan, String view, Rehearsal rehearsal) {
        Journal journal = rehearsal.cluster.state().journal();
        GraphVersion live = journal.live();
        var migration = new Migration(
                journal.lastMigration() + 1,
                new Submission("other", "", "ann", Optional.empty(), Optional.empty(), false, false, 0),
                plan,
                PlanFootprint.of(live, plan, Set.of(view)),
                List.of(),
                List.of(),
                Estimate.OF_METADATA,
                Pacing.FREE,
                0,
                Optional.empty(),
                0,
                Optional.empty());
        rehearsal.cluster.log.replay(
                new Entry(rehearsal.cluster.log.term(), new Step.BeginMigration(migration, journal.firstFreeNumber())));
    }

    private static void failOverFrom(Semantics earlier, Rehearsal rehearsal) {
        SimulatedCluster cluster = rehearsal.cluster;
        cluster.traffic.stop();
        rehearsal.world.runFor(Duration.ofSeconds(5));
        cluster.audits.migrations().expectSetAside(SetAside.Cause.HEAVY_WRITE);
        cluster.log.replay(new Entry(cluster.log.term(), new Step.AdoptSemantics(earlier)));
        rehearsal.world.runFor(Duration.ofSeconds(1));
        assertThat(cluster.log.witness().semantics()).isEqualTo(earlier);
        failOver(rehearsal);
    }

    private static void failOver(Rehearsal rehearsal) {
        rehearsal.crashAWhile(rehearsal.cluster.log.leader().orElseThrow());
        rehearsal.world.runFor(Duration.ofSeconds(40));
    }

    private static List<StoreId> derivedStores(Rehearsal rehearsal) {
        return rehearsal.cluster.state().journal().live().dataflow().stores().stream()
                .filter(Store.Derived.class::isInstance)
                .map(Store::id)
                .toList();
    }
}
