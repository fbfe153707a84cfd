package dev.shunt.rehearsal;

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
import dev.shunt.inspect.Definitions;
import dev.shunt.query.QueryRunner;
import dev.shunt.query.operator.MemoryAllowance;
import dev.shunt.value.LongValues;
import dev.shunt.value.RowCursor;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import dev.shunt.value.Supervision;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;

/**
 * Evaluates a view's definition over the rows of the tables and views that it names, with the operators of ad hoc
 * queries. They share the binder and the scalar functions with the planner, but none of its rewrites.
 */
final class PlainEvaluation implements Snapshot {
    /** A view that gives more than this from a few dozen rows is not worth the wait. */
    private static final int MOST_ROWS = 20_000;

    static final long MOST_BYTES = 32 << 20;
    /** For the long values of one view. The rows of all views are held together. */
    private static final long MOST_LONG_BYTES = 1 << 20;

    static final int OTHER_ORDERS = 12;

    private final Relation definition;
    private final List<List<Object[]>> contents = new ArrayList<>();
    private final Map<String, Catalog.Readable> relations = new HashMap<>();

    PlainEvaluation(Relation definition, Catalog catalog, Map<String, List<Object[]>> inputs) {
        this.definition = definition;
        inputs.forEach((name, rows) -> {
            List<Field> fields = catalog.relations().get(name).fields();
            List<Expression> columns =
                    Expressions.identity(fields.stream().map(Field::type).toList());
            var flow =
                    new Flow(new Source.Stored(new StoreId(contents.size())), Expression.TRUE, columns, Expression.ONE);
            relations.put(name, new Catalog.Readable(fields, List.of(flow), List.of()));
            contents.add(new ArrayList<>(rows));
        });
    }

    /** Reads a cursor to its end. Throws a {@link SqlException} if it has too many rows. */
    static List<Object[]> rowsOf(RowCursor cursor) {
        try (cursor) {
            var rows = new ArrayList<Object[]>();
            long bytes = 0;
            for (Object[] row = cursor.next(); row != null; row = cursor.next()) {
                Supervision.nextRow();
                bytes += LongValues.bytesIn(row);
                if (rows.size() == MOST_ROWS || bytes > MOST_LONG_BYTES) {
                    throw new SqlException(SqlState.OUT_OF_MEMORY, "too many rows for a rehearsal");
                }
                rows.add(row);
            }
            return rows;
        }
    }

    List<Object[]> rows() {
        return evaluate(definition);
    }

    /** Whether SQL leaves the answer open: an order has ties, or the answer depends on the order in which rows are read. */
    boolean hasOtherAnswers() {
        if (Definitions.ties(definition).anyMatch(ties -> !evaluate(ties).isEmpty())) {
            return true;
        }
        List<Object[]> first = rows();
        var random = new Random(1);
        for (int order = 0; order < OTHER_ORDERS; order++) {
            contents.forEach(rows -> Collections.shuffle(rows, random));
            if (!RowDifference.between(first, rows()).isEmpty()) {
                return true;
            }
        }
        return false;
    }

    private List<Object[]> evaluate(Relation query) {
        return rowsOf(new QueryRunner(new MemoryAllowance(MOST_BYTES)).run(query, List.of(), this));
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
