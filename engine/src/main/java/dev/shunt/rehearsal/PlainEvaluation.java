package dev.shunt.rehearsal;

import dev.shunt.algebra.Relation;
import dev.shunt.dataflow.Catalog;
import dev.shunt.inspect.Definitions;
import dev.shunt.query.GivenRows;
import dev.shunt.query.QueryRunner;
import dev.shunt.query.operator.Cursors;
import dev.shunt.query.operator.MemoryAllowance;
import dev.shunt.value.LongValues;
import dev.shunt.value.RowCursor;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import dev.shunt.value.Supervision;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;

/**
 * Evaluates a view's definition over the rows of the tables and views that it names, with the operators of ad hoc
 * queries. They share the binder and the scalar functions with the planner, but none of its rewrites.
 */
final class PlainEvaluation {
    /** A view that gives more than this from a few dozen rows is not worth the wait. */
    private static final int MOST_ROWS = 20_000;

    static final long MOST_BYTES = 32 << 20;
    /** For the long values of one view. The rows of all views are held together. */
    private static final long MOST_LONG_BYTES = 1 << 20;

    static final int OTHER_ORDERS = 12;

    private final Relation definition;
    private final GivenRows given = new GivenRows();

    PlainEvaluation(Relation definition, Catalog catalog, Map<String, List<Object[]>> inputs) {
        this.definition = definition;
        inputs.forEach(
                (name, rows) -> given.add(name, catalog.relations().get(name).fields(), rows));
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

    /** How many rows it has, but no more than so many. */
    int count(int most) {
        return rowsOf(Cursors.slice(run(definition), 0, most)).size();
    }

    /** Whether SQL leaves the answer open: an order has ties, or the answer depends on the order in which rows are read. */
    boolean hasOtherAnswers() {
        if (Definitions.ties(definition).anyMatch(ties -> !evaluate(ties).isEmpty())) {
            return true;
        }
        List<Object[]> first = rows();
        var random = new Random(1);
        for (int order = 0; order < OTHER_ORDERS; order++) {
            given.shuffle(random);
            if (!RowDifference.between(first, rows()).isEmpty()) {
                return true;
            }
        }
        return false;
    }

    private List<Object[]> evaluate(Relation query) {
        return rowsOf(run(query));
    }

    private RowCursor run(Relation query) {
        return new QueryRunner(new MemoryAllowance(MOST_BYTES)).run(query, List.of(), given);
    }
}
