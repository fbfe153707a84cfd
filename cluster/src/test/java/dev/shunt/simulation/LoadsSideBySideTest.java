package dev.shunt.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.coordinator.term.Limits;
import dev.shunt.database.CommitPoint;
import dev.shunt.database.Database.Outcome;
import dev.shunt.load.Upload;
import dev.shunt.protocol.EpochId;
import dev.shunt.protocol.Portion;
import dev.shunt.protocol.ToCoordinator.FindFrontier;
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
import java.util.HashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every node's clients send one load after another, at a ten-thousandth of the real limits for nodes of four cores. */
class LoadsSideBySideTest {
    private static final int LARGE_ROWS = 30;
    private static final int LOAD_ROWS = 19;
    private static final Duration CHEAP_ROW = ofMillis(5);
    private static final Duration EMPTY_EPOCH = ofMillis(50);

    @Test
    void theRateGrowsWithTheCluster() {
        assertThat(new Loaders(24).started().rowsPerSecond())
                .isGreaterThan(3 * new Loaders(6).started().rowsPerSecond());
    }

    @Test
    void otherWritesShowInTimeThoughTheRowsSuddenlyCostFortyTimesAsMuch() {
        var loaders = new Loaders(12).started();

        loaders.charge(CHEAP_ROW.multipliedBy(40));

        assertThat(IntStream.range(0, 8).mapToObj(_ -> loaders.writeUntilSeen()))
                .allSatisfy(took -> assertThat(took).isLessThan(Rehearsal.FRESHNESS));
    }

    /** One load then takes 5.7 or 8.6 s, so no second may have been acknowledged. */
    @ParameterizedTest
    @ValueSource(ints = {60, 90})
    void whatIsAcknowledgedShowsInTimeThoughCostlierRowsAllFallOnOneShard(int times) {
        var loaders = new Loaders(12).started();

        loaders.chargeOneShard(CHEAP_ROW.multipliedBy(times));
        loaders.writeUntilSeen();

        assertThat(loaders.longestUnseen).isLessThan(Rehearsal.FRESHNESS);
    }

    @Test
    void norDoesASteadyWriterWaitForThem() {
        var loaders = new Loaders(12).started();
        loaders.writeUntilSeen();

        loaders.chargeOneShard(CHEAP_ROW.multipliedBy(60));

        assertThat(IntStream.range(0, 8).mapToObj(_ -> loaders.writeUntilSeen()))
                .allSatisfy(took -> assertThat(took).isLessThan(Rehearsal.FRESHNESS));
    }

    @Test
    void eachIsAnsweredThoughItsCoordinatorIsElectedAnewWhileItWaits() {
        var loaders = new Loaders(6).started();

        for (int election = 0; election < 8; election++) {
            loaders.cluster.log.elect(loaders.cluster.log.leader().orElseThrow(), Duration.ZERO);
            loaders.world.runFor(ofSeconds(2));
        }
        loaders.stopping = true;

        loaders.world.runUntil("all answers", ofSeconds(30), () -> loaders.unanswered == 0);
        assertThat(loaders.longestUnseen).isLessThan(Rehearsal.FRESHNESS);
    }

    @Test
    void theirKeysGoThroughTheLogOnlyOnceSomebodyHasReadInOrderToWrite() {
        var loaders = new Loaders(3);
        loaders.world.runFor(ofMinutes(11));

        assertThat(loaders.sendsHashesAfter(FindFrontier.flushOnly(CommitPoint.START)))
                .isFalse();
        assertThat(loaders.sendsHashesAfter(FindFrontier.latest(CommitPoint.START, true)))
                .isTrue();
    }

    private static final class Loaders {
        private final World world = new World(1);

        private final SimulatedCluster cluster;
        private final Client.Reading basis;
        private int nextKey = 1_000;
        private long committedRows;
        private int unanswered;
        private boolean stopping;
        private Duration longestUnseen = Duration.ZERO;

        Loaders(int nodes) {

            cluster = new SimulatedCluster(
                    world,
                    Setup.steady()
                            .withNodes(nodes)
                            .withShards(nodes)
                            .withSlowestTask(ofMillis(1))
                            .with(new SimulatedReplicas.Hardware(ofMillis(5), ofMillis(300), 100_000))
                            .with(new Limits(
                                    100_000_000,
                                    Math.max(50, 15 * nodes),
                                    1_000,
                                    Integer.MAX_VALUE,
                                    LARGE_ROWS,
                                    20L * nodes)));
            await(cluster.operator.setUp(Definition.PLAIN.toggle(Feature.NOTES), cluster.rows));
            cluster.traffic.stop();
            world.runFor(ofSeconds(10));
            basis = await(client(0).read(true, Duration.ZERO, _ -> false));
        }

        Loaders started() {
            charge(CHEAP_ROW);
            int nodes = cluster.nodes().size();
            IntStream.range(0, 3 * nodes).forEach(each -> keepLoading(client(each % nodes)));
            world.runFor(ofSeconds(3));
            return this;
        }

        void charge(Duration row) {
            chargeWork(epoch -> row.multipliedBy(rowsOf(epoch)));
        }

        /** Every epoch takes as long as if one node had all its rows. */
        void chargeOneShard(Duration row) {
            var rows = new HashMap<EpochId, Long>();
            chargeWork(epoch -> row.multipliedBy(rows.merge(epoch.epoch(), rowsOf(epoch), Long::sum)));
        }

        private void chargeWork(Function<ToWorker.RunEpoch, Duration> work) {
            cluster.network.chargeFor(request -> request instanceof ToWorker.RunEpoch ? EMPTY_EPOCH : Duration.ZERO);
            cluster.network.chargeWork(work);
        }

        private static long rowsOf(ToWorker.RunEpoch epoch) {
            return epoch.writes().stream().mapToLong(Portion::rows).sum();
        }

        private void watch(CommitPoint point, Duration acknowledgedAt) {
            longestUnseen = Collections.max(List.of(longestUnseen, world.now().minus(acknowledgedAt)));
            if (!cluster.log.witness().latest().point().covers(point)) {
                world.after(ofMillis(200), () -> watch(point, acknowledgedAt));
            }
        }

        long rowsPerSecond() {
            long before = committedRows;
            world.runFor(ofSeconds(4));
            return (committedRows - before) / 4;
        }

        Duration writeUntilSeen() {
            Duration sent = world.now();
            var note = new Put("notes", 1, List.of(1), basis.publication().version());
            CommitPoint point = ((Outcome.Committed) await(client(0).write(basis, List.of(note)))).point();
            watch(point, world.now());
            world.runUntil(
                    "the write",
                    ofMinutes(1),
                    () -> cluster.log.witness().latest().point().covers(point));
            return world.now().minus(sent);
        }

        boolean sendsHashesAfter(FindFrontier read) {
            await(client(0).gateway().pin(read));
            return await(client(0).gateway().withLoad(Integer.MAX_VALUE, Upload::finish))
                    .keys()
                    .hashes()
                    .isPresent();
        }

        private void keepLoading(Client client) {
            List<Put> orders = IntStream.range(nextKey, nextKey + LOAD_ROWS)
                    .mapToObj(id -> new Put(
                            "orders",
                            id,
                            List.of(id % 8, 1 + id % 99, 1),
                            basis.publication().version()))
                    .toList();
            nextKey += LOAD_ROWS;
            unanswered++;
            var _ = client.load(basis, orders).thenAccept(outcome -> {
                if (outcome instanceof Outcome.Committed(CommitPoint point)) {
                    committedRows += LOAD_ROWS;
                    watch(point, world.now());
                }
                unanswered--;
                if (!stopping) {
                    keepLoading(client);
                }
            });
        }

        private Client client(int node) {
            return cluster.member(new NodeId(node)).client();
        }

        private <T> T await(CompletableFuture<T> future) {
            return world.await("an answer", ofMinutes(10), future);
        }
    }
}
