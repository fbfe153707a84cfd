package dev.shunt.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.coordinator.term.Limits;
import dev.shunt.database.SetAside;
import dev.shunt.dataflow.StoreId;
import dev.shunt.planner.Downstream;
import dev.shunt.protocol.ToWorker;
import dev.shunt.simulation.client.Client;
import dev.shunt.simulation.disk.SimulatedReplicas;
import dev.shunt.simulation.model.Definition;
import dev.shunt.simulation.model.Put;
import dev.shunt.simulation.world.Observer;
import dev.shunt.simulation.world.World;
import dev.shunt.topology.NodeId;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** An epoch with a transaction that is larger than any before it fails only when most of the ten seconds have gone. */
class AllowanceTest {
    private static final Duration PATIENCE = ofMinutes(1);

    private final World world = new World(1);
    private final SimulatedCluster cluster = new SimulatedCluster(
            world,
            Setup.steady()
                    .withSlowestTask(ofMillis(2))
                    .with(new SimulatedReplicas.Hardware(ofMillis(5), ofMillis(300), 100_000))
                    .with(new Limits(10_000_000, 5_000, 1_000)));
    private final Client client = cluster.member(new NodeId(0)).client();
    private final Client.Reading basis;

    AllowanceTest() {
        world.await("the graph", PATIENCE, cluster.operator.setUp(Definition.PLAIN, cluster.rows));
        cluster.traffic.stop();
        world.runFor(ofSeconds(10));
        basis = world.await("a read", PATIENCE, client.read(true, Duration.ZERO, _ -> false));
        cluster.audits.migrations().expectSetAside(SetAside.Cause.HEAVY_WRITE);
    }

    @Test
    void itIsNotTriedAgainInParts() {
        long generation = cluster.state().generation().number();
        var aborts = new Aborts(world);

        failAfter(ofSeconds(8), "by_customer");
        writeOrders();
        awaitSetAside(1);

        assertThat(cluster.state().generation().number()).isEqualTo(generation);
        assertThat(aborts.count()).isOne();
        assertThat(setAside()).doesNotContain(storeOf("spread"));
    }

    @Test
    void ifTheOtherViewsAreCostlyTooAllOfItsTableAreSetAside() {
        failAfter(ofSeconds(8), "by_customer");
        writeOrders();
        awaitSetAside(1);

        failAfter(ofSeconds(3), "spread");
        awaitSetAside(2);

        StoreId orders = basis.catalog().tables().get("orders").store().id();
        assertThat(Downstream.of(
                        List.of(orders),
                        List.of(cluster.state().journal().live().dataflow())))
                .filteredOn(store -> !setAside().contains(store))
                .containsExactly(orders);
    }

    private void failAfter(Duration time, String view) {
        cluster.network.stall(ToWorker.RUN, time);
        StoreId store = storeOf(view);
        world.watch(new Observer() {
            @Override
            public boolean overwhelms(StoreId applying) {
                return applying.equals(store);
            }
        });
    }

    private void writeOrders() {
        List<Put> orders = IntStream.range(1_000, 2_500)
                .mapToObj(id -> new Put(
                        "orders",
                        id,
                        List.of(id % 8, 1 + id % 99, 1),
                        basis.publication().version()))
                .toList();
        var _ = client.write(basis, orders, 0.002);
    }

    private void awaitSetAside(int times) {
        world.runUntil(
                "the set-aside",
                PATIENCE,
                () -> cluster.log.witness().setAside().all().size() >= times);
    }

    private List<StoreId> setAside() {
        List<StoreId> blamed = cluster.log.witness().setAside().all().stream()
                .flatMap(group -> group.stores().stream())
                .toList();
        return List.copyOf(
                Downstream.of(blamed, List.of(cluster.state().journal().live().dataflow())));
    }

    private StoreId storeOf(String view) {
        return basis.catalog().relations().get(view).stores().findFirst().orElseThrow();
    }
}
