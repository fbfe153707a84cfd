package dev.shunt.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.change.Blocker;
import dev.shunt.change.MigrationReport;
import dev.shunt.change.Phase;
import dev.shunt.change.PlanOptions;
import dev.shunt.simulation.EveryStepTest.Fault;
import dev.shunt.simulation.client.Operator;
import dev.shunt.simulation.model.Definition;
import dev.shunt.simulation.model.Feature;
import dev.shunt.simulation.world.Observer;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A second migration is applied while a first builds, from a folder that lacks the first one's edit, and a fault strikes
 * at a step of either. The audits check every read against the version that the swaps so far must have made.
 */
@Execution(ExecutionMode.CONCURRENT)
class TwoMigrationsTest {
    enum Pair {
        METADATA_BESIDE_A_BACKFILL(Change.ROLL_UP, Feature.DOUBLED_COUNT),
        NEW_TABLE_BESIDE_A_FORK(Change.FORK, Feature.NOTES),
        NEW_TABLE_BESIDE_A_REBUILD(Change.REBUILD, Feature.NOTES),
        TWO_BACKFILLS(Change.GREEN, Feature.COARSE_SPREAD),
        BACKFILL_BESIDE_A_HOLD(Change.IN_PLACE, Feature.COARSE_SPREAD),
        /** It adds a column to the table that the first reads, so it queues. */
        OVERLAPPING(Change.FORK, Feature.WEIGHTS);

        final Change first;
        final Feature second;

        Pair(Change first, Feature second) {
            this.first = first;
            this.second = second;
        }

        Definition both() {
            return first.target().toggle(second);
        }
    }

    /** From when the next such step is struck. */
    enum From {
        THE_SECOND_REQUEST,
        THE_END_OF_ONE
    }

    private record Case(Pair pair, From from, MigrationStep step) {}

    /** Once one has ended, only one that was queued has yet to begin, and only a long build has much left to scan. */
    private static List<Case> cases() {
        var cases = new ArrayList<Case>();
        for (Pair pair : Pair.values()) {
            EnumSet.range(MigrationStep.BEGIN, MigrationStep.PUBLISH)
                    .forEach(step -> cases.add(new Case(pair, From.THE_SECOND_REQUEST, step)));
            EnumSet.range(pair == Pair.OVERLAPPING ? MigrationStep.BEGIN : MigrationStep.SWAP, MigrationStep.PUBLISH)
                    .forEach(step -> cases.add(new Case(pair, From.THE_END_OF_ONE, step)));
        }
        return cases;
    }

    static Stream<Arguments> faultsInTurn() {
        return faults(true);
    }

    static Stream<Arguments> otherFaults() {
        return faults(false);
    }

    private static Stream<Arguments> faults(boolean inTurn) {
        List<Case> cases = cases();
        return IntStream.range(0, cases.size())
                .boxed()
                .flatMap(i -> Stream.of(Fault.values())
                        .filter(fault -> inTurn == (fault == Fault.values()[i % Fault.values().length]))
                        .map(fault -> Arguments.of(cases.get(i).pair, cases.get(i).from, cases.get(i).step, fault)));
    }

    @ParameterizedTest(name = "{0}, from {1}, {2}: {3}")
    @MethodSource("faultsInTurn")
    void bothGoLiveWhateverStrikes(Pair pair, From from, MigrationStep step, Fault fault) {
        Rehearsal rehearsal = pair.first.rehearsal(EveryStepTest.seed(pair, from, step, fault));
        Operator operator = rehearsal.cluster.operator;
        MigrationReport first = beginFirst(pair, rehearsal);
        var due = new CompletableFuture<Void>();
        CompletableFuture<Void> struck = due.thenCompose(_ -> rehearsal.ambush(
                step, EveryStepTest.momentOf(fault), caught -> EveryStepTest.strike(rehearsal, fault, caught)));
        if (from == From.THE_SECOND_REQUEST) {
            due.complete(null);
        } else {
            completeAtNextEnd(due, rehearsal);
        }

        MigrationReport second = rehearsal.await(operator.edit(pair.second).thenCompose(operator::follow));
        MigrationReport outcome = rehearsal.await(
                pair == Pair.BACKFILL_BESIDE_A_HOLD ? operator.promote(first.id()) : operator.follow(first));
        rehearsal.finish();

        assertThat(struck).isDone();
        assertThat(List.of(outcome, second)).extracting(MigrationReport::phase).containsOnly(Phase.DONE);
        assertThat(rehearsal.cluster.audits.migrations().live()).isEqualTo(pair.both());
    }

    @Tag("long")
    @ParameterizedTest(name = "{0}, from {1}, {2}: {3}")
    @MethodSource("otherFaults")
    void andWhateverElseStrikes(Pair pair, From from, MigrationStep step, Fault fault) {
        bothGoLiveWhateverStrikes(pair, from, step, fault);
    }

    @ParameterizedTest
    @EnumSource
    void cancellingTheFirstLeavesTheSecond(Pair pair) {
        Rehearsal rehearsal = pair.first.rehearsal(EveryStepTest.seed(pair));
        Operator operator = rehearsal.cluster.operator;
        MigrationReport first = beginFirst(pair, rehearsal);

        MigrationReport second = rehearsal.await(operator.edit(pair.second));
        if (pair == Pair.OVERLAPPING) {
            assertThat(second.waitingFor()).extracting(Blocker::migration).containsExactly(first.id());
        } else {
            assertThat(second.phase()).isNotEqualTo(Phase.QUEUED);
        }
        if (EnumSet.of(Feature.DOUBLED_COUNT, Feature.NOTES).contains(pair.second)) {
            assertThat(rehearsal.await(operator.follow(second)).phase())
                    .as("a change with nothing to build, while the first still builds")
                    .isEqualTo(Phase.DONE);
        }
        assertThat(rehearsal.await(operator.cancel(first.id())).phase()).isEqualTo(Phase.ROLLED_BACK);
        assertThat(rehearsal.await(operator.follow(second)).phase()).isEqualTo(Phase.DONE);
        rehearsal.finish();

        assertThat(rehearsal.cluster.audits.migrations().live()).isEqualTo(Definition.PLAIN.toggle(pair.second));
    }

    private static MigrationReport beginFirst(Pair pair, Rehearsal rehearsal) {
        var options = new PlanOptions(false, pair.first == Change.REBUILD, true, Optional.empty(), 2_000)
                .holding(pair == Pair.BACKFILL_BESIDE_A_HOLD);
        return rehearsal
                .await(rehearsal.cluster.operator.begin(pair.first.target(), options))
                .orElseThrow();
    }

    private static void completeAtNextEnd(CompletableFuture<Void> due, Rehearsal rehearsal) {
        int ended = rehearsal.cluster.state().journal().history().entries().size();
        rehearsal.world.watch(new Observer() {
            @Override
            public void committed(Commit commit) {
                if (commit.after().journal().history().entries().size() > ended) {
                    due.complete(null);
                }
            }
        });
    }
}
