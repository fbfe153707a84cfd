package dev.shunt.simulation;

import static dev.shunt.testing.BrokenPromise.promised;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofNanos;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.change.PlanOptions;
import dev.shunt.coordinator.term.Limits;
import dev.shunt.protocol.Portion;
import dev.shunt.protocol.ToWorker;
import dev.shunt.simulation.client.Client;
import dev.shunt.simulation.disk.SimulatedReplicas;
import dev.shunt.simulation.model.Definition;
import dev.shunt.simulation.model.Feature;
import dev.shunt.simulation.model.Put;
import dev.shunt.simulation.world.World;
import dev.shunt.testing.BrokenPromise;
import dev.shunt.topology.NodeId;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Epochs take far longer than any before them. Each write is still answered within ten seconds, and shows within ten more. */
class SlowedWritersTest {
    private static final Duration PATIENCE = ofMinutes(2);
    private static final Definition GRAPH = Definition.PLAIN.toggle(Feature.NOTES);

    @Test
    void behindATransactionThatIsLargerThanAnyOfItsTable() {
        var writers = new Writers(3);
        writers.write("notes", 4_000);
        writers.world.runFor(ofSeconds(2));
        writers.charge(epoch -> ofMillis(7).multipliedBy(rowsOf(epoch)), Duration.ZERO);

        writers.write("customers", 3_800);
        writers.world.runFor(ofMillis(200));
        writers.keepWriting("notes", 1, ofMillis(500));

        writers.assertBothPromisesFor(ofSeconds(20));
        assertThat(writers.cluster.audits.writes().longestUnseen()).isGreaterThan(Rehearsal.FRESHNESS);
    }

    @Test
    void besideManySmallWritesOfCostlyRows() {
        var writers = new Writers(3);
        writers.charge(epoch -> ofMillis(3).multipliedBy(rowsOf(epoch)), Duration.ZERO);

        IntStream.range(0, 8).forEach(_ -> writers.keepWriting("customers", 200, Duration.ZERO));
        writers.keepWriting("notes", 1, ofSeconds(1));

        writers.assertBothPromisesFor(ofSeconds(40));
    }

    @Test
    void andIfAChangeHasMadeThemCostlySinceTheirLastBurst() {
        var writers = new Writers(3, 500_000);
        IntStream.range(0, 40).forEach(_ -> writers.write("customers", 1_000));
        writers.world.runFor(ofSeconds(5));
        writers.await(writers.cluster.operator.migrate(GRAPH.toggle(Feature.OTHER_KEY)));
        writers.charge(epoch -> ofMillis(2).multipliedBy(rowsOf(epoch)), Duration.ZERO);

        IntStream.range(0, 8).forEach(_ -> writers.keepWriting("customers", 200, Duration.ZERO));

        writers.assertBothPromisesFor(ofSeconds(30));
    }

    @Test
    void andThoughRowsCostFarMoreThanTheirTablesEarlierOnes() {
        var writers = new Writers(3);
        writers.write("customers", 3_800);
        writers.world.runFor(ofSeconds(2));
        writers.charge(epoch -> ofMillis(7).multipliedBy(rowsOf(epoch)), Duration.ZERO);

        writers.write("customers", 3_800);

        writers.assertBothPromisesFor(ofSeconds(20));
    }

    @Test
    @ExpectedToFail(
            value = "While large transactions follow each other closely, each is trusted to cost what the last did",
            withExceptions = BrokenPromise.class)
    void evenIfThoseCameJustBefore() {
        var writers = new Writers(3);
        writers.write("customers", 3_800);
        writers.world.runFor(ofMillis(500));
        writers.charge(epoch -> ofMillis(7).multipliedBy(rowsOf(epoch)), Duration.ZERO);

        writers.write("customers", 3_800);

        promised(() -> writers.assertBothPromisesFor(ofSeconds(20)));
    }

    /** K29. */
    @Test
    void whenAZoneIsLostInAChangeAndTheRestHaveThriceTheWork() {
        loseAZoneInAChange(3).assertBothPromisesFor(ofSeconds(40));
    }

    /** As where those that take over must read their new shards from cold files. */
    @Test
    @ExpectedToFail(
            value = "K29: the replay after a lost zone is sized by what rows cost before",
            withExceptions = BrokenPromise.class)
    void orTwentyTimes() {
        Writers writers = loseAZoneInAChange(20);
        writers.world.runFor(ofSeconds(40));

        promised(() -> assertThat(writers.cluster.audits.writes().longestUnseenOnceAcknowledged())
                .isLessThan(Rehearsal.FRESHNESS));
    }

    private static Writers loseAZoneInAChange(int timesTheWork) {
        var writers = new Writers(9);
        writers.charge(epoch -> ofMillis(300).plus(ofNanos(400_000).multipliedBy(rowsOf(epoch))), ofSeconds(2));
        IntStream.range(0, 4).forEach(_ -> writers.keepWriting("customers", 250, ofMillis(100)));
        writers.world.runFor(ofSeconds(10));
        writers.await(writers.cluster.operator.begin(
                GRAPH.toggle(Feature.OTHER_KEY), new PlanOptions(false, false, true, Optional.empty())));

        writers.charge(
                epoch -> ofMillis(300).plus(ofNanos(400_000).multipliedBy(timesTheWork * rowsOf(epoch))), ofSeconds(2));
        int zone = writers.anotherLeader().number() % 3;
        writers.cluster.nodes().stream()
                .filter(node -> node.number() % 3 == zone)
                .forEach(writers.cluster::pause);
        return writers;
    }

    /** K29's other guess. */
    @Test
    void whenLeadersMoveAfterASlowCheckpointAndThenReadColdFiles() {
        var writers = new Writers(3);
        NodeId returning = writers.anotherLeader();
        writers.cluster.crash(returning);
        writers.world.runFor(ofSeconds(10));
        writers.charge(epoch -> epoch.epoch().number() == 1 ? ofMillis(7_400) : Duration.ZERO, ofSeconds(3));
        writers.keepWriting("notes", 1, ofMillis(100));
        writers.world.runFor(ofSeconds(10));

        writers.cluster.revive(returning);

        writers.assertBothPromisesFor(ofMinutes(1));
        assertThat(writers.cluster.state().generation().leaders()).contains(returning);
    }

    private static long rowsOf(ToWorker.RunEpoch epoch) {
        return epoch.writes().stream().mapToLong(Portion::rows).sum();
    }

    private static final class Writers {
        final World world = new World(1);
        final SimulatedCluster cluster;
        private final NodeId coordinator;
        private final Client.Reading basis;
        private int nextKey;
        private int overdue;

        Writers(int nodes) {
            this(nodes, 5_000);
        }

        Writers(int nodes, long epochRows) {
            cluster = new SimulatedCluster(
                    world,
                    Setup.steady()
                            .withNodes(nodes, 3)
                            .withSlowestTask(ofMillis(2))
                            .with(new SimulatedReplicas.Hardware(ofMillis(5), ofMillis(300), 100_000))
                            .with(new Limits(100_000_000, epochRows, 1_000)));
            await(cluster.operator.setUp(GRAPH, cluster.rows));
            cluster.traffic.stop();
            world.runFor(ofSeconds(10));
            coordinator = cluster.log.leader().orElseThrow();
            basis = await(client().read(true, Duration.ZERO, _ -> false));
        }

        NodeId anotherLeader() {
            return cluster.state().generation().leaders().stream()
                    .filter(node -> node.number() % 3 != coordinator.number() % 3)
                    .findFirst()
                    .orElseThrow();
        }

        void charge(Function<ToWorker.RunEpoch, Duration> epochs, Duration saving) {
            cluster.network.chargeFor(request -> request instanceof ToWorker.AwaitCheckpoint ? saving : Duration.ZERO);
            cluster.network.chargeWork(epochs);
        }

        void write(String table, int rows) {
            write(table, rows, () -> {});
        }

        void keepWriting(String table, int rows, Duration rest) {
            write(table, rows, () -> world.after(rest, () -> keepWriting(table, rows, rest)));
        }

        void assertBothPromisesFor(Duration time) {
            world.runFor(time);
            await(client().read(true, Duration.ZERO, _ -> false));

            assertThat(cluster.audits.writes().longestUnseenOnceAcknowledged()).isLessThan(Rehearsal.FRESHNESS);
            assertThat(overdue)
                    .as("writes that were unanswered for ten seconds")
                    .isZero();
        }

        private void write(String table, int rows, Runnable then) {
            List<Put> puts = IntStream.range(nextKey, nextKey + rows)
                    .mapToObj(id -> new Put(
                            table, id % 4_000, List.of(1), basis.publication().version()))
                    .toList();
            nextKey += rows;
            var answer = client().write(basis, puts, 0).thenRun(then);
            world.after(
                    Rehearsal.FRESHNESS,
                    () -> overdue += answer.isDone() && !answer.isCompletedExceptionally() ? 0 : 1);
        }

        private Client client() {
            return cluster.member(coordinator).client();
        }

        <T> T await(CompletableFuture<T> future) {
            return world.await("an answer", PATIENCE, future);
        }
    }
}
