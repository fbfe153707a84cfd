package dev.shunt.expression;

import dev.shunt.expression.builtin.Doubles;
import dev.shunt.expression.builtin.Integers;
import dev.shunt.expression.builtin.Transcendentals;
import dev.shunt.value.Numerics;
import dev.shunt.value.Type.Kind;
import java.math.BigDecimal;
import java.math.RoundingMode;

/** Calls from numbers to a number. */
final class NumberOperations {
    private NumberOperations() {}

    static Evaluator compile(Operands operands) {
        return switch (operands.kind(0)) {
            case NUMERIC -> numeric(operands);
            case DOUBLE -> real(operands);
            default -> integer(operands, operands.call().type().kind());
        };
    }

    private static Evaluator integer(Operands operands, Kind kind) {
        return switch (operands.call().function()) {
            case ADD -> operands.binary((Long a, Long b) -> Integers.add(a, b, kind));
            case SUBTRACT -> operands.binary((Long a, Long b) -> Integers.subtract(a, b, kind));
            case MULTIPLY -> operands.binary((Long a, Long b) -> Integers.multiply(a, b, kind));
            case DIVIDE -> operands.binary((Long a, Long b) -> Integers.divide(a, b, kind));
            case MODULO -> operands.binary(Integers::remainder);
            case BIT_AND -> operands.binary((Long a, Long b) -> a & b);
            case BIT_OR -> operands.binary((Long a, Long b) -> a | b);
            case NEGATE -> operands.unary((Long a) -> Integers.subtract(0, a, kind));
            case ABS -> operands.unary((Long a) -> a < 0 ? Integers.subtract(0, a, kind) : a);
            default -> throw new IllegalArgumentException("Not for integers: " + operands.call());
        };
    }

    private static Evaluator numeric(Operands operands) {
        return switch (operands.call().function()) {
            case ADD -> operands.binary((BigDecimal a, BigDecimal b) -> a.add(b));
            case SUBTRACT -> operands.binary((BigDecimal a, BigDecimal b) -> a.subtract(b));
            case MULTIPLY -> operands.binary((BigDecimal a, BigDecimal b) -> a.multiply(b));
            case DIVIDE -> operands.binary(Numerics::divide);
            case DIV -> operands.binary(Numerics::wholeQuotient);
            case MODULO ->
                operands.binary((BigDecimal a, BigDecimal b) ->
                        a.subtract(Numerics.wholeQuotient(a, b).multiply(b)));
            case NEGATE -> operands.unary((BigDecimal a) -> a.negate());
            case ABS -> operands.unary((BigDecimal a) -> a.abs());
            case SIGN -> operands.unary((BigDecimal a) -> BigDecimal.valueOf(a.signum()));
            case ROUND -> rescale(operands, RoundingMode.HALF_UP);
            case TRUNC -> rescale(operands, RoundingMode.DOWN);
            case CEIL -> rescale(operands, RoundingMode.CEILING);
            case FLOOR -> rescale(operands, RoundingMode.FLOOR);
            case SCALE -> operands.unary((BigDecimal a) -> (long) a.scale());
            case TRIM_SCALE -> operands.unary(Numerics::trimScale);
            case POWER -> operands.binary(Transcendentals::power);
            case SQRT -> operands.unary(Transcendentals::squareRoot);
            case EXP -> operands.unary(Transcendentals::exp);
            case LN -> operands.unary(Transcendentals::ln);
            case LOG ->
                operands.count() == 1
                        ? operands.unary((BigDecimal a) -> Transcendentals.log(BigDecimal.TEN, a))
                        : operands.binary(Transcendentals::log);
            default -> throw new IllegalArgumentException("Not for numerics: " + operands.call());
        };
    }

    private static Evaluator rescale(Operands operands, RoundingMode mode) {
        return operands.withDefault(2, 0L).binary((BigDecimal a, Long scale) -> Numerics.rescale(a, scale, mode));
    }

    private static Evaluator real(Operands operands) {
        return switch (operands.call().function()) {
            case ADD -> operands.binary(Doubles::add);
            case SUBTRACT -> operands.binary((Double a, Double b) -> Doubles.add(a, -b));
            case MULTIPLY -> operands.binary(Doubles::multiply);
            case DIVIDE -> operands.binary(Doubles::divide);
            case POWER -> operands.binary(Doubles::power);
            case NEGATE -> operands.unary((Double a) -> -a);
            case ABS -> operands.unary((Double a) -> Math.abs(a));
            case SIGN -> operands.unary((Double a) -> a > 0 ? 1.0 : a < 0 ? -1.0 : 0.0);
            case ROUND -> operands.unary(Math::rint);
            case TRUNC -> operands.unary((Double a) -> a < 0 ? Math.ceil(a) : Math.floor(a));
            case CEIL -> operands.unary(Math::ceil);
            case FLOOR -> operands.unary(Math::floor);
            case SQRT -> operands.unary(Doubles::squareRoot);
            case EXP -> operands.unary(Doubles::exp);
            case LN -> operands.unary(Doubles::ln);
            case LOG -> operands.unary(Doubles::log10);

            default -> throw new IllegalArgumentException("Not for doubles: " + operands.call());
        };
    }
}
