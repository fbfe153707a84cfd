package dev.shunt.expression.vector;

import dev.shunt.expression.Expression.Call;
import dev.shunt.expression.Expression.Constant;
import dev.shunt.value.CalendarUnit;
import dev.shunt.value.Type;
import dev.shunt.value.vector.Batch;
import dev.shunt.value.vector.Vector;
import java.util.List;

/** One call, computed for a whole batch. */
interface Kernel {
    /** The results, or null if the arguments are not as the kernel needs them, or the call fails for some row. */
    Vector apply(List<VectorEvaluator> arguments, Batch batch);

    /** Null if the call has none. */
    static Kernel of(Call call) {
        Type type = call.type();
        return switch (call.function()) {
            case AND -> (arguments, batch) -> LogicKernels.connect(arguments, batch, false);
            case OR -> (arguments, batch) -> LogicKernels.connect(arguments, batch, true);
            case CASE -> LogicKernels::choose;
            case COALESCE -> LogicKernels::coalesce;
            case IS_NULL ->
                (arguments, batch) -> LogicKernels.isNull(arguments.getFirst().evaluate(batch), batch.size());
            case NOT -> unary(LogicKernels::not);
            case EQUAL -> comparison(false, true, false);
            case NOT_EQUAL -> comparison(true, false, true);
            case LESS -> comparison(true, false, false);
            case LESS_OR_EQUAL -> comparison(true, true, false);
            case GREATER -> comparison(false, false, true);
            case GREATER_OR_EQUAL -> comparison(false, true, true);
            case ADD, SUBTRACT, MULTIPLY, DIVIDE, MODULO ->
                type.kind().integral() || type.kind() == Type.Kind.NUMERIC
                        ? binary((left, right, size) ->
                                NumberKernels.calculate(call.function(), type.kind(), left, right, size))
                        : null;
            case CAST ->
                type.kind().number()
                        ? unary((value, size) -> NumberKernels.cast(value, type, size))
                        : unary((value, size) -> TimeKernels.cast(value, type.kind(), size));
            case DATE_TRUNC ->
                call.arguments().size() == 2 && call.argument(0) instanceof Constant(String name, Type _)
                        ? CalendarUnit.named(name)
                                .map(unit -> unary((value, size) -> TimeKernels.truncate(unit, value, size)))
                                .orElse(null)
                        : null;
            case EXACT_NUMERIC -> unary((value, size) -> NumberKernels.cast(value, Type.NUMERIC, size));
            case CLAMP -> binary(NumberKernels::clamp);
            default -> null;
        };
    }

    private static Kernel comparison(boolean ifLess, boolean ifEqual, boolean ifGreater) {
        int outcomes = (ifLess ? 1 : 0) | (ifEqual ? 2 : 0) | (ifGreater ? 4 : 0);
        return binary((left, right, size) -> NumberKernels.compare(outcomes, left, right, size));
    }

    /** Takes the last argument. */
    private static Kernel unary(Unary kernel) {
        return (arguments, batch) -> arguments.getLast().evaluate(batch) instanceof Vector.Longs value
                ? kernel.apply(value, batch.size())
                : null;
    }

    private static Kernel binary(Binary kernel) {
        return (arguments, batch) -> arguments.get(0).evaluate(batch) instanceof Vector.Longs left
                        && arguments.get(1).evaluate(batch) instanceof Vector.Longs right
                ? kernel.apply(left, right, batch.size())
                : null;
    }

    interface Unary {
        Vector apply(Vector.Longs value, int size);
    }

    interface Binary {
        Vector apply(Vector.Longs left, Vector.Longs right, int size);
    }
}
