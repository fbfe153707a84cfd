package dev.shunt.simulation;

import static java.time.Duration.ofMinutes;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.change.MigrationReport;
import dev.shunt.change.Phase;
import dev.shunt.log.ReplicatedLog;
import dev.shunt.simulation.client.Client;
import dev.shunt.simulation.model.Put;
import dev.shunt.topology.ClusterShape;
import dev.shunt.topology.Peer;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class VouchTest {
    @Test
    void generationsGoOnFromTheTermAndThoseThatWereSkippedAreNotTakenForFailed() {
        Rehearsal rehearsal = Change.GREEN.rehearsal(1);
        SimulatedCluster cluster = rehearsal.cluster;
        MigrationReport begun =
                rehearsal.await(cluster.operator.begin(Change.GREEN.target())).orElseThrow();
        cluster.nodes().forEach(cluster::cutPower);
        rehearsal.world.runFor(ofMinutes(3));
        cluster.log.skipTerms();
        cluster.nodes().forEach(cluster::revive);

        assertThat(rehearsal.await(cluster.operator.follow(begun)).phase()).isEqualTo(Phase.DONE);
        assertThat(cluster.state().checkpoint().id().generation())
                .isGreaterThan(ReplicatedLog.FIRST_TERM_AFTER_A_VOUCH);
    }

    @Test
    void nodesUnlearnAJoinerThatWasGivenUp() {
        Rehearsal rehearsal = Change.GREEN.rehearsal(1);
        SimulatedCluster cluster = rehearsal.cluster;
        ClusterShape lost =
                cluster.shape().withJoiner(Peer.parse(cluster.shape().nextNumber(), "lost:1", Optional.empty()));
        cluster.nodes().forEach(node -> cluster.savedShapes.put(node, lost));

        vouch(rehearsal);

        assertThat(cluster.savedShapes.values()).containsOnly(cluster.shape());
        assertThat(cluster.shape().version())
                .as("above any that an absent node may bring")
                .isGreaterThanOrEqualTo(ReplicatedLog.FIRST_TERM_AFTER_A_VOUCH);
    }

    @Test
    void loadsGoOnFromTheTermToo() {
        Rehearsal rehearsal = Change.GREEN.rehearsal(1);
        SimulatedCluster cluster = rehearsal.cluster;
        vouch(rehearsal);
        Client client = cluster.member(cluster.nodes().getFirst()).client();

        Client.Reading basis = rehearsal.await(client.read(true, Duration.ZERO, _ -> false));
        rehearsal.await(client.load(basis, List.of(new Put("orders", 1_000, List.of(1, 1, 1), 1))));

        assertThat(cluster.log.witness().loads().keptFiles().lastLoad())
                .isGreaterThan(ReplicatedLog.FIRST_TERM_AFTER_A_VOUCH);
    }

    private static void vouch(Rehearsal rehearsal) {
        SimulatedCluster cluster = rehearsal.cluster;
        cluster.nodes().forEach(cluster::cutPower);
        cluster.log.skipTerms();
        cluster.nodes().forEach(cluster::revive);
        rehearsal.world.runFor(ofMinutes(1));
    }
}
