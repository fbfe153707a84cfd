package dev.shunt.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.change.MigrationReport;
import dev.shunt.change.Phase;
import dev.shunt.protocol.ToWorker;
import dev.shunt.simulation.model.Definition;
import dev.shunt.simulation.world.World;
import dev.shunt.topology.NodeId;
import java.util.Collections;
import java.util.function.IntSupplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** A node that has returned gets its leaders back in a new generation. No fault forces that, so it must cost no work. */
class LeadersMoveBackTest {
    static Stream<Arguments> returns() {
        return LongStream.range(0, Long.getLong("simulation.seeds", 8))
                .boxed()
                .flatMap(seed -> Stream.of(Change.IN_PLACE, Change.QUICK_ROLL_UP, Change.FORK, Change.GREEN)
                        .map(change -> Arguments.of(seed, change)));
    }

    @ParameterizedTest(name = "seed {0}: {1}")
    @MethodSource("returns")
    void noRowOfAMigrationIsReadTwice(long seed, Change change) {
        Rehearsal rehearsal = change.rehearsal(seed);
        SimulatedCluster cluster = rehearsal.cluster;
        World world = rehearsal.world;
        NodeId victim = rehearsal.shardLeaderOtherThan(cluster.log.leader().orElseThrow());
        cluster.crash(victim);
        world.runFor(ofSeconds(10));
        cluster.revive(victim);
        world.runFor(ofMillis(250 * (seed % 8)));

        MigrationReport report = rehearsal.migrate(change.target());

        assertThat(report.work()).isNotEmpty().allMatch(work -> work.rowsRedone() == 0);
        assertThat(rehearsal.rowsScanned()).isEqualTo(rehearsal.rowsSaved());
        world.runUntil(
                "the node lead again",
                Calm.PATIENCE,
                () -> cluster.state().generation().leaders().contains(victim));
    }

    @ParameterizedTest(name = "a warm-up of {0} s")
    @CsvSource({"5, 5, 9", "60, 60, 64"})
    void aColdNodeLeadsOnceItIsWarmHoweverLongThatTakes(int warmUp, int notBefore, int by) {
        Rehearsal rehearsal = Change.IN_PLACE.rehearsal(0);
        SimulatedCluster cluster = rehearsal.cluster;
        NodeId victim = rehearsal.shardLeaderOtherThan(cluster.log.leader().orElseThrow());
        cluster.crash(victim);
        rehearsal.world.runFor(ofSeconds(10));
        cluster.timeToWarmUp = ofSeconds(warmUp);
        cluster.revive(victim);

        rehearsal.world.runFor(ofSeconds(notBefore));
        assertThat(cluster.state().generation().leaders()).doesNotContain(victim);
        rehearsal.world.runFor(ofSeconds(by - notBefore));
        assertThat(cluster.state().generation().leaders()).contains(victim);
    }

    @Test
    void aWarmUpThatNeverEndsHoldsNothingUpAndIsCutShortWhenTheNodeIsNeeded() {
        Rehearsal rehearsal = Change.IN_PLACE.rehearsal(0);
        SimulatedCluster cluster = rehearsal.cluster;
        NodeId victim = rehearsal.shardLeaderOtherThan(cluster.log.leader().orElseThrow());
        cluster.timeToWarmUp = ofSeconds(1_000);
        rehearsal.crashAWhile(victim);

        rehearsal.world.runFor(ofSeconds(40));
        assertThat(cluster.state().generation().leaders()).doesNotContain(victim);
        assertThat(rehearsal.migrate(Change.IN_PLACE.target()).phase()).isEqualTo(Phase.DONE);

        cluster.nodes().stream().filter(node -> !node.equals(victim)).forEach(cluster::crash);
        cluster.nodes().forEach(cluster::revive);
        rehearsal.world.runFor(ofSeconds(10));
        assertThat(cluster.state().generation().leaders()).contains(victim);
        assertThat(cluster.audits.writes().longestUnseen()).isLessThan(Rehearsal.FRESHNESS);
    }

    @ParameterizedTest(name = "epochs of {0} ms")
    @CsvSource({"0, 4", "800, 2"})
    void inABusyClusterItBeginsWithHalfItsShards(int epochMillis, int atFirst) {
        var rehearsal = new Rehearsal(1, Setup.steady().withShards(12).withSlowestTask(ofMillis(1)), Definition.PLAIN);
        SimulatedCluster cluster = rehearsal.cluster;
        cluster.network.chargeFor(request -> ofMillis(request instanceof ToWorker.RunEpoch ? epochMillis : 0));
        NodeId victim = rehearsal.shardLeaderOtherThan(cluster.log.leader().orElseThrow());
        IntSupplier led =
                () -> Collections.frequency(cluster.state().generation().leaders(), victim);
        cluster.crash(victim);
        rehearsal.world.runFor(ofSeconds(10));
        cluster.timeToWarmUp = ofSeconds(5);
        cluster.revive(victim);

        rehearsal.world.runUntil("the node lead again", Calm.PATIENCE, () -> led.getAsInt() > 0);
        rehearsal.world.runFor(ofSeconds(10));
        assertThat(led.getAsInt()).isEqualTo(atFirst);

        rehearsal.world.runFor(ofSeconds(15));
        assertThat(led.getAsInt()).isEqualTo(4);
    }
}
