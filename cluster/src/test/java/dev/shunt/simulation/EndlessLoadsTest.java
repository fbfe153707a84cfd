package dev.shunt.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.change.MigrationReport;
import dev.shunt.change.Phase;
import dev.shunt.change.PlanOptions;
import dev.shunt.coordinator.term.Limits;
import dev.shunt.protocol.ToWorker;
import dev.shunt.simulation.client.Client;
import dev.shunt.simulation.disk.SimulatedReplicas;
import dev.shunt.simulation.model.Definition;
import dev.shunt.simulation.model.Put;
import dev.shunt.simulation.world.World;
import dev.shunt.topology.NodeId;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Two clients send one load after another, and a third writes a hot row, at a tenth of the real limits. */
class EndlessLoadsTest {
    private static final int LOAD_ROWS = 3_000;

    private final World world = new World(1);
    private final SimulatedCluster cluster = new SimulatedCluster(
            world,
            Setup.steady()
                    .withSlowestTask(ofMillis(2))
                    .with(new SimulatedReplicas.Hardware(ofMillis(5), ofMillis(300), 100_000))
                    .with(new Limits(10_000_000, 5_000, 100_000, Integer.MAX_VALUE, 30_000)));
    private final Client.Reading basis;

    EndlessLoadsTest() {
        await(cluster.operator.setUp(Definition.PLAIN, cluster.rows));
        cluster.traffic.stop();
        world.runFor(ofSeconds(10));
        basis = await(client().read(true, Duration.ZERO, _ -> false));
    }

    /** Each must wait for the load that is under way. */
    @Test
    void migrationsEndThoughEveryEpochTakesSeconds() {
        cluster.network.chargeFor(request -> request instanceof ToWorker.RunEpoch ? ofMillis(2_500) : Duration.ZERO);
        keepLoading();
        keepLoading();
        keepWriting();
        world.runFor(ofSeconds(15));

        var options = new PlanOptions(false, false, true, Optional.empty());
        List<CompletableFuture<MigrationReport>> ends = IntStream.of(5, 7)
                .mapToObj(lots -> cluster.operator
                        .editInAView(
                                "lots" + lots,
                                "SELECT id %% %d AS lot, count(*) AS n FROM orders GROUP BY 1".formatted(lots),
                                options)
                        .thenCompose(cluster.operator::follow))
                .toList();

        assertThat(ends).map(end -> await(end).phase()).containsOnly(Phase.DONE);
        assertThat(cluster.audits.writes().longestUnseenOnceAcknowledged()).isLessThan(Rehearsal.FRESHNESS);
    }

    private void keepLoading() {
        List<Put> orders =
                IntStream.range(1_000, 1_000 + LOAD_ROWS).mapToObj(this::order).toList();
        var _ = client().load(basis, orders).whenComplete((_, _) -> world.after(ofMillis(10), this::keepLoading));
    }

    private void keepWriting() {
        var _ = client().write(basis, List.of(order(999)))
                .whenComplete((_, _) -> world.after(ofMillis(100), this::keepWriting));
    }

    private Put order(int id) {
        return new Put(
                "orders",
                id,
                List.of(id % 8, world.between(1, 99), 1),
                basis.publication().version());
    }

    private Client client() {
        return cluster.member(new NodeId(0)).client();
    }

    private <T> T await(CompletableFuture<T> future) {
        return world.await("an answer", ofMinutes(2), future);
    }
}
