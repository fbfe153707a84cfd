package dev.shunt.simulation;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.simulation.model.Definition;
import dev.shunt.topology.NodeId;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ResettingLinkTest {
    private static final Duration BETWEEN_RESETS = ofMillis(20);

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void aLinkThatKeepsBreakingCostsOnlyOneOfItsNodes(int nodes) {
        var rehearsal = new Rehearsal(nodes, Setup.steady().withNodes(nodes), Definition.PLAIN);
        SimulatedCluster cluster = rehearsal.cluster;
        NodeId leader = cluster.log.leader().orElseThrow();
        List<NodeId> ends = cluster.state().generation().members().stream()
                .filter(node -> !node.equals(leader))
                .toList();

        for (int round = 0; round < 9; round++) {
            long committed = cluster.log.witness().committed().position();
            for (int reset = 0; reset < Rehearsal.FRESHNESS.dividedBy(BETWEEN_RESETS); reset++) {
                cluster.network.resetLink(ends.getFirst(), ends.getLast());
                rehearsal.world.runFor(BETWEEN_RESETS);
            }
            assertThat(cluster.state().published().point().position()).isGreaterThan(committed);
        }
        assertThat(rehearsal.await(cluster.operator.status()).healthy()).isFalse();
        rehearsal.finish();
    }
}
