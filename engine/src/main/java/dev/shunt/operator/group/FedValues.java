package dev.shunt.operator.group;

import dev.shunt.batch.BatchCursor;
import dev.shunt.batch.WeightedBatch;
import dev.shunt.dataflow.Store;
import dev.shunt.operator.StoreRows;
import dev.shunt.trace.Trace;
import dev.shunt.value.vector.Vector;
import java.util.List;
import java.util.Map;

/** Reads a {@link dev.shunt.dataflow.Source.FedValues}: a group's key, and then one value of its MINIMUM or MAXIMUM. */
public final class FedValues {
    private final String part;
    private final int keyWidth;

    public FedValues(Store.Groups groups, int accumulator) {
        part = new GroupParts(groups).of(List.of(accumulator)).name();
        keyWidth = groups.keyWidth();
    }

    /** Of the groups' state; or of their additions, for the changes. Weights may be negative. */
    public StoreRows rows(Map<String, Trace> traces) {
        Trace values = traces.get(part);
        return values == null
                ? StoreRows.NONE
                : (ranges, columns, work) -> values.read(ranges, columns, work)
                        .flatMap(rows -> BatchCursor.of(withCanonicalKeys(rows), rows.size()));
    }

    private WeightedBatch withCanonicalKeys(WeightedBatch rows) {
        Vector[] columns = rows.columns().clone();
        for (int column = 0; column < keyWidth; column++) {
            columns[column] = CanonicalValues.of(columns[column], rows.size());
        }
        return new WeightedBatch(columns, rows.weights(), rows.size());
    }
}
