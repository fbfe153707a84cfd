package dev.shunt.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.coordinator.term.Limits;
import dev.shunt.protocol.ChangeBlock;
import dev.shunt.protocol.ToCoordinator;
import dev.shunt.protocol.WritePart;
import dev.shunt.simulation.model.Definition;
import dev.shunt.simulation.world.World;
import dev.shunt.topology.NodeId;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class HalfSentWriteTest {
    @Test
    void isDroppedThoughLoadsKeepComing() {
        var world = new World(1);
        Setup steady = Setup.steady();
        Limits usual = steady.limits();
        var tiny = new Limits(usual.backlogBytes(), 2, usual.fanOutEntries(), 3);
        var cluster = new SimulatedCluster(world, steady.with(tiny), true);
        world.await("the graph", Calm.PATIENCE, cluster.operator.setUp(Definition.PLAIN, cluster.rows));
        cluster.traffic.stop();
        world.runFor(Duration.ofSeconds(30));
        NodeId leader = cluster.log.leader().orElseThrow();
        var id = new WritePart.Id(-1, 1);
        cluster.audits.writes().sent(id, List.of(), 2);
        var first = new WritePart(id, 1, 0, 100, ChangeBlock.EMPTY, Optional.empty());
        world.await("a piece", Calm.PATIENCE, cluster.network.at(leader).call(leader, ToCoordinator.WRITE, first));
        assertThat(cluster.log.witness().writes().unfinishedWrites()).contains(id);

        for (int round = 0; round < 40; round++) {
            world.await("a write", Calm.PATIENCE, cluster.operator.writeSome(cluster.rows));
            world.runFor(Duration.ofSeconds(1));
        }

        assertThat(cluster.log.witness().writes().unfinishedWrites()).doesNotContain(id);
    }
}
