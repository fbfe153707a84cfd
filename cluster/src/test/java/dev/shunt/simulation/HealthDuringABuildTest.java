package dev.shunt.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.admin.StatusApi.Status;
import dev.shunt.change.Budget;
import dev.shunt.change.PlanOptions;
import dev.shunt.coordinator.term.Limits;
import dev.shunt.simulation.disk.SimulatedReplicas;
import dev.shunt.simulation.model.Definition;
import dev.shunt.simulation.world.World;
import dev.shunt.topology.NodeId;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Leaders do not move while a backfill computes, and a rolling restart must not have to wait for that. */
class HealthDuringABuildTest {
    private static final Setup LONG_SCANS = Setup.steady()
            .withOrders(1_000)
            .with(new SimulatedReplicas.Hardware(ofMillis(5), ofMillis(300), 1_000_000))
            .with(new Limits(100_000, 2_000, 1));

    private final Rehearsal rehearsal = new Rehearsal(1, LONG_SCANS, Definition.PLAIN);
    private final SimulatedCluster cluster = rehearsal.cluster;
    private final World world = rehearsal.world;
    private NodeId victim;

    @BeforeEach
    void loseAFollowerDuringASlowBackfill() {
        cluster.traffic.stop();
        var slowly = new PlanOptions(false, false, true, Optional.of(Budget.UNLIMITED.withShare(1e-7)));
        var _ = cluster.operator.begin(Change.IN_PLACE.target(), slowly);
        world.runUntil("a scan", Calm.PATIENCE, () -> rehearsal.rowsScanned() > 0);
        victim = rehearsal.shardLeaderOtherThan(cluster.log.leader().orElseThrow());
        cluster.crash(victim);
        world.runFor(ofSeconds(10));
        assertThat(status().healthy()).isFalse();
    }

    @Test
    void theClusterIsHealthyOnceTheNodeHasCaughtUp() {
        cluster.revive(victim);
        world.runFor(ofSeconds(60));

        Status status = status();
        assertThat(status.migration()).isPresent();
        assertThat(status.nodes()).allMatch(node -> node.up() && node.voter() && node.replicasBehind() == 0);
        assertThat(status.healthy()).as("healthy: %s", status).isTrue();
    }

    @Test
    void theNextNodeMayGoAsSoonAsTheClusterIsHealthy() {
        cluster.revive(victim);
        for (int tries = 0; !status().healthy(); tries++) {
            assertThat(tries).as("tenths of a second without health").isLessThan(600);
            world.runFor(ofMillis(100));
        }
        assertThat(cluster.state().generation().leaders()).doesNotContain(victim);

        cluster.crash(cluster.log.leader().orElseThrow());
        world.runUntil(
                "the first node lead again",
                Rehearsal.FRESHNESS,
                () -> cluster.state().generation().leaders().contains(victim));
        rehearsal.await(cluster.operator.writeSome(cluster.rows));
        long committed = cluster.log.witness().committed().position();
        world.runUntil(
                "the write published",
                Rehearsal.FRESHNESS,
                () -> cluster.state().published().point().position() >= committed);

        assertThat(status().migration()).isPresent();
        assertThat(status().healthy()).isFalse();
    }

    @Test
    void afterGrowingItIsHealthyOnlyOnceTheNewNodeLeads() {
        cluster.revive(victim);
        rehearsal.await(cluster.operator.addNode("joiner:1", "host-9"));
        for (int tries = 0; !status().healthy(); tries++) {
            assertThat(tries).as("tenths of a second without health").isLessThan(600);
            world.runFor(ofMillis(100));
        }

        assertThat(status().migration()).isPresent();
        assertThat(cluster.state().generation().leaders())
                .contains(cluster.nodes().getLast());
    }

    private Status status() {
        return rehearsal.await(cluster.operator.status());
    }
}
