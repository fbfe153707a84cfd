package dev.shunt.operator.output;

import dev.shunt.batch.BatchCursor;
import dev.shunt.batch.BatchShape;
import dev.shunt.batch.Combine;
import dev.shunt.batch.PositionRange;
import dev.shunt.batch.RowOrder;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreInput;
import dev.shunt.operator.BatchInput;
import dev.shunt.operator.PartShape;
import dev.shunt.operator.RowInput;
import dev.shunt.operator.StoreOperator;
import dev.shunt.operator.StoreRows;
import dev.shunt.operator.index.IndexOperator;
import dev.shunt.trace.RunStore;
import dev.shunt.trace.Trace;
import dev.shunt.work.WorkContext;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Keeps an output. What it is fed waits in one part, until a stamp gives it a position and adds it to the rest. */
public final class OutputOperator implements StoreOperator {
    /** The trace of the view's rows at the newest position. */
    public static final String STAMPED = "stamped";

    /** The changes that had no position when a large load began. They are kept apart from the pending ones, which then have a part of it. */
    public static final String BEFORE_LOAD = "before a load";

    private final PartShape part;

    public OutputOperator(Store.Output store) {
        part = new PartShape(shapeOf(store.fields().size()), List.of());
    }

    /** Rows that are ordered and spread by all their columns, and never looked up. */
    public static BatchShape shapeOf(int width) {
        return new BatchShape(RowOrder.byKey(width).thenByRow(width), width, width, new Combine.AddWeights(), 1);
    }

    /** The name of the trace of the changes that have no position yet. */
    public String pendingPart() {
        return part.name();
    }

    public Trace trace(Map<String, Trace> state, String name) {
        return state.getOrDefault(name, Trace.empty(part.rows()));
    }

    /** The sum of all that it was fed. */
    public Trace allRows(Map<String, Trace> state) {
        return new Trace(
                part.rows(),
                Stream.of(STAMPED, BEFORE_LOAD, pendingPart())
                        .flatMap(name -> trace(state, name).runs().stream())
                        .toList());
    }

    @Override
    public List<BatchInput> inputs(StoreInput input) {
        return List.of(new RowInput(input, part, List.of()));
    }

    @Override
    public Update apply(
            Map<String, Trace> before, Map<String, Trace> additions, BitSet columns, RunStore runs, WorkContext work) {
        return Update.of(
                StoreOperator.sum(before, additions, work),
                trace(additions, pendingPart()).read(List.of(PositionRange.ALL), columns, work));
    }

    @Override
    public Update attach(Map<String, Trace> before, Map<String, Trace> additions, RunStore runs, WorkContext work) {
        return Update.of(StoreOperator.sum(before, additions, work), BatchCursor.NONE);
    }

    @Override
    public StoreRows rows(Map<String, Trace> state) {
        return IndexOperator.rowsOf(allRows(state), part.rows().width());
    }
}
