package dev.shunt.expression;

import static dev.shunt.expression.FunctionDescriptor.function;
import static dev.shunt.expression.FunctionDescriptor.operator;
import static dev.shunt.expression.FunctionDescriptor.unnamed;

import dev.shunt.expression.FunctionDescriptor.Implementation;
import dev.shunt.expression.FunctionDescriptor.Rewrite;
import dev.shunt.expression.builtin.Buckets;
import dev.shunt.expression.builtin.Doubles;
import dev.shunt.expression.builtin.Integers;
import dev.shunt.expression.builtin.Intervals;
import dev.shunt.expression.builtin.Jsons;
import dev.shunt.value.Interval;
import dev.shunt.value.Numerics;
import dev.shunt.value.Real;
import dev.shunt.value.Type;
import dev.shunt.value.Type.Kind;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.function.DoubleUnaryOperator;

/** The descriptors of arithmetic. */
final class NumberFunctions {
    private static final Kind[] INTEGERS = {Kind.SMALLINT, Kind.INT, Kind.BIGINT};

    private interface OfIntegers {
        long apply(long left, long right, Kind kind);
    }

    private NumberFunctions() {}

    static FunctionDescriptor add() {
        return TimeFunctions.withSums(arithmetic("+", Integers::add, BigDecimal::add, Doubles::add));
    }

    static FunctionDescriptor subtract() {
        return TimeFunctions.withDifferences(
                        arithmetic("-", Integers::subtract, BigDecimal::subtract, (a, b) -> Doubles.add(a, -b)))
                .takes("jsonb, text -> jsonb; jsonb, int -> jsonb; jsonb, text[] -> jsonb")
                .by(o -> o.binary(Jsons::without));
    }

    static FunctionDescriptor multiply() {
        return arithmetic("*", Integers::multiply, Numerics::multiply, Doubles::multiply)
                .takes("interval, float8 -> interval")
                .by(o -> o.binary(Intervals::multiply))
                .takes("float8, interval -> interval")
                .by(o -> o.binary((Double factor, Interval span) -> Intervals.multiply(span, factor)));
    }

    static FunctionDescriptor divide() {
        return arithmetic("/", Integers::divide, Numerics::divide, Doubles::divide)
                .takes("interval, float8 -> interval")
                .by(o -> o.binary(Intervals::divide));
    }

    static FunctionDescriptor modulo() {
        return operator("%")
                .alias("mod")
                .takes("T, T -> T", INTEGERS)
                .by(o -> o.binary(Integers::remainder))
                .takes("numeric, numeric -> numeric")
                .by(o -> o.binary((BigDecimal a, BigDecimal b) ->
                        a.subtract(Numerics.wholeQuotient(a, b).multiply(b))));
    }

    static FunctionDescriptor bitwise(String symbol, Operands.Binary<Long, Long> operation) {
        return operator(symbol)
                .takes("T, T -> T", INTEGERS)
                .by(o -> o.binary(operation))
                .neverFails();
    }

    static FunctionDescriptor negate() {
        return unnamed()
                .takes("T -> T", INTEGERS)
                .by(o -> o.unary((Long a) -> Integers.subtract(0, a, o.type().kind())))
                .takes("numeric -> numeric")
                .by(o -> o.unary((BigDecimal a) -> a.negate()))
                .takes("real -> real")
                .by(o -> o.unary((Real a) -> new Real(-a.value())))
                .takes("float8 -> float8")
                .by(o -> o.unary((Double a) -> -a))
                .takes("interval -> interval")
                .by(o -> o.unary(Intervals::negate));
    }

    static FunctionDescriptor abs() {
        return unary(BigDecimal::abs, Math::abs)
                .takes("T -> T", INTEGERS)
                .by(o -> o.unary(
                        (Long a) -> a < 0 ? Integers.subtract(0, a, o.type().kind()) : a))
                .takes("real -> real")
                .by(o -> o.unary((Real a) -> new Real(Math.abs(a.value()))))
                .inBatches(o -> o.kind(0) == Kind.DOUBLE ? DoubleKernels.unary(o, Math::abs) : NumberKernels.signed(o));
    }

    static FunctionDescriptor rounding(RoundingMode mode, DoubleUnaryOperator ofDouble) {
        return unary(a -> Numerics.rescale(a, 0, mode), ofDouble)
                .neverFails()
                .inBatches(
                        o -> o.kind(0) == Kind.DOUBLE ? DoubleKernels.unary(o, ofDouble) : RoundingKernel.of(o, mode));
    }

    static Implementation toScale(RoundingMode mode) {
        return o -> o.binary((BigDecimal a, Long scale) -> Numerics.rescale(a, scale, mode));
    }

    static FunctionDescriptor unary(Operands.Unary<BigDecimal> ofNumeric, DoubleUnaryOperator ofDouble) {
        return ofDouble(ofDouble).takes("numeric -> numeric").by(o -> o.unary(ofNumeric));
    }

    static FunctionDescriptor ofDouble(DoubleUnaryOperator operation) {
        return function()
                .takes("float8 -> float8")
                .by(o -> o.unary((Double a) -> operation.applyAsDouble(a)))
                .inBatches(o -> o.kind(0) == Kind.DOUBLE ? DoubleKernels.unary(o, operation) : null);
    }

    static FunctionDescriptor trigonometric(DoubleUnaryOperator operation) {
        return ofDouble(a -> Doubles.withinDomain(a, operation.applyAsDouble(a)));
    }

    static FunctionDescriptor widthBucket() {
        return function()
                .takes("numeric, numeric, numeric, int -> int")
                .by(o -> o.many(a -> Buckets.of((BigDecimal) a[0], (BigDecimal) a[1], (BigDecimal) a[2], (Long) a[3])))
                .takes("float8, float8, float8, int -> int")
                .by(o -> o.many(a -> Buckets.of((Double) a[0], (Double) a[1], (Double) a[2], (Long) a[3])));
    }

    /** A REAL beside any other number is taken for a DOUBLE. */
    static Rewrite inDoubles(String symbol) {
        return (typing, a) ->
                typing.operator(symbol, typing.cast(a.getFirst(), Type.DOUBLE), typing.cast(a.getLast(), Type.DOUBLE));
    }

    private static FunctionDescriptor arithmetic(
            String symbol,
            OfIntegers integers,
            Operands.Binary<BigDecimal, BigDecimal> numerics,
            Operands.Binary<Double, Double> doubles) {
        return operator(symbol)
                .takes("T, T -> T", INTEGERS)
                .by(o -> {
                    Kind kind = o.type().kind();
                    return o.binary((Long a, Long b) -> integers.apply(a, b, kind));
                })
                .takes("numeric, numeric -> numeric")
                .by(o -> o.binary(numerics))
                .takes("float8, float8 -> float8")
                .by(o -> o.binary(doubles))
                // A double has so many more digits that rounding twice gives what rounding once would.
                .takes("real, real -> real")
                .by(o -> o.binary(
                        (Real a, Real b) -> Real.of((Double) doubles.apply((double) a.value(), (double) b.value()))))
                .takes("real, float8 -> float8; float8, real -> float8")
                .as(inDoubles(symbol));
    }
}
