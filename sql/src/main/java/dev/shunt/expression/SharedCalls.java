package dev.shunt.expression;

import dev.shunt.expression.Expression.Call;
import dev.shunt.value.LongValues;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Compiles expressions over one row so that a call which occurs in several places is evaluated once for each row. Views
 * are inlined into their readers, and an aggregate is several accumulators, so most calls do. The value is kept in a
 * slot after the row's columns, from when it is first needed: the evaluators must be given {@linkplain #widen widened}
 * rows.
 *
 * <p>The two rows of an update share too: a call that reads no changed column is evaluated on the old row alone.
 */
public final class SharedCalls {
    private static final Object NULL = new Object();
    private static final int LAST_COLUMN_BIT = 62;
    private static final int MOST_BYTES_TO_KEEP = 2 << 10;

    private final Map<Call, Shared> shared = new HashMap<>();
    private final Map<Call, Long> masks = new IdentityHashMap<>();
    private int columns;

    /** In the last slot of an update's new row. */
    private record Update(Object[] before, long changedColumns) {}

    public SharedCalls(List<Expression> expressions) {
        Set<Call> seen = new HashSet<>();
        expressions.forEach(expression -> survey(expression, seen));
    }

    private void survey(Expression expression, Set<Call> seen) {
        if (expression instanceof Expression.Column column) {
            columns = Math.max(columns, column.index() + 1);
        } else if (expression instanceof Call call) {
            if (seen.add(call)) {
                call.arguments().forEach(argument -> survey(argument, seen));
            } else {
                shared.computeIfAbsent(call, _ -> new Shared(shared.size()));
            }
            // An argument that reads fewer columns may stay as it is when an update changes the others.
            for (Expression argument : call.arguments()) {
                if (argument instanceof Call inner && isCostly(inner) && maskOf(inner) != maskOf(call)) {
                    shared.computeIfAbsent(inner, _ -> new Shared(shared.size()));
                }
            }
        }
    }

    private static boolean isCostly(Call call) {
        return call.arguments().stream().anyMatch(Call.class::isInstance);
    }

    /** A column's bit in a mask of changed columns. Those from the 63rd on have one together. */
    public static long maskOf(int column) {
        return 1L << Math.min(column, LAST_COLUMN_BIT);
    }

    private long maskOf(Expression expression) {
        if (!(expression instanceof Call call)) {
            return expression instanceof Expression.Column column ? maskOf(column.index()) : 0;
        }
        Long known = masks.get(call);
        if (known == null) {
            known = call.arguments().stream().mapToLong(this::maskOf).reduce(0, (first, second) -> first | second);
            masks.put(call, known);
        }
        return known;
    }

    public boolean isEmpty() {
        return shared.isEmpty();
    }

    /** Like {@link Evaluator#lenient}, for one of the expressions that this was made for. */
    public Evaluator lenient(Expression expression) {
        return new ClosureCompiler(true, this).compile(expression);
    }

    /** A copy of the columns that are read, with room for the shared values. Null stays null. */
    public Object[] widen(Object[] row) {
        if (row == null) {
            return null;
        }
        var wide = new Object[columns + shared.size() + 2];
        System.arraycopy(row, 0, wide, 0, Math.min(row.length, columns));
        return wide;
    }

    /** The same for the new row of an update, given the widened old one, which may be null. */
    public Object[] widen(Object[] row, Object[] before, long changedColumns) {
        Object[] wide = widen(row);
        if (wide != null && before != null) {
            wide[wide.length - 1] = new Update(before, changedColumns);
        }
        return wide;
    }

    /** Whether a widened row, which may be null, has a value that is too long to keep for the rows of a whole batch. */
    public static boolean hasLongValue(Object[] wide) {
        return wide != null && wide[wide.length - 2] != null;
    }

    Evaluator share(Call call, Supplier<Evaluator> compile) {
        Shared known = shared.isEmpty() ? null : shared.get(call);
        if (known == null) {
            return compile.get();
        }
        if (known.evaluator == null) {
            Evaluator plain = compile.get();
            known.evaluator =
                    plain instanceof Operands.Fixed ? plain : new Kept(columns + known.number, maskOf(call), plain);
        }
        return known.evaluator;
    }

    private static final class Shared {
        private final int number;
        private Evaluator evaluator;

        Shared(int number) {
            this.number = number;
        }
    }

    record Kept(int slot, long mask, Evaluator call) implements Evaluator {
        @Override
        public Object evaluate(Object[] row) {
            Object kept = row[slot];
            if (kept != null) {
                return kept == NULL ? null : kept;
            }
            Object value = row[row.length - 1] instanceof Update update && (update.changedColumns & mask) == 0
                    ? evaluate(update.before)
                    : Evaluator.valueOf(call, row);
            row[slot] = value == null ? NULL : value;
            if (LongValues.bytesOf(value) > MOST_BYTES_TO_KEEP) {
                row[row.length - 2] = value;
            }
            return value;
        }
    }
}
