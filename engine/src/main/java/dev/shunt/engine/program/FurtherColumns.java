package dev.shunt.engine.program;

import dev.shunt.batch.BatchShape;
import dev.shunt.batch.RowOrder;
import dev.shunt.dataflow.Flow;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.dataflow.StoreInput;
import dev.shunt.dataflow.Widening;
import dev.shunt.operator.BatchInput;
import dev.shunt.operator.PartShape;
import dev.shunt.operator.RowInput;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * How a backfill gives the runs of a {@linkplain Widening.Origin narrower store} the columns that they lack. It scans, shuffles and sorts only
 * those, and the leading columns that decide them.
 *
 * @param narrow the origin's rows
 * @param wide the store's
 * @param values what the scans give
 */
public record FurtherColumns(Widening.Origin origin, PartShape narrow, PartShape wide, PartShape values) {
    /** Empty unless the origin is kept fresh, and the store is owed all its rows. */
    static Optional<FurtherColumns> of(StoreNode.Derived target, Map<StoreId, StoreNode> nodes) {
        return target.store()
                .widening()
                .flatMap(Widening::origin)
                .filter(_ -> target.store().inputs().stream()
                        .allMatch(input -> input.fill().isPresent()))
                .flatMap(origin -> nodes.get(origin.store()) instanceof StoreNode.Derived node
                                && !node.store().inputs().isEmpty()
                        ? Optional.of(of(origin, partOf(node), partOf(target)))
                        : Optional.empty());
    }

    private static PartShape partOf(StoreNode.Derived node) {
        Store.Derived store = node.store();
        return node.operator().inputs(store.inputs().getFirst()).getFirst().shape();
    }

    private static FurtherColumns of(Widening.Origin origin, PartShape narrow, PartShape wide) {
        BatchShape whole = wide.rows();
        int deciding = origin.decidingWidth();
        List<RowOrder.Part> all = whole.order().parts();
        int sortKeys =
                (int) all.stream().takeWhile(RowOrder.Key.class::isInstance).count();
        var parts = new ArrayList<>(all.subList(0, deciding == sortKeys ? sortKeys : sortKeys + 1 + deciding));
        int width = deciding + whole.width() - origin.width();
        for (int column = deciding; column < width; column++) {
            parts.add(new RowOrder.Exact(column));
        }
        var values = new BatchShape(
                new RowOrder(List.copyOf(parts)),
                width,
                whole.partitionWidth(),
                whole.combine(),
                whole.keyWidth(),
                whole.spread());
        return new FurtherColumns(origin, narrow, wide, new PartShape(values, List.of()));
    }

    /** The input without the columns that the origin gives. */
    StoreInput narrowed(StoreInput input) {
        Flow flow = input.flow();

        return input.with(new Flow(flow.source(), flow.filter(), origin.withoutOwn(flow.columns()), flow.copies()));
    }

    /** For one that has been narrowed. */
    List<BatchInput> inputs(StoreInput narrowed) {
        return List.of(new RowInput(narrowed, values, List.of()));
    }
}
