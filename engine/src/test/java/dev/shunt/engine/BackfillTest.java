package dev.shunt.engine;

import static dev.shunt.engine.Flows.FACTS;
import static dev.shunt.engine.Flows.OTHERS;
import static dev.shunt.engine.Flows.assertMatchesOracle;
import static dev.shunt.engine.Flows.byGroup;
import static dev.shunt.engine.Flows.column;
import static dev.shunt.engine.Flows.columns;
import static dev.shunt.engine.Flows.constant;
import static dev.shunt.engine.Flows.dataflow;
import static dev.shunt.engine.Flows.each;
import static dev.shunt.engine.Flows.flow;
import static dev.shunt.engine.Flows.groups;
import static dev.shunt.engine.Flows.index;
import static dev.shunt.engine.Flows.row;
import static dev.shunt.engine.Flows.rows;
import static dev.shunt.engine.Flows.stored;
import static dev.shunt.engine.Flows.sums;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunt.algebra.JoinKind;
import dev.shunt.dataflow.Accumulator;
import dev.shunt.dataflow.Dataflow;
import dev.shunt.dataflow.Flow;
import dev.shunt.dataflow.RowChange;
import dev.shunt.dataflow.Source;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.dataflow.StoreInput;
import dev.shunt.engine.build.BuildOrder;
import dev.shunt.engine.program.BackfillId;
import dev.shunt.expression.Calls;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Function;
import dev.shunt.storage.memory.MemoryState;
import dev.shunt.testing.EngineRig;
import dev.shunt.trace.Space;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The boundaries between a snapshot, the changes since, and the attachment, with the mistakes that others have made there. */
class BackfillTest {
    private static final Store.Groups SUMS = sums(3, stored(FACTS), column(1), column(2));
    private static final Dataflow LIVE = dataflow(FACTS);
    private static final Dataflow TRANSITION = dataflow(FACTS, SUMS);
    private static final int FILL = 1003;

    private final EngineRig rig = EngineRig.inMemory(1, 1, 1);

    private void load(int rows) {
        rig.write(LIVE, each(0, rows, id -> row(FACTS, id, id % 3, id)));
    }

    private void finishAndCompare(Dataflow dataflow) {
        rig.fill(dataflow, 7);
        assertMatchesOracle(rig, dataflow);
    }

    /** Starts the backfills, and lets them compute all that they can without being attached. */
    private EpochOutcome start(Dataflow dataflow, List<RowChange> writes) {
        EpochOutcome outcome = rig.epoch(dataflow, writes, Long.MAX_VALUE);
        rig.finishComputing();
        return outcome;
    }

    @ParameterizedTest(name = "in epoch {0}")
    @ValueSource(ints = {0, 1, 2, 3, 4})
    void aChangeIsCountedOnceWhicheverEpochBringsIt(int changed) {
        load(20);
        // Before the snapshot, with it, while the backfill runs, with the attachment, and after.
        long[] budgets = {0, 100, 0, 100, 100};
        for (int epoch = 0; epoch < budgets.length; epoch++) {
            List<RowChange> writes = List.of(row(FACTS, 5, 1, 1000), row(FACTS, 99, 7, 1), EngineRig.delete(FACTS, 6L));
            rig.epoch(TRANSITION, epoch == changed ? writes : List.of(), budgets[epoch]);
            rig.finishComputing();
        }
        assertThat(rig.write(TRANSITION, List.of()).filled()).isTrue();
        assertMatchesOracle(rig, TRANSITION);
    }

    @Test
    void changesInTheFirstEpochAreNeitherLostNorDoubled() {
        load(20);
        rig.epoch(TRANSITION, List.of(row(FACTS, 15, 0, -5), row(FACTS, 2, 0, -7), EngineRig.delete(FACTS, 3L)), 10);

        finishAndCompare(TRANSITION);
    }

    @Test
    void aRowOfASegmentMayChangeWhileItsIndexIsScanned() {
        Store byValue = index(4, flow(stored(FACTS), List.of(constant(0), column(2), column(1))));
        Dataflow transition = dataflow(FACTS, byValue, sums(5, stored(byValue), column(2), column(1)));
        load(20);
        rig.fill(dataflow(FACTS, byValue), 100);
        rig.epoch(transition, List.of(), 10);

        rig.write(transition, List.of(row(FACTS, 1, 1, 50)));
        rig.write(transition, List.of(row(FACTS, 18, 0, 4)));

        finishAndCompare(transition);
    }

    @Test
    void aRestartKeepsWhatWasAttachedAndForgetsAllOfWhatWasNot() {
        Dataflow transition = dataflow(FACTS, SUMS, sums(4, stored(SUMS), constant(0), column(2)));
        load(100);
        start(transition, List.of(row(FACTS, 7, 1, 1)));
        // The first backfill is attached and the second starts here, and this write is buffered for it.
        start(transition, List.of(row(FACTS, 8, 1, 1)));
        rig.restart(rig.checkpoint());
        rig.write(transition, List.of(EngineRig.delete(FACTS, 5L), row(FACTS, 6, 2, -1), row(FACTS, 70, 0, -1)));
        assertThat(rig.fill(transition, 7).rowsScannedByFill()).isEqualTo(Map.of(1004, 3L));
        assertMatchesOracle(rig, transition);
    }

    @Test
    void aBackfillGoesOnUnderAnotherDataflowThatStillHasIt() {
        load(100);
        start(TRANSITION, List.of(row(FACTS, 7, 1, 1)));
        Dataflow wider = dataflow(OTHERS, FACTS, SUMS);
        assertThat(rig.epoch(wider, List.of(row(FACTS, 8, 1, 1)), 100).filled()).isTrue();
        assertMatchesOracle(rig, wider);
    }

    @ParameterizedTest(name = "before the range: {0}")
    @ValueSource(booleans = {false, true})
    void savedRowsCountOnceThoughTheInputsChangeTheirOrder(boolean early) {
        var facts = new StoreInput(flow(stored(FACTS), columns(1, 0, 2)), List.of(), OptionalInt.of(10));
        var others = new StoreInput(flow(stored(OTHERS), columns(1, 0, 2)), List.of(), OptionalInt.of(11));
        Dataflow first =
                dataflow(FACTS, OTHERS, new Store.Index(SUMS.id(), 1, 1, List.of(facts, others), Optional.empty()));
        Dataflow second =
                dataflow(FACTS, OTHERS, new Store.Index(SUMS.id(), 1, 1, List.of(others, facts), Optional.empty()));
        load(500);
        rig.epoch(first, List.of(), 20);
        for (int epoch = 0; epoch < 5; epoch++) {
            rig.epoch(
                    early ? second : first,
                    List.of(),
                    BuildOrder.scanning(rig.status(), 20).inRanges(true));
            rig.finishComputing();
        }

        rig.restart(rig.checkpoint());

        finishAndCompare(second);
    }

    @Test
    void theEndOfAnEmptyScanSurvivesARestart() {
        rig.fill(TRANSITION, 1);
        rig.restart(rig.checkpoint());

        assertThat(rig.write(TRANSITION, List.of(row(FACTS, 1, 1, 1))).filled()).isTrue();
        assertThat(rows(rig, SUMS)).containsExactly(List.of(1L, 1L, 1L));
    }

    @Test
    void aBackfillEndsThoughKeysAreAppendedFasterThanItsBudget() {
        load(100);
        int epochs = 0;
        boolean filled = false;
        for (long next = 100; !filled && epochs < 100; next += 50, epochs++) {
            filled = rig.epoch(TRANSITION, each(next, next + 50, id -> row(FACTS, id, 0, 1)), 10)
                    .filled();
        }

        assertThat(filled).isTrue();
        assertMatchesOracle(rig, TRANSITION);
    }

    @Test
    void nothingIsScannedWithoutABudget() {
        load(100);
        rig.write(TRANSITION, List.of());
        rig.finishComputing();
        EpochOutcome outcome = rig.write(TRANSITION, List.of(row(FACTS, 500, 0, 0)));

        assertThat(outcome.rowsScannedByFill()).isEmpty();
        assertThat(outcome.filled()).isFalse();
    }

    @Test
    void backfillsOnOneSourceShareTheirScanAndPayForItTogether() {
        Dataflow transition = dataflow(FACTS, SUMS, byGroup(4, FACTS));
        load(100);
        rig.epoch(transition, List.of(), 198);
        rig.finishComputing();
        assertThat(rig.status().computed()).as("a row counts for each input").isEmpty();
        rig.epoch(transition, List.of(), 3);
        rig.finishComputing();
        assertThat(rig.status().computed()).as("and is read for both at once").hasSize(2);
        assertThat(rig.fill(transition, 1).rowsWrittenByStore()).isEqualTo(Map.of(3, 3L, 4, 100L));
    }

    @Test
    void aBackfillStartsInTheEpochThatAttachesItsSourceAndNoEpochTakesInARow() {
        Store total = sums(4, stored(SUMS), constant(0), column(2));
        load(95);
        for (int epoch = 0; epoch < 3; epoch++) {
            EpochOutcome outcome = start(dataflow(FACTS, SUMS, total), List.of());
            assertThat(outcome.filled()).isEqualTo(epoch == 2);
            assertThat(outcome.rowsChanged()).isZero();
        }

        assertMatchesOracle(rig, dataflow(FACTS, SUMS, total));
    }

    @Test
    void aBufferEmptiesThoughChangesArriveFasterThanItsBudget() {
        load(3000);
        start(TRANSITION, List.of());
        boolean filled = false;
        for (long epoch = 1; epoch < 100 && !filled; epoch++) {
            long shift = epoch;
            filled = rig.epoch(
                            TRANSITION, each(0, 1000, id -> row(FACTS, id, id + 1000 * shift, id)), epoch < 5 ? 0 : 100)
                    .filled();
        }
        assertThat(filled).isTrue();
        assertMatchesOracle(rig, TRANSITION);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void aPatchIsAttachedOnceThoughEpochsAreRunTwice(long seed) {
        Store.Index origin = (Store.Index) byGroup(4, FACTS);
        Flow all = origin.inputs().getFirst().flow();
        Flow some =
                new Flow(all.source(), Calls.of(Function.LESS, column(0), constant(300)), all.columns(), constant(-1));
        var inputs = List.of(
                new StoreInput(all, List.of(), OptionalInt.empty()),
                new StoreInput(some, List.of(), OptionalInt.of(10)));
        Store fork = new Store.Index(new StoreId(5), 1, 1, inputs, Optional.of(origin.id()));
        Dataflow transition = dataflow(FACTS, origin, fork, sums(6, stored(fork), column(0), column(1)));
        load(600);
        rig.fill(dataflow(FACTS, origin), 1000);
        start(transition, List.of());

        var random = new Random(seed);
        while (!rig.status().done().contains(new BackfillId(6, 1006))) {
            List<MemoryState> checkpoint = rig.checkpoint();
            List<RowChange> writes =
                    each(0, 5, _ -> row(FACTS, random.nextLong(600), random.nextLong(3), random.nextLong(9)));
            start(transition, writes);
            if (random.nextBoolean()) {
                rig.restart(checkpoint);
                start(transition, writes);
            }
        }
        finishAndCompare(transition);
    }

    @ParameterizedTest(name = "after {0} epochs")
    @ValueSource(ints = {1, 2, 3})
    void aCancelFreesAllThatTheMigrationMade(int epochs) {
        load(100);
        MemoryState state = (MemoryState) rig.states().getFirst();
        Set<Space> spaces = Set.copyOf(state.heldSpaces());
        Store least = groups(4, stored(FACTS), column(1), Accumulator.Kind.MINIMUM, column(2));
        for (int epoch = 0; epoch < epochs; epoch++) {
            start(dataflow(FACTS, least), epoch == 0 ? each(0, 100, id -> row(FACTS, id, 1, -id)) : List.of());
        }

        rig.write(LIVE, List.of());

        assertThat(state.heldSpaces()).isEqualTo(spaces);
        assertThat(rig.bytesHeld()).isZero();
    }

    @Test
    void aForkMayReplaceItsOriginInOneStepAndKeepsItsOverflow() {
        Store.Groups least = groups(4, stored(FACTS), constant(0), Accumulator.Kind.MINIMUM, column(2));
        Store fork = new Store.Groups(
                new StoreId(5),
                1,
                1,
                least.accumulators(),
                List.of(new StoreInput(
                        least.inputs().getFirst().flow(),
                        least.inputs().getFirst().accumulators(),
                        OptionalInt.empty())),
                Optional.of(least.id()));
        load(100);
        rig.fill(dataflow(FACTS, least), 100);

        rig.write(dataflow(FACTS, fork), each(0, 60, id -> EngineRig.delete(FACTS, id)));

        assertThat(rows(rig, fork)).containsExactly(List.of(0L, 40L, 60L));
    }

    @Test
    void aForkWhoseOriginIsGoneFailsRatherThanStartEmpty() {
        Store fork = new Store.Groups(new StoreId(5), 1, 1, SUMS.accumulators(), List.of(), Optional.of(SUMS.id()));

        assertThatThrownBy(() -> rig.write(dataflow(FACTS, fork), List.of())).hasMessageContaining("is a fork of");
    }

    @Test
    void aGroupKeepsWhatOneFillGaveBeforeAnotherGivesItARow() {
        Flow counted = flow(stored(FACTS), List.of(column(1), Expression.ONE));
        StoreInput values = new StoreInput(flow(stored(FACTS), columns(1, 2)), List.of(3003), OptionalInt.of(10));
        StoreInput counts = new StoreInput(counted, List.of(2003), OptionalInt.of(11));
        Store valuesOnly = new Store.Groups(SUMS.id(), 1, 1, SUMS.accumulators(), List.of(values), Optional.empty());
        var filled = new StoreInput(values.flow(), values.accumulators(), OptionalInt.empty());
        Store both = new Store.Groups(SUMS.id(), 1, 1, SUMS.accumulators(), List.of(filled, counts), Optional.empty());
        load(20);
        rig.fill(dataflow(FACTS, valuesOnly), 100);
        assertThat(rows(rig, SUMS)).isEmpty();
        finishAndCompare(dataflow(FACTS, both));
    }

    @Test
    void aLiveReaderOfAJoinStaysFreshThoughThatListsANewAccumulator() {
        var counts = new StoreInput(
                flow(stored(FACTS), List.of(column(1), Expression.ONE)), List.of(2003), OptionalInt.empty());
        var values = new StoreInput(flow(stored(FACTS), columns(1, 2)), List.of(3003), OptionalInt.of(10));
        var join = new Source.Joined(
                JoinKind.LEFT,
                1,
                new Source.Side(SUMS.id(), Expression.TRUE, columns(0, 1, 2)),
                new Source.Side(OTHERS.id(), Expression.TRUE, columns(0)),
                Expression.TRUE);
        Store reader = new Store.Index(
                new StoreId(4),
                1,
                1,
                List.of(new StoreInput(flow(join, columns(0, 1, 1)), List.of(), OptionalInt.empty())),
                Optional.empty());
        Store extended =
                new Store.Groups(SUMS.id(), 1, 1, SUMS.accumulators(), List.of(counts, values), Optional.empty());

        rig.write(dataflow(FACTS, OTHERS, extended, reader), List.of(row(FACTS, 1, 7, 5)));

        assertThat(rows(rig, reader)).containsExactly(List.of(7L, 1L, 1L));
    }

    @Test
    void aRowTakenBackBeforeItIsGivenNeverReachesAReader() {
        Flow all = flow(stored(FACTS), columns(1, 0, 2));
        Flow some =
                new Flow(all.source(), Calls.of(Function.LESS, column(0), constant(5)), all.columns(), constant(-1));
        StoreInput takes = new StoreInput(some, List.of(), OptionalInt.of(10));
        StoreInput gives = new StoreInput(all, List.of(), OptionalInt.of(11));
        Store empty = new Store.Index(new StoreId(6), 1, 1, List.of(), Optional.empty());
        var taken = new StoreInput(some, List.of(), OptionalInt.empty());
        Store owing = new Store.Index(new StoreId(4), 1, 1, List.of(takes), Optional.of(empty.id()));
        Store both = new Store.Index(new StoreId(4), 1, 1, List.of(taken, gives), Optional.of(empty.id()));
        var reader = (Store.Groups) sums(5, stored(owing), column(0), column(2));
        StoreInput reading = reader.inputs().getFirst();
        reader = new Store.Groups(
                reader.id(),
                1,
                1,
                reader.accumulators(),
                List.of(new StoreInput(reading.flow(), reading.accumulators(), OptionalInt.empty())),
                Optional.empty());
        load(20);
        rig.fill(dataflow(FACTS, empty, owing, reader), 100);
        assertThat(rows(rig, reader)).isEmpty();
        finishAndCompare(dataflow(FACTS, empty, both, reader));
    }

    /** The join reads the group and the id. The index orders a group's rows by value, so they move when that changes. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void bothSidesOfAHotJoinKeyMayChangeWhileItIsScanned(boolean hotOnTheLeft) {
        Store hot = index(4, flow(stored(FACTS), columns(1, 2, 0)));
        Source.Side many = new Source.Side(hot.id(), Expression.TRUE, columns(0, 2));
        Source.Side one = new Source.Side(OTHERS.id(), Expression.TRUE, columns(0, 1));
        Source join = new Source.Joined(
                JoinKind.INNER, 1, hotOnTheLeft ? many : one, hotOnTheLeft ? one : many, Expression.TRUE);
        Store joined = index(5, flow(join, columns(0, 1, 3)));
        Dataflow transition = dataflow(FACTS, OTHERS, hot, joined);
        rig.write(dataflow(FACTS, OTHERS), List.of(row(OTHERS, 7, 1, 1)));
        rig.write(dataflow(FACTS, OTHERS), each(0, 100, id -> row(FACTS, id, 7, id)));
        rig.fill(dataflow(FACTS, OTHERS, hot), 1000);

        rig.epoch(transition, List.of(), 10);

        rig.write(transition, List.of(row(FACTS, 3, 7, 120)));
        rig.write(transition, List.of(row(FACTS, 90, 7, 2), row(OTHERS, 7, 2, 2)));
        finishAndCompare(transition);
    }
}
