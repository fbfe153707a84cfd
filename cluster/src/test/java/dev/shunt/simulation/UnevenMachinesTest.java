package dev.shunt.simulation;

import static java.time.Duration.ofSeconds;
import static java.util.Collections.frequency;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.change.MigrationReport;
import dev.shunt.health.Capacity;
import dev.shunt.health.ProcessorTimes.Cores;
import dev.shunt.ledger.Generation;
import dev.shunt.simulation.model.Definition;
import dev.shunt.topology.NodeId;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A machine that is half as fast leads fewer shards, and the moves cost no work. */
class UnevenMachinesTest {
    @ParameterizedTest(name = "a migration after {0} s")
    @ValueSource(ints = {3, 5, 6})
    void itsShardsMoveOnceAndComeBack(int seconds) {
        var rehearsal = new Rehearsal(seconds, Setup.steady().withNodes(4).withShards(16), Definition.PLAIN);
        SimulatedCluster cluster = rehearsal.cluster;
        NodeId victim = rehearsal.shardLeaderOtherThan(cluster.log.leader().orElseThrow());
        rehearsal.world.runFor(ofSeconds(5));
        Generation even = cluster.state().generation();

        cluster.nodes().forEach(node -> steal(cluster, node, node.equals(victim) ? 0.4 : 0));
        rehearsal.world.runFor(ofSeconds(seconds));
        MigrationReport report = rehearsal.migrate(Change.GREEN.target());
        rehearsal.world.runFor(ofSeconds(20));

        assertThat(report.work()).isNotEmpty().allMatch(work -> work.rowsRedone() == 0);
        assertThat(frequency(cluster.state().generation().leaders(), victim)).isLessThanOrEqualTo(1);
        assertThat(cluster.state().generation().number()).isEqualTo(even.number() + 1);
        assertThat(rehearsal.await(cluster.operator.status()).healthy()).isTrue();

        steal(cluster, victim, 0);
        rehearsal.world.runFor(ofSeconds(70));

        assertThat(cluster.state().generation()).isEqualTo(new Generation(even.number() + 2, even.leaders()));
        assertThat(cluster.audits.writes().longestUnseen()).isLessThan(Rehearsal.FRESHNESS);
        rehearsal.finish();
    }

    @Test
    void theyStayUntilALostNodesReplicasHaveBeenMadeAgain() {
        var rehearsal = new Rehearsal(1, Setup.steady().withNodes(5).withShards(20), Definition.PLAIN);
        SimulatedCluster cluster = rehearsal.cluster;
        NodeId coordinator = cluster.log.leader().orElseThrow();
        List<NodeId> others = cluster.nodes().stream()
                .filter(node -> !node.equals(coordinator))
                .toList();
        NodeId victim = others.getFirst();
        cluster.crash(others.getLast());
        rehearsal.world.runFor(ofSeconds(10));
        Generation afterTheLoss = cluster.state().generation();

        cluster.nodes().forEach(node -> steal(cluster, node, node.equals(victim) ? 0.4 : 0));
        rehearsal.world.runFor(ofSeconds(40));
        assertThat(cluster.state().generation()).isEqualTo(afterTheLoss);

        rehearsal.world.runFor(ofSeconds(60));
        assertThat(frequency(cluster.state().generation().leaders(), victim))
                .isLessThan(frequency(afterTheLoss.leaders(), victim));
    }

    private static void steal(SimulatedCluster cluster, NodeId node, double share) {
        cluster.capacities.put(node, new Capacity(new Cores(node.toString(), 4, 4), 1, share, 0.4, 0.4));
    }
}
