package dev.shunt.expression;

import dev.shunt.value.LongForm;
import dev.shunt.value.Numerics;
import dev.shunt.value.SqlException;
import dev.shunt.value.vector.Vector;
import dev.shunt.value.vector.Vector.Longs;
import java.util.function.DoubleUnaryOperator;

/** Arithmetic on doubles, for batches whose results are all ordinary: finite, no negative zero, and no zero by underflow. */
final class DoubleKernels {
    static final long GREATEST_EXACT_INTEGER = 1L << 53;

    private DoubleKernels() {}

    static Vector calculate(Function function, Vector one, Vector other, int size) {
        if (!(one instanceof Longs left
                && left.form() == LongForm.DOUBLE
                && other instanceof Longs right
                && right.form() == LongForm.DOUBLE)) {
            return null;
        }
        boolean[] nulls = NumberKernels.eitherNull(left, right, size);
        boolean scales = function == Function.MULTIPLY || function == Function.DIVIDE;
        var results = new long[size];
        for (int row = 0; row < size; row++) {
            if (nulls != null && nulls[row]) {
                continue;
            }
            double first = LongForm.toDouble(left.values()[row]);
            double second = LongForm.toDouble(right.values()[row]);
            double result = switch (function) {
                case ADD -> first + second;
                case SUBTRACT -> first - second;
                case MULTIPLY -> first * second;
                case DIVIDE -> first / second;
                default -> throw new IllegalArgumentException("Not arithmetic of doubles: " + function);
            };
            results[row] = LongForm.ofDouble(result);
            if (!Double.isFinite(result)
                    || (result == 0 && (results[row] != 0 || (scales && first != 0 && second != 0)))) {
                return null;
            }
        }
        return new Longs(LongForm.DOUBLE, results, nulls);
    }

    /** The operation is the row evaluator's own. */
    static Kernel unary(KernelOperands o, DoubleUnaryOperator operation) {
        return o.unary(0, (value, size) -> {
            if (value.form() != LongForm.DOUBLE) {
                return null;
            }
            var results = new long[size];
            try {
                for (int row = 0; row < size; row++) {
                    double result =
                            value.isNull(row) ? 0 : operation.applyAsDouble(LongForm.toDouble(value.values()[row]));
                    results[row] = LongForm.ofDouble(result);
                    if (!Double.isFinite(result) || (result == 0 && results[row] != 0)) {
                        return null;
                    }
                }
            } catch (SqlException _) {
                return null;
            }
            return new Longs(LongForm.DOUBLE, results, value.nulls());
        });
    }

    /** Rounds halves to even. Null if one is beyond the integers that doubles hold exactly. */
    static Longs toIntegers(Longs value, int size) {
        if (value.form() != LongForm.DOUBLE) {
            return null;
        }
        var results = new long[size];
        for (int row = 0; row < size; row++) {
            double real = value.isNull(row) ? 0 : LongForm.toDouble(value.values()[row]);
            if (Double.isNaN(real) || Math.abs(real) > (double) GREATEST_EXACT_INTEGER) {
                return null;
            }
            results[row] = (long) Math.rint(real);
        }
        return new Longs(LongForm.INTEGER, results, value.nulls());
    }

    /** The digits and the power of ten are both exact as doubles, so their quotient is rounded once. */
    static Vector ofExact(Longs numbers, int size) {
        if (numbers.form().scale() > Numerics.COMPACT_DIGITS
                || !NumberKernels.areWithin(GREATEST_EXACT_INTEGER, numbers.values(), size)) {
            return null;
        }
        double unit = (double) Numerics.powerOfTen(numbers.form().scale());
        var results = new long[size];
        for (int row = 0; row < size; row++) {
            results[row] = LongForm.ofDouble(numbers.values()[row] / unit);
        }
        return new Longs(LongForm.DOUBLE, results, numbers.nulls());
    }
}
