package dev.shunt.operator.group;

import dev.shunt.algebra.Percentile;
import dev.shunt.batch.BatchShape;
import dev.shunt.batch.Combine;
import dev.shunt.batch.RowOrder;
import dev.shunt.dataflow.Accumulator;
import dev.shunt.dataflow.Store;
import dev.shunt.operator.PartShape;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Says which accumulators lie in which of a store's traces. Each that keeps its values has its own. Totals that were first fed together
 * share one, so a total that is added later is a new trace beside the others. No total is in two.
 */
final class GroupParts {
    /**
     * @param columns for each of its accumulators, the column in the store's rows, or -1 for one that has been dropped
     */
    @SuppressWarnings("ArrayRecordComponent") // Parts are compared by name.
    record Part(String name, PartShape shape, int[] columns, Optional<Percentile> percentile) {
        boolean isTotals() {
            return shape.rows().totals() > 0;
        }

        boolean hasAny(BitSet wanted) {
            for (int column : columns) {
                if (column >= 0 && wanted.get(column)) {
                    return true;
                }
            }
            return false;
        }
    }

    private final Store.Groups groups;
    private final List<Integer> ids;
    private final RowOrder keyOrder;
    private final Map<String, Part> byName = new ConcurrentHashMap<>();

    GroupParts(Store.Groups groups) {
        this.groups = groups;
        ids = groups.accumulators().stream().map(Accumulator::id).toList();
        keyOrder = RowOrder.byKey(groups.keyWidth());
    }

    RowOrder keyOrder() {
        return keyOrder;
    }

    int keyWidth() {
        return groups.keyWidth();
    }

    int width() {
        return groups.keyWidth() + ids.size();
    }

    Accumulator.Kind kindOfColumn(int column) {
        return groups.accumulators().get(column - keyWidth()).kind();
    }

    boolean has(int accumulator) {
        return ids.contains(accumulator);
    }

    boolean keepsValues(int accumulator) {
        return has(accumulator) && kindOfColumn(columnOf(accumulator)).keepsValues();
    }

    private int columnOf(int accumulator) {
        return has(accumulator) ? keyWidth() + ids.indexOf(accumulator) : -1;
    }

    Part named(String name) {
        return byName.computeIfAbsent(name, _ -> of(PartShape.accumulatorsIn(name)));
    }

    /** For one accumulator that keeps its values, or any totals. */
    Part of(List<Integer> accumulators) {
        RowOrder order = keyOrder;
        Combine combine = new Combine.AddTotals(accumulators.size());
        Optional<Percentile> percentile = Optional.empty();
        if (keepsValues(accumulators.getFirst())) {
            Accumulator sole = groups.accumulators().get(ids.indexOf(accumulators.getFirst()));
            percentile = sole.percentile();
            boolean descending = percentile.map(Percentile::descending).orElse(sole.kind() == Accumulator.Kind.MAXIMUM);
            order = order.then(new RowOrder.Key(keyWidth(), descending, false)).then(new RowOrder.Exact(keyWidth()));
            combine = new Combine.AddWeights();
        }
        var shape = new PartShape(
                new BatchShape(order, keyWidth() + accumulators.size(), groups.partitionWidth(), combine, keyWidth()),
                accumulators);
        return new Part(
                shape.name(),
                shape,
                accumulators.stream().mapToInt(this::columnOf).toArray(),
                percentile);
    }
}
