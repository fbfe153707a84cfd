package dev.shunt.engine;

import static dev.shunt.engine.Flows.FACTS;
import static dev.shunt.engine.Flows.OTHERS;
import static dev.shunt.engine.Flows.column;
import static dev.shunt.engine.Flows.columns;
import static dev.shunt.engine.Flows.dataflow;
import static dev.shunt.engine.Flows.each;
import static dev.shunt.engine.Flows.flow;
import static dev.shunt.engine.Flows.index;
import static dev.shunt.engine.Flows.row;
import static dev.shunt.engine.Flows.rows;
import static dev.shunt.engine.Flows.stored;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.dataflow.Accumulator;
import dev.shunt.dataflow.Dataflow;
import dev.shunt.dataflow.Flow;
import dev.shunt.dataflow.Source;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.dataflow.StoreInput;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Home;
import dev.shunt.testing.EngineRig;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import org.junit.jupiter.api.Test;

/** The facts look up the row of {@code OTHERS} that their group names, in a copy, on an engine with several shards. */
class MarkedKeysTest {
    private static final int SHARDS = 3;
    private static final int ROWS = 3_000;
    private static final Expression HOME = Home.of(columns(0));

    private final Store demand = new Store.Groups(
            new StoreId(3),
            2,
            1,
            List.of(new Accumulator(30, Accumulator.Kind.BIGINT_TOTAL)),
            List.of(new StoreInput(
                    flow(stored(FACTS), List.of(column(1), HOME, Expression.ONE)), List.of(30), OptionalInt.of(31))),
            Optional.empty());
    private final Store copy =
            atHome(4, OptionalInt.empty(), flow(lookUp(demand, OTHERS, 0, Optional.empty()), columns(1, 0, 2)));
    private final Store referrers =
            atHome(5, OptionalInt.of(16), flow(stored(FACTS), List.of(HOME, column(1), column(0))));
    private final Store joined = index(6, flow(lookUp(FACTS, copy, 1, Optional.of(referrers.id())), columns(0, 1, 2)));
    private final Dataflow all = dataflow(FACTS, OTHERS, demand, copy, referrers, joined);

    private static Store atHome(int number, OptionalInt mostListed, Flow flow) {
        var input = new StoreInput(flow, List.of(), OptionalInt.of(number + 1000));
        return new Store.Index(new StoreId(number), 2, 1, mostListed, List.of(input), Optional.empty());
    }

    /** The first two columns of the rows, and the third of what they find. */
    private static Source lookUp(Store rows, Store side, int key, Optional<StoreId> referrers) {
        return new Source.LookedUp(
                new Source.Side(rows.id(), Expression.TRUE, columns(0, 1)),
                List.of(new Source.Lookup(
                        new Source.Side(side.id(), Expression.TRUE, columns(2)), columns(key), referrers)),
                Expression.TRUE);
    }

    @Test
    void aChangeReachesTheFactsOfKeysThatABackfillOrAnEpochHasMarked() {
        try (EngineRig rig = EngineRig.inMemory(2, SHARDS, 1)) {
            rig.write(dataflow(FACTS, OTHERS), each(0, ROWS, id -> row(FACTS, id, id < 20 ? id : id % 2, 0)));
            rig.write(dataflow(FACTS, OTHERS), each(1, 10, id -> row(OTHERS, id, 0, id)));
            rig.fill(all, ROWS);
            rig.write(all, each(0, ROWS / 2, id -> row(FACTS, id + 100, 2, 0)));
            rig.restart(rig.checkpoint());

            rig.write(all, each(0, 5, id -> id == 1 ? EngineRig.delete(OTHERS, id) : row(OTHERS, id, 0, -id)));

            var oracle = new Oracle(all, table -> rows(rig, table.equals(FACTS.id()) ? FACTS : OTHERS), SHARDS);
            assertThat(Oracle.counted(rows(rig, joined))).isEqualTo(Oracle.counted(oracle.rows(joined.id())));
            assertThat(rows(rig, referrers)).hasSize(3 * SHARDS + 17);
        }
    }
}
