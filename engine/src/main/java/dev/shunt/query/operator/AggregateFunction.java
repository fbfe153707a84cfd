package dev.shunt.query.operator;

import dev.shunt.algebra.AggregateCall;
import dev.shunt.expression.Calls;
import dev.shunt.expression.Evaluator;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expression.Column;
import dev.shunt.expression.Function;
import dev.shunt.expression.builtin.Casts;
import dev.shunt.value.Type;
import dev.shunt.value.Values;
import dev.shunt.value.vector.Vector;
import java.math.BigDecimal;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** One aggregate call. Its arithmetic is that of ordinary expressions, and so are its scales and its overflows. */
final class AggregateFunction {
    /** What one group has gathered so far. */
    static final class State {
        private long count;
        private Object value;
        private Set<List<Object>> seen;
        /** The sum of those doubles that are not finite, which is 0 if there are none. */
        private double notFinite;
    }

    private final AggregateCall call;
    private final Condition filter;
    private final Expression taken;
    private final Evaluator argument;
    private final Evaluator add;
    private final Evaluator divide;

    /** Doubles are added up without rounding, as in a view, so that the order of the rows cannot show in the sum. */
    private final boolean exact;

    AggregateFunction(AggregateCall call) {
        this.call = call;
        this.filter = new Condition(call.filter());
        boolean sums = call.kind() == AggregateCall.Kind.SUM || call.kind() == AggregateCall.Kind.AVG;
        Type type = Type.of(call.type().kind());
        this.exact = sums && type.equals(Type.DOUBLE);
        Expression total = new Column(0, type);
        this.taken = sums ? Calls.cast(call.argument(), type) : call.argument();
        this.argument = Evaluator.strict(taken);
        this.add = sums ? Evaluator.strict(Calls.of(Function.ADD, total, new Column(1, type))) : null;
        this.divide = sums ? Evaluator.strict(Calls.of(Function.DIVIDE, total, new Column(1, Type.BIGINT))) : null;
    }

    void accept(State state, Object[] row, MemoryAllowance.Account memory) {
        add(state, filter.test(row) ? argument.evaluate(row) : null, 1, memory);
    }

    /** What {@link #acceptAll} takes. */
    List<Expression> filterAndArgument() {
        return List.of(call.filter(), taken);
    }

    void acceptAll(
            State[] states, int[] stateOfRow, Vector wanted, Vector values, int size, MemoryAllowance.Account memory) {
        var rows = new GroupedRows(states.length, stateOfRow, wanted, values, size);
        Object[] parts = call.distinct() ? null : rows.partials(call.kind());
        if (parts == null) {
            for (int row = 0; row < size; row++) {
                add(states[stateOfRow[row]], wanted.isTrue(row) ? values.get(row) : null, 1, memory);
            }
        } else {
            for (int group = 0; group < states.length; group++) {
                add(states[group], parts[group], rows.countOf(group), memory);
            }
        }
    }

    /** The value stands for so many rows. */
    private void add(State state, Object given, int rows, MemoryAllowance.Account memory) {
        Object value = given;
        if (value == null || (call.distinct() && !isNew(state, value, memory))) {
            return;
        }
        if (exact) {
            double real = (Double) value;
            state.notFinite += Double.isFinite(real) ? 0 : real;
            value = Double.isFinite(real) ? new BigDecimal(real) : BigDecimal.ZERO;
        }
        Object gathered = state.count == 0 ? value : combine(state.value, value);
        state.count += rows;
        memory.holdBytes(MemoryAllowance.sizeOfValue(gathered) - MemoryAllowance.sizeOfValue(state.value));
        state.value = gathered;
    }

    private Object combine(Object gathered, Object value) {
        return switch (call.kind()) {
            case COUNT -> null;
            case SUM, AVG ->
                exact ? ((BigDecimal) gathered).add((BigDecimal) value) : add.evaluate(new Object[] {gathered, value});
            case MIN, BOOL_AND -> better(gathered, value, Values.compare(value, gathered));
            case MAX, BOOL_OR -> better(gathered, value, Values.compare(gathered, value));
        };
    }

    private static Object better(Object first, Object second, int leadOfFirst) {
        return leadOfFirst == 0 ? Values.shownOf(first, second) : leadOfFirst > 0 ? first : second;
    }

    Object result(State state) {
        return switch (call.kind()) {
            case COUNT -> state.count;
            case AVG -> divide.evaluate(new Object[] {total(state), state.count});
            case SUM -> total(state);
            case MIN, MAX, BOOL_AND, BOOL_OR -> state.value;
        };
    }

    private Object total(State state) {
        if (!exact || state.value == null) {
            return state.value;
        }
        return state.notFinite == 0 ? Casts.cast(state.value, Type.DOUBLE) : (Object) state.notFinite;
    }

    private static boolean isNew(State state, Object value, MemoryAllowance.Account memory) {
        if (state.seen == null) {
            state.seen = new HashSet<>(2);
        }
        boolean added = state.seen.add(RowFunction.keyOf(value));
        if (added) {
            memory.hold(new Object[] {value});
        }
        return added;
    }
}
