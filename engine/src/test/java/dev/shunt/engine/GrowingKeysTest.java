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
import static dev.shunt.engine.Flows.index;
import static dev.shunt.engine.Flows.joined;
import static dev.shunt.engine.Flows.row;
import static dev.shunt.engine.Flows.stored;
import static dev.shunt.engine.Flows.sums;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.algebra.JoinKind;
import dev.shunt.dataflow.Dataflow;
import dev.shunt.dataflow.RowChange;
import dev.shunt.dataflow.Store;
import dev.shunt.storage.memory.MemoryState;
import dev.shunt.testing.EngineRig;
import dev.shunt.trace.Space;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Keys of an index that gain many rows, and lose them again. */
class GrowingKeysTest {
    private static final Store.Index BY_GROUP = byGroup(3, FACTS);

    private final EngineRig rig = EngineRig.inMemory(1, 1, 1);
    private final Random random = new Random(1);

    @Test
    void theRowsOfALargeKeyLeaveNothingBehind() {
        Dataflow dataflow = dataflow(FACTS, BY_GROUP);
        var state = (MemoryState) rig.states().getFirst();
        rig.fill(dataflow, 1);
        rig.write(dataflow, each(0, 10, id -> row(FACTS, id, 7, id)));
        rig.write(dataflow, each(10, 4000, id -> row(FACTS, id, 7, id)));
        state.checkpoint();

        rig.write(dataflow, each(1, 4000, id -> EngineRig.delete(FACTS, id)));
        assertMatchesOracle(rig, dataflow);
        rig.write(dataflow, List.of(EngineRig.delete(FACTS, 0L)));
        for (int round = 0; round < 3; round++) {
            state.checkpoint();
            state.seal().close();
        }

        assertThat(state.traces(Space.of(BY_GROUP.id())).values())
                .isNotEmpty()
                .allMatch(trace -> trace.storedRows() == 0);
    }

    @ParameterizedTest
    @EnumSource(JoinKind.class)
    void fillsStopWithinKeysWhileThoseGrowAndShrink(JoinKind kind) {
        Store others = byGroup(4, OTHERS);
        Dataflow indexed = dataflow(FACTS, OTHERS, BY_GROUP, others);
        rig.fill(indexed, 1);
        rig.write(indexed, each(0, 150, _ -> draw(FACTS, 400, 0)));
        Dataflow next = dataflow(
                FACTS,
                OTHERS,
                BY_GROUP,
                others,
                index(5, flow(stored(BY_GROUP), columns(2, 0, 1))),
                sums(6, joined(kind, BY_GROUP, others), column(0), column(1)));

        for (int epoch = 0; epoch < 240; epoch++) {
            int deletesInTen = epoch / 60 % 2 == 0 ? 0 : 10;
            rig.epoch(next, each(0, 25, _ -> draw(FACTS, 400, deletesInTen)), 5);
            boolean filled = rig.epoch(next, List.of(draw(OTHERS, 8, 4)), 5).filled();
            if (filled && epoch % 10 == 9) {
                assertMatchesOracle(rig, next);
            }
        }
        rig.fill(next, 5);
        assertMatchesOracle(rig, next);
    }

    /** Group 0 has half of the rows, group 1 a quarter, and so on. */
    private RowChange draw(Store.Table table, long ids, int deletesInTen) {
        long id = random.nextLong(ids);
        return random.nextInt(10) < deletesInTen
                ? EngineRig.delete(table, id)
                : row(table, id, Integer.numberOfTrailingZeros(random.nextInt() | 32), random.nextLong(1000));
    }
}
