package dev.shunt.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.InstanceOfAssertFactories.STRING;

import dev.shunt.admin.Problem;
import dev.shunt.algebra.ClockTables;
import dev.shunt.algebra.SourceFile;
import dev.shunt.change.Estimate;
import dev.shunt.change.MigrationReport;
import dev.shunt.change.Phase;
import dev.shunt.change.PlanOptions;
import dev.shunt.database.CommitPoint;
import dev.shunt.database.SetAside;
import dev.shunt.dataflow.Semantics;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.estimate.Pacing;
import dev.shunt.gateway.EventDrivenGateway;
import dev.shunt.gateway.EventDrivenGateway.Pinned;
import dev.shunt.ledger.Entry;
import dev.shunt.ledger.Journal;
import dev.shunt.ledger.Migration;
import dev.shunt.ledger.SemanticsNote;
import dev.shunt.ledger.Step;
import dev.shunt.ledger.Submission;
import dev.shunt.planner.GraphVersion;
import dev.shunt.planner.OutdatedViews;
import dev.shunt.planner.Plan;
import dev.shunt.planner.PlanFootprint;
import dev.shunt.planner.Planner;
import dev.shunt.planner.explain.ViewDigest;
import dev.shunt.protocol.EpochId;
import dev.shunt.protocol.Publication;
import dev.shunt.protocol.ToCoordinator.FindFrontier;
import dev.shunt.protocol.ToWorker;
import dev.shunt.simulation.client.Client;
import dev.shunt.simulation.model.Definition;
import dev.shunt.simulation.model.Feature;
import dev.shunt.simulation.world.Observer;
import dev.shunt.simulation.world.World;
import dev.shunt.topology.ClusterShape;
import dev.shunt.topology.Format;
import dev.shunt.value.Zone;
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
    private static final String CHARS = "SELECT amount::CHAR(9), count(*) FROM orders GROUP BY 1";
    private static final String JOIN_TO_GROUPS = """
            SELECT sum(o.id * g.n) FROM orders o
            JOIN (SELECT customer, amount, count(*) AS n FROM orders GROUP BY customer, amount) g
            ON g.customer = o.%s AND g.amount = o.%s""";
    private static final String STRAIGHT = JOIN_TO_GROUPS.formatted("customer", "amount");
    private static final String CROSSED = JOIN_TO_GROUPS.formatted("amount", "customer");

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
    void soItIsIfThatReleaseComputedAllAsThisOneDoes() {
        assertIsPlannedAgain(new Rehearsal(1), new Semantics(OWN.version(), Zone.hashesOfRules()), _ -> false);
    }

    @Test
    void oneOfTheFirstPlannerIsReadUntilThen() {
        var rehearsal = new Rehearsal(1);
        SimulatedCluster cluster = rehearsal.cluster;
        GraphVersion right = addWrongly("SELECT amount > 1 FROM orders", "SELECT amount > 2 FROM orders", rehearsal);
        cluster.log.replay(new Entry(cluster.log.term(), new Step.AdoptSemantics(OWN.withFirstPlanner())));
        rehearsal.world.runFor(Duration.ofSeconds(1));

        rehearsal.crashAWhile(cluster.log.leader().orElseThrow());

        Pinned first = pin(rehearsal);
        assertThat(first.frontier().publication().version()).isEqualTo(right.number());
        assertThat(unreadableIn(first)).isEmpty();
        rehearsal.world.runFor(Duration.ofSeconds(20));
        assertThat(pin(rehearsal).catalog().relations().get("extra"))
                .isEqualTo(right.catalog().relations().get("extra"));
    }

    @Test
    void butOneWhoseJoinItMayHaveCrossedIsBuiltAgainOnce() {
        var rehearsal = new Rehearsal(1);
        rehearsal.cluster.traffic.stop();
        rehearsal.await(rehearsal.cluster.operator.addView("extra", STRAIGHT));
        List<StoreId> old = derivedStores(rehearsal);

        failOverFrom(OWN.withFirstPlanner(), rehearsal);

        List<StoreId> rebuilt = derivedStores(rehearsal);
        assertThat(rebuilt)
                .hasSameSizeAs(old)
                .filteredOn(store -> !old.contains(store))
                .isNotEmpty();
        failOverFrom(OWN.inheritingPlans(), rehearsal);
        assertThat(derivedStores(rehearsal)).isEqualTo(rebuilt);
    }

    @Test
    void soItIsAtTheFirstFeatureLevel() {
        Rehearsal rehearsal = upgradedAtTheFirstFeatureLevel();
        rehearsal.await(rehearsal.cluster.operator.addView("extra", STRAIGHT));
        List<StoreId> old = derivedStores(rehearsal);
        failOver(rehearsal);
        assertThat(derivedStores(rehearsal)).isEqualTo(old);
        rehearsal.cluster.audits.migrations().expectSetAside(SetAside.Cause.HEAVY_WRITE);

        failOverAfterAnotherRelease(rehearsal);

        assertThat(derivedStores(rehearsal)).hasSameSizeAs(old).isNotEqualTo(old);
    }

    @Test
    void aHoldIsThrownAwayIfItsJoinIsCrossed() {
        assertThat(keepsAHoldThatWasPlannedAs(CROSSED)).isFalse();
    }

    @Test
    void butNotIfItsJoinIsRight() {
        assertThat(keepsAHoldThatWasPlannedAs(STRAIGHT)).isTrue();
    }

    private static boolean keepsAHoldThatWasPlannedAs(String query) {
        var rehearsal = new Rehearsal(1);
        SimulatedCluster cluster = rehearsal.cluster;
        cluster.traffic.stop();
        rehearsal.world.runFor(Duration.ofSeconds(5));
        Journal journal = cluster.state().journal();
        GraphVersion right = adding(STRAIGHT, journal).next();
        Plan plan = adding(query, journal);
        GraphVersion next = plan.next();
        var held = new GraphVersion(
                next.number(), right.sources(), next.catalog(), next.dataflow(), next.labels(), right.views(), 0);
        cluster.audits.migrations().expectOtherSemantics();
        cluster.audits.migrations().expectReplanning();
        begin(
                new Plan(plan.tables(), plan.transition(), held, plan.nextFreeNumber(), plan.work()),
                "extra",
                true,
                rehearsal);

        failOverFrom(OWN.withFirstPlanner(), rehearsal);

        return cluster.state().journal().dataflow().stores().stream()
                .map(Store::id)
                .anyMatch(
                        store -> store.number() >= journal.firstFreeNumber() && store.number() < plan.nextFreeNumber());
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
    void soItDoesAtTheFirstFeatureLevel() {
        Rehearsal rehearsal = upgradedAtTheFirstFeatureLevel();
        SimulatedCluster cluster = rehearsal.cluster;
        var added = cluster.operator.addView("extra", "SELECT count(*) FROM orders WHERE amount::text ~ '1'");
        rehearsal.world.runUntil(
                "its beginning",
                Calm.PATIENCE,
                () -> !cluster.state().journal().running().isEmpty());

        failOver(rehearsal);

        assertThat(rehearsal.await(added).phase()).isEqualTo(Phase.DONE);
    }

    @Test
    @ExpectedToFail(
            value =
                    "K4: until the upgrade is finished, a migration is rolled back if the old release has built a part of it with a mended function",
            withExceptions = AssertionError.class)
    void andThereIfAnotherReleaseHasBuiltAPartOfIt() {
        Rehearsal rehearsal = upgradedAtTheFirstFeatureLevel();
        SimulatedCluster cluster = rehearsal.cluster;
        cluster.audits.migrations().expectOtherSemantics();
        var added = cluster.operator.addView("extra", "SELECT count(*) FROM orders WHERE amount::text ~ '1'");
        rehearsal.world.runUntil(
                "its beginning",
                Calm.PATIENCE,
                () -> !cluster.state().journal().running().isEmpty());

        failOverAfterAnotherRelease(rehearsal);

        assertThat(rehearsal.await(added).phase()).isEqualTo(Phase.DONE);
    }

    @Test
    void atTheFirstFeatureLevelAViewIsBuiltAgainOnlyIfAnotherReleaseMayHaveKeptIt() {
        Rehearsal rehearsal = upgradedAtTheFirstFeatureLevel();
        rehearsal.await(
                rehearsal.cluster.operator.addView("extra", "SELECT count(*) FROM orders WHERE amount::text ~ '1'"));
        List<StoreId> built = derivedStores(rehearsal);

        failOver(rehearsal);
        failOver(rehearsal);
        assertThat(derivedStores(rehearsal)).isEqualTo(built);

        rehearsal.cluster.audits.migrations().expectSetAside(SetAside.Cause.HEAVY_WRITE);
        failOverAfterAnotherRelease(rehearsal);
        assertThat(derivedStores(rehearsal)).hasSameSizeAs(built).isNotEqualTo(built);
    }

    @Test
    void soDoesOneInAGraphThatStoresCharsIfThisReleaseHasBegunIt() {
        Rehearsal rehearsal = upgradedAtTheFirstFeatureLevel();
        long id = holdAViewOfChars(rehearsal);
        List<StoreId> built = derivedStores(rehearsal);

        failOver(rehearsal);

        assertThat(rehearsal.cluster.state().journal().running(id)).isPresent();
        assertThat(derivedStores(rehearsal)).isEqualTo(built);
    }

    @Test
    void butNotIfItWasBegunAfterTheLastEpochAsAnotherReleaseMayHavePlannedIt() {
        Rehearsal rehearsal = upgradedAtTheFirstFeatureLevel();
        SimulatedCluster cluster = rehearsal.cluster;
        rehearsal.await(cluster.operator.addView("chars", CHARS));
        List<StoreId> built = derivedStores(rehearsal);
        cluster.audits.migrations().expectOtherSemantics();
        cluster.audits.migrations().expectReplanning();
        var coordinator = cluster.log.leader().orElseThrow();
        begin(
                adding(
                        "SELECT amount, count(*) FROM orders GROUP BY 1",
                        cluster.state().journal()),
                "extra",
                rehearsal);
        rehearsal.world.runUntil(
                "its beginning",
                Calm.PATIENCE,
                () -> !cluster.state().journal().running().isEmpty());

        rehearsal.crashAWhile(coordinator);
        rehearsal.world.runFor(Duration.ofSeconds(40));

        assertThat(derivedStores(rehearsal).containsAll(built)).isFalse();
    }

    /** It is the migration that brings the first store of them, so the live version is not in doubt. */
    @Test
    void aPatchOfCharsThatAnotherReleaseMayHaveBegunIsThrownAway() {
        Rehearsal rehearsal = upgradedAtTheFirstFeatureLevel();
        SimulatedCluster cluster = rehearsal.cluster;
        String query = "SELECT customer, count(*)%s FROM orders WHERE amount > %d GROUP BY 1";
        rehearsal.await(cluster.operator.addView("extra", query.formatted("", 1)));
        var held = new PlanOptions(false, false, false, Optional.empty()).holding(true);
        MigrationReport begun = rehearsal
                .await(cluster.operator.offerView("extra", query.formatted(", max(amount::CHAR(9))", 2), held))
                .migration()
                .orElseThrow();
        rehearsal.await(cluster.operator.follow(begun));
        assertThat(OutdatedViews.perhapsPatchedWrongly(cluster.state().journal().live()))
                .isEmpty();
        assertThat(OutdatedViews.perhapsPatchesWrongly(rehearsal.migration().plan()))
                .isTrue();
        cluster.audits.migrations().cancelling(begun.id());

        failOverAfterAnotherRelease(rehearsal);

        assertThat(cluster.state().journal().running(begun.id())).isEmpty();
    }

    private static long holdAViewOfChars(Rehearsal rehearsal) {
        var operator = rehearsal.cluster.operator;
        rehearsal.await(operator.addView("extra", CHARS));
        var held = new PlanOptions(false, false, false, Optional.empty()).holding(true);
        MigrationReport begun = rehearsal
                .await(operator.offerView("extra", CHARS.replace("count(*)", "count(*), sum(customer)"), held))
                .migration()
                .orElseThrow();
        return rehearsal.await(operator.follow(begun)).id();
    }

    @Test
    void aMendedFunctionIsRefusedWhileSomeShardsLeaderRunsTheOldRelease() {
        var rehearsal = new Rehearsal(1, Setup.steady().atFirstFeatureLevel(), Definition.PLAIN);
        rehearsal.cluster.traffic.stop();
        var usual = new PlanOptions(false, false, false, Optional.empty());

        assertThat(refusalOf("SELECT count(*) FROM orders WHERE amount::text ~ '1'", usual, rehearsal))
                .get(STRING)
                .contains("different releases");
        assertThat(refusalOf("SELECT count(*) FROM orders WHERE amount::text = '1'", usual, rehearsal))
                .isEmpty();
    }

    @Test
    void aHoldMakesWayForTheReplacementOfAWrongView() {
        var rehearsal = new Rehearsal(1, Setup.steady().atFirstFeatureLevel(), Definition.PLAIN);
        SimulatedCluster cluster = rehearsal.cluster;
        addWrongly("SELECT amount > 1 AS big FROM orders", "SELECT amount > 2 AS big FROM orders", rehearsal);
        Journal journal = cluster.state().journal();
        var sources = new ArrayList<>(journal.live().sources());
        sources.add(new SourceFile("more.sql", "CREATE MATERIALIZED VIEW more AS SELECT big FROM extra;"));
        var usual = new PlanOptions(false, false, false, Optional.empty());
        // The audit knows no other cause for a rollback, where nothing is set aside.
        cluster.audits.migrations().cancelling(journal.lastMigration() + 1);
        begin(new Planner().plan(journal.live(), sources, usual, journal.firstFreeNumber()), "more", true, rehearsal);
        rehearsal.world.runFor(Duration.ofSeconds(2));

        rehearsal.crashAWhile(cluster.log.leader().orElseThrow());

        Pinned first = pin(rehearsal);
        assertThat(unreadableIn(first))
                .containsAll(first.catalog().relations().keySet().stream()
                        .filter(name -> name.endsWith("extra"))
                        .toList())
                .contains("extra");
        rehearsal.world.runFor(Duration.ofSeconds(30));
        assertThat(unreadableIn(pin(rehearsal))).isEmpty();
        assertThat(outdatedViews(rehearsal)).isEmpty();
    }

    @Test
    void aWrongViewWhoseReplacementIsRefusedSaysSoAndIsTriedAgain() {
        var rehearsal = new Rehearsal(1, Setup.steady().atFirstFeatureLevel(), Definition.PLAIN);
        addWrongly("SELECT id * 2 AS n FROM orders GROUP BY 1", "SELECT id AS n FROM orders", rehearsal);
        var isHuge = new AtomicBoolean(true);
        rehearsal.enlargeSamples(_ -> isHuge.get(), 1e18);

        failOver(rehearsal);

        assertThat(unreadableIn(pin(rehearsal))).containsExactly("extra");
        assertThat(rehearsal.await(rehearsal.cluster.operator.status()).setAside("extra"))
                .hasValueSatisfying(group -> {
                    assertThat(group.failed()).isTrue();
                    assertThat(group.reason()).contains("more disk");
                });
        isHuge.set(false);
        rehearsal.world.runFor(Duration.ofSeconds(60));
        assertThat(unreadableIn(pin(rehearsal))).isEmpty();
    }

    @Test
    void aWrongViewWithNoStoreOfItsOwnIsNotReadUntilItIsReplaced() {
        var rehearsal = new Rehearsal(1, Setup.steady().atFirstFeatureLevel(), Definition.PLAIN);
        GraphVersion right = addWrongly("SELECT amount > 1 FROM orders", "SELECT amount > 2 FROM orders", rehearsal);

        rehearsal.crashAWhile(rehearsal.cluster.log.leader().orElseThrow());

        Pinned first = pin(rehearsal);
        assertThat(first.frontier().publication().version()).isEqualTo(right.number());
        assertThat(unreadableIn(first)).containsExactly("extra");
        rehearsal.world.runFor(Duration.ofSeconds(20));
        Pinned later = pin(rehearsal);
        assertThat(unreadableIn(later)).isEmpty();
        assertThat(later.catalog().relations().get("extra"))
                .isEqualTo(right.catalog().relations().get("extra"));
    }

    /** As if another release had planned one text as this one plans another. Gives the version that would have been right. */
    private static GraphVersion addWrongly(String text, String plannedAs, Rehearsal rehearsal) {
        rehearsal.cluster.traffic.stop();
        rehearsal.world.runFor(Duration.ofSeconds(5));
        Journal journal = rehearsal.cluster.state().journal();
        GraphVersion right = adding(text, journal).next();
        Plan plan = adding(plannedAs, journal);
        GraphVersion next = plan.next();
        var views = new HashMap<>(next.views());
        views.computeIfPresent(
                "extra",
                (name, old) -> new ViewDigest(right.views().get(name).text(), old.rows(), old.columns(), old.inputs()));
        var wrong = new GraphVersion(
                next.number(), right.sources(), next.catalog(), next.dataflow(), next.labels(), views, 0);
        rehearsal.cluster.audits.migrations().expectReplanning();
        begin(
                new Plan(plan.tables(), plan.transition(), wrong, plan.nextFreeNumber(), plan.work()),
                "extra",
                rehearsal);
        rehearsal.world.runFor(Duration.ofSeconds(2));
        return right;
    }

    @Test
    void aFirstClockThatAnotherReleaseAdmittedIsNotReadUntilItHasTicked() {
        var rehearsal = new Rehearsal(1, Setup.steady().atFirstFeatureLevel(), Definition.PLAIN);
        SimulatedCluster cluster = rehearsal.cluster;
        cluster.traffic.stop();
        rehearsal.world.runFor(Duration.ofSeconds(5));
        Plan plan = adding(
                "SELECT amount, count(*), now() FROM orders GROUP BY 1",
                cluster.state().journal());
        cluster.audits.migrations().expectReplanning();
        begin(plan, "extra", true, rehearsal);
        rehearsal.world.runFor(Duration.ofSeconds(1));
        failOver(rehearsal);

        assertThat(unreadableIn(pin(rehearsal))).containsExactly("held.extra");
        assertThat(rehearsal.await(cluster.operator.status()).setAside("held.extra"))
                .isPresent();

        rehearsal.await(cluster.operator.promote(rehearsal.migration().id()));
        assertThat(unreadableIn(pin(rehearsal))).containsExactly("extra");
        failOver(rehearsal);
        assertThat(unreadableIn(pin(rehearsal))).containsExactly("extra");

        rehearsal.await(client(rehearsal).tick(plan.next().catalog().tables().get(ClockTables.TICKS)));
        assertThat(unreadableIn(pin(rehearsal))).isEmpty();
    }

    private static Pinned pin(Rehearsal rehearsal) {
        EventDrivenGateway gateway = client(rehearsal).gateway();
        Pinned pinned = rehearsal.await(gateway.pin(new FindFrontier(CommitPoint.START, true)));
        gateway.release(pinned);
        return pinned;
    }

    /** Of a node that is up, though the coordinator has just been struck. */
    private static Client client(Rehearsal rehearsal) {
        SimulatedCluster cluster = rehearsal.cluster;
        return cluster.nodes().stream()
                .map(cluster::member)
                .filter(member -> member.process().isAlive())
                .findFirst()
                .orElseThrow()
                .client();
    }

    private static List<String> unreadableIn(Pinned pinned) {
        return pinned.catalog().relations().keySet().stream()
                .filter(pinned::isUnreadable)
                .toList();
    }

    /** Every node runs this release, and nobody has finished the upgrade. */
    private static Rehearsal upgradedAtTheFirstFeatureLevel() {
        var rehearsal = new Rehearsal(1, Setup.steady().atFirstFeatureLevel(), Definition.PLAIN);
        rehearsal.cluster.traffic.stop();
        rehearsal.cluster.upgraded.addAll(rehearsal.cluster.nodes());
        failOver(rehearsal);
        return rehearsal;
    }

    /** The last epoch is published as an earlier release does it. */
    private static void failOverAfterAnotherRelease(Rehearsal rehearsal) {
        SimulatedCluster cluster = rehearsal.cluster;
        Publication last = cluster.state().published();
        var plain = new Publication(
                new EpochId(last.epoch().generation(), Long.MAX_VALUE),
                last.point(),
                last.version(),
                last.failures(),
                last.freeze(),
                last.held(),
                last.filled());
        cluster.log.replay(new Entry(cluster.log.term(), new Step.Publish(plain, 0)));
        rehearsal.world.runUntil("the other release", Calm.PATIENCE, () -> !SemanticsNote.holdsIn(cluster.state()));
        failOver(rehearsal);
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
                .isEqualTo(new OutdatedViews(List.of("extra"), List.of(), Set.of(), Set.of()));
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
        return adding(
                "SELECT customer FROM (SELECT customer, sum(1 / (%s)) FROM orders GROUP BY 1) o".formatted(divisor),
                journal);
    }

    private static Plan adding(String query, Journal journal) {
        var sources = new ArrayList<>(journal.live().sources());
        sources.add(new SourceFile("extra.sql", "CREATE MATERIALIZED VIEW extra AS %s;".formatted(query)));
        var options = new PlanOptions(false, false, false, Optional.empty());
        return new Planner().plan(journal.live(), sources, options, journal.firstFreeNumber());
    }

    private static void assertIsPlannedAgain(Rehearsal rehearsal, Predicate<Step> losesCoordinator) {
        assertIsPlannedAgain(rehearsal, new Semantics(OWN.version(), Map.of()), losesCoordinator);
    }

    private static void assertIsPlannedAgain(Rehearsal rehearsal, Semantics earlier, Predicate<Step> losesCoordinator) {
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

        failOverFrom(earlier, rehearsal);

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
        begin(plan, view, false, rehearsal);
    }

    private static void begin(Plan plan, String view, boolean hold, Rehearsal rehearsal) {
        Journal journal = rehearsal.cluster.state().journal();
        GraphVersion live = journal.live();
        var migration = new Migration(
                journal.lastMigration() + 1,
                new Submission("other-" + view, "", "ann", Optional.empty(), Optional.empty(), false, hold, 0),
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
