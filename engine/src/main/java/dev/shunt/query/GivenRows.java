package dev.shunt.query;

import dev.shunt.algebra.Field;
import dev.shunt.algebra.Relation;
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
import dev.shunt.value.RowCursor;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;

/** Tables and views whose rows are lists in memory, for queries to read without an engine. */
public final class GivenRows implements Snapshot {
    private final List<List<Object[]>> contents = new ArrayList<>();
    private final Map<String, Catalog.Readable> relations = new HashMap<>();

    public void add(String name, List<Field> fields, List<Object[]> rows) {
        List<Expression> columns =
                Expressions.identity(fields.stream().map(Field::type).toList());
        var flow = new Flow(new Source.Stored(new StoreId(contents.size())), Expression.TRUE, columns, Expression.ONE);
        relations.put(name, new Catalog.Readable(fields, List.of(flow), List.of()));
        contents.add(new ArrayList<>(rows));
    }

    public boolean has(String name) {
        return relations.containsKey(name);
    }

    /** Changes the order in which scans give the rows. */
    public void shuffle(Random random) {
        contents.forEach(rows -> Collections.shuffle(rows, random));
    }

    /** All rows of the query, however many. */
    public List<Object[]> evaluate(Relation query) {
        try (RowCursor cursor = new QueryRunner().run(query, List.of(), this)) {
            var rows = new ArrayList<Object[]>();
            for (Object[] row = cursor.next(); row != null; row = cursor.next()) {
                rows.add(row);
            }
            return rows;
        }
    }

    @Override
    public RowCursor scan(Flow flow, List<Object> keyPrefix) {
        Evaluator filter = Evaluator.lenient(flow.filter());
        List<Evaluator> columns =
                flow.columns().stream().map(Evaluator::lenient).toList();
        Iterator<Object[]> rows = contents
                .get(((Source.Stored) flow.source()).store().number())
                .stream()
                .filter(filter::test)
                .map(row -> columns.stream().map(column -> column.evaluate(row)).toArray())
                .iterator();
        return new RowCursor() {
            @Override
            public Object[] next() {
                return rows.hasNext() ? rows.next() : null;
            }

            @Override
            public void close() {}
        };
    }

    /** A table without a key, so that no scan asks for a prefix. */
    @Override
    public Store store(StoreId id) {
        return new Store.Table(id, List.of(), List.of());
    }

    @Override
    public Catalog catalog() {
        return new Catalog(Map.of(), relations);
    }

    @Override
    public CommitPoint point() {
        return CommitPoint.START;
    }

    @Override
    public List<RowFailure> failures() {
        return List.of();
    }

    @Override
    public Optional<Freeze> freeze() {
        return Optional.empty();
    }

    @Override
    public List<SetAside> setAside() {
        return List.of();
    }

    @Override
    public void close() {}
}
