package dev.shunt.engine;

import static dev.shunt.engine.Flows.FACTS;
import static dev.shunt.engine.Flows.assertMatchesOracle;
import static dev.shunt.engine.Flows.column;
import static dev.shunt.engine.Flows.dataflow;
import static dev.shunt.engine.Flows.each;
import static dev.shunt.engine.Flows.groups;
import static dev.shunt.engine.Flows.row;
import static dev.shunt.engine.Flows.stored;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.dataflow.Accumulator;
import dev.shunt.dataflow.Dataflow;
import dev.shunt.dataflow.RowChange;
import dev.shunt.dataflow.Store;
import dev.shunt.storage.memory.MemoryState;
import dev.shunt.testing.EngineRig;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Fills whose every piece meets the same groups again. */
class SpoolTest {
    private static final int ROWS = 6000;
    private static final int GROUPS = 200;
    private static final Store.Groups GREATEST =
            groups(3, stored(FACTS), column(1), Accumulator.Kind.MAXIMUM, column(2));
    private static final Dataflow LIVE = dataflow(FACTS);
    private static final Dataflow TRANSITION = dataflow(FACTS, GREATEST);

    private static EngineRig loaded(int nodes, int shards) {
        EngineRig rig = EngineRig.inMemory(nodes, shards, 1);
        rig.write(LIVE, each(0, ROWS, id -> row(FACTS, id, id % GROUPS, id)));
        return rig;
    }

    @Test
    void eachGroupIsWrittenOnceAndItsOverflowToo() {
        EngineRig rig = loaded(1, 1);
        rig.epoch(TRANSITION, List.of(), ROWS / 3);
        rig.epoch(TRANSITION, List.of(), ROWS / 3);

        EpochOutcome outcome = rig.fill(TRANSITION, 10 * ROWS);

        assertThat(rig.usage(GREATEST.id()).written()).isEqualTo(GROUPS);
        assertThat(outcome.rowsWrittenByStore()).containsEntry(3, 2L * GROUPS);
        assertMatchesOracle(rig, TRANSITION);
    }

    @Test
    void drainingKeepsToTheBudgetAndHoldsBackTheEndOfTheFill() {
        EngineRig rig = loaded(1, 1);
        rig.epoch(TRANSITION, List.of(), ROWS - 1);

        assertThat(rig.epoch(TRANSITION, List.of(), 300).filled()).isFalse();
        assertThat(rig.usage(GREATEST.id()).written()).isBetween(1L, GROUPS / 10L);
    }

    @Test
    void aSpoolEmptiesThoughChangesArriveFasterThanItsBudget() {
        EngineRig rig = loaded(1, 1);
        rig.epoch(TRANSITION, List.of(), ROWS - 1);
        boolean filled = false;
        for (int epoch = 1; epoch < 100 && !filled; epoch++) {
            long shift = epoch;
            filled = rig.epoch(TRANSITION, each(0, 1000, id -> row(FACTS, id, id % GROUPS, id + shift)), 100)
                    .filled();
        }

        assertThat(filled).isTrue();
        assertMatchesOracle(rig, TRANSITION);
    }

    @Test
    void aCancelFreesTheSpool() {
        EngineRig rig = loaded(1, 1);
        MemoryState state = (MemoryState) rig.states().getFirst();
        Set<Integer> spaces = state.spaces();
        rig.epoch(TRANSITION, List.of(), ROWS / 2);

        rig.write(LIVE, List.of());

        assertThat(state.spaces()).isEqualTo(spaces);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void aFillSurvivesWritesAndARestartAfterEveryEpoch(long seed) {
        EngineRig rig = loaded(2, 3);
        Random random = new Random(seed);
        boolean filled = false;
        while (!filled) {
            List<MemoryState> checkpoint = rig.checkpoint();
            List<RowChange> writes = each(
                    0,
                    50,
                    _ -> random.nextBoolean()
                            ? EngineRig.delete(FACTS, random.nextLong(ROWS))
                            : row(FACTS, random.nextLong(ROWS), random.nextLong(GROUPS), random.nextLong(2 * ROWS)));
            rig.epoch(TRANSITION, writes, random.nextInt(500));
            rig.restart(checkpoint);
            filled = rig.epoch(TRANSITION, writes, random.nextInt(500)).filled();
        }

        assertMatchesOracle(rig, TRANSITION);
    }
}
