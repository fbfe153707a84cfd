package dev.shunt.simulation;

import static org.assertj.core.api.Assertions.assertThat;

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
import dev.shunt.ledger.Step;
import dev.shunt.ledger.Submission;
import dev.shunt.planner.GraphVersion;
import dev.shunt.planner.Plan;
import dev.shunt.planner.PlanFootprint;
import dev.shunt.planner.Planner;
import dev.shunt.planner.explain.ViewDigest;
import dev.shunt.protocol.ToCoordinator.FindFrontier;
import dev.shunt.simulation.client.Client;
import dev.shunt.simulation.model.Definition;
import dev.shunt.simulation.model.Feature;
import dev.shunt.simulation.world.Observer;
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

class SemanticsTest {
    private static final Semantics OWN = Semantics.ofThisProcess();
    private static final Semantics OF_OTHER_VERSION = new Semantics(OWN.version() - 1, OWN.zones());

    @Test
    void whatAnotherReleaseComputedIsBuiltAgainOnce() {
        var rehearsal = new Rehearsal(1);
        List<StoreId> old = derivedStores(rehearsal);

        failOverFrom(OF_OTHER_VERSION, rehearsal);

        List<StoreId> rebuilt = derivedStores(rehearsal);
        assertThat(rebuilt).isNotEmpty().doesNotContainAnyElementsOf(old);
        assertThat(rehearsal.cluster.log.witness().semantics()).contains(new Step.AdoptSemantics(OWN, false));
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
        assertThat(rehearsal.cluster.log.witness().semantics()).contains(new Step.AdoptSemantics(OWN, false));
    }

    @Test
    void andBuildOnlyThoseAgainThatUseTheirZone() {
        var rehearsal = new Rehearsal(1);
        rehearsal.cluster.traffic.stop();
        rehearsal.world.runFor(Duration.ofSeconds(5));
        List<StoreId> others = derivedStores(rehearsal);
        rehearsal.await(
                rehearsal.cluster.operator.addView(
                        "daily",
                        "SELECT DISTINCT (TIMESTAMPTZ '2025-06-01 18:30+00' + amount * INTERVAL '1 day') AT TIME ZONE 'Asia/Almaty' FROM orders"));
        // Its check for overflow uses no zone.
        StoreId zoned = pin(rehearsal)
                .catalog()
                .relations()
                .get("daily")
                .stores()
                .findFirst()
                .orElseThrow();
        var zones = new HashMap<>(OWN.zones());
        zones.put("asia/almaty", zones.get("asia/bishkek"));

        failOverFrom(new Semantics(OWN.version(), zones), rehearsal);

        assertThat(derivedStores(rehearsal)).containsAll(others).doesNotContain(zoned);
        assertThat(unreadableIn(pin(rehearsal))).isEmpty();
    }

    @Test
    void aViewThatWasPlannedOtherwiseIsPlannedAgain() {
        assertIsPlannedAgain(new Rehearsal(1), _ -> false);
    }

    /** As in a graph without stores. In any other, the rebuild of those plans all views again. */
    @Test
    void soItIsWithNothingSetAsideThoughTheFirstAttemptIsRolledBack() {
        var rehearsal = new Rehearsal(1);
        SimulatedCluster cluster = rehearsal.cluster;
        GraphVersion right = addWrongly("SELECT amount > 1 FROM orders", "SELECT amount > 2 FROM orders", rehearsal);
        var first = new AtomicBoolean(true);
        rehearsal.world.watch(new Observer() {
            @Override
            public void committed(Commit commit) {
                if (commit.entry().step() instanceof Step.BeginMigration(Migration migration, var _)
                        && migration.submission().token().contains("outdated-")
                        && first.getAndSet(false)) {
                    cluster.audits.migrations().cancelling(migration.id());
                    cluster.log.replay(
                            new Entry(cluster.log.term(), new Step.RollBack(migration.id(), "it was cancelled", 0)));
                }
            }
        });

        cluster.log.replay(new Entry(cluster.log.term(), new Step.AdoptSemantics(OWN, true)));
        rehearsal.world.runFor(Duration.ofSeconds(30));

        assertThat(cluster.log.witness().semantics()).contains(new Step.AdoptSemantics(OWN, false));
        assertThat(pin(rehearsal).catalog().relations().get("extra"))
                .isEqualTo(right.catalog().relations().get("extra"));
        assertThat(cluster.state().journal().history().entries())
                .filteredOn(ended -> ended.token().contains("outdated-"))
                .extracting(ended -> ended.report().phase())
                .containsExactlyInAnyOrder(Phase.ROLLED_BACK, Phase.DONE);
    }

    @Test
    void soItIsIfOnlySomeCallsWereMended() {
        var rehearsal = new Rehearsal(1);
        GraphVersion right = addWrongly("SELECT amount > 1 FROM orders", "SELECT amount > 2 FROM orders", rehearsal);

        failOverFrom(new Semantics(OWN.version(), Zone.hashesOfRules()), rehearsal);

        assertThat(pin(rehearsal).catalog().relations().get("extra"))
                .isEqualTo(right.catalog().relations().get("extra"));
    }

    @Test
    void aLogOfTheFirstLevelIsRaisedThoughUpgradesAreHeldAndItsUnknownGranteesCountAsDropped() {
        var rehearsal = new Rehearsal(1);
        SimulatedCluster cluster = rehearsal.cluster;
        String granted = "SELECT amount FROM orders; GRANT SELECT ON extra TO ana, shunt, PUBLIC";
        addWrongly(granted, granted, rehearsal);
        cluster.log.replay(new Entry(cluster.log.term(), new Step.HoldUpgrades(true)));
        cluster.log.replay(new Entry(
                cluster.log.term(), new Step.Reshape(cluster.shape().atFeatureLevel(Format.FIRST_FEATURE_LEVEL))));

        failOverFrom(new Semantics(OWN.version(), Zone.hashesOfRules()), rehearsal);

        assertThat(cluster.shape().featureLevel()).isEqualTo(Format.featureLevel());
        assertThat(cluster.state().users().droppedNames()).contains(List.of("ana"));
    }

    /** It may have been raised to that level by a release that forgot the names of the first. */
    @Test
    void theUnknownGranteesOfTheLevelBeforeCountAsDroppedToo() {
        var rehearsal = new Rehearsal(1);
        SimulatedCluster cluster = rehearsal.cluster;
        String granted = "SELECT amount FROM orders; GRANT SELECT ON extra TO ana, shunt, PUBLIC";
        addWrongly(granted, granted, rehearsal);
        rehearsal.world.runFor(Duration.ofSeconds(5));
        assertThat(cluster.state().users().droppedNames()).isEmpty();
        cluster.log.replay(
                new Entry(cluster.log.term(), new Step.Reshape(cluster.shape().atFeatureLevel(5))));

        failOverFrom(OWN, rehearsal);

        assertThat(cluster.shape().featureLevel()).isEqualTo(Format.featureLevel());
        assertThat(cluster.state().users().droppedNames()).contains(List.of("ana"));
    }

    @Test
    void soIsOneThatWasHeldMeanwhile() {
        var rehearsal = new Rehearsal(1);
        GraphVersion right =
                addWrongly("SELECT amount > 1 FROM orders", "SELECT amount > 2 FROM orders", true, rehearsal);
        long held = rehearsal.cluster.state().journal().lastMigration();
        failOverFrom(new Semantics(OWN.version(), Zone.hashesOfRules()), rehearsal);

        rehearsal.await(rehearsal.cluster.operator.askToPromote(held));
        rehearsal.world.runFor(Duration.ofSeconds(30));

        assertThat(pin(rehearsal).catalog().relations().get("extra"))
                .isEqualTo(right.catalog().relations().get("extra"));
        assertThat(rehearsal.cluster.log.witness().semantics()).contains(new Step.AdoptSemantics(OWN, false));
    }

    @Test
    void andOneThatAHoldEditsDoesNotWaitForThat() {
        var rehearsal = new Rehearsal(1);
        String text = "SELECT amount > 1 FROM orders";
        GraphVersion right = addWrongly(text, "SELECT amount > 2 FROM orders", rehearsal);
        var _ = rehearsal.cluster.operator.offerEdit(
                List.of(extra(text)),
                List.of(extra("SELECT amount > 3 FROM orders")),
                new PlanOptions(false, false, false, Optional.empty()).holding(true));
        rehearsal.world.runFor(Duration.ofSeconds(5));
        long held = rehearsal.cluster.state().journal().lastMigration();
        rehearsal.cluster.audits.migrations().expectOtherSemantics();

        failOverFrom(new Semantics(OWN.version(), Zone.hashesOfRules()), rehearsal);
        rehearsal.world.runFor(Duration.ofSeconds(30));

        assertThat(pin(rehearsal).catalog().relations().get("extra"))
                .isEqualTo(right.catalog().relations().get("extra"));
        assertThat(rehearsal.cluster.state().journal().running(held)).isPresent();
    }

    @Test
    void oneWithoutStoresIsNotReadUntilThen() {
        var rehearsal = new Rehearsal(1);
        SimulatedCluster cluster = rehearsal.cluster;
        GraphVersion right = addWrongly("SELECT amount > 1 FROM orders", "SELECT amount > 2 FROM orders", rehearsal);
        cluster.audits.migrations().expectOtherSemantics();
        cluster.log.replay(new Entry(cluster.log.term(), new Step.AdoptSemantics(OF_OTHER_VERSION, false)));
        rehearsal.world.runFor(Duration.ofSeconds(1));

        rehearsal.crashAWhile(cluster.log.leader().orElseThrow());

        Pinned first = pin(rehearsal);
        assertThat(first.frontier().publication().version()).isEqualTo(right.number());
        assertThat(unreadableIn(first)).contains("extra").doesNotContain("orders");
        rehearsal.world.runFor(Duration.ofSeconds(20));
        assertThat(unreadableIn(pin(rehearsal))).isEmpty();
        assertThat(pin(rehearsal).catalog().relations().get("extra"))
                .isEqualTo(right.catalog().relations().get("extra"));
    }

    @Test
    void aViewThatWasPlannedOtherwiseIsPlannedAgainThoughTheCoordinatorIsLost() {
        assertIsPlannedAgain(new Rehearsal(1), new Step.AdoptSemantics(OWN, false)::equals);
    }

    @Test
    void soItIsIfTheCoordinatorIsLostAsSoonAsItHasRecordedAnything() {
        assertIsPlannedAgain(
                new Rehearsal(1),
                step -> step instanceof Step.AdoptSemantics adopted
                        && adopted.semantics().equals(OWN));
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
        cluster.log.replay(new Entry(cluster.log.term(), new Step.AdoptSemantics(OF_OTHER_VERSION, false)));
        rehearsal.world.runUntil(
                "the other release",
                Calm.PATIENCE,
                () -> cluster.log
                        .witness()
                        .semantics()
                        .orElseThrow()
                        .semantics()
                        .equals(OF_OTHER_VERSION));

        failOver(rehearsal);

        assertThat(rehearsal.await(cluster.operator.follow(begun)).phase()).isEqualTo(Phase.DONE);
        assertThat(derivedStores(rehearsal)).doesNotContainAnyElementsOf(hidden);
        Calm.settle(cluster, CompletableFuture.completedFuture(null));
    }

    /** As if another release had planned one text as this one plans another. Gives the version that would have been right. */
    private static GraphVersion addWrongly(String text, String plannedAs, Rehearsal rehearsal) {
        return addWrongly(text, plannedAs, false, rehearsal);
    }

    private static GraphVersion addWrongly(String text, String plannedAs, boolean hold, Rehearsal rehearsal) {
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
                hold,
                rehearsal);
        rehearsal.world.runFor(Duration.ofSeconds(2));
        return right;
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

    private static SourceFile extra(String query) {
        return new SourceFile("extra.sql", "CREATE MATERIALIZED VIEW extra AS %s;".formatted(query));
    }

    private static Plan adding(String query, Journal journal) {
        var sources = new ArrayList<>(journal.live().sources());
        sources.add(extra(query));
        var options = new PlanOptions(false, false, false, Optional.empty());
        return new Planner().plan(journal.live(), sources, options, journal.firstFreeNumber());
    }

    private static void assertIsPlannedAgain(Rehearsal rehearsal, Predicate<Step> losesCoordinator) {

        SimulatedCluster cluster = rehearsal.cluster;
        // The audit takes a migration without edits only once something has been set aside.
        failOverFrom(OF_OTHER_VERSION, rehearsal);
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

        failOverFrom(OF_OTHER_VERSION, rehearsal);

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
                new PlanOptions(false, false, false, Optional.empty(), 0, hold));
        rehearsal.cluster.log.replay(
                new Entry(rehearsal.cluster.log.term(), new Step.BeginMigration(migration, journal.firstFreeNumber())));
    }

    private static void failOverFrom(Semantics earlier, Rehearsal rehearsal) {
        SimulatedCluster cluster = rehearsal.cluster;
        cluster.traffic.stop();
        rehearsal.world.runFor(Duration.ofSeconds(5));
        cluster.audits.migrations().expectSetAside(SetAside.Cause.OTHER_SEMANTICS);
        cluster.log.replay(new Entry(cluster.log.term(), new Step.AdoptSemantics(earlier, false)));
        rehearsal.world.runFor(Duration.ofSeconds(1));
        assertThat(cluster.log.witness().semantics()).contains(new Step.AdoptSemantics(earlier, false));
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
