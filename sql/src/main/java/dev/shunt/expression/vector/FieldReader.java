package dev.shunt.expression.vector;

import dev.shunt.expression.Expression;
import dev.shunt.expression.Function;
import dev.shunt.value.ArrayValue;
import dev.shunt.value.vector.Batch;
import dev.shunt.value.vector.Vector;
import dev.shunt.value.vector.Vectors;
import java.util.Optional;

/** Takes an element with a constant number out of a column, or out of such an element. That is how a window's results are read. */
record FieldReader(int column, Optional<FieldReader> outer, long number) implements VectorEvaluator {
    static Optional<FieldReader> of(Expression expression) {
        if (!(expression instanceof Expression.Call call
                && call.function() == Function.ELEMENT
                && call.argument(1) instanceof Expression.Constant constant
                && constant.value() instanceof Long number)) {
            return Optional.empty();
        }
        return call.argument(0) instanceof Expression.Column column
                ? Optional.of(new FieldReader(column.index(), Optional.empty(), number))
                : of(call.argument(0)).map(outer -> new FieldReader(outer.column, Optional.of(outer), number));
    }

    @Override
    public Vector evaluate(Batch batch) {
        return Vectors.of(values(batch), batch.size());
    }

    private Object[] values(Batch batch) {
        Vector arrays = batch.column(column);
        Object[] values = outer.isPresent() ? outer.get().values(batch) : new Object[batch.size()];
        for (int row = 0; row < values.length; row++) {
            values[row] = (outer.isPresent() ? values[row] : arrays.get(row)) instanceof ArrayValue array
                    ? array.get(number)
                    : null;
        }
        return values;
    }
}
