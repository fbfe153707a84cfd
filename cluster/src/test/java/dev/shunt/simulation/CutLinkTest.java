package dev.shunt.simulation;

import static dev.shunt.testing.BrokenPromise.promised;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.simulation.client.Client;
import dev.shunt.simulation.model.Put;
import dev.shunt.topology.NodeId;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Two nodes cannot reach each other, and both can reach a third. */
class CutLinkTest {
    @Test
    void everyNodeStillServesReads() {
        var rehearsal = new Rehearsal(1);
        SimulatedCluster cluster = rehearsal.cluster;
        NodeId coordinator = cluster.log.leader().orElseThrow();
        List<NodeId> ends = cluster.nodes().stream()
                .filter(node -> !node.equals(coordinator))
                .toList();
        cluster.network.cut(ends.getFirst(), ends.getLast());
        cluster.network.cut(ends.getLast(), ends.getFirst());
        rehearsal.world.runFor(ofSeconds(30));

        var reads = cluster.nodes().stream()
                .map(node -> cluster.member(node).client().read(false, Duration.ZERO, _ -> true))
                .toList();
        rehearsal.world.runFor(Rehearsal.FRESHNESS);

        assertThat(reads.get(coordinator.number())).isCompleted();
        promised(() -> assertThat(reads).allSatisfy(read -> assertThat(read).isCompleted()));
    }

    @Test
    void alsoIfTheLinkIsToTheCoordinator() {
        var rehearsal = new Rehearsal(1);
        SimulatedCluster cluster = rehearsal.cluster;
        NodeId coordinator = cluster.log.leader().orElseThrow();
        NodeId other = rehearsal.shardLeaderOtherThan(coordinator);
        cluster.network.cut(coordinator, other);
        cluster.network.cut(other, coordinator);
        rehearsal.world.runFor(ofSeconds(30));

        var read = cluster.member(other).client().read(false, Duration.ZERO, _ -> true);
        rehearsal.world.runFor(Rehearsal.FRESHNESS);

        promised(() -> assertThat(read).isCompleted());
    }

    @Test
    void thatNodeTakesWritesAndKeepsThePointOfALongRead() {
        var rehearsal = new Rehearsal(1);
        SimulatedCluster cluster = rehearsal.cluster;
        NodeId coordinator = cluster.log.leader().orElseThrow();
        NodeId other = rehearsal.shardLeaderOtherThan(coordinator);
        cluster.network.cut(coordinator, other);
        cluster.network.cut(other, coordinator);
        rehearsal.world.runFor(ofSeconds(6));

        assertWritesAndShows(rehearsal, other, ofSeconds(4));
        rehearsal.await(cluster.member(other).client().read(false, ofSeconds(15), _ -> true));
    }

    @Test
    void aCoordinatorThatNobodyCanCallHandsOver() {
        var rehearsal = new Rehearsal(1);
        NodeId coordinator = rehearsal.cluster.log.leader().orElseThrow();
        NodeId other = rehearsal.shardLeaderOtherThan(coordinator);

        rehearsal.cluster.network.closePort(coordinator);
        rehearsal.world.runFor(ofSeconds(6));

        assertWritesAndShows(rehearsal, other, ofSeconds(4));
    }

    private static void assertWritesAndShows(Rehearsal rehearsal, NodeId node, Duration within) {
        Client client = rehearsal.cluster.member(node).client();
        var shown = client.read(false, Duration.ZERO, _ -> false)
                .thenCompose(basis -> client.write(
                        basis,
                        List.of(new Put(
                                "customers", 1, List.of(1), basis.publication().version()))))
                .thenCompose(_ -> client.read(true, Duration.ZERO, _ -> true));
        rehearsal.world.runFor(within);

        assertThat(shown).isCompleted();
    }
}
