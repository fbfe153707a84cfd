package dev.shunt.session.write;

import dev.shunt.algebra.TableDefinition.ColumnDefinition;
import dev.shunt.dataflow.Catalog;
import dev.shunt.dataflow.RowChange;
import dev.shunt.value.ByteWriter;
import dev.shunt.value.KeyCodec;
import dev.shunt.value.RowCodec;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Checks and encodes one table's rows, which it takes in the order of their columns. Not thread-safe. */
public final class RowEncoder {
    private static final int DROPPED = -1;

    private final Catalog.Writable table;
    private final int[] keyColumns;
    private final int[] requiredColumns;
    private final int[] columnBySlot;
    private final ByteWriter scratch = new ByteWriter();

    public RowEncoder(Catalog.Writable table) {
        this.table = table;
        List<ColumnDefinition> columns = table.definition().columns();
        columnBySlot = new int[table.store().missingValues().size()];
        Arrays.fill(columnBySlot, DROPPED);
        for (int column = 0; column < columns.size(); column++) {
            columnBySlot[table.slots().get(column)] = column;
        }
        keyColumns = table.store().keyColumns().stream()
                .mapToInt(slot -> columnBySlot[slot])
                .toArray();
        requiredColumns = IntStream.range(0, columns.size())
                .filter(column -> columns.get(column).notNull()
                        || table.definition().primaryKey().contains(column))
                .toArray();
    }

    public RowChange upsert(Object[] row) {
        for (int column : requiredColumns) {
            if (row[column] == null) {
                throw new SqlException(
                        SqlState.NOT_NULL_VIOLATION,
                        "null value in column \"%s\" of relation \"%s\" violates not-null constraint"
                                .formatted(
                                        table.definition().columns().get(column).name(),
                                        table.definition().name()));
            }
        }
        var slots = new Object[columnBySlot.length];
        for (int slot = 0; slot < slots.length; slot++) {
            slots[slot] = columnBySlot[slot] == DROPPED ? null : row[columnBySlot[slot]];
        }
        byte[] key = key(row);
        scratch.reset();
        RowCodec.writeRow(scratch, slots);
        return new RowChange(table.store().id(), key, scratch.toByteArray());
    }

    /** Looks only at the row's key columns. */
    public RowChange delete(Object[] row) {
        return RowChange.delete(table.store().id(), key(row));
    }

    public List<Object> keyValues(Object[] row) {
        return Arrays.stream(keyColumns).mapToObj(column -> row[column]).toList();
    }

    byte[] key(Object[] row) {
        scratch.reset();
        for (int column : keyColumns) {
            KeyCodec.write(scratch, row[column]);
        }
        return scratch.toByteArray();
    }
}
