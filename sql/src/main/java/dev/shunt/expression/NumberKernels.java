package dev.shunt.expression;

import dev.shunt.value.LongForm;
import dev.shunt.value.Numerics;
import dev.shunt.value.Type;
import dev.shunt.value.vector.Vector;
import dev.shunt.value.vector.Vector.Longs;
import dev.shunt.value.vector.Vectors;
import java.math.BigDecimal;
import java.math.RoundingMode;

/**
 * Arithmetic and casts over longs. Each gives null for a batch that it cannot do exactly. The long under a NULL is mostly computed like
 * any other, so at worst it makes a kernel decline.
 */
final class NumberKernels {
    private NumberKernels() {}

    static Kernel arithmetic(KernelOperands o) {
        Function function = o.call().function();
        Type.Kind kind = o.call().type().kind();
        if (!o.kind(0).number() || !o.kind(1).number()) {
            return TimeKernels.arithmetic(o);
        }
        if (kind == Type.Kind.DOUBLE) {
            return o.binary((left, right, size) -> DoubleKernels.calculate(function, left, right, size));
        }
        boolean divides = function == Function.DIVIDE || function == Function.MODULO;
        return kind.integral() || (kind == Type.Kind.NUMERIC && !divides)
                ? o.binary((left, right, size) -> calculate(function, kind, left, right, size))
                : null;
    }

    static Vector calculate(Function function, Type.Kind kind, Vector one, Vector other, int size) {
        Longs left = Vectors.longsOf(one);
        Longs right = Vectors.longsOf(other);
        LongForm.Kind operands = kind.integral() ? LongForm.Kind.INTEGER : LongForm.Kind.NUMERIC;
        if (left == null
                || right == null
                || left.form().kind() != operands
                || right.form().kind() != operands) {
            return null;
        }
        boolean multiplies = function == Function.MULTIPLY;
        int scale = scaleOfResult(multiplies, left.form().scale(), right.form().scale());
        LongForm form = kind.integral() ? LongForm.INTEGER : LongForm.numeric(scale);
        long[] first = multiplies ? left.values() : rescale(left, scale, size);
        long[] second = multiplies ? right.values() : rescale(right, scale, size);
        boolean[] nulls = eitherNull(left, right, size);
        long[] results = form == null || first == null || second == null
                ? null
                : calculate(function, first, second, nulls, size);
        if (results == null || !fits(results, kind, size)) {
            return null;
        }
        var values = new Longs(form, results, nulls);
        if (one instanceof Longs && other instanceof Longs) {
            return values;
        }
        var scales = new byte[size];
        for (int row = 0; row < size; row++) {
            scales[row] = (byte) scaleOfResult(multiplies, scaleOf(one, row), scaleOf(other, row));
        }
        return new Vector.Decimals(values, scales);
    }

    private static int scaleOfResult(boolean multiplies, int left, int right) {
        return multiplies ? left + right : Math.max(left, right);
    }

    private static int scaleOf(Vector numbers, int row) {
        return numbers instanceof Vector.Decimals decimals
                ? decimals.scales()[row]
                : ((Longs) numbers).form().scale();
    }

    private static long[] calculate(Function function, long[] left, long[] right, boolean[] nulls, int size) {
        var results = new long[size];
        long overflows = 0;
        switch (function) {
            case ADD -> {
                for (int row = 0; row < size; row++) {
                    results[row] = left[row] + right[row];
                    overflows |= ((left[row] ^ results[row]) & (right[row] ^ results[row])) >> (Long.SIZE - 1);
                }
            }
            case SUBTRACT -> {
                for (int row = 0; row < size; row++) {
                    results[row] = left[row] - right[row];
                    overflows |= ((left[row] ^ right[row]) & (left[row] ^ results[row])) >> (Long.SIZE - 1);
                }
            }
            case MULTIPLY -> {
                for (int row = 0; row < size; row++) {
                    results[row] = left[row] * right[row];
                    overflows |= Math.multiplyHigh(left[row], right[row]) ^ (results[row] >> (Long.SIZE - 1));
                }
            }
            case DIVIDE, MODULO -> {
                for (int row = 0; row < size; row++) {
                    if (right[row] != 0 && left[row] != Long.MIN_VALUE) {
                        results[row] = function == Function.DIVIDE ? left[row] / right[row] : left[row] % right[row];
                    } else if (nulls == null || !nulls[row]) {
                        return null;
                    }
                }
            }
            default -> throw new IllegalArgumentException("Not arithmetic: " + function);
        }
        return overflows == 0 ? results : null;
    }

    /** NEGATE or ABS. */
    static Kernel signed(KernelOperands o) {
        Type type = o.call().type();
        if (!type.kind().integral() && type.kind() != Type.Kind.NUMERIC) {
            return null;
        }
        Kernel zeros = o.compiler()
                .compile(new Expression.Constant(type.kind().integral() ? (Object) 0L : BigDecimal.ZERO, type));
        Kernel operand = o.get(0);
        boolean negates = o.call().function() == Function.NEGATE;
        return batch -> {
            Vector value = operand.apply(batch);
            Vector negated = calculate(Function.SUBTRACT, type.kind(), zeros.apply(batch), value, batch.size());
            return negates || negated == null
                    ? negated
                    : LogicKernels.extreme(LogicKernels.GREATER, value, negated, batch.size());
        };
    }

    static Kernel scale(KernelOperands o) {
        Kernel operand = o.get(0);
        return batch -> {
            Vector value = operand.apply(batch);
            Longs numbers = Vectors.longsOf(value);
            if (numbers == null) {
                return null;
            }
            var scales = new long[batch.size()];
            for (int row = 0; row < scales.length; row++) {
                scales[row] = scaleOf(value, row);
            }
            return new Longs(LongForm.INTEGER, scales, numbers.nulls());
        };
    }

    /** CAST, or EXACT_NUMERIC. */
    static Kernel cast(KernelOperands o) {
        Type type = o.call().type();
        if (type.kind().textual()) {
            return TextKernels.cast(o);
        }
        if (o.kind(0).textual()) {
            return TextKernels.parse(o);
        }
        if (o.kind(0) == Type.Kind.DOUBLE && type.kind().integral()) {
            return o.unary(0, (value, size) -> {
                Longs rounded = DoubleKernels.toIntegers(value, size);
                return rounded == null ? null : within(type, rounded, size);
            });
        }
        if (!o.kind(0).integral() && o.kind(0) != Type.Kind.NUMERIC) {
            return TimeKernels.cast(o);
        }
        if (type.kind() == Type.Kind.DOUBLE) {
            return o.unary(0, DoubleKernels::ofExact);
        }
        if (type.equals(Type.NUMERIC)) {
            Kernel operand = o.get(0);
            return batch -> switch (operand.apply(batch)) {
                case Longs value -> new Longs(LongForm.numeric(value.form().scale()), value.values(), value.nulls());
                case Vector.Decimals value -> value;
                default -> null;
            };
        }
        if (!type.kind().integral() && type.kind() != Type.Kind.NUMERIC) {
            return null;
        }
        Kernel rounded = RoundingKernel.of(o, type.kind().integral() ? 0 : type.scale(), RoundingMode.HALF_UP);
        return rounded == null
                ? null
                : batch -> rounded.apply(batch) instanceof Longs value ? within(type, value, batch.size()) : null;
    }

    private static Vector within(Type type, Longs value, int size) {
        if (type.kind().integral()) {
            return fits(value.values(), type.kind(), size)
                    ? new Longs(LongForm.INTEGER, value.values(), value.nulls())
                    : null;
        }
        return type.precision() > Numerics.COMPACT_DIGITS
                        || areWithin(Numerics.powerOfTen(type.precision()) - 1, value.values(), size)
                ? value
                : null;
    }

    private static boolean fits(long[] values, Type.Kind kind, int size) {
        return switch (kind) {
            case SMALLINT -> areBetween(Short.MIN_VALUE, Short.MAX_VALUE, values, size);
            case INT -> areBetween(Integer.MIN_VALUE, Integer.MAX_VALUE, values, size);
            default -> true;
        };
    }

    static boolean areWithin(long magnitude, long[] values, int size) {
        return areBetween(-magnitude, magnitude, values, size);
    }

    static boolean areBetween(long least, long greatest, long[] values, int size) {
        for (int row = 0; row < size; row++) {
            if (values[row] < least || values[row] > greatest) {
                return false;
            }
        }
        return true;
    }

    /** The digits at a scale that is no smaller than their own, or null if they do not fit. */
    static long[] rescale(Longs numbers, int scale, int size) {
        int digits = scale - numbers.form().scale();
        if (digits == 0 || digits >= Numerics.COMPACT_DIGITS) {
            return digits == 0 ? numbers.values() : null;
        }
        long factor = Numerics.powerOfTen(digits);
        long[] values = numbers.values();
        if (!areWithin(Long.MAX_VALUE / factor, values, size)) {
            return null;
        }
        var results = new long[size];
        for (int row = 0; row < size; row++) {
            results[row] = values[row] * factor;
        }
        return results;
    }

    static boolean[] eitherNull(Longs left, Longs right, int size) {
        if (left.nulls() == null || right.nulls() == null) {
            return left.nulls() == null ? right.nulls() : left.nulls();
        }
        var nulls = new boolean[size];
        for (int row = 0; row < size; row++) {
            nulls[row] = left.nulls()[row] || right.nulls()[row];
        }
        return nulls;
    }

    /** Declines if any total is beyond its limit, as the view then fails anyway. */
    static Kernel clamp(KernelOperands o) {
        return o.constant(1) instanceof Long limit
                ? o.unary(
                        0,
                        (totals, size) -> totals.form() == LongForm.INTEGER && areWithin(limit, totals.values(), size)
                                ? totals
                                : null)
                : null;
    }
}
