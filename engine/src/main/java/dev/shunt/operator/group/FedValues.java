package dev.shunt.operator.group;

import dev.shunt.batch.BatchCursor;
import dev.shunt.batch.PositionRange;
import dev.shunt.batch.WeightedBatch;
import dev.shunt.dataflow.Store;
import dev.shunt.operator.StoreRows;
import dev.shunt.trace.Trace;
import dev.shunt.value.vector.Vector;
import dev.shunt.work.WorkContext;
import java.util.BitSet;
import java.util.List;
import java.util.Map;

/** Reads a {@link dev.shunt.dataflow.Source.FedValues}: a group's key, and then one value that an accumulator keeps. */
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
        if (values == null) {
            return StoreRows.NONE;
        }
        return new StoreRows() {
            @Override
            public BatchCursor read(List<PositionRange> ranges, BitSet columns, WorkContext work) {
                return values.read(ranges, columns, work)
                        .flatMap(rows -> BatchCursor.of(withCanonicalKeys(rows), rows.size()));
            }

            @Override
            public List<PositionRange> split(PositionRange range, int parts, long rows, WorkContext work) {
                return values.split(range, parts, rows, work);
            }

            @Override
            public long storedRows() {
                return values.storedRows();
            }
        };
    }

    private WeightedBatch withCanonicalKeys(WeightedBatch rows) {
        Vector[] columns = rows.columns().clone();
        for (int column = 0; column < keyWidth; column++) {
            columns[column] = CanonicalValues.of(columns[column], rows.size());
        }
        return new WeightedBatch(columns, rows.weights(), rows.size());
    }
}
