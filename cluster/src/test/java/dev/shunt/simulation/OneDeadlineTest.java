package dev.shunt.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.coordinator.term.Limits;
import dev.shunt.database.SetAside;
import dev.shunt.dataflow.StoreId;
import dev.shunt.protocol.Portion;
import dev.shunt.protocol.ToWorker;
import dev.shunt.simulation.client.Client;
import dev.shunt.simulation.disk.SimulatedReplicas;
import dev.shunt.simulation.model.Definition;
import dev.shunt.simulation.model.Feature;
import dev.shunt.simulation.model.Put;
import dev.shunt.simulation.network.SimulatedWork;
import dev.shunt.simulation.world.NodeProcess;
import dev.shunt.simulation.world.Observer;
import dev.shunt.simulation.world.World;
import dev.shunt.topology.NodeId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Small writes have one allowance for all their tries, parts and views. */
class OneDeadlineTest {
    private static final Duration PATIENCE = ofMinutes(2);

    private static final Definition GRAPH =
            Definition.PLAIN.toggle(Feature.NOTES).toggle(Feature.WEIGHTS);

    private final World world = new World(1);
    private final SimulatedCluster cluster = new SimulatedCluster(
            world,
            Setup.steady()
                    .withSlowestTask(ofMillis(2))
                    .with(new SimulatedReplicas.Hardware(ofMillis(5), ofMillis(300), 100_000))
                    .with(new Limits(10_000_000, 5_000, 1_000)));
    private final Client client = cluster.member(new NodeId(0)).client();
    private final Aborts aborts = new Aborts(world);
    private final Client.Reading basis;

    /** The allowance of each epoch with writes, by its number. */
    private final TreeMap<Long, Optional<Long>> tries = new TreeMap<>();

    private int nextKey = 1_000;

    OneDeadlineTest() {
        world.await("the graph", PATIENCE, cluster.operator.setUp(GRAPH, cluster.rows));
        cluster.traffic.stop();
        world.runFor(ofSeconds(10));
        basis = world.await("a read", PATIENCE, client.read(true, Duration.ZERO, _ -> false));
        world.watch(new Observer() {
            @Override
            public void handling(NodeProcess receiver, Object request, CompletableFuture<?> reply) {
                if (request instanceof ToWorker.RunEpoch epoch && hasWrites(epoch)) {
                    tries.put(epoch.epoch().number(), epoch.limit().allowanceMillis());
                }
            }
        });
    }

    @Test
    void oneRowHasAboutThreeSeconds() {
        write(1, 0);

        assertThat(tries.values())
                .singleElement()
                .satisfies(millis -> assertThat(millis.orElseThrow()).isBetween(3_000L, 3_100L));
    }

    @Test
    void oneRowThatIsTooMuchForManyViewsIsTriedTwiceAndNotOnceForEach() {
        List<String> inTurn = List.of("by_customer", "spread", "loads");
        overwhelm(store ->
                inTurn.stream().skip(aborts.count()).limit(1).map(this::storeOf).anyMatch(store::equals));
        charge(ofSeconds(2), 1);

        write(1, 0);

        assertThat(aborts.count()).isEqualTo(2);
        assertThat(tries.values().stream().skip(1).map(Optional::orElseThrow)).allMatch(millis -> millis < 1_100);
    }

    @Test
    void writesToOtherTablesAreNoReasonToTryItAgain() {
        overwhelm(byCustomer()::equals);

        write(1, 10);

        assertThat(aborts.count()).isOne();
    }

    @Test
    void norAreOthersToItsOwnOnceTheTimeIsSpent() {
        overwhelm(byCustomer()::equals);
        charge(ofSeconds(3), 1);

        write(10, 0);

        assertThat(aborts.count()).isOne();
    }

    @Test
    void partsShareTheAllowance() {
        overwhelm(store -> aborts.count() == 0 && store.equals(byCustomer()));
        charge(ofSeconds(1), 1);

        write(32, 0);

        assertThat(tries).as("one that failed, three parts, and the rest").hasSizeLessThanOrEqualTo(6);
    }

    @Test
    void aSlowMachineUsesUpNone() {
        overwhelm(store -> aborts.count() == 0 && store.equals(byCustomer()));
        charge(ofMillis(200), 0.05);
        var groups = new ArrayList<SetAside>();
        world.watch(new Observer() {
            @Override
            public void committed(Commit commit) {
                groups.addAll(cluster.log.witness().setAside().all());
            }
        });

        write(4, 0);

        assertThat(aborts.count()).isOne();
        assertThat(groups).isEmpty();
    }

    private static boolean hasWrites(ToWorker.RunEpoch epoch) {
        return epoch.writes().stream().mapToLong(Portion::rows).sum() > 0;
    }

    private void charge(Duration processorTime, double speed) {
        cluster.network.chargeEachNodeWork((_, epoch) ->
                hasWrites(epoch) ? new SimulatedWork.Charge(processorTime, speed) : SimulatedWork.Charge.NONE);
    }

    private void overwhelm(Predicate<StoreId> stores) {
        cluster.audits.migrations().expectSetAside(SetAside.Cause.HEAVY_WRITE);
        world.watch(new Observer() {
            @Override
            public boolean overwhelms(StoreId store) {
                return stores.test(store);
            }
        });
    }

    private StoreId byCustomer() {
        return storeOf("by_customer");
    }

    private StoreId storeOf(String view) {
        return basis.catalog().relations().get(view).stores().findFirst().orElseThrow();
    }

    /** So many transactions of one row, which share an epoch, as they wait behind another. Returns once all have shown. */
    private void write(int orders, int notes) {
        if (orders + notes > 1) {
            cluster.network.stall(ToWorker.RUN, ofMillis(500));
            var _ = write("notes", List.of(1));
            world.runFor(ofMillis(100));
        }
        var answers = new ArrayList<CompletableFuture<?>>();
        IntStream.range(0, orders).forEach(order -> answers.add(write("orders", List.of(order % 8, 50 + order, 1))));
        IntStream.range(0, notes).forEach(_ -> answers.add(write("notes", List.of(1))));
        world.await("the answers", PATIENCE, CompletableFuture.allOf(answers.toArray(CompletableFuture[]::new)));
        world.runUntil(
                "the writes",
                PATIENCE,
                () -> cluster.state()
                        .published()
                        .point()
                        .covers(cluster.log.witness().committed()));
    }

    private CompletableFuture<?> write(String table, List<Integer> values) {
        return client.write(
                basis,
                List.of(new Put(table, nextKey++, values, basis.publication().version())),
                0);
    }
}
