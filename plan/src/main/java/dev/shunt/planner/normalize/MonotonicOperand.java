package dev.shunt.planner.normalize;

import dev.shunt.expression.Expression;
import dev.shunt.expression.Expression.Call;
import dev.shunt.expression.Expression.Column;
import dev.shunt.expression.Expressions;
import dev.shunt.expression.Function;
import dev.shunt.value.Type;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * An operand from which every step up to a formula's result only rises or only falls, whatever the other operands are. A step fails
 * if its result is out of range. So if the formula fails for one of some values of the operand, it fails for the least or the greatest.
 *
 * @param formula with a new column in the operand's place
 * @param isDivisor then that holds only among the negative values, and among the others
 */
record MonotonicOperand(Expression value, Expression formula, boolean isDivisor) {
    private static final Set<Type.Kind> EXACT = EnumSet.of(
            Type.Kind.SMALLINT,
            Type.Kind.INT,
            Type.Kind.BIGINT,
            Type.Kind.NUMERIC,
            Type.Kind.DATE,
            Type.Kind.TIMESTAMP,
            Type.Kind.TIMESTAMPTZ);

    /** The first that reads just some of these columns. {@code free} is the number of the new column. */
    static Optional<MonotonicOperand> in(Expression formula, BitSet columns, int free) {
        return formula instanceof Call call ? in(call, columns, free, true) : Optional.empty();
    }

    private static Optional<MonotonicOperand> in(Call call, BitSet columns, int free, boolean isLast) {
        if (!isMonotonic(call, isLast)) {
            return Optional.empty();
        }
        for (int i = 0; i < call.arguments().size(); i++) {
            Expression argument = call.argument(i);
            BitSet read = Expressions.columns(argument);
            boolean isDivisor = i == 1 && (call.function() == Function.DIVIDE || call.function() == Function.MODULO);
            Optional<MonotonicOperand> found = Optional.empty();
            if (!read.isEmpty() && read.stream().allMatch(columns::get)) {
                found = Optional.of(new MonotonicOperand(argument, new Column(free, argument.type()), isDivisor));
            } else if (!isDivisor && argument instanceof Call inner) {
                found = in(inner, columns, free, false);
            }
            if (found.isPresent()) {
                return Optional.of(found.get().within(call, i));
            }
        }
        return Optional.empty();
    }

    /** A result that nothing more is computed from need only fail at the ends. A product of doubles can also fail near zero. */
    private static boolean isMonotonic(Call call, boolean isLast) {
        List<Type.Kind> kinds =
                call.arguments().stream().map(each -> each.type().kind()).toList();
        boolean exact = EXACT.containsAll(kinds);
        boolean ordered = exact || kinds.stream().allMatch(Type.Kind.DOUBLE::equals);
        return switch (call.function()) {
            case ADD, SUBTRACT, NEGATE -> ordered;
            case MULTIPLY, DIVIDE -> exact;
            case CAST ->
                exact
                        && call.type().kind().number()
                        && EXACT.contains(call.type().kind());
            case ABS -> ordered && isLast;
            case MODULO -> exact && isLast;
            default -> false;
        };
    }

    private MonotonicOperand within(Call call, int position) {
        var arguments = new ArrayList<>(call.arguments());
        arguments.set(position, formula);
        return new MonotonicOperand(value, new Call(call.function(), arguments, call.type()), isDivisor);
    }
}
