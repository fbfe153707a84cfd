package dev.shunt.engine.row;

import dev.shunt.dataflow.Flow;
import dev.shunt.expression.Evaluator;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expressions;
import dev.shunt.expression.SharedCalls;
import java.util.BitSet;
import java.util.List;
import java.util.function.Function;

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
        this(filter, columns, copies, Evaluator::lenient);
    }

    private Projection(
            Expression filter, List<Expression> columns, Expression copies, Function<Expression, Evaluator> compile) {
        this.filter = filter.equals(Expression.TRUE) ? null : compile.apply(filter);
        this.copies = copies.equals(Expression.ONE) ? null : compile.apply(copies);
        this.columns = new Evaluator[columns.size()];
        this.columnMasks = new long[columns.size()];
        this.inputs = new BitSet();
        inputs.or(Expressions.columns(filter));
        inputs.or(Expressions.columns(copies));
        this.weightMask = ColumnMask.reading(inputs);
        for (int column = 0; column < this.columns.length; column++) {
            BitSet read = Expressions.columns(columns.get(column));
            this.columns[column] = compile.apply(columns.get(column));
            columnMasks[column] = ColumnMask.reading(read);
            inputs.or(read);
        }
        this.mask = ColumnMask.reading(inputs);
    }

    public static Projection of(Flow flow) {
        return new Projection(flow.filter(), flow.columns(), flow.copies());
    }

    /** One that takes only rows which {@code shared} has widened. */
    public static Projection of(Flow flow, SharedCalls shared) {
        return new Projection(flow.filter(), flow.columns(), flow.copies(), shared::lenient);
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
        return Evaluator.valueOf(columns[column], row);
    }

    public Object[] project(Object[] row) {
        Object[] result = new Object[columns.length];
        for (int column = 0; column < result.length; column++) {
            result[column] = column(column, row);
        }
        return result;
    }

    /** Projects the change's new row, given its old row's projection, computing only the columns that may differ. */
    public Object[] projectAfter(Change change, Object[] projectedBefore) {
        Object[] result = projectedBefore.clone();
        for (int column = 0; column < result.length; column++) {
            if (change.affects(columnMasks[column])) {
                result[column] = column(column, change.after());
            }
        }
        return result;
    }
}
