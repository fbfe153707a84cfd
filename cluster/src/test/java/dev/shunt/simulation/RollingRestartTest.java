package dev.shunt.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.protocol.ToWorker;
import dev.shunt.simulation.model.Definition;
import dev.shunt.simulation.world.Observer;
import dev.shunt.simulation.world.World;
import dev.shunt.topology.NodeId;
import dev.shunt.transport.Endpoint;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes are told to stop, and start again, while clients of the others read and write. */
class RollingRestartTest {
    private final List<Throwable> failures = new ArrayList<>();
    private Rehearsal rehearsal;
    private SimulatedCluster cluster;
    private World world;
    private Duration longestRead = Duration.ZERO;
    private Optional<NodeId> readingNode = Optional.empty();

    static Stream<Arguments> restarts() {
        return LongStream.range(0, Long.getLong("simulation.seeds", 3))
                .boxed()
                .flatMap(seed -> Stream.of(Change.IN_PLACE, Change.FORK, Change.GREEN)
                        .map(change -> Arguments.of(seed, change)));
    }

    @ParameterizedTest(name = "seed {0}: {1}")
    @MethodSource("restarts")
    void inMidMigrationNoReadFailsOrWaitsAndNoRowIsReadTwice(long seed, Change change) {
        begin(change.rehearsal(seed));
        var migration = cluster.operator.migrate(change.target());
        world.runUntil("a scan", Calm.PATIENCE, () -> rehearsal.rowsScanned() > 0);
        var nodes = new ArrayList<>(cluster.nodes());
        Collections.rotate(nodes, (int) seed);
        keepReading();

        for (NodeId node : nodes) {
            readingNode = nodes.stream().filter(other -> !other.equals(node)).findFirst();
            assertThat(rehearsal.await(cluster.stop(node))).contains("no shard or read left");
            world.runFor(ofSeconds(1));
            cluster.revive(node);
            world.runUntil(
                    "it lead again",
                    Calm.PATIENCE,
                    () -> cluster.state().generation().leaders().contains(node));
            world.runFor(ofMillis(500));
        }
        readingNode = Optional.empty();

        assertThat(rehearsal.await(migration).orElseThrow().work())
                .isNotEmpty()
                .allMatch(work -> work.rowsRedone() == 0);
        assertThat(rehearsal.rowsScanned()).isEqualTo(rehearsal.rowsSaved());
        assertThat(world.counts()).containsKey("fill: resumed from a checkpoint");
        assertThat(failures).isEmpty();
        assertThat(longestRead).isLessThan(ofMillis(500));
        rehearsal.finish();
    }

    @Test
    void aNodeWaitsForAReadThatUsesItsShards() {
        begin(new Rehearsal(1));
        NodeId coordinator = cluster.log.leader().orElseThrow();
        var read = cluster.member(coordinator).client().read(false, ofSeconds(10), _ -> true);
        world.runFor(ofMillis(200));

        var _ = cluster.stop(rehearsal.shardLeaderOtherThan(coordinator));

        assertThat(rehearsal.await(read).rows()).isNotEmpty();
    }

    /** The late node is the one that stops, whose shards the read uses, or else the reader's, which pins their epoch. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aReadOutlastsALateFirstReportToTheNextCoordinator(boolean ofTheStoppingNode) {
        begin(new Rehearsal(1));
        cluster.traffic.stop();
        world.runFor(ofSeconds(8));
        NodeId stopping = cluster.log.leader().orElseThrow();
        NodeId reader = cluster.nodes().stream()
                .filter(node -> !node.equals(stopping))
                .toList()
                .getLast();
        NodeId late = ofTheStoppingNode ? stopping : reader;
        long term = cluster.log.term();
        var relieved = new HashSet<NodeId>();
        var probed = new AtomicBoolean();
        world.watch(new Observer() {
            @Override
            public <Q> void sending(NodeId from, NodeId to, Endpoint<Q, ?> endpoint, Q request) {
                if (request instanceof ToWorker.Probe probe && probe.term() > term) {
                    relieved.addAll(probe.relieved());
                    if (to.equals(late) && !probed.getAndSet(true)) {
                        cluster.pause(late);
                        world.after(ofMillis(1_500), () -> cluster.revive(late));
                    }
                }
            }
        });
        var read = cluster.member(reader).client().read(false, ofSeconds(8), _ -> true);
        world.runFor(ofMillis(200));

        var _ = cluster.stop(stopping);

        assertThat(rehearsal.await(read).rows()).isNotEmpty();
        assertThat(cluster.log.leader().orElseThrow()).isNotIn(stopping, reader);
        assertThat(relieved).isEmpty();
    }

    /** It is suspected of being slow after three seconds, and counts as slow after ten. */
    @ParameterizedTest
    @ValueSource(ints = {3, 10})
    void aNodeHandsOverEvenIfOnlyALimpingOneCanTakeItsShards(int secondsOfLimping) {
        begin(new Rehearsal(1, Setup.steady().withNodes(3), Definition.PLAIN));
        cluster.startCanaries();
        NodeId reader = cluster.log.leader().orElseThrow();
        List<NodeId> others =
                cluster.nodes().stream().filter(node -> !node.equals(reader)).toList();
        world.runFor(ofSeconds(4));
        cluster.crash(others.getLast());
        world.runFor(ofSeconds(4));
        cluster.disk(reader).delayOperations(ofMillis(250));
        world.runFor(ofSeconds(secondsOfLimping));
        var read = cluster.member(reader).client().read(false, ofSeconds(8), _ -> true);
        world.runFor(ofMillis(200));

        var stopped = cluster.stop(others.getFirst());

        assertThat(rehearsal.await(stopped)).contains("no shard or read left");
        assertThat(rehearsal.await(read).rows()).isNotEmpty();
    }

    @Test
    void aNodeWaitsForANewCoordinatorThatIsSlowToBegin() {
        begin(new Rehearsal(1));
        NodeId stopping = cluster.log.leader().orElseThrow();
        var stopped = cluster.stop(stopping);
        world.runUntil("a successor", Calm.PATIENCE, () -> !cluster.log.leader().equals(Optional.of(stopping)));

        cluster.network.stall(ToWorker.PROBE, ofMillis(3_200));

        assertThat(rehearsal.await(stopped)).contains("no shard or read left");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3, 6})
    void aWholeClusterStopsWithoutWaitingForSuccessors(int nodes) {
        begin(new Rehearsal(1, Setup.steady().withNodes(nodes), Definition.PLAIN));

        List<CompletableFuture<String>> stops =
                cluster.nodes().stream().map(cluster::stop).toList();
        world.runFor(ofSeconds(6));

        assertThat(stops).allMatch(CompletableFuture::isDone);
    }

    private void begin(Rehearsal staged) {
        rehearsal = staged;
        cluster = staged.cluster;
        world = staged.world;
    }

    private void keepReading() {
        Duration began = world.now();
        readingNode.ifPresent(node -> {
            var _ = cluster.member(node)
                    .client()
                    .read(false, Duration.ZERO, _ -> true)
                    .whenComplete((_, failure) -> {
                        Optional.ofNullable(failure).ifPresent(failures::add);
                        longestRead =
                                Collections.max(List.of(longestRead, world.now().minus(began)));
                    });
        });
        if (readingNode.isPresent() || longestRead.isZero()) {
            world.after(ofMillis(100), this::keepReading);
        }
    }
}
