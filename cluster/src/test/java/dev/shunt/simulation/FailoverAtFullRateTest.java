package dev.shunt.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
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
import dev.shunt.simulation.world.World;
import dev.shunt.topology.NodeId;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Writers offer more than the shards can take, and saving is slow. So all that may be owed at a failover is owed. */
class FailoverAtFullRateTest {
    private static final int ROWS_A_SECOND = 100;
    private static final int ROWS_A_WRITE = 10;
    private static final Duration SAVING = ofMillis(2_500);
    private static final Duration PATIENCE = ofMinutes(2);

    private final World world = new World(1);
    private final SimulatedCluster cluster = new SimulatedCluster(
            world,
            Setup.steady()
                    .withSlowestTask(ofMillis(2))
                    .with(new SimulatedReplicas.Hardware(ofMillis(5), ofMillis(300), 100_000))
                    .with(new Limits(10_000_000, ROWS_A_SECOND, 1_000)));
    private final Client.Reading basis;
    private final NodeId coordinator;
    private final NodeId victim;
    private int overdueWrites;

    FailoverAtFullRateTest() {
        await(cluster.operator.setUp(Definition.PLAIN.toggle(Feature.NOTES), cluster.rows));
        cluster.traffic.stop();
        world.runFor(ofSeconds(10));
        coordinator = cluster.log.leader().orElseThrow();
        victim = cluster.state().generation().leaders().stream()
                .filter(node -> !node.equals(coordinator))
                .findFirst()
                .orElseThrow();
        basis = await(cluster.member(coordinator).client().read(true, Duration.ZERO, _ -> false));
    }

    @Test
    void writesAppearInTimeThoughANodeFreezesJustBeforeACheckpointIsRecorded() {
        saturate();
        world.runFor(ofSeconds(15));
        long checkpoint = cluster.state().checkpoint().id().number();
        world.runUntil(
                "a checkpoint",
                PATIENCE,
                () -> cluster.state().checkpoint().id().number() > checkpoint);
        world.runFor(SAVING.minusMillis(100));

        cluster.pause(victim);
        world.runFor(ofSeconds(20));

        assertThat(cluster.audits.writes().longestUnseen()).isLessThan(Rehearsal.FRESHNESS);
    }

    @Test
    void leadersMoveBackOnlyWhenThereIsLittleToReplay() {
        cluster.crash(victim);
        world.runFor(ofSeconds(10));
        saturate();
        world.runFor(ofSeconds(15));

        cluster.revive(victim);
        world.runUntil(
                "its leaders",
                PATIENCE,
                () -> cluster.state().generation().leaders().contains(victim));

        assertThat(cluster.log
                        .witness()
                        .writes()
                        .rowsAfter(cluster.state().checkpoint().point()))
                .isLessThan(2 * ROWS_A_SECOND);
    }

    @Test
    void leadersMoveBackThoughASaveTakesLongerThanWritersAreHeld() {
        cluster.crash(victim);
        world.runFor(ofSeconds(10));
        saturate(ofMillis(3_500));
        world.runFor(ofSeconds(15));

        cluster.revive(victim);
        world.runUntil(
                "its leaders",
                PATIENCE,
                () -> cluster.state().generation().leaders().contains(victim));
        world.runFor(ofSeconds(15));

        assertThat(cluster.audits.writes().longestUnseen()).isLessThan(Rehearsal.FRESHNESS);
    }

    @Test
    void soTheyDoIfItTakesTwiceAsLong() {
        cluster.crash(victim);
        world.runFor(ofSeconds(10));
        saturate(ofSeconds(6));
        world.runFor(ofSeconds(15));
        cluster.revive(victim);

        world.runFor(PATIENCE);

        assertThat(cluster.state().generation().leaders()).contains(victim);
    }

    @Test
    void meanwhileWritersAreServedInTime() {
        cluster.crash(victim);
        world.runFor(ofSeconds(10));
        saturate(ofSeconds(6));
        IntStream.range(1, 20).forEach(writer -> write(writer * ROWS_A_WRITE));
        world.runFor(ofSeconds(15));
        cluster.revive(victim);

        world.runFor(PATIENCE);

        assertThat(overdueWrites).isZero();
    }

    /** Epochs are sized for the processors that the nodes had, and all that is owed takes that much longer to replay. */
    @Test
    void writesAppearInTimeThoughAFailoverMeetsAnOverloadedMachine() {
        saturate();
        world.runFor(ofSeconds(15));

        charge(SAVING, 4);
        cluster.pause(victim);
        world.runFor(ofMinutes(1));

        assertThat(cluster.audits.writes().longestUnseen()).isLessThan(Rehearsal.FRESHNESS);
    }

    @ParameterizedTest
    @ValueSource(ints = {500, 1_000, 1_500, 2_000, 2_500, 3_000, 3_500})
    void soTheyDoAtAnyOtherMomentBetweenTwoCheckpoints(int laterMillis) {
        saturate();
        world.runFor(ofSeconds(15).plusMillis(laterMillis));

        charge(SAVING, 4);
        cluster.pause(victim);
        world.runFor(ofSeconds(30));

        assertThat(cluster.audits.writes().longestUnseenOnceAcknowledged()).isLessThan(Rehearsal.FRESHNESS);
        assertThat(overdueWrites).isZero();
    }

    @Test
    @ExpectedToFail(
            value =
                    "A write that was acknowledged just before a fault is late if the replay is over four times slower than foreseen",
            withExceptions = AssertionError.class)
    void andHoweverSlowTheReplayIs() {
        saturate();
        world.runFor(ofSeconds(15));

        charge(SAVING, 10);
        world.runFor(SAVING);
        cluster.pause(victim);
        world.runFor(ofMinutes(1));

        assertThat(cluster.audits.writes().longestUnseenOnceAcknowledged()).isLessThan(Rehearsal.FRESHNESS);
    }

    /** In turn, none would wait for much over six seconds. Who is passed over depends on how the retries fall into step. */
    @Test
    void manyWritersTakeTurns() {
        assertThat(IntStream.of(52, 54, 55, 56, 58, 60)
                        .map(writers -> new FailoverAtFullRateTest().overdueAmong(writers)))
                .containsOnly(0);
    }

    private int overdueAmong(int writers) {
        saturate(ofMillis(200));
        IntStream.range(1, writers).forEach(writer -> write(writer * ROWS_A_WRITE));
        world.runFor(ofMinutes(1));
        return overdueWrites;
    }

    private void saturate() {
        saturate(SAVING);
    }

    private void saturate(Duration saving) {
        charge(saving, 1);
        write(0);
    }

    private void charge(Duration saving, int timesSlower) {
        cluster.network.chargeFor(request -> request instanceof ToWorker.AwaitCheckpoint ? saving : Duration.ZERO);
        cluster.network.chargeWork(epoch -> ofSeconds(
                        epoch.writes().stream().mapToLong(Portion::rows).sum())
                .multipliedBy(timesSlower)
                .dividedBy(ROWS_A_SECOND / 2));
    }

    private void write(int first) {
        List<Put> puts = IntStream.range(first, first + ROWS_A_WRITE)
                .mapToObj(id -> new Put(
                        "notes", id % 200, List.of(id % 5), basis.publication().version()))
                .toList();
        var answer = cluster.member(coordinator).client().write(basis, puts);
        world.after(Rehearsal.FRESHNESS, () -> overdueWrites += answer.isDone() ? 0 : 1);
        var _ = answer.whenComplete((_, _) -> write(first + ROWS_A_WRITE));
    }

    private <T> T await(CompletableFuture<T> future) {
        return world.await("an answer", PATIENCE, future);
    }
}
