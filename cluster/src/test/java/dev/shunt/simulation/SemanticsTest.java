package dev.shunt.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.database.SetAside;
import dev.shunt.dataflow.Semantics;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.ledger.Entry;
import dev.shunt.ledger.Step;
import dev.shunt.protocol.ToWorker;
import dev.shunt.simulation.model.Definition;
import dev.shunt.simulation.world.World;
import dev.shunt.topology.ClusterShape;
import dev.shunt.topology.Format;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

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
