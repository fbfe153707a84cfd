package dev.shunt.simulation;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.admin.StatusApi;
import dev.shunt.simulation.model.Put;
import dev.shunt.topology.NodeId;
import java.util.List;
import org.junit.jupiter.api.Test;

class LagAfterElectionTest {
    @Test
    void aNewCoordinatorCountsTheTimeThatAWriteHasWaitedBeforeIt() {
        var rehearsal = new Rehearsal(1);
        SimulatedCluster cluster = rehearsal.cluster;
        cluster.traffic.stop();
        cluster.world.runFor(ofSeconds(7));
        rehearsal.await(rehearsal.write(List.of(new Put("orders", 1, List.of(1, 50), 1))));
        List<NodeId> nodes = cluster.nodes();
        nodes.forEach(cluster::crash);
        assertThat(cluster.state().published().point())
                .isLessThan(cluster.log.witness().committed());
        cluster.world.runFor(ofSeconds(60));

        nodes.forEach(cluster::revive);
        StatusApi.Status status = rehearsal.await(cluster.operator.status());

        assertThat(status.publishedPoint()).isLessThan(status.committedPoint());
        assertThat(status.lagSeconds()).isBetween(60.0, 90.0);
    }
}
