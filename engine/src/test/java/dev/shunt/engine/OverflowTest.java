package dev.shunt.engine;

import static dev.shunt.engine.Flows.FACTS;
import static dev.shunt.engine.Flows.assertMatchesOracle;
import static dev.shunt.engine.Flows.column;
import static dev.shunt.engine.Flows.dataflow;
import static dev.shunt.engine.Flows.each;
import static dev.shunt.engine.Flows.groups;
import static dev.shunt.engine.Flows.row;
import static dev.shunt.engine.Flows.rows;
import static dev.shunt.engine.Flows.stored;
import static dev.shunt.engine.Flows.sums;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.dataflow.Accumulator;
import dev.shunt.dataflow.Dataflow;
import dev.shunt.dataflow.RowChange;
import dev.shunt.dataflow.Source;
import dev.shunt.dataflow.Store;
import dev.shunt.testing.EngineRig;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Groups with more values than their record holds, and with more than their pack holds. */
class OverflowTest {
    private static final int ROWS = 9000;

    private final EngineRig rig = EngineRig.inMemory(1, 2, 1);
    private final Random random = new Random(1);

    /** Group 0 has most of the rows. Some values come twice. */
    private RowChange draw(long id) {
        return row(FACTS, id, random.nextInt(4) == 0 ? random.nextLong(40) : 0, random.nextLong(-ROWS, ROWS));
    }

    private List<RowChange> churn() {
        return each(
                0,
                300,
                _ -> random.nextBoolean()
                        ? EngineRig.delete(FACTS, random.nextLong(ROWS))
                        : draw(random.nextLong(ROWS)));
    }

    @ParameterizedTest
    @EnumSource(names = {"MINIMUM", "MAXIMUM"})
    void everyValueComesToTheTopInItsTurn(Accumulator.Kind kind) {
        Dataflow dataflow = dataflow(FACTS, groups(3, stored(FACTS), column(1), kind, column(2)));
        rig.write(dataflow(FACTS), each(0, ROWS, this::draw));
        rig.fill(dataflow, ROWS);
        long sign = kind == Accumulator.Kind.MINIMUM ? 1 : -1;
        for (long bound = -ROWS; bound <= ROWS; bound += ROWS / 20) {
            rig.write(dataflow, churn());
            long passed = bound;
            rig.write(
                    dataflow,
                    rows(rig, FACTS).stream()
                            .filter(row -> sign * (Long) row.get(2) <= passed)
                            .map(row -> EngineRig.delete(FACTS, row.getFirst()))
                            .toList());
            assertMatchesOracle(rig, dataflow);
        }
    }

    @Test
    void aScanOfTheFedValuesAddsPacksAndLaterChangesTogether() {
        Store.Groups least = groups(3, stored(FACTS), column(1), Accumulator.Kind.MINIMUM, column(2));
        Source values =
                new Source.FedValues(least.id(), least.accumulators().getLast().id());
        Dataflow live = dataflow(FACTS, least);
        Store totals = sums(4, values, column(0), column(1));
        Store direct = sums(5, stored(FACTS), column(1), column(2));
        rig.write(dataflow(FACTS), each(0, ROWS, this::draw));
        rig.fill(live, ROWS);
        rig.write(live, churn());

        boolean filled = false;
        while (!filled) {
            filled = rig.epoch(dataflow(FACTS, least, totals, direct), churn(), 700)
                    .filled();
        }

        assertThat(rows(rig, totals)).containsExactlyInAnyOrderElementsOf(rows(rig, direct));
    }
}
