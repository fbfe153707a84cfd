package dev.shunt.simulation;

import static dev.shunt.testing.BrokenPromise.promised;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.change.MigrationReport;
import dev.shunt.change.Phase;
import dev.shunt.change.TableWork;
import dev.shunt.coordinator.term.Limits;
import dev.shunt.dataflow.Store;
import dev.shunt.planner.Plan;
import dev.shunt.protocol.ToWorker;
import dev.shunt.simulation.EveryStepTest.Fault;
import dev.shunt.simulation.disk.SimulatedReplicas;
import dev.shunt.simulation.model.Definition;
import dev.shunt.simulation.model.Feature;
import dev.shunt.testing.BrokenPromise;
import dev.shunt.topology.NodeId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A new generation keeps what a backfill has finished. The audits compare every read with the model throughout. */
class ResumeTest {
    private static final long FIRST = Long.getLong("simulation.first", 1);
    private static final long SEEDS = Long.getLong("simulation.seeds", 1);
    private static final List<Change> CHANGES = List.of(Change.IN_PLACE, Change.FORK, Change.GREEN, Change.REBUILD);

    static Stream<Arguments> faults() {
        return LongStream.range(FIRST, FIRST + SEEDS)
                .boxed()
                .flatMap(seed -> Stream.of(
                                MigrationStep.PAUSE,
                                MigrationStep.SAVE_RANGE,
                                MigrationStep.CUT,
                                MigrationStep.RECORD_PROGRESS,
                                MigrationStep.ATTACH)
                        .flatMap(step -> Stream.of(Fault.values()).map(fault -> Arguments.of(seed, step, fault))));
    }

    @ParameterizedTest(name = "seed {0}, {1}: {2}")
    @MethodSource("faults")
    @Tag("long")
    void aFaultAtEachStepOfARangeCountsNoRowTwiceAndMissesNone(long seed, MigrationStep step, Fault fault) {
        Change change = CHANGES.get((int) ((seed + step.ordinal() + fault.ordinal()) % CHANGES.size()));
        Rehearsal rehearsal = longScan(31 * seed + EveryStepTest.seed(step, fault), 600);
        if (change == Change.REBUILD) {
            rehearsal.cluster.operator.allowRebuilds();
        }
        var struck = new CompletableFuture<Void>();
        afterARecordedRange(
                rehearsal,
                () -> Ambush.lay(rehearsal.cluster, step, EveryStepTest.momentOf(fault), caught -> {
                    EveryStepTest.strike(rehearsal, fault, caught);
                    struck.complete(null);
                }));

        assertThat(rehearsal.migrate(change.target()).phase()).isEqualTo(Phase.DONE);

        rehearsal.finish();
        assertThat(struck).isDone();
    }

    @Test
    void aBackfillEndsThoughNoGenerationLastsAsLongAsItsScan() {
        Rehearsal rehearsal = longScan(1, 3_000);
        CompletableFuture<Optional<MigrationReport>> migration =
                rehearsal.cluster.operator.migrate(Change.IN_PLACE.target());

        int restarts = 0;
        for (; !migration.isDone(); restarts++) {
            assertThat(restarts).as("restarts").isLessThan(12);
            long from = rehearsal.rowsScanned();
            rehearsal.world.runUntil(
                    "a third of a scan",
                    Calm.PATIENCE,
                    () -> migration.isDone() || rehearsal.rowsScanned() > from + 1_000);
            var victim = rehearsal.shardLeaderOtherThan(
                    rehearsal.cluster.log.leader().orElseThrow());
            rehearsal.cluster.crash(victim);
            rehearsal.world.after(ofSeconds(1), () -> rehearsal.cluster.revive(victim));
        }

        assertThat(restarts).isGreaterThan(2);
        assertThat(rehearsal.await(migration).orElseThrow().phase()).isEqualTo(Phase.DONE);
        rehearsal.finish();
    }

    @Test
    void aCheckpointIsCutAsSoonAsAnyBackfillIsAttached() {
        Rehearsal rehearsal = longScan(1, 600);
        rehearsal.cluster.traffic.stop();
        var delays = new ArrayList<Duration>();
        watch(rehearsal, delays);

        rehearsal.migrate(Change.FAILING.target());

        assertThat(delays)
                .hasSizeGreaterThan(1)
                .allSatisfy(delay -> assertThat(delay).isLessThan(ofSeconds(1)));
    }

    @Test
    void historyCountsExactlyTheRowsThatWereReadAgainThoughNoCheckpointHadThem() {
        Rehearsal calm = longScan(1, 1_000);
        calm.cluster.traffic.stop();
        assertThat(redone(calm.migrate(Change.IN_PLACE.target()))).isZero();
        Rehearsal struck = longScan(1, 1_000);
        struck.cluster.traffic.stop();
        afterARecordedRange(
                struck,
                () -> Ambush.lay(
                        struck.cluster,
                        MigrationStep.CUT,
                        Ambush.Moment.BEFORE,
                        caught -> EveryStepTest.strike(struck, Fault.SHARD_LEADER_CRASHES_BEFORE, caught)));

        long redone = redone(struck.migrate(Change.IN_PLACE.target()));

        assertThat(redone).isPositive().isEqualTo(struck.rowsScanned() - calm.rowsScanned());
    }

    /** They begin with one pass through their source, and resume with one each. */
    @Test
    void historyCountsExactlyTheRowsThatTwoBackfillsOfOneSourceReadAgain() {
        Definition target = Change.GREEN.target().toggle(Feature.WEIGHTS);
        Rehearsal calm = longScan(1, 1_000);
        calm.cluster.traffic.stop();
        calm.migrate(target);
        long onePass = calm.migration().plan().transition().fills().stream()
                .mapToLong(fill -> calm.cluster.audits.scans().rowsScanned(Set.of(fill)))
                .max()
                .orElseThrow();
        Rehearsal struck = longScan(1, 1_000);
        struck.cluster.traffic.stop();
        var beforeTheFault = new AtomicLong();
        afterARecordedRange(
                struck,
                () -> Ambush.lay(struck.cluster, MigrationStep.CUT, Ambush.Moment.BEFORE, caught -> {
                    beforeTheFault.set(struck.rowsScanned());
                    EveryStepTest.strike(struck, Fault.SHARD_LEADER_CRASHES_BEFORE, caught);
                }));

        MigrationReport report = struck.migrate(target);

        long restOfSecondPass = onePass - beforeTheFault.get();
        // Another view's join reads as many stored rows as its runs happen to have.
        var own = calm.migration().plan().work().get("by_customer").fills();
        long more = struck.cluster.audits.scans().rowsScanned(own)
                - calm.cluster.audits.scans().rowsScanned(own);
        assertThat(report.work())
                .filteredOn(work -> work.name().equals("by_customer"))
                .singleElement()
                .returns(more - restOfSecondPass, TableWork::rowsRedone);
        assertThat(redone(report)).as("of all views").isEqualTo(more - restOfSecondPass);
    }

    /** The next coordinator has only the journal to go by. A checkpoint in the midst of a range counts rows that it does not keep. */
    @Test
    void historyCountsTheRowsOfACheckpointThatABlackoutMadeABackfillReadAgain() {
        Rehearsal calm = longScan(1, 1_000);
        calm.cluster.traffic.stop();
        long once = scanned(calm.migrate(Change.IN_PLACE.target()));
        Rehearsal struck = longScan(1, 1_000);
        struck.cluster.traffic.stop();
        CompletableFuture<Optional<MigrationReport>> migration =
                struck.cluster.operator.migrate(Change.IN_PLACE.target());
        struck.world.runUntil("a checkpoint during the scan", Calm.PATIENCE, () -> struck.rowsSaved() > 0);
        for (var node : struck.cluster.nodes()) {
            struck.cluster.cutPower(node);
            struck.world.after(ofMillis(500), () -> struck.cluster.revive(node));
        }

        MigrationReport report = struck.await(migration).orElseThrow();

        assertThat(redone(report)).isPositive().isEqualTo(scanned(report) - once);
    }

    @Test
    void historyCountsTheRowsThatWereReadAgainAfterTheCoordinatorDied() {
        Rehearsal calm = longScan(1, 1_000);
        calm.cluster.traffic.stop();
        calm.migrate(Change.IN_PLACE.target());
        Rehearsal struck = longScan(1, 1_000);
        struck.cluster.traffic.stop();
        afterARecordedRange(
                struck,
                () -> Ambush.lay(
                        struck.cluster,
                        MigrationStep.CUT,
                        Ambush.Moment.BEFORE,
                        caught -> EveryStepTest.strike(struck, Fault.COORDINATOR_CRASHES_BEFORE, caught)));

        long redone = redone(struck.migrate(Change.IN_PLACE.target()));

        assertThat(redone).isEqualTo(struck.rowsScanned() - calm.rowsScanned());
    }

    @Test
    void aBackfillThatHasShownAsFinishedForSecondsIsNotDoneAgain() {
        Rehearsal rehearsal = longScan(1, 200);
        SimulatedCluster cluster = rehearsal.cluster;
        cluster.traffic.stop();
        rehearsal.world.runFor(ofSeconds(10));
        cluster.network.chargeFor(
                request -> request instanceof ToWorker.AwaitCheckpoint ? ofSeconds(15) : Duration.ZERO);
        Ambush attached = Ambush.lay(cluster, MigrationStep.ATTACH, Ambush.Moment.AFTER, _ -> {});
        var migration = cluster.operator.migrate(Change.IN_PLACE.target());
        rehearsal.world.runUntil("the backfill's end", Calm.PATIENCE, attached::hasSprung);
        rehearsal.world.runFor(ofSeconds(3));
        MigrationReport report =
                rehearsal.await(cluster.operator.status()).migration().orElseThrow();
        long shown = scanned(report)
                + report.unsavedWork().stream().mapToLong(TableWork::rowsRead).sum();
        long once = rehearsal.rowsScanned();

        cluster.network.chargeFor(_ -> Duration.ZERO);
        rehearsal.crashAWhile(cluster.log.leader().orElseThrow());
        rehearsal.await(migration);

        promised(() -> assertThat(rehearsal.rowsScanned() - once)
                .as("rows read after the status showed %d of %d", shown, once)
                .isLessThanOrEqualTo(once - shown));
    }

    /** A report adds both up under the view's name, so its count of redone rows can rise after the view has finished. */
    @Test
    void aFinishedViewIsKeptWhenTheBackfillOfItsChangelogLosesARange() {
        Rehearsal rehearsal = longScan(1, 1_000, Definition.WITH_CHANGELOGS);
        SimulatedCluster cluster = rehearsal.cluster;
        cluster.traffic.stop();
        var migration = cluster.operator.migrate(Definition.WITH_CHANGELOGS.toggle(Feature.OTHER_KEY));
        rehearsal.world.runUntil("a scan", Calm.PATIENCE, () -> rehearsal.rowsScanned() > 0);
        Plan plan = cluster.state().journal().running().getFirst().plan();
        List<Integer> ofChangelog = plan.transition().stores().stream()
                .flatMap(store ->
                        store instanceof Store.Output output && output.view().equals("by_customer")
                                ? output.inputs().stream()
                                : Stream.empty())
                .flatMap(input -> input.fill().stream().boxed())
                .toList();
        List<Integer> ofOrders = plan.work().get("by_customer").fills().subList(0, 1);
        var scans = cluster.audits.scans();
        rehearsal.world.runUntil(
                "the changelog's scan, and a checkpoint of the view's",
                Calm.PATIENCE,
                () -> scans.rowsScanned(ofChangelog) > scans.rowsSaved(ofChangelog)
                        && scans.rowsSaved(ofOrders) == scans.rowsScanned(ofOrders));
        long once = scans.rowsScanned(ofOrders);

        rehearsal.crashAWhile(
                rehearsal.shardLeaderOtherThan(cluster.log.leader().orElseThrow()));
        MigrationReport report = rehearsal.await(migration).orElseThrow();

        assertThat(scans.rowsScanned(ofOrders)).isGreaterThanOrEqualTo(1_000).isEqualTo(once);
        assertThat(report.work())
                .filteredOn(work -> work.name().equals("by_customer"))
                .singleElement()
                .satisfies(work -> assertThat(work.rowsRedone()).isPositive());
    }

    @Test
    void aBackfillKeepsSomeProgressThroughFailoversAFewSecondsApart() {
        assertProgressThroughFailoversThreeSecondsApart(ofSeconds(2));
    }

    @Test
    @ExpectedToFail(
            value = "K39: only a checkpoint saves a range, so a generation that is shorter than one keeps nothing",
            withExceptions = BrokenPromise.class)
    void soItDoesIfOverloadedNodesTakeLongerToSave() {
        assertProgressThroughFailoversThreeSecondsApart(ofSeconds(4));
    }

    private static void assertProgressThroughFailoversThreeSecondsApart(Duration saving) {
        Rehearsal calm = longScan(1, 1_000);
        calm.cluster.traffic.stop();
        calm.migrate(Change.IN_PLACE.target());
        Rehearsal struck = longScan(1, 1_000);
        struck.cluster.traffic.stop();
        var migration = struck.cluster.operator.migrate(Change.IN_PLACE.target());
        struck.cluster.network.chargeFor(
                request -> request instanceof ToWorker.AwaitCheckpoint ? saving : Duration.ZERO);

        for (int failovers = 0; failovers < 4; failovers++) {
            long from = struck.rowsScanned();
            struck.world.runUntil("a scan", Calm.PATIENCE, () -> struck.rowsScanned() > from);
            struck.world.runFor(ofSeconds(3));
            NodeId coordinator = struck.cluster.log.leader().orElseThrow();
            struck.cluster.crash(coordinator);
            struck.world.runFor(ofSeconds(1));
            struck.cluster.revive(coordinator);
        }
        long amongFailovers = struck.rowsScanned();
        struck.await(migration);

        promised(() -> assertThat(struck.rowsScanned() - calm.rowsScanned())
                .as("rows read again, of %d", amongFailovers)
                .isLessThan(amongFailovers / 2));
    }

    @Test
    void historyCountsARowEachTimeThatItIsReadAgain() {
        Rehearsal calm = longScan(1, 1_000);
        calm.cluster.traffic.stop();
        // Or the last writes would be in the snapshots after a failover, and not in the first.
        calm.world.runFor(ofSeconds(1));
        calm.migrate(Change.IN_PLACE.target());
        Rehearsal struck = longScan(1, 1_000);
        struck.cluster.traffic.stop();
        struck.world.runFor(ofSeconds(1));
        var migration = struck.cluster.operator.migrate(Change.IN_PLACE.target());

        for (int failovers = 0; failovers < 3; failovers++) {
            long from = struck.rowsScanned();
            struck.world.runUntil("a scan", Calm.PATIENCE, () -> struck.rowsScanned() > from);
            Ambush crash = Ambush.lay(struck.cluster, MigrationStep.CUT, Ambush.Moment.BEFORE, caught -> {
                struck.cluster.crash(caught.coordinator());
                struck.world.after(ofMillis(500), () -> struck.cluster.revive(caught.coordinator()));
            });
            struck.world.runUntil("a crash", Calm.PATIENCE, crash::hasSprung);
        }
        MigrationReport report = struck.await(migration).orElseThrow();

        assertThat(redone(report)).isPositive().isEqualTo(struck.rowsScanned() - calm.rowsScanned());
        assertThat(scanned(report)).isEqualTo(struck.rowsScanned());
    }

    @Test
    void rowsOfARangeThatWasOpenAtACheckpointAreNotShownAsSaved() {
        Rehearsal calm = longScan(1, 1_000);
        calm.cluster.traffic.stop();
        calm.migrate(Change.IN_PLACE.target());
        Rehearsal struck = longScan(1, 1_000);
        struck.cluster.traffic.stop();
        var migration = struck.cluster.operator.migrate(Change.IN_PLACE.target());
        struck.world.runUntil("half of the scan", Calm.PATIENCE, () -> struck.rowsSaved() > 500);
        long shown =
                scanned(struck.cluster.state().journal().running().getFirst().report(0));
        long before = struck.rowsScanned();

        for (var node : struck.cluster.nodes()) {
            struck.cluster.cutPower(node);
            struck.world.after(ofMillis(500), () -> struck.cluster.revive(node));
        }
        struck.await(migration);

        assertThat(shown).isPositive().isLessThanOrEqualTo(calm.rowsScanned() - (struck.rowsScanned() - before));
    }

    @Test
    void scansWaitForACheckpointThatIsTenSecondsLate() {
        Rehearsal rehearsal = longScan(1, 3_000);
        rehearsal.cluster.traffic.stop();
        var migration = rehearsal.cluster.operator.migrate(Change.IN_PLACE.target());
        rehearsal.cluster.network.chargeFor(
                request -> request instanceof ToWorker.AwaitCheckpoint ? ofSeconds(20) : Duration.ZERO);
        rehearsal.world.runUntil("a scan", Calm.PATIENCE, () -> rehearsal.rowsScanned() > 0);
        rehearsal.world.runFor(ofSeconds(12));
        long atThePause = rehearsal.rowsScanned();

        rehearsal.world.runFor(ofSeconds(4));
        assertThat(rehearsal.rowsScanned()).isEqualTo(atThePause);

        rehearsal.cluster.network.chargeFor(_ -> Duration.ZERO);
        assertThat(scanned(rehearsal.await(migration).orElseThrow())).isGreaterThan(atThePause);
    }

    @Test
    void inAGenerationThatHasLastedTheyDoNotWaitForTheirFirstCheckpoint() {
        Rehearsal rehearsal = longScan(1, 3_000);
        rehearsal.cluster.traffic.stop();
        rehearsal.world.runFor(ofSeconds(10));
        var migration = rehearsal.cluster.operator.migrate(Change.IN_PLACE.target());
        rehearsal.cluster.network.chargeFor(
                request -> request instanceof ToWorker.AwaitCheckpoint ? ofSeconds(20) : Duration.ZERO);

        rehearsal.world.runUntil("a scan", Calm.PATIENCE, () -> rehearsal.rowsScanned() > 0);
        rehearsal.world.runFor(ofSeconds(3));
        long early = rehearsal.rowsScanned();
        rehearsal.world.runFor(ofSeconds(9));
        long atThePause = rehearsal.rowsScanned();
        rehearsal.world.runFor(ofSeconds(4));

        assertThat(atThePause).isGreaterThan(2 * early).isEqualTo(rehearsal.rowsScanned());
        rehearsal.cluster.network.chargeFor(_ -> Duration.ZERO);
        assertThat(scanned(rehearsal.await(migration).orElseThrow())).isGreaterThan(atThePause);
    }

    private static long scanned(MigrationReport report) {
        return report.work().stream().mapToLong(TableWork::rowsRead).sum();
    }

    private static long redone(MigrationReport report) {
        return report.work().stream().mapToLong(TableWork::rowsRedone).sum();
    }

    private static Rehearsal longScan(long seed, int orders) {
        return longScan(seed, orders, Definition.PLAIN);
    }

    private static Rehearsal longScan(long seed, int orders, Definition first) {
        var roomy = new SimulatedReplicas.Hardware(ofMillis(5), ofMillis(300), 1_000_000);
        return new Rehearsal(
                seed, Setup.steady().withOrders(orders).with(roomy).with(new Limits(100_000, 2_000, 1)), first);
    }

    private static void afterARecordedRange(Rehearsal rehearsal, Runnable then) {
        Ambush.lay(
                rehearsal.cluster,
                MigrationStep.SAVE_RANGE,
                Ambush.Moment.AFTER,
                _ -> Ambush.lay(
                        rehearsal.cluster, MigrationStep.RECORD_PROGRESS, Ambush.Moment.AFTER, _ -> then.run()));
    }

    /** Notes how long after each attachment the next checkpoint is cut. */
    private static void watch(Rehearsal rehearsal, List<Duration> delays) {
        Ambush.lay(rehearsal.cluster, MigrationStep.ATTACH, Ambush.Moment.AFTER, _ -> {
            Duration attached = rehearsal.world.now();
            Ambush.lay(rehearsal.cluster, MigrationStep.CUT, Ambush.Moment.BEFORE, _ -> {
                delays.add(rehearsal.world.now().minus(attached));
                watch(rehearsal, delays);
            });
        });
    }
}
