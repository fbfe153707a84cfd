package dev.shunt.expression.logic;

import dev.shunt.expression.Evaluator;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expression.Call;
import dev.shunt.expression.Expression.Constant;
import dev.shunt.expression.Expressions;
import dev.shunt.expression.Function;
import dev.shunt.expression.FunctionDescriptor;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import dev.shunt.value.Type;
import dev.shunt.value.Type.Kind;
import dev.shunt.value.TypeDescriptor;
import dev.shunt.value.Values;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Finds the calls that may fail. It goes by each function's descriptor, and knows more of those listed here. */
final class Failures {
    /** Numbers with no more digits than this on either side of the point are well within the range of a double. */
    private static final int DOUBLE_DIGITS = 300;

    private static final int MODEST_WIDTH = 1 << 16;

    /** Every cast among these succeeds. */
    private static final Set<Kind> TIMES =
            Set.of(Kind.DATE, Kind.TIMESTAMP, Kind.TIMESTAMPTZ, Kind.TIME, Kind.INTERVAL);

    /** What the conditions of the enclosing CASEs have shown to be either NULL or not zero. */
    private final Set<Expression> nonZero;

    private Failures(Set<Expression> nonZero) {
        this.nonZero = nonZero;
    }

    /** Whether the expression or any part of it may fail. */
    static boolean within(Expression expression) {
        return new Failures(Set.of()).anywhere(expression);
    }

    /** Whether the call may fail although its arguments do not. */
    static boolean inOwnStep(Call call) {
        return !new Failures(Set.of()).isSafe(call);
    }

    /** Whether it may fail other than by overflow, where no CASE guards it. */
    static boolean onBadInput(Expression expression) {
        if (!(expression instanceof Call call) || call.function() == Function.FAILURE_OF) {
            return false;
        }
        if (call.function() == Function.CASE) {
            return onBadInput(call.argument(0));
        }
        var failures = new Failures(Set.of());
        boolean atMostOverflows = switch (call.function()) {
            case ADD, SUBTRACT, MULTIPLY, NEGATE, ABS -> true;
            case DIVIDE -> failures.isNonZero(call.argument(1));
            case CAST -> call.argument(0).type().kind().number();
            default -> false;
        };
        return (!atMostOverflows && !failures.isSafe(call))
                || call.arguments().stream().anyMatch(Failures::onBadInput);
    }

    private boolean anywhere(Expression expression) {
        if (!(expression instanceof Call call) || call.function() == Function.FAILURE_OF) {
            return false;
        }
        if (call.function() == Function.CASE) {
            return inBranches(call.arguments());
        }
        return !isSafe(call) || call.arguments().stream().anyMatch(this::anywhere);
    }

    private boolean inBranches(List<Expression> arguments) {
        Failures remaining = this;
        for (int i = 0; i + 1 < arguments.size(); i += 2) {
            Expression condition = arguments.get(i);
            Expression result = arguments.get(i + 1);
            if (remaining.anywhere(condition)
                    || (!isTried(condition, result)
                            && remaining.given(condition, true).anywhere(result))) {
                return true;
            }
            remaining = remaining.given(condition, false);
        }
        return remaining.anywhere(arguments.getLast());
    }

    /** Whether the condition is that the result does not fail. */
    private static boolean isTried(Expression condition, Expression result) {
        return condition instanceof Call test
                && test.function() == Function.IS_NULL
                && test.argument(0).equals(new Call(Function.FAILURE_OF, List.of(result), Type.TEXT));
    }

    /** A value is not zero if a comparison with a constant went the other way than it would have for zero. */
    private Failures given(Expression condition, boolean held) {
        var known = new HashSet<>(nonZero);
        for (Expression part : held ? Expressions.conjuncts(condition) : Expressions.disjuncts(condition)) {
            if (part instanceof Call call
                    && call.function().comparison()
                    && call.argument(0).type().kind().number()) {
                int subject = call.argument(0) instanceof Constant ? 1 : 0;
                var atZero = new ArrayList<>(call.arguments());
                atZero.set(subject, Expressions.sample(call.argument(subject).type()));
                if (atZero.get(1 - subject) instanceof Constant
                        && Expressions.fold(new Call(call.function(), atZero, Type.BOOLEAN))
                                .equals(new Constant(!held, Type.BOOLEAN))) {
                    known.add(withoutWidening(call.argument(subject)));
                }
            }
        }
        return new Failures(known);
    }

    private boolean isSafe(Call call) {
        if (dev.shunt.expression.Clock.decides(call)) {
            return true;
        }
        if (call.arguments().stream().allMatch(Constant.class::isInstance)) {
            return Expressions.fold(call) instanceof Constant;
        }
        return switch (call.function()) {
            case CAST -> isSafeCast(call);
            case CAST_IN_ZONE -> isSafeCast(call) && passesTrial(call, 0);
            case ANY_ELEMENT ->
                call.argument(2) instanceof Constant(String test, Type _)
                        && Function.valueOf(test).comparison();
            // The text of a JSON may hold an escape that no TEXT can. A JSONB was refused for that when it was made.
            case JSON_CHILD_TEXT, JSON_PATH_TEXT -> call.argument(0).type().kind() == Kind.JSONB;
            case ASSIGN -> call.type().includes(call.argument(0).type());
            case ADD, SUBTRACT, MULTIPLY, NEGATE, ABS -> cannotOverflow(call);
            case DIVIDE -> isNonZero(call.argument(1)) && (cannotOverflow(call) || isNeverMinusOne(call.argument(1)));
            case MODULO, DIV -> isNonZero(call.argument(1));
            case LIKE, ILIKE -> call.argument(1) instanceof Constant(String pattern, Type _) && !pattern.endsWith("\\");
            case SUBSTR -> call.arguments().size() == 2 || liesWithin(call.argument(2), 0, Integer.MAX_VALUE);
            case LPAD, RPAD -> liesWithin(call.argument(1), 0, MODEST_WIDTH) && passesTrial(call, 0);
            case REPLACE ->
                call.argument(1) instanceof Constant(String sought, Type _)
                        && call.argument(2) instanceof Constant(String replacement, Type _)
                        && replacement.length() <= sought.length();
            default -> isSafeByDescriptor(call);
        };
    }

    private static boolean isSafeByDescriptor(Call call) {
        FunctionDescriptor descriptor = call.function().descriptor();
        return switch (descriptor.failure()) {
            case POSSIBLE -> false;
            case NEVER -> true;
            case BY_OTHER_ARGUMENTS -> passesTrial(call, descriptor.varying().orElseThrow());
        };
    }

    private static boolean isSafeCast(Call cast) {
        Expression value = cast.argument(0);
        Kind from = value.type().kind();
        Type to = cast.type();
        if (to.includes(value.type())
                || to.kind().descriptor().category() == TypeDescriptor.Category.STRING
                || (from == Kind.REAL && to.kind() == Kind.DOUBLE)) {
            return true;
        }
        boolean exact = from.integral() || from == Kind.NUMERIC || from == Kind.BOOLEAN;
        if (!exact || to.kind() == Kind.REAL) {
            return TIMES.contains(from) || (from.integral() && to.kind() == Kind.REAL);
        }
        if (to.kind() == Kind.DOUBLE) {
            return Facts.scale(value).orElse(Integer.MAX_VALUE) <= DOUBLE_DIGITS
                    && Range.of(value)
                            .filter(range -> range.magnitude().precision() <= DOUBLE_DIGITS)
                            .isPresent();
        }
        return !to.kind().number() || to.equals(Type.NUMERIC) || fits(cast);
    }

    private static boolean cannotOverflow(Call call) {
        return switch (call.type().kind()) {
            case NUMERIC -> true;
            case SMALLINT, INT, BIGINT -> fits(call);
            case DOUBLE ->
                call.function() == Function.NEGATE
                        || call.function() == Function.ABS
                        || digitsOfDouble(call) <= DOUBLE_DIGITS;
            default ->
                call.function() == Function.SUBTRACT && call.argument(1).type().kind() == Kind.TIMESTAMP;
        };
    }

    /** A bound on how far from the point the first digit of a double lies, to either side. It is infinite if unknown. */
    private static double digitsOfDouble(Expression value) {
        if (value instanceof Constant(Double real, Type _)) {
            return real == 0 ? 0 : Math.abs(Math.log10(Math.abs(real))) + 1;
        }
        if (!(value instanceof Call call)) {
            return Double.POSITIVE_INFINITY;
        }
        Expression first = call.argument(0);
        return switch (call.function()) {
            case MULTIPLY, DIVIDE -> digitsOfDouble(first) + digitsOfDouble(call.argument(1));
            case NULLIF -> digitsOfDouble(first);
            case CAST ->
                Facts.scale(first).isPresent() && Range.of(first).isPresent()
                        ? Math.abs(Facts.scale(first).getAsInt())
                                + integerDigits(Range.of(first).orElseThrow())
                        : Double.POSITIVE_INFINITY;
            default -> Double.POSITIVE_INFINITY;
        };
    }

    private static int integerDigits(Range range) {
        return range.magnitude().toBigInteger().toString().length();
    }

    private static boolean fits(Call call) {
        return Range.unchecked(call)
                .filter(Range.of(call.type()).orElseThrow()::contains)
                .isPresent();
    }

    private static boolean isNeverMinusOne(Expression divisor) {
        return divisor.type().kind().integral()
                && !Range.of(divisor).orElseThrow().contains(-1);
    }

    private boolean isNonZero(Expression divisor) {
        Expression value = withoutWidening(divisor);
        if (nonZero.contains(value)
                || Range.of(value).filter(range -> !range.contains(0)).isPresent()) {
            return true;
        }
        if (!(value instanceof Call call)) {
            return false;
        }
        return switch (call.function()) {
            case NULLIF ->
                call.argument(1) instanceof Constant(Number excluded, Type type)
                        && Values.compare(excluded, Expressions.sample(type).value()) == 0;
            // Only a fraction could become zero, and an integer has none.
            case CAST ->
                call.type().kind() == Kind.DOUBLE
                        && call.argument(0).type().kind().integral()
                        && isNonZero(call.argument(0));
            case GREATEST ->
                call.arguments().stream()
                        .anyMatch(floor -> floor instanceof Constant(Number least, Type _) && least.doubleValue() > 0);
            default -> false;
        };
    }

    private static Expression withoutWidening(Expression value) {
        return value instanceof Call cast
                        && cast.function() == Function.CAST
                        && (cast.type().includes(cast.argument(0).type())
                                || (cast.type().equals(Type.NUMERIC)
                                        && cast.argument(0).type().kind().integral()))
                ? withoutWidening(cast.argument(0))
                : value;
    }

    private static boolean liesWithin(Expression value, long least, long most) {
        return Range.of(value)
                .filter(new Range(BigDecimal.valueOf(least), BigDecimal.valueOf(most))::contains)
                .isPresent();
    }

    /** For functions that fail for all values of one argument or for none, depending on their other arguments. */
    private static boolean passesTrial(Call call, int varying) {
        return trial(call, varying)
                .filter(trial -> Expressions.fold(trial) instanceof Constant)
                .isPresent();
    }

    /** Raises the error of a constant pattern or field name for which every row would fail. */
    static void tryPattern(Call call) {
        FunctionDescriptor descriptor = call.function().descriptor();
        try {
            descriptor
                    .varying()
                    .flatMap(position -> trial(call, position))
                    .ifPresent(constant -> Evaluator.strict(constant).evaluate(new Object[0]));
        } catch (SqlException failure) {
            if (descriptor.failure() == FunctionDescriptor.Failure.BY_OTHER_ARGUMENTS
                    || failure.state() == SqlState.FEATURE_NOT_SUPPORTED) {
                throw failure;
            }
        }
    }

    /** The call for some value of one argument, if all the others are constants. */
    private static Optional<Call> trial(Call call, int varying) {
        var arguments = new ArrayList<>(call.arguments());
        arguments.set(varying, Expressions.sample(call.argument(varying).type()));
        return arguments.stream().allMatch(Constant.class::isInstance)
                ? Optional.of(new Call(call.function(), arguments, call.type()))
                : Optional.empty();
    }
}
