package dev.shunt.simulation;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.simulation.model.Definition;
import dev.shunt.topology.NodeId;
import java.util.Collections;
import java.util.List;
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
        NodeId first = awaitSparedCoordinator(NODES - 1);
        rehearsal.migrate(Change.GREEN.target());

        cluster.crash(first);
        rehearsal.world.runFor(ofSeconds(5));
        assertThat(awaitSparedCoordinator(NODES - 2)).isNotEqualTo(first);

        cluster.revive(first);
        awaitSparedCoordinator(NODES - 1);
        long generation = cluster.state().generation().number();
        rehearsal.world.runFor(ofSeconds(5));
        assertThat(cluster.state().generation().number()).isEqualTo(generation);
        rehearsal.finish();
    }

    private NodeId awaitSparedCoordinator(int members) {
        rehearsal.world.runUntil(
                "leaders on %d nodes".formatted(members),
                ofSeconds(60),
                () -> cluster.state().generation().members().size() == members);
        List<NodeId> leaders = cluster.state().generation().leaders();
        NodeId coordinator = cluster.log.leader().orElseThrow();
        assertThat(leaders).doesNotContain(coordinator).allMatch(node -> Collections.frequency(leaders, node) <= 5);
        return coordinator;
    }
}
