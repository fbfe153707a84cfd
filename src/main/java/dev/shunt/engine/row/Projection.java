package dev.shunt.engine.row;

import dev.shunt.dataflow.Flow;
import dev.shunt.expression.Evaluator;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expressions;
import java.util.BitSet;
import java.util.List;

/** A compiled filter and list of columns, which knows the input columns that each part reads. */
public final class Projection {
    private final Evaluator filter;
    private final Evaluator copies;
    private final Evaluator[] columns;
    private final long[] columnMasks;
    private final long weightMask;
    private final long mask;
    private final BitSet inputs;

    public Projection(Expression filter, List<Expression> columns, Expression copies) {
        this.filter = filter.equals(Expression.TRUE) ? null : Evaluator.lenient(filter);
        this.copies = copies.equals(Expression.ONE) ? null : Evaluator.lenient(copies);
        this.columns = new Evaluator[columns.size()];
        this.columnMasks = new long[columns.size()];
        this.inputs = new BitSet();
        inputs.or(Expressions.columns(filter));
        inputs.or(Expressions.columns(copies));
        this.weightMask = ColumnMask.reading(inputs);
        for (int column = 0; column < this.columns.length; column++) {
            BitSet read = Expressions.columns(columns.get(column));
            this.columns[column] = Evaluator.lenient(columns.get(column));
            columnMasks[column] = ColumnMask.reading(read);
            inputs.or(read);
        }
        this.mask = ColumnMask.reading(inputs);
    }

    public static Projection of(Flow flow) {
        return new Projection(flow.filter(), flow.columns(), flow.copies());
    }

    public int width() {
        return columns.length;
    }

    /** The input columns that are read. The set must not be changed. */
    public BitSet inputs() {
        return inputs;
    }

    /** The {@link ColumnMask} of all that is read. */
    public long mask() {
        return mask;
    }

    /** The {@link ColumnMask} of what {@link #weight} reads. */
    public long weightMask() {
        return weightMask;
    }

    /** The {@link ColumnMask} of what the columns from {@code first} up to {@code end} read. */
    public long columnMask(int first, int end) {
        long union = ColumnMask.NONE;
        for (int column = first; column < end; column++) {
            union |= columnMasks[column];
        }
        return union;
    }

    /** How many times the row counts: zero if it is absent or fails the filter. */
    public long weight(Object[] row) {
        if (row == null || (filter != null && !filter.test(row))) {
            return 0;
        }
        if (copies == null) {
            return 1;
        }
        return copies.evaluate(row) instanceof Long weight ? weight : 0;
    }

    public Object column(int column, Object[] row) {
        return columns[column].evaluate(row);
    }

    public Object[] project(Object[] row) {
        Object[] result = new Object[columns.length];
        for (int column = 0; column < result.length; column++) {
            result[column] = columns[column].evaluate(row);
        }
        return result;
    }

    /** Projects the change's new row, given its old row's projection, computing only the columns that may differ. */
    public Object[] projectAfter(Change change, Object[] projectedBefore) {
        Object[] result = projectedBefore.clone();
        for (int column = 0; column < result.length; column++) {
            if (change.affects(columnMasks[column])) {
                result[column] = columns[column].evaluate(change.after());
            }
        }
        return result;
    }
}
