package dev.shunt.query.spill;

import dev.shunt.expression.Expression;
import dev.shunt.value.RowCursor;
import java.util.List;
import java.util.function.Function;

/**
 * An operator whose result is the sum of its results for each key.
 *
 * @param keys for each input, what gives a row's key
 * @param operator makes the operator over some inputs, which it closes
 */
public record KeyedOperator(Holds holds, List<List<Expression>> keys, Function<List<RowCursor>, RowCursor> operator) {
    public enum Holds {
        /** A little for each key, however many rows have it. */
        KEYS,
        /** All the rows of its smallest input. */
        ROWS
    }
}
