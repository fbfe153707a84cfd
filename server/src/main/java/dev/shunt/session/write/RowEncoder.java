package dev.shunt.session.write;

import dev.shunt.algebra.TableDefinition.ColumnDefinition;
import dev.shunt.dataflow.Catalog;
import dev.shunt.dataflow.RowChange;
import dev.shunt.value.ByteWriter;
import dev.shunt.value.KeyCodec;
import dev.shunt.value.PlainValue;
import dev.shunt.value.RowCodec;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import dev.shunt.value.StoredValues;
import dev.shunt.value.Uuid;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;

/** Checks and encodes one table's rows, which it takes in the order of their columns. A {@link PlainValue} stands for its value. Not thread-safe. */
public final class RowEncoder {
    private static final int DROPPED = -1;
    private static final int RANDOM_HIGH_BITS = 20;

    private final Catalog.Writable table;
    private final int[] keyColumns;
    private final int[] requiredColumns;
    private final int[] columnBySlot;
    private final ByteWriter scratch = new ByteWriter();
    private final boolean hasRowId;

    /** Null until a row has needed one. */
    private Uuid lastRowId;

    public RowEncoder(Catalog.Writable table) {
        this.table = table;
        hasRowId = table.definition().hasRowId();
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

    /** A row of a table without a declared key is a new one, and gets an id here, unless it brings its own. */
    Object[] identified(Object[] given) {
        if (!makesUpKeyOf(given)) {
            return given;
        }
        Object[] row = given.clone();
        row[row.length - 1] = newRowId();
        return row;
    }

    /** Whether the row gets a new row id, and so can replace no other. */
    public boolean makesUpKeyOf(Object[] given) {
        return hasRowId && given[given.length - 1] == null;
    }

    /** A caller that uses the row's key in any other way must have it {@link #identified} first. */
    public RowChange upsert(Object[] given) {
        StoredValues.check(given);
        return restored(given);
    }

    /** The same, for a row that a table has held before. */
    public RowChange restored(Object[] given) {
        Object[] row = identified(given);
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
        byte[] key = key(row);
        scratch.reset();
        scratch.writeVarLong(columnBySlot.length);
        for (int column : columnBySlot) {
            Object value = column == DROPPED ? null : row[column];
            if (value instanceof PlainValue plain) {
                plain.write(scratch);
            } else {
                RowCodec.write(scratch, value);
            }
        }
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
            if (row[column] instanceof PlainValue plain) {
                plain.writeKey(scratch);
            } else {
                KeyCodec.write(scratch, row[column]);
            }
        }
        return scratch.toByteArray();
    }

    /** The time, then 82 random bits that count up. So rows lie in about the order in which they came, and nodes need not agree on anything. */
    private Uuid newRowId() {
        if (lastRowId == null) {
            UUID random = UUID.randomUUID();
            lastRowId = new Uuid(
                    System.currentTimeMillis() << RANDOM_HIGH_BITS
                            | random.getMostSignificantBits() >>> (Long.SIZE - RANDOM_HIGH_BITS),
                    random.getLeastSignificantBits());
        }
        lastRowId = new Uuid(lastRowId.high(), lastRowId.low() + 1);
        return lastRowId;
    }
}
