package dev.shunt.expression.vector;

import dev.shunt.expression.Function;
import dev.shunt.value.LongForm;
import dev.shunt.value.Numerics;
import dev.shunt.value.Type;
import dev.shunt.value.vector.Vector;
import dev.shunt.value.vector.Vector.Longs;

/**
 * Comparisons, arithmetic and casts over longs. Each gives null for a batch that it cannot do exactly. The long under a
 * NULL is computed like any other, so at worst it makes a kernel decline.
 */
final class NumberKernels {
    private NumberKernels() {}

    /** {@code outcomes} has the results for less, equal and greater in its three lowest bits. */
    @SuppressWarnings("CompareToZero") // Long.compare gives -1, 0 or 1, which picks a bit without a branch.
    static Vector compare(int outcomes, Longs left, Longs right, int size) {
        if (left.form().kind() != right.form().kind()) {
            return null;
        }
        int scale = Math.max(left.form().scale(), right.form().scale());
        long[] first = rescale(left, scale, size);
        long[] second = rescale(right, scale, size);
        if (first == null || second == null) {
            return null;
        }
        var results = new long[size];
        for (int row = 0; row < size; row++) {
            results[row] = (outcomes >> (1 + Long.compare(first[row], second[row]))) & 1;
        }
        return new Longs(LongForm.BOOLEAN, results, eitherNull(left, right, size));
    }

    static Vector calculate(Function function, Type.Kind kind, Longs left, Longs right, int size) {
        LongForm.Kind operands = kind.integral() ? LongForm.Kind.INTEGER : LongForm.Kind.NUMERIC;
        boolean divides = function == Function.DIVIDE || function == Function.MODULO;
        if (left.form().kind() != operands || right.form().kind() != operands || (divides && !kind.integral())) {
            return null;
        }
        boolean multiplies = function == Function.MULTIPLY;
        int scale = multiplies
                ? left.form().scale() + right.form().scale()
                : Math.max(left.form().scale(), right.form().scale());
        LongForm form = kind.integral() ? LongForm.INTEGER : LongForm.numeric(scale);
        long[] first = multiplies ? left.values() : rescale(left, scale, size);
        long[] second = multiplies ? right.values() : rescale(right, scale, size);
        long[] results =
                form == null || first == null || second == null ? null : calculate(function, first, second, size);
        return results != null && fits(results, kind, size)
                ? new Longs(form, results, eitherNull(left, right, size))
                : null;
    }

    private static long[] calculate(Function function, long[] left, long[] right, int size) {
        var results = new long[size];
        try {
            for (int row = 0; row < size; row++) {
                results[row] = switch (function) {
                    case ADD -> Math.addExact(left[row], right[row]);
                    case SUBTRACT -> Math.subtractExact(left[row], right[row]);
                    case MULTIPLY -> Math.multiplyExact(left[row], right[row]);
                    case DIVIDE -> Math.divideExact(left[row], right[row]);
                    case MODULO -> left[row] % right[row];
                    default -> throw new IllegalArgumentException("Not arithmetic: " + function);
                };
            }
        } catch (ArithmeticException failure) {
            return null;
        }
        return results;
    }

    static Vector cast(Longs value, Type type, int size) {
        LongForm from = value.form();
        if (from == LongForm.INTEGER && type.kind().integral()) {
            return fits(value.values(), type.kind(), size) ? value : null;
        }
        boolean exact = from == LongForm.INTEGER || from.kind() == LongForm.Kind.NUMERIC;
        return exact && type.equals(Type.NUMERIC)
                ? new Longs(LongForm.numeric(from.scale()), value.values(), value.nulls())
                : null;
    }

    private static boolean fits(long[] values, Type.Kind kind, int size) {
        int spare = switch (kind) {
            case SMALLINT -> Long.SIZE - Short.SIZE;
            case INT -> Long.SIZE - Integer.SIZE;
            default -> 0;
        };
        long lost = 0;
        for (int row = 0; spare > 0 && row < size; row++) {
            lost |= values[row] ^ (values[row] << spare >> spare);
        }
        return lost == 0;
    }

    private static long[] rescale(Longs numbers, int scale, int size) {
        int digits = scale - numbers.form().scale();
        if (digits == 0 || digits >= Numerics.COMPACT_DIGITS) {
            return digits == 0 ? numbers.values() : null;
        }
        long factor = Numerics.powerOfTen(digits);
        long limit = Long.MAX_VALUE / factor;
        var results = new long[size];
        for (int row = 0; row < size; row++) {
            long value = numbers.values()[row];
            if (value > limit || value < -limit) {
                return null;
            }
            results[row] = value * factor;
        }
        return results;
    }

    private static boolean[] eitherNull(Longs left, Longs right, int size) {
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
    static Vector clamp(Longs totals, Longs limits, int size) {
        for (int row = 0; row < size; row++) {
            if (totals.values()[row] > limits.values()[row] || totals.values()[row] < -limits.values()[row]) {
                return null;
            }
        }
        return totals.form().kind() == LongForm.Kind.INTEGER ? totals : null;
    }
}
