package dev.shunt.simulation;

import static java.time.Duration.ofMinutes;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.simulation.model.Definition;
import dev.shunt.topology.NodeId;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class FailedDiskTest {
    @Test
    void aNodeThatCannotSaveLosesItsLeadersUntilItCan() {
        var rehearsal = new Rehearsal(1, Setup.steady().withNodes(4), Definition.PLAIN);
        SimulatedCluster cluster = rehearsal.cluster;
        NodeId failed = cluster.state().generation().leaders().getLast();
        long checkpoint = cluster.state().checkpoint().id().number();
        long generation = cluster.state().generation().number();

        cluster.disk(failed).setFailsSaves(true);
        rehearsal.world.runFor(ofMinutes(2));

        assertThat(cluster.state().checkpoint().id().number()).isGreaterThan(checkpoint + 10);
        assertThat(cluster.state().generation().number()).isLessThan(generation + 15);
        rehearsal.world.runUntil(
                "others lead",
                Calm.PATIENCE,
                () -> !cluster.state().generation().leaders().contains(failed));
        assertThat(rehearsal.await(cluster.operator.status()).healthy()).isFalse();
        assertThat(rehearsal.await(cluster.operator.status()).nodes())
                .filteredOn(node -> node.slow().equals(Optional.of("disk")))
                .singleElement()
                .matches(node -> node.node() == failed.number());

        cluster.disk(failed).setFailsSaves(false);
        rehearsal.finish();
        assertThat(cluster.state().generation().leaders()).contains(failed);
    }
}
