package dev.shunt.testing;

import dev.shunt.algebra.Field;
import dev.shunt.algebra.Relation;
import dev.shunt.algebra.TableDefinition;
import dev.shunt.database.CommitPoint;
import dev.shunt.database.Freeze;
import dev.shunt.database.SetAside;
import dev.shunt.database.Snapshot;
import dev.shunt.dataflow.Catalog;
import dev.shunt.dataflow.Flow;
import dev.shunt.dataflow.RowFailure;
import dev.shunt.dataflow.Source;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.expression.Evaluator;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expressions;
import dev.shunt.query.QueryRunner;
import dev.shunt.value.KeyCodec;
import dev.shunt.value.RowCursor;
import dev.shunt.value.ValueText;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/** Base tables held in lists, for running queries with no cluster. It records what it is asked for. */
public final class MemorySnapshot implements Snapshot {
    private final Map<String, Catalog.Writable> tables = new HashMap<>();
    private final Map<String, Catalog.Readable> relations = new HashMap<>();
    private final List<Store> stores = new ArrayList<>();
    private final List<List<Object[]>> contents = new ArrayList<>();
    private final List<RowFailure> failures = new ArrayList<>();
    private final List<List<Object>> prefixesAsked = new ArrayList<>();
    private long rowsGiven;

    /** Adds a table, or replaces the one of that name. */
    public MemorySnapshot put(TableDefinition table, List<Object[]> rows) {
        List<Field> fields = table.fields();
        var store = new Store.Table(new StoreId(stores.size()), table.primaryKey(), List.of());
        stores.add(store);
        contents.add(rows);
        List<Integer> slots = IntStream.range(0, fields.size()).boxed().toList();
        tables.put(table.name(), new Catalog.Writable(table, store, slots));
        List<Expression> columns =
                Expressions.identity(fields.stream().map(Field::type).toList());
        var flow = new Flow(new Source.Stored(store.id()), Expression.TRUE, columns, Expression.ONE);
        return put(table.name(), new Catalog.Readable(fields, List.of(flow), List.of()));
    }

    /** Adds a view. Its flows must each read one table, and count each row once. */
    public MemorySnapshot put(String name, Catalog.Readable view) {
        relations.put(name, view);
        return this;
    }

    /** Like {@link #put}, for rows as {@link Postgres#query} gives them. */
    public MemorySnapshot putText(TableDefinition table, List<List<String>> rows) {
        var parsed = new ArrayList<Object[]>();
        for (List<String> row : rows) {
            var values = new Object[row.size()];
            Arrays.setAll(
                    values,
                    i -> row.get(i) == null
                            ? null
                            : ValueText.parse(row.get(i), table.columns().get(i).type()));
            parsed.add(values);
        }
        return put(table, parsed);
    }

    public void fail(RowFailure failure) {
        failures.add(failure);
    }

    /** Runs a query, and gives its rows as {@link Postgres#query} does. */
    public List<List<String>> query(Relation query) {
        return text(new QueryRunner().run(query, List.of(), this));
    }

    /** Reads a cursor to its end and closes it. */
    public static List<List<String>> text(RowCursor cursor) {
        try (cursor) {
            var rows = new ArrayList<List<String>>();
            for (Object[] row = cursor.next(); row != null; row = cursor.next()) {
                rows.add(Arrays.stream(row)
                        .map(value -> value == null ? null : ValueText.format(value))
                        .toList());
            }
            return rows;
        }
    }

    public List<List<Object>> prefixesAsked() {
        return prefixesAsked;
    }

    public long rowsGiven() {
        return rowsGiven;
    }

    @Override
    public CommitPoint point() {
        return CommitPoint.START;
    }

    @Override
    public Catalog catalog() {
        return new Catalog(tables, relations);
    }

    @Override
    public Store store(StoreId id) {
        return stores.get(id.number());
    }

    @Override
    public List<SetAside> setAside() {
        return List.of();
    }

    @Override
    public Optional<Freeze> freeze() {
        return Optional.empty();
    }

    @Override
    public List<RowFailure> failures() {
        return failures;
    }

    @Override
    public RowCursor scan(Flow flow, List<Object> keyPrefix) {
        prefixesAsked.add(keyPrefix);
        StoreId id = ((Source.Stored) flow.source()).store();
        List<Integer> keyColumns = store(id).keyColumns().subList(0, keyPrefix.size());
        List<Evaluator> columns =
                flow.columns().stream().map(Evaluator::lenient).toList();
        Iterator<Object[]> rows = contents.get(id.number()).stream()
                .filter(row -> Arrays.equals(
                        KeyCodec.encode(keyColumns.stream().map(i -> row[i]).toArray()),
                        KeyCodec.encode(keyPrefix.toArray())))
                .filter(Evaluator.lenient(flow.filter())::test)
                .map(row -> columns.stream().map(column -> column.evaluate(row)).toArray())
                .iterator();
        return new RowCursor() {
            @Override
            public Object[] next() {
                rowsGiven += rows.hasNext() ? 1 : 0;
                return rows.hasNext() ? rows.next() : null;
            }

            @Override
            public void close() {}
        };
    }

    @Override
    public void close() {}
}
