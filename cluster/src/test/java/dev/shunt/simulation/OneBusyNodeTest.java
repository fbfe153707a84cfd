package dev.shunt.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofNanos;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.coordinator.term.Limits;
import dev.shunt.protocol.Portion;
import dev.shunt.protocol.ToWorker;
import dev.shunt.simulation.client.Client;
import dev.shunt.simulation.disk.SimulatedReplicas;
import dev.shunt.simulation.model.Definition;
import dev.shunt.simulation.model.Feature;
import dev.shunt.simulation.model.Put;
import dev.shunt.simulation.network.SimulatedWork;
import dev.shunt.simulation.world.World;
import dev.shunt.topology.NodeId;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** As on forty machines, one node has far more to do than the others, for its hot keys or its neighbours. See journal/write-window.md. */
class OneBusyNodeTest {
    private static final int ROWS = 100;
    private static final Duration BETWEEN_WRITES = ofMillis(100);

    private final World world = new World(1);
    private final SimulatedCluster cluster = new SimulatedCluster(
            world,
            Setup.steady()
                    .withNodes(6)
                    .withShards(12)
                    .withSlowestTask(ofMillis(1))
                    .with(new SimulatedReplicas.Hardware(ofMillis(5), ofMillis(300), 100_000_000))
                    .with(new Limits(100_000_000, 500_000, 1_000)));
    private final NodeId coordinator;
    private final List<NodeId> workers;
    private final Client.Reading basis;
    private long acknowledged;

    OneBusyNodeTest() {
        await(cluster.operator.setUp(Definition.PLAIN.toggle(Feature.NOTES), cluster.rows));
        cluster.traffic.stop();
        world.runFor(ofSeconds(10));
        coordinator = cluster.log.leader().orElseThrow();
        workers = cluster.state().generation().members().stream()
                .filter(node -> !node.equals(coordinator))
                .toList();
        basis = await(client().read(true, Duration.ZERO, _ -> false));
    }

    /** Whether time that a neighbour steals counts as processor time depends on the host. */
    @ParameterizedTest
    @CsvSource({"800, 0.5", "800, 1", "1100, 0.5", "1100, 1", "1400, 1"})
    void writersKeepTheirRateThoughItsEpochsAreLongWhateverTheirRows(int busyMillis, double onAProcessor) {
        charge(rows -> ofMillis(busyMillis).plus(ofNanos(100_000 * rows)), onAProcessor);
        keepWriting(BETWEEN_WRITES, world.now());
        world.runFor(ofSeconds(10));
        long before = acknowledged;

        world.runFor(ofSeconds(30));

        assertThat(acknowledged - before).isGreaterThanOrEqualTo(285L * ROWS);
    }

    /** No replay is cheaper here than its rows were one epoch at a time. */
    @ParameterizedTest
    @ValueSource(ints = {0, 400, 800, 1_200, 1_600, 2_000, 2_400, 2_800, 3_200, 3_600})
    void writesShowInTimeIfItIsSaturatedAndAnotherFreezes(int laterMillis) {
        charge(rows -> ofNanos(500_000 * rows), 1);
        keepWriting(ofMillis(25), world.now());
        world.runFor(ofSeconds(20).plusMillis(laterMillis));

        cluster.pause(workers.getLast());
        world.runFor(ofSeconds(25));

        assertThat(cluster.audits.writes().longestUnseenOnceAcknowledged()).isLessThan(Rehearsal.FRESHNESS);
    }

    /** Work that the window has learnt apart from the rows must not make room for more than can be replayed. */
    @ParameterizedTest
    @ValueSource(ints = {0, 400, 800, 1_200, 1_600, 2_000, 2_400, 2_800, 3_200, 3_600})
    void andIfMuchOfItsWorkDoesNotDependOnTheRows(int laterMillis) {
        charge(rows -> ofMillis(800).plus(ofNanos(500_000 * rows)), 1);
        keepWriting(ofMillis(25), world.now());
        world.runFor(ofSeconds(20).plusMillis(laterMillis));

        cluster.pause(workers.getLast());
        world.runFor(ofSeconds(25));

        assertThat(cluster.audits.writes().longestUnseenOnceAcknowledged()).isLessThan(Rehearsal.FRESHNESS);
    }

    /** By the rows of the whole epoch, as each node can estimate them from its own. */
    private void charge(LongFunction<Duration> busy, double onAProcessor) {
        cluster.network.chargeFor(request -> switch (request) {
            case ToWorker.RunEpoch _ -> ofMillis(300);
            case ToWorker.AwaitCheckpoint _ -> ofMillis(600);
            case null, default -> Duration.ZERO;
        });
        cluster.network.chargeEachNodeWork((node, epoch) -> {
            long own = epoch.writes().stream().mapToLong(Portion::rows).sum();
            long led = cluster.state().generation().leaders().stream()
                    .filter(node::equals)
                    .count();
            long rows = own * 12 / Math.max(1, led);
            return node.equals(workers.getFirst())
                    ? new SimulatedWork.Charge(
                            ofNanos((long) (busy.apply(rows).toNanos() * onAProcessor)), onAProcessor)
                    : new SimulatedWork.Charge(ofNanos(60_000 * rows), 1);
        });
    }

    /** As in the benchmark, the writer waits for its answer, and then catches up with its schedule. */
    private void keepWriting(Duration interval, Duration due) {
        int first = (int) (acknowledged % 2_000);
        List<Put> rows = IntStream.range(first, first + ROWS)
                .mapToObj(id ->
                        new Put("notes", id, List.of(1), basis.publication().version()))
                .toList();
        var _ = client().write(basis, rows, 0).thenRun(() -> {
            acknowledged += ROWS;
            Duration next = due.plus(interval);
            Duration wait = next.minus(world.now());
            world.after(wait.isNegative() ? Duration.ZERO : wait, () -> keepWriting(interval, next));
        });
    }

    private Client client() {
        return cluster.member(coordinator).client();
    }

    private <T> T await(CompletableFuture<T> future) {
        return world.await("an answer", Calm.PATIENCE, future);
    }
}
