package dev.shunt.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.coordinator.term.Limits;
import dev.shunt.protocol.Portion;
import dev.shunt.protocol.ToWorker;
import dev.shunt.simulation.client.Client;
import dev.shunt.simulation.disk.SimulatedReplicas;
import dev.shunt.simulation.model.Definition;
import dev.shunt.simulation.model.Put;
import dev.shunt.simulation.world.World;
import dev.shunt.topology.NodeId;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Twins need a step that the ledger of the earlier release does not know. */
class LoadAtFirstLevelTest {
    private static final int ALWAYS_LARGE_ROWS = 3_000;
    private static final Duration PATIENCE = ofMinutes(10);

    private final World world = new World(1);
    private final SimulatedCluster cluster = new SimulatedCluster(
            world,
            Setup.steady()
                    .withSlowestTask(ofMillis(2))
                    .with(new SimulatedReplicas.Hardware(ofMillis(5), ofMillis(300), 100_000))
                    .with(new Limits(1_000_000, 1_000, 1_000, Integer.MAX_VALUE, ALWAYS_LARGE_ROWS))
                    .atFirstFeatureLevel());

    @Test
    @ExpectedToFail(
            value = "K11: at feature level 1, a write to the table of a large load shows only after that",
            withExceptions = AssertionError.class)
    void aWriteToItsTableShowsWithinTenSeconds() {
        await(cluster.operator.setUp(Definition.PLAIN, cluster.rows));
        cluster.traffic.stop();
        world.runFor(ofSeconds(10));
        Client client = cluster.member(new NodeId(0)).client();
        Client.Reading basis = await(client.read(true, Duration.ZERO, _ -> false));
        List<Put> orders = IntStream.rangeClosed(1_000, 1_100 + ALWAYS_LARGE_ROWS)
                .mapToObj(id -> new Put(
                        "orders", id, List.of(1, 50, 1), basis.publication().version()))
                .toList();
        cluster.network.chargeFor(request -> request instanceof ToWorker.RunEpoch epoch
                ? ofMillis(50 * epoch.writes().stream().mapToLong(Portion::rows).sum())
                : Duration.ZERO);
        await(client.load(basis, orders.subList(1, orders.size())));

        await(client.write(basis, orders.subList(0, 1)));
        world.runFor(Rehearsal.FRESHNESS);

        assertThat(await(client.readLatest(false, Duration.ZERO, "orders"::equals))
                        .rows()
                        .getOrDefault("orders", List.of()))
                .contains(List.of(1_000, 1, 50));
    }

    private <T> T await(CompletableFuture<T> future) {
        return world.await("an answer", PATIENCE, future);
    }
}
