package dev.shunt.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.change.Phase;
import dev.shunt.coordinator.term.Limits;
import dev.shunt.protocol.ToWorker;
import dev.shunt.simulation.client.Client;
import dev.shunt.simulation.disk.SimulatedReplicas;
import dev.shunt.simulation.model.Definition;
import dev.shunt.simulation.model.Put;
import dev.shunt.simulation.world.World;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A build adds so little to the lag that most of the 10 s are left for a failover. */
class LagBesideABuildTest {
    /** The writes' epochs are quick or busy, and the build's rows cheap or costly. */
    @ParameterizedTest
    @CsvSource({"GREEN, 100, 0", "GREEN, 600, 0", "GREEN, 100, 5000", "FORK, 600, 5000", "IN_PLACE, 100, 5000"})
    void writesShowWithinTwoSeconds(Change change, int epochMillis, int stageMillis) {
        var rehearsal = new Rehearsal(
                1,
                Setup.steady()
                        .withOrders(100)
                        .withSlowestTask(ofMillis(2))
                        .with(new SimulatedReplicas.Hardware(ofMillis(5), ofMillis(300), 100_000))
                        .with(new Limits(1_000_000, 1_000, 1)),
                Definition.PLAIN);
        SimulatedCluster cluster = rehearsal.cluster;
        // Its reads would ask for epochs at once, which hides any wait that a build imposes.
        cluster.traffic.stop();
        rehearsal.world.runFor(ofSeconds(5));
        Client client = cluster.member(cluster.nodes().getFirst()).client();
        keepWriting(rehearsal.world, client, rehearsal.await(client.read(false, Duration.ZERO, _ -> false)));
        cluster.network.chargeFor(request -> switch (request) {
            case ToWorker.RunEpoch epoch
            when epoch.writes().stream().anyMatch(writes -> writes.rows() > 0) -> ofMillis(epochMillis);
            case ToWorker.GrantScans _ -> ofMillis(50);
            default -> Duration.ZERO;
        });
        SlowStages.begin(cluster, ofMillis(stageMillis));
        Duration start = rehearsal.world.now();

        assertThat(rehearsal.migrate(change.target()).phase()).isEqualTo(Phase.DONE);
        assertThat(rehearsal.world.now().minus(start)).as("the build's time").isGreaterThan(ofSeconds(2));
        rehearsal.world.runFor(ofSeconds(3));

        assertThat(cluster.audits.writes().longestUnseen()).isLessThan(ofSeconds(2));
    }

    private static void keepWriting(World world, Client client, Client.Reading basis) {
        var _ = client.write(basis, List.of(new Put("orders", 1, List.of(1, world.between(10, 99), 2), 1)));
        world.after(ofMillis(100), () -> keepWriting(world, client, basis));
    }
}
