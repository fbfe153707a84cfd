package dev.shunt.simulation;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.change.Phase;
import dev.shunt.simulation.model.Definition;
import dev.shunt.topology.NodeId;
import dev.shunt.topology.ShardId;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** From twenty nodes on, the coordinator leads no shard if the others can share its own evenly. */
class SparedCoordinatorTest {
    private Rehearsal rehearsal;
    private SimulatedCluster cluster;

    @ParameterizedTest(name = "{0} nodes, {1} shards: it leads {2}")
    @CsvSource({"19, 76, true", "20, 80, false", "20, 20, true"})
    void itLeadsOnlyInASmallerClusterOrWhereAnotherWouldLeadFarMore(int nodes, int shards, boolean leads) {
        begin(nodes, shards);

        assertThat(leaders().contains(coordinator())).isEqualTo(leads);
        assertThatItHasSettled();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void itsSuccessorIsSparedOnceItIsBack(boolean planned) {
        begin(20, 80);
        NodeId first = coordinator();
        var migration = cluster.operator.migrate(Change.GREEN.target());
        rehearsal.world.runUntil("a scan", Calm.PATIENCE, () -> rehearsal.rowsScanned() > 0);

        if (planned) {
            assertThat(rehearsal.await(cluster.stop(first))).contains("no shard or read left");
        } else {
            cluster.crash(first);
        }
        rehearsal.world.runFor(ofSeconds(5));
        cluster.revive(first);

        assertThat(rehearsal.await(migration).orElseThrow().phase()).isEqualTo(Phase.DONE);
        rehearsal.world.runUntil("it lead", Calm.PATIENCE, () -> leaders().contains(first));
        rehearsal.world.runFor(ofSeconds(15));
        assertThat(leaders()).doesNotContain(coordinator());
        assertThatItHasSettled();
        rehearsal.finish();
    }

    @Test
    void itTakesAShardWhoseOtherReplicasAreDown() {
        begin(20, 80);
        NodeId coordinator = coordinator();
        List<NodeId> partners = IntStream.range(0, 80)
                .mapToObj(ShardId::new)
                .map(cluster.state().placement()::of)
                .filter(nodes -> nodes.contains(coordinator))
                .findFirst()
                .orElseThrow()
                .stream()
                .filter(node -> !node.equals(coordinator))
                .toList();

        partners.forEach(cluster::crash);
        rehearsal.world.runFor(ofSeconds(8));

        assertThat(leaders()).contains(coordinator).doesNotContainAnyElementsOf(partners);
        partners.forEach(cluster::revive);
        rehearsal.world.runUntil("it be spared", Calm.PATIENCE, () -> !leaders().contains(coordinator));
        rehearsal.finish();
    }

    private void begin(int nodes, int shards) {
        rehearsal = new Rehearsal(1, Setup.steady().withNodes(nodes).withShards(shards), Definition.PLAIN);
        cluster = rehearsal.cluster;
    }

    private void assertThatItHasSettled() {
        long generation = cluster.state().generation().number();
        rehearsal.world.runFor(ofSeconds(12));
        assertThat(cluster.state().generation().number()).isEqualTo(generation);
        assertThat(rehearsal.await(cluster.operator.status()).healthy()).isTrue();
    }

    private NodeId coordinator() {
        return cluster.log.leader().orElseThrow();
    }

    private List<NodeId> leaders() {
        return cluster.state().generation().leaders();
    }
}
