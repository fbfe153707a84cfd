package dev.shunt.sources.sink;

import dev.shunt.algebra.TableDefinition.ColumnDefinition;
import dev.shunt.database.Snapshot;
import dev.shunt.database.Write;
import dev.shunt.dataflow.Catalog;
import dev.shunt.dataflow.RowChange;
import dev.shunt.session.write.RowEncoder;
import dev.shunt.value.RowCodec;
import dev.shunt.value.RowCursor;
import dev.shunt.value.SqlException;
import dev.shunt.value.ValueText;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** A table that a source writes. Rows are in the order of its columns. What does not fit is {@link Unreadable}. */
public final class Target {
    private final Catalog.Writable table;
    private final RowEncoder encoder;
    private final Object[] defaults;

    public Target(Catalog.Writable table) {
        this.table = table;
        encoder = new RowEncoder(table);
        defaults =
                columns().stream().map(column -> column.defaultValue().value()).toArray();
    }

    public String name() {
        return table.definition().name();
    }

    /** It outlasts changes to the columns. A table that is dropped and created again has another, and starts afresh. */
    public int id() {
        return table.store().id().number();
    }

    /** Files what was kept by {@link #id} in another cluster under the ids here. Tables that are not here are left out. */
    public static <T> Map<Integer, T> renumber(Map<Integer, T> byFormerId, Map<Integer, Integer> ids) {
        return byFormerId.entrySet().stream()
                .filter(entry -> ids.containsKey(entry.getKey()))
                .collect(Collectors.toMap(entry -> ids.get(entry.getKey()), Map.Entry::getValue));
    }

    public List<ColumnDefinition> columns() {
        return table.definition().columns();
    }

    public List<String> columnNames() {
        return columns().stream().map(ColumnDefinition::name).toList();
    }

    public List<Integer> keyColumns() {
        return table.definition().primaryKey();
    }

    public List<String> keyNames() {
        return keyColumns().stream().map(columnNames()::get).toList();
    }

    /** Whether it declares no key, and so has a hidden one as its last column. */
    public boolean hasRowId() {
        return table.definition().hasRowId();
    }

    /** A row of the columns' defaults, to be filled in. */
    public Object[] newRow() {
        return defaults.clone();
    }

    /** From PostgreSQL's text, or null. */
    public Object parse(int column, String text) {
        try {
            return ValueText.parseIntoUtc(text, columns().get(column).type());
        } catch (SqlException e) {
            throw new Unreadable(columns().get(column), e.getMessage());
        }
    }

    public RowChange upsert(Object[] row) {
        try {
            return checked(encoder.upsert(row));
        } catch (SqlException e) {
            throw new Unreadable(e.getMessage());
        }
    }

    /** Looks only at the row's key. */
    public RowChange delete(Object[] row) {
        for (int column : keyColumns()) {
            if (row[column] == null) {
                throw new Unreadable(columns().get(column), "it is part of the key, and has no value");
            }
        }
        return checked(encoder.delete(row));
    }

    Catalog.Writable table() {
        return table;
    }

    Object[] rowOf(RowChange upsert) {
        Object[] slots = RowCodec.decode(upsert.row());
        return table.slots().stream().map(slot -> slots[slot]).toArray();
    }

    RowCursor scanAll(Snapshot snapshot) {
        return scan(snapshot, List.of());
    }

    RowCursor scanKeyOf(Snapshot snapshot, Object[] row) {
        return scan(snapshot, encoder.keyValues(row));
    }

    private RowCursor scan(Snapshot snapshot, List<Object> key) {
        if (!table.equals(snapshot.catalog().tables().get(name()))) {
            throw Halt.superseded();
        }
        return snapshot.scan(snapshot.catalog().relations().get(name()).flows().getFirst(), key);
    }

    private static RowChange checked(RowChange change) {
        if (change.key().length + change.row().length > Write.MAX_ROW_BYTES) {
            throw new Unreadable("a row may take at most " + Write.MAX_ROW_BYTES + " bytes");
        }
        return change;
    }
}
