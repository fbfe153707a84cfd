package dev.shunt.simulation;

import static dev.shunt.testing.BrokenPromise.promised;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.admin.StatusApi.Status;
import dev.shunt.change.MigrationReport;
import dev.shunt.change.Phase;
import dev.shunt.protocol.ToWorker;
import dev.shunt.simulation.model.Definition;
import dev.shunt.simulation.network.SimulatedWork;
import dev.shunt.simulation.world.NodeProcess;
import dev.shunt.simulation.world.Observer;
import dev.shunt.testing.BrokenPromise;
import dev.shunt.topology.NodeId;
import java.time.Duration;
import java.util.HashSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A slow node loses its work and gets it back, and meanwhile writes still appear within ten seconds. */
class OneNodeSlowTest {
    private static final Duration LONG_ENOUGH = ofSeconds(40);
    private static final long SEEDS = Long.getLong("simulation.seeds", 1);

    static Stream<Arguments> cases() {
        return Stream.of(Slowness.values())
                .flatMap(slowness -> Stream.of(3, 5)
                        .flatMap(nodes -> Stream.of(true, false).map(leads -> Arguments.of(slowness, nodes, leads))));
    }

    @ParameterizedTest(name = "{0}, of {1} nodes, the coordinator: {2}")
    @MethodSource("cases")
    void itsWorkMovesAwayOnceAndComesBack(Slowness slowness, int nodes, boolean coordinator) {
        LongStream.rangeClosed(1, SEEDS).forEach(seed -> moveAwayAndBack(rehearse(seed, nodes), slowness, coordinator));
    }

    private static void moveAwayAndBack(Rehearsal rehearsal, Slowness slowness, boolean coordinator) {
        SimulatedCluster cluster = rehearsal.cluster;
        MigrationReport begun =
                rehearsal.await(cluster.operator.begin(Change.FORK.target())).orElseThrow();
        NodeId leader = cluster.log.leader().orElseThrow();
        NodeId victim = coordinator ? leader : rehearsal.shardLeaderOtherThan(leader);

        slowFor(LONG_ENOUGH, slowness, cluster, victim);
        Replays replays = Replays.from(cluster);
        rehearsal.world.runFor(Rehearsal.FRESHNESS);
        if (cluster.state().generation().leaders().contains(victim)) {
            // Epochs still end, and the handover's checkpoints go through that link.
            assertThat(slowness).isEqualTo(Slowness.NETWORK);
            rehearsal.world.runFor(ofSeconds(3));
            assertThat(replays.count()).isZero();
        }
        long generation = cluster.state().generation().number();
        assertThat(cluster.state().generation().leaders()).doesNotContain(victim);
        assertThat(cluster.log.leader().orElseThrow()).isNotEqualTo(victim);

        rehearsal.world.runFor(ofSeconds(20));
        Status status = rehearsal.await(cluster.operator.status());
        assertThat(status.generation()).isEqualTo(generation);
        assertThat(status.healthy()).isFalse();
        assertThat(status.nodes())
                .filteredOn(node -> node.slow().isPresent())
                .singleElement()
                .matches(node -> node.node() == victim.number());
        assertThat(cluster.state().journal().history().reports().getLast())
                .returns(begun.id(), MigrationReport::id)
                .returns(Phase.DONE, MigrationReport::phase);

        rehearsal.finish();
        assertThat(rehearsal.await(cluster.operator.status()).nodes())
                .allMatch(node -> node.slow().isEmpty());
    }

    @ParameterizedTest
    @EnumSource(names = {"PROCESSOR", "DISK", "NETWORK"})
    void nothingMovesWhenAllAreSlow(Slowness slowness) {
        Rehearsal rehearsal = rehearse(5);
        SimulatedCluster cluster = rehearsal.cluster;
        long generation = cluster.state().generation().number();
        long term = cluster.log.term();

        cluster.nodes().forEach(node -> slowFor(LONG_ENOUGH, slowness, cluster, node));
        rehearsal.world.runFor(LONG_ENOUGH.multipliedBy(2));

        assertThat(cluster.state().generation().number()).isEqualTo(generation);
        assertThat(cluster.log.term()).isEqualTo(term);
    }

    @Test
    @ExpectedToFail(
            value =
                    "A far link is found only once an epoch stands still, which is too late where epochs take 3 s anyway",
            withExceptions = BrokenPromise.class)
    void writesAppearInTimeBesideANodeWhoseRoundTripsAreFourTimesSlower() {
        Rehearsal rehearsal = rehearse(3);
        SimulatedCluster cluster = rehearsal.cluster;
        NodeId victim = rehearsal.shardLeaderOtherThan(cluster.log.leader().orElseThrow());
        cluster.network.chargeFor(request -> request instanceof ToWorker.RunEpoch ? ofSeconds(2) : Duration.ZERO);
        cluster.nodes().forEach(node -> cluster.network.delay(node, Duration.ofMillis(100)));
        rehearsal.world.runFor(LONG_ENOUGH);
        assertThat(cluster.audits.writes().longestUnseenOnceAcknowledged()).isLessThan(Rehearsal.FRESHNESS);

        // A round trip pays the delays of both its ends.
        cluster.network.delay(victim, Duration.ofMillis(700));
        rehearsal.world.runFor(LONG_ENOUGH.multipliedBy(2));

        promised(() -> assertThat(cluster.audits.writes().longestUnseenOnceAcknowledged())
                .isLessThan(Rehearsal.FRESHNESS));
    }

    /** A busy node's collector can take half its time. Its shards would only make those of the others take longer. */
    @ParameterizedTest
    @CsvSource({
        "100, 150, false",
        "300, 400, false",
        "800, 1000, false",
        "1700, 2300, false",
        "300, 20, true",
        "1900, 60, true"
    })
    void garbageCollectionMakesANodeSlowOnlyIfItLeavesLittleTime(int pauseMillis, int runningMillis, boolean slow) {
        Rehearsal rehearsal = rehearse(3);
        SimulatedCluster cluster = rehearsal.cluster;
        NodeId victim = rehearsal.shardLeaderOtherThan(cluster.log.leader().orElseThrow());
        long generation = cluster.state().generation().number();

        for (int at = 0; at < 30_000; at += pauseMillis + runningMillis) {
            rehearsal.world.after(
                    Duration.ofMillis(at),
                    () -> cluster.member(victim).process().collectGarbage(Duration.ofMillis(pauseMillis)));
        }
        Replays replays = Replays.from(cluster);
        rehearsal.world.runFor(ofSeconds(slow ? 6 : 30));
        if (slow && cluster.state().generation().leaders().contains(victim)) {
            // Epochs still end, so it hands over.
            rehearsal.world.runFor(ofSeconds(5));
            assertThat(replays.count()).isZero();
        }

        assertThat(cluster.state().generation().leaders().contains(victim)).isNotEqualTo(slow);
        assertThat(cluster.state().generation().number()).isEqualTo(slow ? generation + 1 : generation);
        assertThat(cluster.audits.writes().longestUnseen()).isLessThan(Rehearsal.FRESHNESS);
    }

    /** A call to a node that has stopped gets no answer for seconds. Node 0 asks nodes 1 and 2 first. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aNodeIsNotSlowBecauseThePeersThatItTimesHaveStopped(boolean killed) {
        Rehearsal rehearsal = rehearse(5);
        SimulatedCluster cluster = rehearsal.cluster;
        var slow = new HashSet<NodeId>();
        rehearsal.world.watch(new Observer() {
            @Override
            public void handling(NodeProcess process, Object request, CompletableFuture<?> reply) {
                if (request instanceof ToWorker.Probe probe && probe.slowIn().isPresent()) {
                    slow.add(process.node());
                }
            }
        });

        Stream.of(1, 2).map(NodeId::new).forEach(killed ? cluster::crash : cluster::pause);
        rehearsal.world.runFor(ofSeconds(15));

        assertThat(slow).isEmpty();
    }

    /** On forty machines, single flushes took seconds during builds. */
    @ParameterizedTest
    @ValueSource(ints = {3_000, 3_400, 3_800})
    void aDiskThatStallsForAMomentMovesNoShard(int millis) {
        Rehearsal rehearsal = rehearse(5);
        SimulatedCluster cluster = rehearsal.cluster;
        NodeId victim = rehearsal.shardLeaderOtherThan(cluster.log.leader().orElseThrow());
        long generation = cluster.state().generation().number();

        cluster.disk(victim).delayOperations(Duration.ofMillis(millis));
        rehearsal.world.runFor(Duration.ofMillis(300));
        cluster.disk(victim).delayOperations(Duration.ZERO);
        rehearsal.world.runFor(ofSeconds(6));
        assertThat(rehearsal.await(cluster.operator.status()).nodes())
                .anyMatch(node -> node.slow().isPresent());
        rehearsal.finish();

        assertThat(cluster.state().generation().number()).isEqualTo(generation);
    }

    @Test
    void aDiskThatHoldsUpAnEpochLosesItsShardsSooner() {
        Rehearsal rehearsal = rehearse(3);
        SimulatedCluster cluster = rehearsal.cluster;
        NodeId victim = rehearsal.shardLeaderOtherThan(cluster.log.leader().orElseThrow());

        cluster.disk(victim).delayOperations(ofSeconds(30));
        cluster.network.chargeEachNodeWork(
                (node, _) -> new SimulatedWork.Charge(node.equals(victim) ? ofSeconds(30) : Duration.ZERO, 1));
        rehearsal.world.runFor(ofSeconds(6));

        assertThat(cluster.state().generation().leaders()).doesNotContain(victim);
    }

    /** Its checkpoints take too long for a handover, but they do go on. */
    @Test
    void aDiskThatIsSlowForHalfAMinuteSendsNoShardBackToACheckpoint() {
        Rehearsal rehearsal = rehearse(3);
        SimulatedCluster cluster = rehearsal.cluster;
        NodeId victim = rehearsal.shardLeaderOtherThan(cluster.log.leader().orElseThrow());
        long generation = cluster.state().generation().number();
        cluster.network.chargeFor(
                request -> request instanceof ToWorker.AwaitCheckpoint ? ofSeconds(3) : Duration.ZERO);
        rehearsal.world.runFor(ofSeconds(10));

        cluster.disk(victim).delayOperations(Duration.ofMillis(500));
        rehearsal.world.runFor(ofSeconds(30));

        assertThat(rehearsal.await(cluster.operator.status()).nodes())
                .anyMatch(node -> node.slow().isPresent());
        assertThat(cluster.state().generation().number()).isEqualTo(generation);
        assertThat(cluster.audits.writes().longestUnseen()).isLessThan(Rehearsal.FRESHNESS);
    }

    @Test
    void aSlowNodeWorksAgainWhenAnotherDies() {
        Rehearsal rehearsal = rehearse(3);
        SimulatedCluster cluster = rehearsal.cluster;
        NodeId leader = cluster.log.leader().orElseThrow();
        slowFor(ofSeconds(90), Slowness.DISK, cluster, rehearsal.shardLeaderOtherThan(leader));
        rehearsal.world.runFor(ofSeconds(15));

        cluster.crash(rehearsal.shardLeaderOtherThan(leader));
        long checkpoint = cluster.state().checkpoint().id().number();

        rehearsal.world.runUntil(
                "checkpoints on the two that are left",
                ofSeconds(70),
                () -> cluster.state().checkpoint().id().number() > checkpoint + 1);
    }

    @Test
    void aNodeThatAnswersPingsButNoProbesLosesItsWork() {
        Rehearsal rehearsal = rehearse(3);
        SimulatedCluster cluster = rehearsal.cluster;
        NodeId victim = rehearsal.shardLeaderOtherThan(cluster.log.leader().orElseThrow());

        cluster.member(victim).process().threads().forEach(thread -> thread.stall(ofSeconds(20)));
        rehearsal.world.runFor(ofSeconds(6));

        assertThat(cluster.state().generation().leaders()).doesNotContain(victim);
        rehearsal.finish();
    }

    /** Each report comes just in time, but tells of the node as it was before its link clogged. */
    @Test
    void aNodeWhoseReportsTrickleInLosesItsWorkWithinFiveSeconds() {
        Rehearsal rehearsal = rehearse(3);
        SimulatedCluster cluster = rehearsal.cluster;
        NodeId victim = rehearsal.shardLeaderOtherThan(cluster.log.leader().orElseThrow());

        cluster.network.delay(victim, Duration.ofMillis(1_400));
        rehearsal.world.runFor(ofSeconds(5));

        assertThat(cluster.state().generation().leaders()).doesNotContain(victim);
    }

    /** A link may be so clogged that the coordinator hears nothing, while a reader still hears a trickle. */
    @Test
    void readersAreAlsoToldToLeaveANodeThatCountsAsDown() {
        Rehearsal rehearsal = rehearse(3);
        SimulatedCluster cluster = rehearsal.cluster;
        NodeId victim = rehearsal.shardLeaderOtherThan(cluster.log.leader().orElseThrow());
        var relieved = new HashSet<NodeId>();
        rehearsal.world.watch(new Observer() {
            @Override
            public void handling(NodeProcess process, Object request, CompletableFuture<?> reply) {
                if (request instanceof ToWorker.Probe probe) {
                    relieved.addAll(probe.relieved());
                }
            }
        });

        cluster.pause(victim);
        rehearsal.world.runFor(ofSeconds(5));

        assertThat(relieved).containsExactly(victim);
    }

    private static Rehearsal rehearse(int nodes) {
        return rehearse(1, nodes);
    }

    private static Rehearsal rehearse(long seed, int nodes) {
        var rehearsal = new Rehearsal(seed, Setup.steady().withNodes(nodes), Definition.PLAIN);
        rehearsal.cluster.startCanaries();
        rehearsal.world.runFor(ofSeconds(4));
        return rehearsal;
    }

    private static void slowFor(Duration time, Slowness slowness, SimulatedCluster cluster, NodeId node) {
        Duration end = cluster.world.now().plus(time);
        slowness.inflict(cluster, node, () -> cluster.world.now().compareTo(end) > 0);
    }
}
