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
import static dev.shunt.engine.Flows.rows;
import static dev.shunt.engine.Flows.stored;
import static dev.shunt.engine.Flows.sums;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.algebra.JoinKind;
import dev.shunt.algebra.RankKind;
import dev.shunt.algebra.SortKey;
import dev.shunt.dataflow.Accumulator;
import dev.shunt.dataflow.Dataflow;
import dev.shunt.dataflow.RowChange;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.dataflow.StoreInput;
import dev.shunt.testing.EngineRig;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Counts the rows that an epoch reads and writes, over stores that are far larger than its changes. */
class WorkFollowsChangesTest {
    private static final int ROWS = 3000;

    private final EngineRig rig = EngineRig.inMemory(2, 4, 1);
    private Dataflow dataflow;

    /** All the facts are in group 7, and their value is their id. */
    private void load(Store... stores) {
        dataflow = dataflow(stores);
        rig.fill(dataflow, 1);
        rig.write(dataflow, each(0, ROWS, id -> row(FACTS, id, 7, id)));
    }

    private long rowsTouchedBy(RowChange... changes) {
        long before = rig.rowsTouched();
        assertThat(rig.write(dataflow, List.of(changes)).rowsChanged())
                .as("the rows that stores take in and joins give")
                .isLessThanOrEqualTo(4L * changes.length);
        return rig.rowsTouched() - before;
    }

    @Test
    void anIdleEpochTouchesNothing() {
        load(FACTS, byGroup(3, FACTS));

        assertThat(rowsTouchedBy()).isZero();
    }

    @Test
    void anUpdateStopsAtAInputThatDoesNotReadItsColumn() {
        load(FACTS, sums(3, stored(FACTS), column(1), column(0)));

        assertThat(rowsTouchedBy(row(FACTS, 5, 7, -1)))
                .as("the write, which is read once, and the table's old row")
                .isEqualTo(3);
    }

    @Test
    void anUpdateStopsAtAJoinSideThatDoesNotReadItsColumn() {
        Store facts = byGroup(3, FACTS);
        load(FACTS, OTHERS, facts, index(4, flow(joined(JoinKind.INNER, facts, OTHERS), columns(1, 2, 3))));
        rig.write(dataflow, List.of(row(OTHERS, 7, 1, 1)));

        assertThat(rowsTouchedBy(row(OTHERS, 7, 1, 2)))
                .as("only what the table takes")
                .isEqualTo(3);
    }

    @Test
    void aHotGroupIsWrittenOnceAnEpoch() {
        Store sums = sums(3, stored(FACTS), column(1), column(2));
        load(FACTS, sums);

        assertThat(rig.written(sums.id())).isEqualTo(1);
    }

    @Test
    void deletingTheGreatestValuesOneByOneReadsOnlyTheNextFew() {
        Store greatest = groups(3, stored(FACTS), column(1), Accumulator.Kind.MAXIMUM, column(2));
        load(FACTS, greatest);

        for (long id = ROWS - 1; id > ROWS - 100; id--) {
            assertThat(rowsTouchedBy(EngineRig.delete(FACTS, id))).isLessThan(40);
            assertThat(rows(rig, greatest)).containsExactly(List.of(7L, id, id - 1));
        }
    }

    @ParameterizedTest
    @EnumSource(JoinKind.class)
    void aHotKeyIsNotLoadedWhenItsOwnSideChanges(JoinKind kind) {
        Store facts = byGroup(3, FACTS);
        Store others = byGroup(4, OTHERS);
        load(FACTS, OTHERS, facts, others, sums(5, joined(kind, facts, others), column(0), column(1)));
        rig.write(dataflow, List.of(row(OTHERS, 1, 7, 1)));

        assertThat(rowsTouchedBy(row(FACTS, ROWS, 7, 0))).isLessThan(18);
        assertThat(rowsTouchedBy(EngineRig.delete(FACTS, 9L))).isLessThan(18);
        assertMatchesOracle(rig, dataflow);
    }

    @ParameterizedTest
    @EnumSource(names = {"SEMI", "ANTI"})
    void existenceIsDecidedByTheFirstPartner(JoinKind kind) {
        Store facts = byGroup(3, FACTS);
        Store others = byGroup(4, OTHERS);
        load(FACTS, OTHERS, facts, others, sums(5, joined(kind, facts, others), column(0), column(1)));
        rig.write(dataflow, each(0, 200, id -> row(OTHERS, id, 7, 1)));

        assertThat(rowsTouchedBy(row(FACTS, ROWS, 7, 0))).isLessThan(18);
        assertThat(rowsTouchedBy(EngineRig.delete(OTHERS, 9L))).isLessThan(18);
        assertMatchesOracle(rig, dataflow);
    }

    @ParameterizedTest
    @EnumSource(RankKind.class)
    void aTopThreeReadsNoFurtherThanItsRows(RankKind kind) {
        Store top = new Store.Ranking(
                new StoreId(3),
                1,
                kind,
                List.of(new SortKey(column(1), true, false)),
                OptionalLong.of(3),
                List.of(new StoreInput(flow(stored(FACTS), columns(1, 2)), List.of(), OptionalInt.empty())),
                Optional.empty());
        load(FACTS, top);

        assertThat(rowsTouchedBy(row(FACTS, 0, 7, 5000))).isLessThan(20);
        assertThat(rows(rig, top))
                .containsExactly(List.of(7L, 5000L, 1L), List.of(7L, ROWS - 1L, 2L), List.of(7L, ROWS - 2L, 3L));
    }

    /** The hot key has more rows than a join keeps in memory, so they are read again for each partner. */
    @ParameterizedTest
    @EnumSource(JoinKind.class)
    void aKeyTooHotToKeepIsStillJoinedWhole(JoinKind kind) {
        Store facts = byGroup(3, FACTS);
        Store others = byGroup(4, OTHERS);
        Store hotOnTheLeft = sums(5, joined(kind, facts, others), column(0), column(1));
        Store hotOnTheRight = sums(6, joined(kind, others, facts), column(1), column(0));
        dataflow = dataflow(FACTS, OTHERS, facts, others, hotOnTheLeft, hotOnTheRight);
        rig.write(dataflow, each(0, 5000, id -> row(FACTS, id, id < 4990 ? 7 : id, id)));
        rig.write(dataflow, each(0, 2, id -> row(OTHERS, id, 7, id)));
        rig.fill(dataflow, 100_000);
        assertMatchesOracle(rig, dataflow);

        rig.write(dataflow, List.of(row(OTHERS, 2, 7, 0), row(OTHERS, 3, 7, 0), row(FACTS, 6000, 7, 0)));
        assertMatchesOracle(rig, dataflow);
        rig.write(dataflow, each(0, 4, id -> EngineRig.delete(OTHERS, id)));
        assertMatchesOracle(rig, dataflow);
    }
}
