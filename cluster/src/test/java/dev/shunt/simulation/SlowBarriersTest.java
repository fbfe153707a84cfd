package dev.shunt.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.coordinator.term.Limits;
import dev.shunt.protocol.ToWorker;
import dev.shunt.simulation.client.Client;
import dev.shunt.simulation.disk.SimulatedReplicas;
import dev.shunt.simulation.model.Definition;
import dev.shunt.simulation.model.Feature;
import dev.shunt.simulation.model.Put;
import dev.shunt.simulation.world.World;
import dev.shunt.topology.NodeId;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Epochs take long however few rows they have, as on many machines. Writers send 10,000 rows a second. */
class SlowBarriersTest {
    private static final int ROWS = 1_000;

    private final World world = new World(1);
    private final SimulatedCluster cluster = new SimulatedCluster(
            world,
            Setup.steady()
                    .withSlowestTask(ofMillis(1))
                    .with(new SimulatedReplicas.Hardware(ofMillis(5), ofMillis(300), 100_000))
                    .with(new Limits(100_000_000, 30_000, 1_000)));
    private Duration longestWait = Duration.ZERO;

    @Test
    void writersDoNotWaitForWhatFewerRowsWouldNotShorten() {
        world.await(
                "the graph",
                ofMinutes(1),
                cluster.operator.setUp(Definition.PLAIN.toggle(Feature.NOTES), cluster.rows));
        cluster.traffic.stop();
        world.runFor(ofSeconds(10));
        Client.Reading basis = world.await("a read", ofMinutes(1), client().read(true, Duration.ZERO, _ -> false));
        long version = basis.publication().version();
        keepWriting(
                basis,
                IntStream.range(0, ROWS)
                        .mapToObj(id -> new Put("notes", id, List.of(1), version))
                        .toList());

        for (int millis : List.of(400, 1_200)) {
            cluster.network.chargeFor(
                    request -> request instanceof ToWorker.RunEpoch ? ofMillis(millis) : Duration.ZERO);
            world.runFor(ofMillis(8L * millis));
        }

        assertThat(longestWait).isPositive().isLessThan(ofMillis(200));
    }

    private void keepWriting(Client.Reading basis, List<Put> rows) {
        Duration sent = world.now();
        var _ = client().write(basis, rows, 0)
                .thenRun(() -> longestWait =
                        Collections.max(List.of(longestWait, world.now().minus(sent))));
        world.after(ofMillis(100), () -> keepWriting(basis, rows));
    }

    private Client client() {
        return cluster.member(new NodeId(0)).client();
    }
}
