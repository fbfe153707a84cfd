package dev.shunt.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.change.Estimate;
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
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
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
        assertIsPlannedAgain(new Rehearsal(1), false);
    }

    @Test
    @ExpectedToFail(
            value = "A failover just after an upgrade leaves a view with no state to discard as it was planned before",
            withExceptions = AssertionError.class)
    void aViewThatWasPlannedOtherwiseIsPlannedAgainThoughTheCoordinatorIsLost() {
        assertIsPlannedAgain(new Rehearsal(1), true);
    }

    private static void assertIsPlannedAgain(Rehearsal rehearsal, boolean losesCoordinator) {
        SimulatedCluster cluster = rehearsal.cluster;
        // The audit takes a migration without edits only once something has been set aside.
        failOverFrom(new Semantics(OWN.version() + 1, OWN.zones()), rehearsal);
        ViewDigest right = cluster.state().journal().live().views().get("by_customer");
        recordOtherColumnsFor("by_customer", rehearsal);
        var strikes = new AtomicBoolean(losesCoordinator);
        rehearsal.world.watch(new Observer() {
            @Override
            public void committed(Commit commit) {
                if (commit.entry().step().equals(new Step.AdoptSemantics(OWN)) && strikes.getAndSet(false)) {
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
        var plan = new Plan(List.of(), live.dataflow(), next, journal.firstFreeNumber(), Map.of(), Optional.empty());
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
