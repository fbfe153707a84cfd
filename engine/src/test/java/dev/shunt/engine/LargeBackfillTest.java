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
import dev.shunt.dataflow.RowChange;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.storage.memory.MemoryState;
import dev.shunt.testing.EngineRig;
import dev.shunt.trace.Run;
import dev.shunt.trace.Space;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Backfills from stores of many blocks, in so little memory that they spill and sort in runs. */
class LargeBackfillTest {
    private static final int ROWS = 30_000;

    private final EngineRig rig = EngineRig.seeded(2, List.of(new MemoryState(), new MemoryState()), 1, 400_000);
    private final Random random = new Random(1);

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

        while (!rig.epoch(transition, writes(groups), 5_000).filled()) {
            epochs++;
        }

        assertThat(epochs).isGreaterThan(2);
        assertMatchesOracle(rig, transition);
    }

    @Test
    void smallRunsDoNotPileUpOnTheHeap() {
        var state = new MemoryState();
        EngineRig alone = EngineRig.seeded(1, List.of(state), 1, 2_000_000);
        alone.write(dataflow(FACTS), each(0, 2 * ROWS, id -> row(FACTS, id, random.nextInt(ROWS), id)));
        Dataflow transition = dataflow(FACTS, byGroup(3, FACTS), byGroup(4, FACTS));

        alone.fill(transition, Long.MAX_VALUE);

        long onHeap = Stream.of(3, 4)
                .flatMap(store -> state.traces(Space.of(new StoreId(store))).values().stream())
                .flatMap(trace -> trace.runs().stream())
                .mapToLong(Run::heapBytes)
                .sum();
        assertThat(onHeap).isLessThan(1_500_000);
        assertMatchesOracle(alone, transition);
    }

    private List<RowChange> writes(int groups) {
        return each(0, 1500, _ -> {
            long id = random.nextInt(2 * ROWS);
            return random.nextInt(4) == 0
                    ? EngineRig.delete(FACTS, id)
                    : row(FACTS, id, random.nextInt(groups), random.nextInt(1000));
        });
    }

    /** More inner batches have the hot key than a join keeps, and some of their rows have been retracted since. */
    @ParameterizedTest
    @EnumSource(JoinKind.class)
    void aHotKeyOnTheInnerSideIsReadAgain(JoinKind kind) {
        Store hot = byGroup(3, FACTS);
        Store few = byGroup(4, OTHERS);
        Dataflow live = dataflow(FACTS, OTHERS, hot, few);
        rig.write(dataflow(FACTS, OTHERS), each(0, ROWS, id -> row(FACTS, id, id < 100 ? id % 10 : 5, id)));
        rig.write(dataflow(FACTS, OTHERS), each(0, 4, id -> row(OTHERS, id, 3 + id, id)));
        rig.fill(live, ROWS);
        rig.write(live, each(0, 3000, id -> EngineRig.delete(FACTS, id < 10 ? 10 * id + 4 : 7 * id)));
        rig.write(live, List.of(row(OTHERS, 2, 5, -1), row(OTHERS, 9, 77, 9)));
        Dataflow transition =
                dataflow(FACTS, OTHERS, hot, few, Flows.sums(5, joined(kind, few, hot), column(0), column(1)));
        rig.fill(transition, ROWS);
        assertMatchesOracle(rig, transition);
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
}
