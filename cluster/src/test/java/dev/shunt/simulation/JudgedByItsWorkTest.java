package dev.shunt.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.health.Latencies;
import dev.shunt.simulation.model.Definition;
import dev.shunt.simulation.model.Put;
import dev.shunt.simulation.network.SimulatedWork;
import dev.shunt.simulation.world.World;
import dev.shunt.topology.NodeId;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A leader loses its shards for the epochs that wait for it, whatever its canaries say. See journal/judging-the-work.md. */
class JudgedByItsWorkTest {
    private static final SimulatedWork.Charge USUAL = new SimulatedWork.Charge(ofMillis(100), 1);

    private final Rehearsal rehearsal =
            new Rehearsal(1, Setup.steady().withNodes(5).withSlowestTask(ofMillis(1)), Definition.PLAIN);
    private final SimulatedCluster cluster = rehearsal.cluster;
    private final World world = rehearsal.world;
    private final NodeId victim =
            rehearsal.shardLeaderOtherThan(cluster.log.leader().orElseThrow());
    private final long generation = cluster.state().generation().number();
    private final Replays replays = Replays.from(cluster);
    private SimulatedWork.Charge itsWork = USUAL;

    JudgedByItsWorkTest() {
        cluster.traffic.stop();
        cluster.network.chargeEachNodeWork((node, _) -> node.equals(victim) ? itsWork : USUAL);
        keepWriting();
        world.runFor(ofSeconds(5));
    }

    @Test
    void aDiskThatIsSlowOnlyToReadHandsOverWhileEpochsStillEnd() {
        itsWork = new SimulatedWork.Charge(ofMillis(100), 0.05);

        world.runFor(ofSeconds(20));

        assertThat(leads()).isFalse();
        assertThat(replays.count()).isZero();
        assertThat(rehearsal.await(cluster.operator.status()).nodes())
                .filteredOn(node -> node.slow().isPresent())
                .singleElement()
                .matches(node -> node.node() == victim.number());
        assertThat(cluster.audits.writes().longestUnseen()).isLessThan(Rehearsal.FRESHNESS);
    }

    @Test
    void andLosesItsShardsAtOnceIfOneStandsStill() {
        itsWork = new SimulatedWork.Charge(ofMillis(100), 0.005);

        world.runFor(ofSeconds(25));

        assertThat(leads()).isFalse();
        assertThat(cluster.audits.writes().longestUnseen()).isLessThan(ofSeconds(6));
    }

    /** On forty machines, copies for a lost node made one leader cold, and each that took its shards in turn. */
    @Test
    void butNotWhileANodeIsLostAsAnyOtherWouldBeColder() {
        cluster.crash(anotherLeader());
        world.runFor(ofSeconds(10));
        long since = cluster.state().generation().number();

        itsWork = new SimulatedWork.Charge(ofMillis(200), 0.05);
        world.runFor(ofSeconds(30));

        assertThat(cluster.state().generation().number()).isEqualTo(since);
    }

    @Test
    void norJustAfterAnotherHasLostItsOwn() {
        itsWork = new SimulatedWork.Charge(ofMillis(100), 0.05);
        world.runUntil("the handover", ofSeconds(20), () -> !leads());
        NodeId second = anotherLeader();

        cluster.network.chargeEachNodeWork(
                (node, _) -> node.equals(second) ? new SimulatedWork.Charge(ofMillis(200), 0.05) : USUAL);
        world.runFor(ofSeconds(25));

        assertThat(cluster.state().generation().leaders()).contains(second);
    }

    /** Hot keys would move with their shards. And a machine that neighbours rob is still worth more than none. */
    @ParameterizedTest
    @CsvSource({"4000, 1", "1500, 0.5", "700, 0.3", "300, 0.17"})
    void oneThatMostlyHasMoreToComputeKeepsThem(int millis, double speed) {
        itsWork = new SimulatedWork.Charge(ofMillis(millis), speed);

        world.runFor(ofSeconds(40));

        assertThat(cluster.state().generation().number()).isEqualTo(generation);
    }

    @Test
    void norDoesItLoseThemBecauseOneFlushStalls() {
        itsWork = new SimulatedWork.Charge(ofMillis(700), 0.5);
        world.runFor(ofSeconds(10));

        cluster.canaryTimes.put(victim, new Latencies(1_000, 500_000, 1_000, Latencies.NONE.throughput()));
        world.runFor(ofSeconds(3));
        cluster.canaryTimes.remove(victim);
        world.runFor(ofSeconds(15));

        assertThat(cluster.state().generation().number()).isEqualTo(generation);
    }

    /** On forty machines, 266 ms against 18 sent all shards back to a checkpoint. */
    @Test
    void slowArithmeticMovesNothingWhileNoEpochWaits() {
        cluster.canaryTimes.put(victim, new Latencies(266_000, 1_000, 1_000, Latencies.NONE.throughput()));

        world.runFor(ofSeconds(20));
        assertThat(rehearsal.await(cluster.operator.status()).nodes())
                .anyMatch(node -> node.slow().isPresent());
        cluster.canaryTimes.remove(victim);
        world.runFor(ofSeconds(20));

        assertThat(cluster.state().generation().number()).isEqualTo(generation);
    }

    @Test
    void afterARelapseItIsGivenNoShardsForMinutesThoughItSeemsWell() {
        itsWork = new SimulatedWork.Charge(ofMillis(100), 0.05);
        world.runUntil("the first handover", ofSeconds(20), () -> !leads());
        world.runUntil("a second chance", ofMinutes(1), this::leads);
        world.runUntil("the second handover", ofSeconds(25), () -> !leads());
        long since = cluster.state().generation().number();
        itsWork = USUAL;

        world.runFor(ofMinutes(3));
        assertThat(cluster.state().generation().number()).isEqualTo(since);

        world.runUntil("a third", ofMinutes(2), this::leads);
        assertThat(replays.count()).isZero();
    }

    private NodeId anotherLeader() {
        NodeId coordinator = cluster.log.leader().orElseThrow();
        return cluster.state().generation().leaders().stream()
                .filter(node -> !node.equals(victim) && !node.equals(coordinator))
                .findFirst()
                .orElseThrow();
    }

    private boolean leads() {
        return cluster.state().generation().leaders().contains(victim);
    }

    private void keepWriting() {
        var _ = rehearsal.write(List.of(new Put("orders", 1_000, List.of(1, 90, 2), 1)));
        world.after(Duration.ofMillis(500), this::keepWriting);
    }
}
