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
import dev.shunt.engine.row.Keys;
import dev.shunt.storage.StateReader;
import dev.shunt.testing.EngineRig;
import dev.shunt.value.KeyCodec;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Keys of an index whose rows share one entry, outgrow it, and go again. */
class KeyHeadTest {
    private static final Store.Index BY_GROUP = byGroup(3, FACTS);

    private final EngineRig rig = EngineRig.inMemory(1, 1, 1);
    private final Random random = new Random(1);

    private int entries() {
        int count = 0;
        try (StateReader.Entries entries = rig.states().getFirst().scan(3, Keys.EMPTY, Keys.EMPTY)) {
            while (entries.next()) {
                count++;
            }
        }
        return count;
    }

    @Test
    void anUpdateIsOneWriteInPlace() {
        Dataflow dataflow = dataflow(FACTS, BY_GROUP);
        rig.fill(dataflow, 1);
        rig.write(dataflow, each(0, 10, id -> row(FACTS, id, 7, id)));

        rig.write(dataflow, List.of(row(FACTS, 5, 7, -1)));

        assertThat(rig.written(BY_GROUP.id())).isEqualTo(2);
        assertThat(entries()).isEqualTo(1);
    }

    @Test
    void rowsThatWereSpreadLeaveNothingBehind() {
        Dataflow dataflow = dataflow(FACTS, BY_GROUP);
        rig.fill(dataflow, 1);
        rig.write(dataflow, each(0, 10, id -> row(FACTS, id, 7, id)));
        rig.write(dataflow, each(10, 200, id -> row(FACTS, id, 7, id)));
        assertThat(entries()).as("the rows and their head").isEqualTo(201);

        rig.write(dataflow, each(1, 200, id -> EngineRig.delete(FACTS, id)));
        assertMatchesOracle(rig, dataflow);
        rig.write(dataflow, List.of(EngineRig.delete(FACTS, 0L)));

        assertThat(entries()).isZero();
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

    @Test
    void aBoundMayEndWithinAColumn() {
        byte[] key = KeyCodec.encode(List.of(7L, "text"));

        assertThat(Keys.lengthIfWhole(key, 2)).isEqualTo(key.length);
        assertThat(Keys.lengthIfWhole(key, 3)).isEqualTo(-1);
        assertThat(Keys.lengthIfWhole(Keys.beyond(key), 2)).isEqualTo(-1);
    }
}
