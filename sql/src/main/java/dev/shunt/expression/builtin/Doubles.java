package dev.shunt.expression.builtin;

import dev.shunt.value.Numerics;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;

/** Arithmetic on doubles that fails on overflow and underflow. StrictMath makes every node compute the same bits. */
public final class Doubles {
    private Doubles() {}

    public static double add(double left, double right) {
        return checked(left + right, Double.isInfinite(left) || Double.isInfinite(right), true);
    }

    public static double multiply(double left, double right) {
        return checked(left * right, Double.isInfinite(left) || Double.isInfinite(right), left == 0 || right == 0);
    }

    public static double divide(double dividend, double divisor) {
        if (divisor == 0 && !Double.isNaN(dividend)) {
            throw Numerics.divisionByZero();
        }
        return checked(dividend / divisor, Double.isInfinite(dividend), dividend == 0 || Double.isInfinite(divisor));
    }

    public static double power(double base, double exponent) {
        if (base == 1 || (base == -1 && Double.isInfinite(exponent))) {
            return 1;
        }
        Transcendentals.requireRealPower(base == 0 && exponent < 0, base < 0 && Math.floor(exponent) < exponent);
        boolean infinite = Double.isInfinite(base) || Double.isInfinite(exponent);
        return checked(StrictMath.pow(base, exponent), infinite, infinite || base == 0);
    }

    public static double squareRoot(double value) {
        Transcendentals.requireRealRoot(value < 0);
        return Math.sqrt(value);
    }

    public static double exp(double value) {
        return checked(StrictMath.exp(value), Double.isInfinite(value), Double.isInfinite(value));
    }

    public static double ln(double value) {
        Transcendentals.requireLogarithm(value == 0, value < 0);
        return StrictMath.log(value);
    }

    public static double log10(double value) {
        Transcendentals.requireLogarithm(value == 0, value < 0);
        return StrictMath.log10(value);
    }

    private static double checked(double result, boolean mayBeInfinite, boolean mayBeZero) {
        if ((Double.isInfinite(result) && !mayBeInfinite) || (result == 0 && !mayBeZero)) {
            throw new SqlException(
                    SqlState.NUMERIC_OUT_OF_RANGE, "value out of range: " + (result == 0 ? "underflow" : "overflow"));
        }
        return result;
    }

    /** The result of a function that gives NaN outside its domain. */
    public static double withinDomain(double argument, double result) {
        if (Double.isNaN(result) && !Double.isNaN(argument)) {
            throw new SqlException(SqlState.NUMERIC_OUT_OF_RANGE, "input is out of range");
        }
        return result;
    }
}
