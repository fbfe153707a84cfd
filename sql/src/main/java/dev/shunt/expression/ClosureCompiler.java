package dev.shunt.expression;

import dev.shunt.expression.Expression.Call;
import dev.shunt.expression.Expression.Column;
import dev.shunt.expression.Expression.Constant;
import dev.shunt.expression.Expression.Parameter;
import dev.shunt.expression.Operands.Fixed;
import dev.shunt.value.ByteWriter;
import dev.shunt.value.KeyCodec;
import dev.shunt.value.LongValues;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import dev.shunt.value.Supervision;
import dev.shunt.value.Type;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/** Turns an expression into a tree of closures, each specialised to its types and constants. */
record ClosureCompiler(boolean lenient) {
    static final ClosureCompiler STRICT = new ClosureCompiler(false);
    static final ClosureCompiler LENIENT = new ClosureCompiler(true);

    private static final Object[] NO_ROW = {};

    Evaluator compile(Expression expression) {
        return switch (expression) {
            case Constant constant -> new Fixed(constant.value());
            case Column(int index, Type _) -> new Operands.Slot(index);
            case Parameter parameter ->
                _ -> {
                    throw new IllegalStateException("$" + (parameter.index() + 1) + " has not been bound");
                };
            case Call call -> compile(call);
        };
    }

    private Evaluator compile(Call call) {
        if (lenient && call.function() == Function.FAILURE_OF) {
            return LastResult.of(call, STRICT.compile(call));
        }
        FunctionDescriptor descriptor = call.function().descriptor();
        Optional<FusedCall> fused = FusedCall.of(call);
        List<Expression> arguments = fused.map(FusedCall::arguments).orElse(call.arguments());
        var operands = new Operands(call, arguments.stream().map(this::compile).toList());
        Evaluator plain = fused.isPresent()
                ? fused.get().compile(operands)
                : descriptor.implementationOf(call).compile(operands);
        Evaluator evaluator = lenient && !descriptor.isLogic() ? orNull(withinLimit(call, plain)) : plain;
        return operands.evaluators().stream().allMatch(Fixed.class::isInstance) ? fold(evaluator, operands) : evaluator;
    }

    /** A constant that fails is left to fail when, and if, it is reached. One that is huge or has grown is not kept, as there may be many. */
    private static Evaluator fold(Evaluator constant, Operands operands) {
        List<Object> arguments = operands.evaluators().stream()
                .map(argument -> argument.evaluate(NO_ROW))
                .toList();
        Supplier<Fixed> trial = () -> new Fixed(constant.evaluate(NO_ROW));
        try {
            // A large value of small arguments would not be kept, so it is neither made nor counted.
            Fixed result = LongValues.heapBytesOfAll(arguments) < Supervision.LARGE_CHARACTERS
                    ? Supervision.callWithin(0, trial)
                    : trial.get();
            if (result == null) {
                return constant;
            }
            if (!Expressions.isHuge(result.value())) {
                return Expressions.outgrows(result.value(), arguments) ? constant : result;
            }
            Supervision.nextRow();
            return constant;
        } catch (SqlException failure) {
            return constant;
        }
    }

    /** No check watches for a result that is too large, so NULL in its place would pass for the answer. */
    private static Evaluator withinLimit(Call call, Evaluator plain) {
        if (!call.function().descriptor().canOutgrowLimit()
                || Expressions.columns(call).isEmpty()) {
            return plain;
        }
        return row -> {
            try {
                return plain.evaluate(row);
            } catch (SqlException failure) {
                throw failure.state() == SqlState.LIMIT_EXCEEDED ? new Supervision.Abort(failure) : failure;
            }
        };
    }

    private static Evaluator orNull(Evaluator call) {
        if (call instanceof Operands.UnaryCall unary) {
            return new Operands.UnaryCall(unary.first(), unary.function(), true);
        }
        if (call instanceof Operands.BinaryCall binary) {
            return new Operands.BinaryCall(binary.first(), binary.second(), binary.function(), true);
        }
        return row -> {
            try {
                return call.evaluate(row);
            } catch (SqlException failure) {
                return null;
            }
        };
    }

    static Evaluator failureOf(Operands operands) {
        Evaluator argument = operands.get(0);
        return row -> {
            try {
                argument.evaluate(row);
                return null;
            } catch (SqlException failure) {
                return failure.state().name() + ":" + failure.getMessage();
            }
        };
    }

    static Evaluator unlessFailed(Operands operands) {
        Evaluator error = operands.get(0);
        Evaluator value = operands.get(1);
        return row -> {
            if (error.evaluate(row) instanceof String text) {
                // A rehearsal tries any text in its place.
                throw Arrays.stream(SqlState.values())
                        .filter(state -> text.startsWith(state.name() + ":"))
                        .findFirst()
                        .map(state -> new SqlException(
                                state, text.substring(state.name().length() + 1)))
                        .orElseGet(() -> new SqlException(SqlState.INVALID_PARAMETER_VALUE, text));
            }
            return value.evaluate(row);
        };
    }

    static Evaluator hash(Operands operands) {
        List<Evaluator> values = operands.evaluators();
        return row -> {
            var key = new ByteWriter();
            values.forEach(value -> KeyCodec.write(key, value.evaluate(row)));
            byte[] bytes = key.array();
            long hash = key.size();
            for (int i = 0; i < key.size(); i++) {
                hash = HashCommon.mix(hash + bytes[i] + 1);
            }
            return HashCommon.murmurHash3(hash);
        };
    }

    static Evaluator singleValue(Operands operands) {
        Evaluator count = operands.get(0);
        Evaluator value = operands.get(1);
        return row -> {
            if (count.evaluate(row) instanceof Long rows && rows > 1) {
                throw new SqlException(
                        SqlState.CARDINALITY_VIOLATION,
                        "more than one row returned by a subquery used as an expression");
            }
            return value.evaluate(row);
        };
    }
}
