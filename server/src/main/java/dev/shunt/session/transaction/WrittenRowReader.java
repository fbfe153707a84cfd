package dev.shunt.session.transaction;

import dev.shunt.dataflow.Flow;
import dev.shunt.dataflow.Store;
import dev.shunt.expression.Evaluator;
import dev.shunt.value.RowCodec;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/** Computes a flow of a table for rows that no shard has yet. */
final class WrittenRowReader {
    private final Store.Table table;
    private final Evaluator filter;
    private final List<Evaluator> columns;

    WrittenRowReader(Store.Table table, Flow flow) {
        this.table = table;
        filter = Evaluator.lenient(flow.filter());
        columns = flow.columns().stream().map(Evaluator::lenient).toList();
    }

    /** Empty if the flow leaves the row out. It may have been written before the table had all its slots. */
    Optional<Object[]> read(byte[] row) {
        Object[] written = RowCodec.decode(row);
        var slots = new Object[table.missingValues().size()];
        Arrays.setAll(
                slots,
                slot -> slot < written.length
                        ? written[slot]
                        : table.missingValues().get(slot).value());
        return filter.test(slots)
                ? Optional.of(
                        columns.stream().map(column -> column.evaluate(slots)).toArray())
                : Optional.empty();
    }
}
