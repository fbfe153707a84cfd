package dev.shunt.query.operator;

import dev.shunt.expression.Evaluator;
import dev.shunt.expression.Expression;
import dev.shunt.value.KeyCodec;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import java.util.Arrays;
import java.util.List;

/** Computes one row from another. */
final class RowFunction {
    /** As much as one message from a client can hold. */
    private static final long MAX_ROW_CHARACTERS = 64 << 20;

    private final Evaluator[] columns;

    RowFunction(List<Expression> columns) {
        this.columns = columns.stream().map(Evaluator::strict).toArray(Evaluator[]::new);
    }

    Object[] apply(Object[] row) {
        var result = new Object[columns.length];
        long characters = 0;
        for (int i = 0; i < columns.length; i++) {
            result[i] = columns[i].evaluate(row);
            characters += result[i] instanceof String text ? text.length() : 0;
            if (characters > MAX_ROW_CHARACTERS) {
                throw new SqlException(SqlState.LIMIT_EXCEEDED, "a row may have " + MAX_ROW_CHARACTERS + " characters");
            }
        }
        return result;
    }

    /** A hash key that is the same for rows that SQL does not tell apart, such as 1.0 and 1.00. */
    static List<Object> keyOf(Object... values) {
        var key = new Object[values.length];
        for (int i = 0; i < key.length; i++) {
            key[i] = values[i] == null ? null : KeyCodec.canonical(values[i]);
        }
        return Arrays.asList(key);
    }

    static Object[] concatenate(Object[] first, Object[] second) {
        Object[] row = Arrays.copyOf(first, first.length + second.length);
        System.arraycopy(second, 0, row, first.length, second.length);
        return row;
    }
}
