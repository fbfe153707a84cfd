package dev.shunt.expression;

import dev.shunt.value.ArrayValue;
import dev.shunt.value.Jsonb;
import dev.shunt.value.LongValues;
import dev.shunt.value.RowCodec;
import java.lang.ref.WeakReference;
import java.util.Arrays;
import java.util.List;

/**
 * Computes an expression over a long value once for consecutive rows that have the same. A function such as {@code unnest} is
 * stored as one row with a count, whose copies come one after another, and differ only in their numbers.
 */
final class LastResult implements Evaluator {
    private static final int FEWEST_ELEMENTS = 8;

    private record Known(Object[] inputs, Object result) {}

    private final Evaluator evaluator;
    private final int[] columns;

    /** Weak, so that an idle thread keeps no long value alive. */
    private final ThreadLocal<WeakReference<Known>> last = new ThreadLocal<>();

    private LastResult(Evaluator evaluator, int[] columns) {
        this.evaluator = evaluator;
        this.columns = columns;
    }

    static Evaluator of(Expression expression, Evaluator evaluator) {
        return evaluator instanceof Operands.Slot || evaluator instanceof Operands.Fixed
                ? evaluator
                : new LastResult(
                        evaluator, Expressions.columns(expression).stream().toArray());
    }

    static Evaluator element(Operands operands) {
        Evaluator array = of(operands.call().argument(0), operands.get(0));
        return new Operands(operands.call(), List.of(array, operands.get(1))).binary(ArrayValue::get);
    }

    @Override
    public Object evaluate(Object[] row) {
        WeakReference<Known> reference = last.get();
        Known known = reference == null ? null : reference.get();
        if (known != null && hasSameInputs(known.inputs, row)) {
            return known.result;
        }
        Object result = evaluator.evaluate(row);
        boolean worthIt = mayBeLong(result);
        for (int column : columns) {
            worthIt |= mayBeLong(row[column]);
        }
        if (worthIt) {
            var inputs = new Object[columns.length];
            Arrays.setAll(inputs, input -> row[columns[input]]);
            last.set(new WeakReference<>(new Known(inputs, result)));
        } else if (reference != null) {
            last.set(null);
        }
        return result;
    }

    private static boolean mayBeLong(Object value) {
        return value instanceof Jsonb
                || (value instanceof String text && text.length() > LongValues.ORDINARY_BYTES)
                || (value instanceof ArrayValue array && array.size() >= FEWEST_ELEMENTS);
    }

    private boolean hasSameInputs(Object[] inputs, Object[] row) {
        for (int input = 0; input < inputs.length; input++) {
            if (!isSame(inputs[input], row[columns[input]])) {
                return false;
            }
        }
        return true;
    }

    /** Equal values may be shown differently. A batch makes short values anew for each row, but not these long ones. */
    private static boolean isSame(Object known, Object value) {
        if (known == value || known instanceof Jsonb || known instanceof ArrayValue) {
            return known == value;
        }
        return known instanceof String || known instanceof Long
                ? known.equals(value)
                : Arrays.equals(RowCodec.encode(new Object[] {known}), RowCodec.encode(new Object[] {value}));
    }
}
