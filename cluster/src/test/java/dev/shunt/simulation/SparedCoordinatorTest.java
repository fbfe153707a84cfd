package dev.shunt.simulation;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.simulation.model.Definition;
import dev.shunt.topology.NodeId;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** In a large cluster the coordinator keeps its cores for the log and for planning. */
class SparedCoordinatorTest {
    private static final int NODES = 20;

    private final Rehearsal rehearsal = new Rehearsal(
            Long.getLong("simulation.seed", 1),
            Setup.steady().withNodes(NODES).withShards(4 * NODES),
            Definition.PLAIN);
    private final SimulatedCluster cluster = rehearsal.cluster;

    @Test
    void whicheverNodeCoordinatesLeadsNoShardAndTheOthersShareThem() {
        NodeId first = awaitSparedCoordinator();
        rehearsal.migrate(Change.GREEN.target());

        cluster.crash(first);
        rehearsal.world.runFor(ofSeconds(5));
        rehearsal.world.runUntil(
                "a successor", ofSeconds(20), () -> cluster.log.leader().isPresent());
        assertThat(cluster.log.leader()).get().isNotEqualTo(first);
        assertThatNoneLeadsMoreThanFive();

        cluster.revive(first);
        awaitSparedCoordinator();
        long generation = cluster.state().generation().number();
        rehearsal.world.runFor(ofSeconds(5));
        assertThat(cluster.state().generation().number()).isEqualTo(generation);
        rehearsal.finish();
    }

    private NodeId awaitSparedCoordinator() {
        rehearsal.world.runUntil("leaders on all other nodes", ofSeconds(60), () -> {
            Set<NodeId> members = cluster.state().generation().members();
            return members.size() == NODES - 1
                    && cluster.log
                            .leader()
                            .filter(node -> !members.contains(node))
                            .isPresent();
        });
        assertThatNoneLeadsMoreThanFive();
        return cluster.log.leader().orElseThrow();
    }

    private void assertThatNoneLeadsMoreThanFive() {
        List<NodeId> leaders = cluster.state().generation().leaders();
        assertThat(leaders).allMatch(node -> Collections.frequency(leaders, node) <= 5);
    }
}
