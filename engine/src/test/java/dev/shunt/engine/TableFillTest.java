package dev.shunt.engine;

import static dev.shunt.engine.Flows.FACTS;
import static dev.shunt.engine.Flows.OTHERS;
import static dev.shunt.engine.Flows.assertMatchesOracle;
import static dev.shunt.engine.Flows.byGroup;
import static dev.shunt.engine.Flows.column;
import static dev.shunt.engine.Flows.columns;
import static dev.shunt.engine.Flows.dataflow;
import static dev.shunt.engine.Flows.each;
import static dev.shunt.engine.Flows.flow;
import static dev.shunt.engine.Flows.groups;
import static dev.shunt.engine.Flows.index;
import static dev.shunt.engine.Flows.joined;
import static dev.shunt.engine.Flows.row;
import static dev.shunt.engine.Flows.stored;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.algebra.JoinKind;
import dev.shunt.dataflow.Accumulator;
import dev.shunt.dataflow.Dataflow;
import dev.shunt.dataflow.FillBudget;
import dev.shunt.dataflow.RowChange;
import dev.shunt.dataflow.Store;
import dev.shunt.testing.EngineRig;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Fills from tables of many blocks, with the budgets that a cluster gives. */
class TableFillTest {
    private static final int ROWS = 30_000;

    private final EngineRig rig = EngineRig.inMemory(2, 2, 1);
    private final Random random = new Random(1);

    private static FillBudget piece(long rows) {
        return new FillBudget(rows, Map.of(), FillBudget.BULK_BY_COST);
    }

    /** Few groups are added up before they are sent, and many are not. */
    @ParameterizedTest(name = "{0} groups")
    @ValueSource(ints = {5, 3_000, 1_000_000})
    void storesAreRightThoughBlocksAreReplacedUnderTheScan(int groups) {
        rig.write(dataflow(FACTS), each(0, ROWS, id -> row(FACTS, 2 * id, random.nextInt(groups), id % 1000)));
        Dataflow transition = dataflow(
                FACTS,
                groups(3, stored(FACTS), column(1), Accumulator.Kind.MAXIMUM, column(2)),
                groups(4, stored(FACTS), column(1), Accumulator.Kind.NUMERIC_TOTAL, column(2)),
                byGroup(5, FACTS));
        int epochs = 0;

        while (!rig.epoch(transition, writes(groups), piece(5_000)).filled()) {
            epochs++;
        }

        assertThat(epochs).isGreaterThan(2);
        assertMatchesOracle(rig, transition);
    }

    private List<RowChange> writes(int groups) {
        return each(0, 1500, _ -> {
            long id = random.nextInt(2 * ROWS);
            return random.nextInt(4) == 0
                    ? EngineRig.delete(FACTS, id)
                    : row(FACTS, id, random.nextInt(groups), random.nextInt(1000));
        });
    }

    @Test
    void aPieceReadsManyRowsButWritesNoMoreThanItsBudget() {
        rig.write(dataflow(FACTS), each(0, ROWS, id -> row(FACTS, id, id, 1)));
        Store sums = Flows.sums(3, stored(FACTS), column(1), column(2));

        EpochOutcome outcome = rig.epoch(dataflow(FACTS, sums), List.of(), piece(6_000));

        assertThat(outcome.rowsScannedByFill().values()).containsExactly((long) ROWS);
        assertThat(outcome.rowsWrittenByStore().get(3)).isLessThan(2 * 6_000 / 3);
        assertThat(outcome.filled()).isFalse();
    }

    @ParameterizedTest(name = "one key in {0}")
    @ValueSource(ints = {301, 5_000})
    void aJoinSkipsThroughATableWithinItsBlocksAndAcrossThem(int stride) {
        Dataflow tables = dataflow(FACTS, OTHERS);
        int rows = ROWS / 4;
        rig.write(tables, each(0, rows, id -> row(FACTS, 2 * id, 1, id)));
        rig.write(tables, each(0, rows / 20, id -> row(FACTS, 40 * id + 1, 2, id)));
        rig.write(tables, each(0, 2 * rows / stride, id -> row(OTHERS, id * stride, 3, id)));
        Dataflow transition = dataflow(
                FACTS,
                OTHERS,
                index(3, flow(joined(JoinKind.INNER, OTHERS, FACTS), columns(0, 1, 3))),
                index(4, flow(joined(JoinKind.SEMI, FACTS, OTHERS), columns(0, 1, 1))));

        rig.fill(transition, 100);

        assertMatchesOracle(rig, transition);
    }

    @Test
    void aRowThatGoesToAnIndexCountsInFull() {
        rig.write(dataflow(FACTS), each(0, ROWS, id -> row(FACTS, id, id, 1)));

        EpochOutcome outcome = rig.epoch(dataflow(FACTS, byGroup(3, FACTS)), List.of(), piece(3_000));

        assertThat(outcome.rowsWrittenByStore().get(3)).isEqualTo(2 * 3_000);
    }
}
