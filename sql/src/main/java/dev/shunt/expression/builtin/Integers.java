package dev.shunt.expression.builtin;

import dev.shunt.value.Numerics;
import dev.shunt.value.Type.Kind;
import dev.shunt.value.Values;
import java.math.BigDecimal;

/** Integer arithmetic that fails where the result's type would overflow. */
public final class Integers {
    private Integers() {}

    public static long add(long left, long right, Kind kind) {
        long sum = left + right;
        return checked(sum, ((left ^ sum) & (right ^ sum)) < 0, kind);
    }

    public static long subtract(long left, long right, Kind kind) {
        long difference = left - right;
        return checked(difference, ((left ^ right) & (left ^ difference)) < 0, kind);
    }

    public static long multiply(long left, long right, Kind kind) {
        long product = left * right;
        return checked(product, Math.multiplyHigh(left, right) != product >> (Long.SIZE - 1), kind);
    }

    public static long divide(long dividend, long divisor, Kind kind) {
        return divisor == -1 ? subtract(0, dividend, kind) : dividend / nonZero(divisor);
    }

    public static long remainder(long dividend, long divisor) {
        return dividend % nonZero(divisor);
    }

    private static long checked(long result, boolean wrapped, Kind kind) {
        if (wrapped) {
            throw Values.outOfRange(kind);
        }
        return Values.fit(result, kind);
    }

    private static long nonZero(long divisor) {
        if (divisor == 0) {
            throw Numerics.divisionByZero();
        }
        return divisor;
    }

    /** The total is a Long, or a BigDecimal if it does not fit one. */
    public static Long clamp(Number total, Long limit) {
        long value = total instanceof BigDecimal wide ? wide.signum() * Long.MAX_VALUE : total.longValue();
        return Math.clamp(value, -limit, limit.longValue());
    }
}
