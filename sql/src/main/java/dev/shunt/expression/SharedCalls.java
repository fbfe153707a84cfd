package dev.shunt.expression;

import dev.shunt.expression.Expression.Call;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Compiles expressions over one row so that a call which occurs in several places is evaluated once for each row. Views
 * are inlined into their readers, and an aggregate is several accumulators, so most calls do. The value is kept in a
 * slot after the row's columns, from when it is first needed: the evaluators must be given {@linkplain #widen widened}
 * rows.
 */
public final class SharedCalls {
    private static final Object NULL = new Object();

    private final Map<Call, Shared> shared = new HashMap<>();
    private int columns;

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
            } else if (!shared.containsKey(call)) {
                shared.put(call, new Shared(shared.size()));
            }
        }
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
        var wide = new Object[columns + shared.size()];
        System.arraycopy(row, 0, wide, 0, Math.min(row.length, columns));
        return wide;
    }

    Evaluator share(Call call, Supplier<Evaluator> compile) {
        Shared known = shared.isEmpty() ? null : shared.get(call);
        if (known == null) {
            return compile.get();
        }
        if (known.evaluator == null) {
            Evaluator plain = compile.get();
            known.evaluator = plain instanceof Operands.Fixed ? plain : new Kept(columns + known.number, plain);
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

    record Kept(int slot, Evaluator call) implements Evaluator {
        @Override
        public Object evaluate(Object[] row) {
            Object kept = row[slot];
            if (kept != null) {
                return kept == NULL ? null : kept;
            }
            Object value = Evaluator.valueOf(call, row);
            row[slot] = value == null ? NULL : value;
            return value;
        }
    }
}
