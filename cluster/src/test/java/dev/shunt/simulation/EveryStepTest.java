package dev.shunt.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.change.MigrationReport;
import dev.shunt.change.Phase;
import dev.shunt.change.TableWork;
import dev.shunt.ledger.RunningMigration;
import dev.shunt.loop.Futures;
import dev.shunt.simulation.model.Definition;
import dev.shunt.simulation.model.Feature;
import java.time.Duration;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Each fault at each step of each class of change. The audits check every read, write and cursor throughout. */
@Execution(ExecutionMode.CONCURRENT)
class EveryStepTest {
    enum Fault {
        COORDINATOR_CRASHES_BEFORE,
        COORDINATOR_CRASHES_AFTER,
        SHARD_LEADER_CRASHES_BEFORE,
        SHARD_LEADER_CRASHES_AFTER,
        DEPOSED_COORDINATOR_REPLAYS
    }

    enum Rollback {
        UNDISTURBED,
        COORDINATOR_CRASHES_ONCE_IT_IS_RECORDED,
        COORDINATOR_CRASHES_WHILE_STATE_IS_FREED,
        SHARD_LEADER_CRASHES_WHILE_STATE_IS_FREED
    }

    static Stream<Arguments> faults() {
        return Stream.of(Change.values())
                .flatMap(change -> change.steps().stream()
                        .flatMap(step -> Stream.of(Fault.values()).map(fault -> Arguments.of(change, step, fault))));
    }

    static Stream<Arguments> faultsOnTheWayBack() {
        return EnumSet.range(MigrationStep.SCAN, MigrationStep.PUBLISH).stream()
                .flatMap(step -> Stream.of(Fault.values()).map(fault -> Arguments.of(step, fault)));
    }

    static Stream<Arguments> cancels() {
        return Stream.of(Change.values())
                .filter(change -> change != Change.FAILING)
                .flatMap(change -> change.steps().stream()
                        .flatMap(step -> rollbacks(change, step).stream()
                                .map(rollback -> Arguments.of(change, step, rollback))));
    }

    @ParameterizedTest(name = "{0}, {1}: {2}")
    @MethodSource("faults")
    void aMigrationEndsAsItWouldHaveAndRedoesNoSavedWork(Change change, MigrationStep step, Fault fault) {
        long seed = seed(change, step, fault);
        boolean struck = migrateUnder(change.rehearsal(seed), change, step, fault);
        if (!struck && awaitsSavedWork(step)) {
            // The scans ended before any checkpoint had a part of them, so the fault had no occasion.
            struck = migrateUnder(change.onSlowShards(seed), change, step, fault);
        }
        assertThat(struck).as("the fault has struck").isTrue();
    }

    private static boolean awaitsSavedWork(MigrationStep step) {
        return step == MigrationStep.SCAN || step == MigrationStep.CUT;
    }

    /** Checks the outcome in any case, and says whether the fault struck. */
    private static boolean migrateUnder(Rehearsal rehearsal, Change change, MigrationStep step, Fault fault) {
        Ambush.Moment moment = momentOf(fault);
        var savedAtFault = new AtomicLong();
        var scannedAtFault = new AtomicLong();
        CompletableFuture<Void> struck = rehearsal.ambush(step, moment, caught -> {
            savedAtFault.set(rehearsal.rowsSaved());
            scannedAtFault.set(rehearsal.rowsScanned());
            strike(rehearsal, fault, caught);
        });

        MigrationReport report = rehearsal.migrate(change.target());
        rehearsal.finish();

        change.checkPlan(rehearsal.migration().plan());
        assertThat(report.phase()).isEqualTo(change == Change.FAILING ? Phase.ROLLED_BACK : Phase.DONE);
        if (!struck.isDone()) {
            return false;
        }
        if (awaitsSavedWork(step)) {
            assertThat(savedAtFault).as("rows saved before the fault").hasPositiveValue();
        }
        if (change != Change.FAILING && followsTheFills(step, moment)) {
            assertThat(rehearsal.rowsScanned()).isEqualTo(scannedAtFault.get());
        }
        if (fault == Fault.DEPOSED_COORDINATOR_REPLAYS) {
            assertThat(rehearsal.await(rehearsal.cluster.operator.history()).migrations())
                    .anyMatch(each -> each.refusedSteps() > 0);
        }
        return true;
    }

    @ParameterizedTest(name = "{0}, {1}: {2}")
    @MethodSource("cancels")
    void aCancelUpToTheSwapLeavesNoTraceAndALaterOneIsTooLate(Change change, MigrationStep step, Rollback rollback) {
        var rehearsal = change.rehearsal(seed(change, step, rollback));
        Ambush.Moment moment = step == MigrationStep.BEGIN ? Ambush.Moment.AFTER : Ambush.Moment.BEFORE;
        CompletableFuture<Void> cancelled = rehearsal.ambush(step, moment, _ -> rehearsal.cancelNow());
        CompletableFuture<Void> struck = disturb(rehearsal, rollback);

        MigrationReport report = rehearsal.migrate(change.target());
        rehearsal.finish();

        assertThat(List.of(cancelled, struck)).allMatch(CompletableFuture::isDone);
        assertThat(report.phase()).isEqualTo(isPastTheSwap(step) ? Phase.DONE : Phase.ROLLED_BACK);
        if (!isPastTheSwap(step)) {
            assertThat(rehearsal.migrate(change.target()).phase())
                    .as("a second try")
                    .isEqualTo(Phase.DONE);
            rehearsal.finish();
        }
    }

    @ParameterizedTest(name = "{0}: {1}")
    @MethodSource("faultsOnTheWayBack")
    void aCancelledRebuildBringsTheOldViewsUpToDateWhateverStrikesMeanwhile(MigrationStep step, Fault fault) {
        Rehearsal rehearsal = Change.REBUILD.rehearsal(seed(MigrationStep.ROLL_BACK, step, fault));
        var _ = rehearsal.ambush(MigrationStep.SCAN, Ambush.Moment.BEFORE, caught -> {
            // The views stand still only briefly, and the random readers may miss that.
            var _ = rehearsal.cluster.member(caught.coordinator()).client().read(false, Duration.ZERO, _ -> true);
            rehearsal.cancelNow();
        });
        var struck = new CompletableFuture<Void>();
        var _ = rehearsal.ambush(
                MigrationStep.ROLL_BACK,
                Ambush.Moment.AFTER,
                _ -> Futures.forward(
                        rehearsal.ambush(step, momentOf(fault), caught -> strike(rehearsal, fault, caught)), struck));

        MigrationReport report = rehearsal.migrate(Change.REBUILD.target());
        assertThat(rehearsal.cluster.state().published().freeze()).isEmpty();
        rehearsal.finish();

        assertThat(struck).isDone();
        assertThat(report.phase()).isEqualTo(Phase.ROLLED_BACK);
        assertThat(rehearsal.cluster.audits.migrations().live()).isEqualTo(Definition.PLAIN);
        assertThat(rehearsal.world.counts()).containsKey("read: of a frozen view");
    }

    @Test
    void theWayBackFromACancelledRebuildIsCounted() {
        Rehearsal rehearsal = Change.REBUILD.rehearsal(1);
        var _ = rehearsal.ambush(MigrationStep.SCAN, Ambush.Moment.BEFORE, _ -> rehearsal.cancelNow());
        var _ = rehearsal.cluster.operator.migrate(Change.REBUILD.target());
        Supplier<Optional<RunningMigration>> back = () -> rehearsal.cluster.state().journal().running().stream()
                .filter(running -> running.isUndoing() && running.progress().finished())
                .findFirst();

        rehearsal.world.runUntil(
                "the way back", Duration.ofMinutes(2), () -> back.get().isPresent());

        RunningMigration running = back.get().orElseThrow();
        long scanned = running.progress().rowsScannedByFill().values().stream()
                .mapToLong(Long::longValue)
                .sum();
        assertThat(running.report(0).work().stream()
                        .mapToLong(TableWork::rowsRead)
                        .sum())
                .isGreaterThanOrEqualTo(scanned);
    }

    @Test
    void aRebuildThatFailsBringsTheOldViewsUpToDate() {
        Rehearsal rehearsal = Change.REBUILD.rehearsal(seed(Change.REBUILD, Change.FAILING));

        MigrationReport report = rehearsal.migrate(Change.REBUILD.target().toggle(Feature.FAILING));
        rehearsal.finish();

        assertThat(report.phase()).isEqualTo(Phase.ROLLED_BACK);
        assertThat(report.detail()).contains("shares fails");
        assertThat(rehearsal.world.counts()).containsKeys("read: of a frozen view", "swap: back from a rebuild");
    }

    static Ambush.Moment momentOf(Fault fault) {
        return fault == Fault.COORDINATOR_CRASHES_AFTER || fault == Fault.SHARD_LEADER_CRASHES_AFTER
                ? Ambush.Moment.AFTER
                : Ambush.Moment.BEFORE;
    }

    static void strike(Rehearsal rehearsal, Fault fault, Ambush.Caught caught) {
        switch (fault) {
            case COORDINATOR_CRASHES_BEFORE, COORDINATOR_CRASHES_AFTER -> rehearsal.crashAWhile(caught.coordinator());
            case SHARD_LEADER_CRASHES_BEFORE, SHARD_LEADER_CRASHES_AFTER ->
                rehearsal.crashAWhile(rehearsal.shardLeaderOtherThan(caught.coordinator()));
            case DEPOSED_COORDINATOR_REPLAYS -> rehearsal.freezeAndReplay(caught);
        }
    }

    private static CompletableFuture<Void> disturb(Rehearsal rehearsal, Rollback rollback) {
        Consumer<Ambush.Caught> coordinator = caught -> strike(rehearsal, Fault.COORDINATOR_CRASHES_AFTER, caught);
        Consumer<Ambush.Caught> leader = caught -> strike(rehearsal, Fault.SHARD_LEADER_CRASHES_AFTER, caught);
        return switch (rollback) {
            case UNDISTURBED -> CompletableFuture.completedFuture(null);
            case COORDINATOR_CRASHES_ONCE_IT_IS_RECORDED ->
                rehearsal.ambush(MigrationStep.ROLL_BACK, Ambush.Moment.AFTER, coordinator);
            case COORDINATOR_CRASHES_WHILE_STATE_IS_FREED ->
                rehearsal.ambush(MigrationStep.FREE, Ambush.Moment.AFTER, coordinator);
            case SHARD_LEADER_CRASHES_WHILE_STATE_IS_FREED ->
                rehearsal.ambush(MigrationStep.FREE, Ambush.Moment.AFTER, leader);
        };
    }

    private static List<Rollback> rollbacks(Change change, MigrationStep step) {
        if (isPastTheSwap(step)) {
            return List.of(Rollback.UNDISTURBED);
        }
        boolean hasHiddenState = change != Change.METADATA && step != MigrationStep.BEGIN;
        return hasHiddenState
                ? List.of(Rollback.values())
                : List.of(Rollback.UNDISTURBED, Rollback.COORDINATOR_CRASHES_ONCE_IT_IS_RECORDED);
    }

    private static boolean isPastTheSwap(MigrationStep step) {
        return step == MigrationStep.ADOPT || step == MigrationStep.PUBLISH;
    }

    private static boolean followsTheFills(MigrationStep step, Ambush.Moment moment) {
        return step == MigrationStep.SWAP
                || isPastTheSwap(step)
                || (step == MigrationStep.RECORD_FILLED && moment == Ambush.Moment.AFTER);
    }

    static long seed(Enum<?>... names) {
        return Arrays.toString(names).hashCode();
    }
}
