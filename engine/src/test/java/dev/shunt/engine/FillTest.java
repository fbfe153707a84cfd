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
import dev.shunt.dataflow.Source;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.dataflow.StoreInput;
import dev.shunt.engine.table.TableSpaces;
import dev.shunt.expression.Calls;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Function;
import dev.shunt.storage.memory.MemoryState;
import dev.shunt.testing.EngineRig;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The boundary between a scan and live changes, with the mistakes that other systems have made there. */
class FillTest {
    private static final Store.Groups SUMS = sums(3, stored(FACTS), column(1), column(2));
    private static final Dataflow LIVE = dataflow(FACTS);
    private static final Dataflow TRANSITION = dataflow(FACTS, SUMS);
    private static final int FILL = 1003;

    /** With one shard, the cursor stands at the id that equals the number of rows scanned. */
    private final EngineRig rig = EngineRig.inMemory(1, 1, 1);

    private void load(int rows) {
        rig.write(LIVE, each(0, rows, id -> row(FACTS, id, id % 3, id)));
    }

    private void finishAndCompare(Dataflow dataflow) {
        rig.fill(dataflow, 7);
        assertMatchesOracle(rig, dataflow);
    }

    @ParameterizedTest
    @ValueSource(longs = {-1, 8, 9, 10, 11, 14, 15, 16, 99})
    void aRowAtTheCursorIsCountedOnce(long id) {
        load(20);
        rig.epoch(TRANSITION, List.of(), 10);
        rig.epoch(TRANSITION, List.of(row(FACTS, id, 1, 1000)), 5);
        rig.epoch(TRANSITION, List.of(EngineRig.delete(FACTS, id + 1)), 0);

        finishAndCompare(TRANSITION);
    }

    @Test
    void changesInTheFirstEpochAreNeitherLostNorDoubled() {
        load(20);
        rig.epoch(TRANSITION, List.of(row(FACTS, 15, 0, -5), row(FACTS, 2, 0, -7), EngineRig.delete(FACTS, 3L)), 10);

        finishAndCompare(TRANSITION);
    }

    @Test
    void anIndexRowMayMoveAcrossTheCursorInEitherDirection() {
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
    void aRestartGoesOnFromTheCursorAndAppliesTheChangesBehindIt() {
        load(100);
        rig.epoch(TRANSITION, List.of(), 60);
        List<MemoryState> checkpoint = rig.checkpoint();
        rig.epoch(TRANSITION, List.of(), 30);

        rig.restart(checkpoint);
        rig.write(TRANSITION, List.of(EngineRig.delete(FACTS, 5L), row(FACTS, 6, 2, -1), row(FACTS, 70, 0, -1)));

        assertThat(rig.fill(TRANSITION, 7).rowsScannedByFill()).containsEntry(FILL, 40L);
        assertMatchesOracle(rig, TRANSITION);
    }

    @Test
    void theEndOfAnEmptyScanSurvivesARestart() {
        rig.fill(TRANSITION, 1);
        rig.restart(rig.checkpoint());

        assertThat(rig.write(TRANSITION, List.of(row(FACTS, 1, 1, 1))).filled()).isTrue();
        assertThat(rows(rig, SUMS)).containsExactly(List.of(1L, 1L, 1L));
    }

    @Test
    void aScanEndsThoughKeysAreAppendedFasterThanItsBudget() {
        load(100);
        int epochs = 0;
        boolean filled = false;
        for (long next = 100; !filled && epochs < 100; next += 50, epochs++) {
            filled = rig.epoch(TRANSITION, each(next, next + 50, id -> row(FACTS, id, 0, 1)), 10)
                    .filled();
        }

        assertThat(epochs).isEqualTo(15);
        assertMatchesOracle(rig, TRANSITION);
    }

    @Test
    void nothingIsScannedWithoutABudget() {
        load(100);
        rig.epoch(TRANSITION, List.of(), 10);

        EpochOutcome outcome = rig.write(TRANSITION, List.of(row(FACTS, 500, 0, 0)));

        assertThat(outcome.rowsScannedByFill()).isEmpty();
        assertThat(outcome.filled()).isFalse();
    }

    @Test
    void fillsOnOneSourceShareTheirScanAndItsBudget() {
        load(100);

        long before = blocksRead();

        EpochOutcome outcome = rig.epoch(dataflow(FACTS, SUMS, byGroup(4, FACTS)), List.of(), 100);

        assertThat(outcome.rowsScannedByFill()).isEqualTo(Map.of(FILL, 50L, 1004, 50L));
        assertThat(outcome.rowsWrittenByStore()).isEqualTo(Map.of(3, 3L, 4, 50L));
        assertThat(blocksRead() - before).as("the one block, once").isEqualTo(1);
    }

    private long blocksRead() {
        return rig.states()
                .getFirst()
                .usage(TableSpaces.of(FACTS.id()).blocks())
                .read();
    }

    @Test
    void aDownstreamFillWaitsForItsSourceAndThenFinishesInTheSameEpoch() {
        Store total = sums(4, stored(SUMS), constant(0), column(2));
        load(95);

        for (int epoch = 0; epoch < 10; epoch++) {
            assertThat(rig.epoch(dataflow(FACTS, SUMS, total), List.of(), 10).filled())
                    .isEqualTo(epoch == 9);
        }
        assertThat(rig.usage(total.id()).written()).isEqualTo(1);
    }

    @Test
    void aCancelFreesAllThatTheMigrationMade() {
        load(100);
        MemoryState state = (MemoryState) rig.states().getFirst();
        Set<Integer> spaces = state.spaces();
        int entries = spaces.stream().mapToInt(state::size).sum();
        Store least = groups(4, stored(FACTS), column(1), Accumulator.Kind.MINIMUM, column(2));
        rig.epoch(dataflow(FACTS, least), List.of(), 90);

        rig.write(LIVE, List.of());

        assertThat(state.spaces()).isEqualTo(spaces);
        assertThat(spaces.stream().mapToInt(state::size).sum())
                .as("the table, and the last space number given out")
                .isEqualTo(entries + 1);
    }

    @Test
    void aForkMayReplaceItsOriginInOneStepAndKeepsItsOverflow() {
        Store.Groups least = groups(4, stored(FACTS), constant(0), Accumulator.Kind.MINIMUM, column(2));
        Store fork =
                new Store.Groups(new StoreId(5), 1, 1, least.accumulators(), least.inputs(), Optional.of(least.id()));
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
        Store both = new Store.Groups(SUMS.id(), 1, 1, SUMS.accumulators(), List.of(values, counts), Optional.empty());
        load(20);

        rig.fill(dataflow(FACTS, valuesOnly), 100);
        assertThat(rows(rig, SUMS)).isEmpty();

        finishAndCompare(dataflow(FACTS, both));
    }

    @Test
    void aRowTakenBackBeforeItIsGivenNeverReachesAReader() {
        Flow all = flow(stored(FACTS), columns(1, 0, 2));
        Flow some =
                new Flow(all.source(), Calls.of(Function.LESS, column(0), constant(5)), all.columns(), constant(-1));
        StoreInput takes = new StoreInput(some, List.of(), OptionalInt.of(10));
        StoreInput gives = new StoreInput(all, List.of(), OptionalInt.of(11));
        Store owing = new Store.Index(new StoreId(4), 1, 1, List.of(takes), Optional.empty());
        Store both = new Store.Index(new StoreId(4), 1, 1, List.of(takes, gives), Optional.empty());
        Store reader = sums(5, stored(owing), column(0), column(2));
        load(20);

        rig.fill(dataflow(FACTS, owing, reader), 100);
        assertThat(rows(rig, reader)).isEmpty();

        finishAndCompare(dataflow(FACTS, both, reader));
    }

    /** The join reads the group and the id. The index orders a group's rows by value, so they move when that changes. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aScanStopsWithinAHotJoinKeyAndRowsMayMoveAcrossIt(boolean hotOnTheLeft) {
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
        assertThat(rows(rig, joined)).hasSize(10);

        rig.write(transition, List.of(row(FACTS, 3, 7, 120)));
        rig.write(transition, List.of(row(FACTS, 90, 7, 2), row(OTHERS, 7, 2, 2)));
        finishAndCompare(transition);
    }
}
