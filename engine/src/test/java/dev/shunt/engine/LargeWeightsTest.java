package dev.shunt.engine;

import static dev.shunt.engine.Flows.FACTS;
import static dev.shunt.engine.Flows.OTHERS;
import static dev.shunt.engine.Flows.byGroup;
import static dev.shunt.engine.Flows.column;
import static dev.shunt.engine.Flows.columns;
import static dev.shunt.engine.Flows.constant;
import static dev.shunt.engine.Flows.dataflow;
import static dev.shunt.engine.Flows.each;
import static dev.shunt.engine.Flows.flow;
import static dev.shunt.engine.Flows.index;
import static dev.shunt.engine.Flows.joined;
import static dev.shunt.engine.Flows.row;
import static dev.shunt.engine.Flows.rows;
import static dev.shunt.engine.Flows.stored;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunt.algebra.JoinKind;
import dev.shunt.dataflow.Accumulator;
import dev.shunt.dataflow.Dataflow;
import dev.shunt.dataflow.Flow;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.dataflow.StoreInput;
import dev.shunt.expression.Expression;
import dev.shunt.testing.EngineRig;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A few joins of equal rows give more copies than a long can count. A view may then fail, but must not be wrong. */
class LargeWeightsTest {
    private static final long COPIES = 1L << 62;

    private final EngineRig rig = EngineRig.inMemory(1, 1, 1);

    private static Flow multiplied(List<Expression> columns) {
        return new Flow(stored(FACTS), Expression.TRUE, columns, constant(COPIES));
    }

    @Test
    void aBackfillDoesNotTakeVeryManyPartnersForNone() {
        Store many = index(3, multiplied(columns(1, 0, 2)));
        Store few = byGroup(4, OTHERS);
        Store matched = index(5, flow(joined(JoinKind.SEMI, few, many), columns(0, 1, 1)));
        rig.write(dataflow(FACTS, OTHERS), List.of(row(FACTS, 1, 7, 0), row(FACTS, 2, 7, 0), row(OTHERS, 1, 7, 0)));

        rig.fill(dataflow(FACTS, OTHERS, many, few, matched), 100);

        assertThat(rows(rig, matched)).containsExactly(List.of(7L, 1L, 1L));
    }

    @ParameterizedTest(name = "{0} in the segment")
    @ValueSource(ints = {0, 1})
    void theCopiesOfARowInAnIndexDoNotWrapAround(int built) {
        Store many = index(3, multiplied(columns(1, 1, 1)));
        Dataflow dataflow = dataflow(FACTS, many);
        rig.write(dataflow(FACTS), each(0, built, id -> row(FACTS, id, 7, 0)));
        rig.fill(dataflow, 100);
        rig.write(dataflow, each(built, 1, id -> row(FACTS, id, 7, 0)));

        assertThatThrownBy(() -> {
                    rig.write(dataflow, List.of(row(FACTS, 1, 7, 0)));
                    rows(rig, many);
                })
                .hasStackTraceContaining("long overflow");
    }

    @Test
    void aGroupOfMoreRowsThanALongCountsKeepsItsRow() {
        Store.Groups greatest = maximum();
        Store copy = index(4, flow(stored(greatest), columns(0, 0, 2)));
        Dataflow dataflow = dataflow(FACTS, greatest, copy);
        rig.write(dataflow(FACTS), each(0, 2, id -> row(FACTS, id, 7, id)));
        rig.fill(dataflow, 100);

        rig.write(dataflow, List.of(row(FACTS, 1, 7, 50)));

        assertThat(rows(rig, copy)).containsExactly(List.of(7L, 7L, 50L));
    }

    @Test
    void theCopiesOfAMaximumDoNotWrapAroundToNone() {
        Dataflow dataflow = dataflow(FACTS, maximum());
        rig.fill(dataflow, 100);

        assertThatThrownBy(() -> rig.write(dataflow, each(0, 4, id -> row(FACTS, id, 7, 50))))
                .hasStackTraceContaining("long overflow");
    }

    private static Store.Groups maximum() {
        var input = new StoreInput(
                multiplied(List.of(column(1), Expression.ONE, column(2))), List.of(2000, 3000), OptionalInt.of(1000));
        List<Accumulator> accumulators = List.of(
                new Accumulator(2000, Accumulator.Kind.BIGINT_TOTAL), new Accumulator(3000, Accumulator.Kind.MAXIMUM));
        return new Store.Groups(new StoreId(3), 1, 1, accumulators, List.of(input), Optional.empty());
    }
}
