package dev.shunt.expression.builtin;

import dev.shunt.value.Numerics;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;

/**
 * Roots, powers and logarithms of numerics. PostgreSQL estimates a result's size and then shows about sixteen
 * significant digits, but no fewer decimals than the arguments have. The estimates here round the same way as its own.
 */
public final class Transcendentals {
    private static final int GUARD_DIGITS = 25;
    private static final int ESTIMATE_DIGITS = 8;
    private static final double LARGEST_EXPONENT = 6000;
    private static final double LOG10_E = 0.434294481903252;
    private static final BigDecimal TENTH = new BigDecimal("0.1");
    private static final BigDecimal SMALL = new BigDecimal("0.01");

    private Transcendentals() {}

    public static BigDecimal squareRoot(BigDecimal value) {
        requireRealRoot(value.signum() < 0);
        int magnitude = 2 * Numerics.weight(value) + 1;
        int scale = scale(magnitude, value.scale());
        return Numerics.round(value.sqrt(digits(magnitude, scale)), scale);
    }

    /** The value must not be negative. */
    public static BigDecimal squareRootAtScale(BigDecimal value) {
        return Numerics.round(
                value.abs().sqrt(new MathContext(value.precision() + value.scale() + GUARD_DIGITS)), value.scale());
    }

    public static BigDecimal exp(BigDecimal value) {
        return exp(value, value.doubleValue(), value.scale());
    }

    public static BigDecimal ln(BigDecimal value) {
        requireLogarithm(value.signum() == 0, value.signum() < 0);
        int magnitude = logarithmMagnitude(value);
        int scale = scale(magnitude, value.scale());
        return Numerics.round(ln(value, digits(magnitude, scale)), scale);
    }

    public static BigDecimal log(BigDecimal base, BigDecimal value) {
        requireLogarithm(base.signum() == 0, base.signum() < 0);
        requireLogarithm(value.signum() == 0, value.signum() < 0);
        int magnitude = logarithmMagnitude(value) - logarithmMagnitude(base);
        int scale = scale(magnitude, Math.max(base.scale(), value.scale()));
        BigDecimal divisor = ln(base, digits(magnitude, scale));
        Numerics.requireNonZero(divisor);
        return ln(value, digits(magnitude, scale)).divide(divisor, scale, RoundingMode.HALF_UP);
    }

    public static BigDecimal power(BigDecimal base, BigDecimal exponent) {
        boolean whole = Numerics.trimScale(exponent).scale() == 0;
        requireRealPower(base.signum() == 0 && exponent.signum() < 0, base.signum() < 0 && !whole);
        boolean small = whole && exponent.toBigInteger().bitLength() < Integer.SIZE;
        if (base.signum() == 0) {
            return BigDecimal.valueOf(exponent.signum() == 0 ? 1 : 0).setScale(scale(0, small ? base.scale() : 0));
        }
        if (small) {
            return wholePower(base, exponent.intValue());
        }
        BigDecimal result = positivePower(base.abs(), exponent);
        return base.signum() < 0 && exponent.toBigInteger().testBit(0) ? result.negate() : result;
    }

    static void requireRealPower(boolean zeroToNegative, boolean negativeToFraction) {
        if (zeroToNegative || negativeToFraction) {
            throw new SqlException(
                    SqlState.INVALID_ARGUMENT_FOR_POWER,
                    zeroToNegative
                            ? "zero raised to a negative power is undefined"
                            : "a negative number raised to a non-integer power yields a complex result");
        }
    }

    static void requireRealRoot(boolean negative) {
        if (negative) {
            throw new SqlException(SqlState.INVALID_ARGUMENT_FOR_POWER, "cannot take square root of a negative number");
        }
    }

    static void requireLogarithm(boolean zero, boolean negative) {
        if (zero || negative) {
            throw new SqlException(
                    SqlState.INVALID_ARGUMENT_FOR_LOGARITHM,
                    "cannot take logarithm of " + (zero ? "zero" : "a negative number"));
        }
    }

    private static BigDecimal wholePower(BigDecimal base, int exponent) {
        int scale = scale(0, base.scale());
        double magnitude = log10(base) * exponent;
        if (magnitude > Numerics.MAX_INTEGER_DIGITS) {
            throw overflow();
        }
        if (magnitude < -scale - 2) {
            return BigDecimal.ZERO.setScale(scale);
        }
        // BigDecimal takes no exponent above nine digits, so raise in two steps.
        MathContext digits = digits((int) magnitude, scale);
        BigDecimal most = base.pow(exponent / 4, digits).pow(4, digits);
        return Numerics.round(most.multiply(base.pow(exponent % 4, digits)), scale);
    }

    private static BigDecimal positivePower(BigDecimal base, BigDecimal exponent) {
        int leastScale = Math.max(base.scale(), exponent.scale());
        double magnitude = Math.clamp(log10(base) * exponent.doubleValue(), 0, LARGEST_EXPONENT * LOG10_E + 1);
        BigDecimal logarithm = ln(base, digits((int) magnitude, scale(0, leastScale)));
        // At an exact power of ten, the error of the rough logarithm decides the scale.
        int roughScale = Math.max(ESTIMATE_DIGITS - logarithmMagnitude(base), 0);
        BigDecimal rough = Numerics.round(Numerics.round(logarithm, roughScale).multiply(exponent), roughScale);
        return exp(logarithm.multiply(exponent), rough.doubleValue(), leastScale);
    }

    private static BigDecimal exp(BigDecimal value, double estimate, int leastScale) {
        if (estimate >= LARGEST_EXPONENT) {
            throw overflow();
        }
        if (estimate <= -LARGEST_EXPONENT) {
            return BigDecimal.ZERO.setScale(Numerics.MAX_CHOSEN_SCALE);
        }
        int magnitude = (int) (estimate * LOG10_E);
        int scale = scale(magnitude, leastScale);
        MathContext digits = digits(magnitude, scale);
        int halvings = Math.max(0, Math.getExponent(estimate) + 8);
        BigDecimal reduced = value.divide(BigDecimal.TWO.pow(halvings), digits);
        BigDecimal sum = BigDecimal.ONE;
        BigDecimal term = BigDecimal.ONE;
        for (int n = 1; matters(term, sum, digits); n++) {
            term = term.multiply(reduced).divide(BigDecimal.valueOf(n), digits);
            sum = sum.add(term, digits);
        }
        return Numerics.round(sum.pow(1 << halvings, digits), scale);
    }

    /** Takes roots until the value is near one, where the series of the inverse hyperbolic tangent is quick. */
    private static BigDecimal ln(BigDecimal value, MathContext digits) {
        BigDecimal near = value;
        BigDecimal factor = BigDecimal.TWO;
        while (near.subtract(BigDecimal.ONE).abs().compareTo(SMALL) > 0) {
            near = near.sqrt(digits);
            factor = factor.add(factor);
        }
        BigDecimal power = near.subtract(BigDecimal.ONE).divide(near.add(BigDecimal.ONE), digits);
        BigDecimal square = power.multiply(power, digits);
        BigDecimal sum = power;
        for (int n = 3; matters(power, sum, digits); n += 2) {
            power = power.multiply(square, digits);
            sum = sum.add(power.divide(BigDecimal.valueOf(n), digits), digits);
        }
        return sum.multiply(factor);
    }

    private static boolean matters(BigDecimal term, BigDecimal sum, MathContext digits) {
        return term.signum() != 0 && exponent(sum) - exponent(term) <= digits.getPrecision();
    }

    private static int logarithmMagnitude(BigDecimal value) {
        BigDecimal excess = value.subtract(BigDecimal.ONE);
        if (excess.abs().compareTo(TENTH) <= 0) {
            return excess.signum() == 0 ? 0 : exponent(excess);
        }
        return (int) StrictMath.log10(Math.abs(log10(value) / LOG10_E));
    }

    private static double log10(BigDecimal value) {
        return exponent(value)
                + StrictMath.log10(
                        value.abs().scaleByPowerOfTen(-exponent(value)).doubleValue());
    }

    private static int exponent(BigDecimal value) {
        return value.precision() - value.scale() - 1;
    }

    private static int scale(int magnitude, int least) {
        return Math.clamp(Math.max(Numerics.SIGNIFICANT_DIGITS - magnitude, least), 0, Numerics.MAX_CHOSEN_SCALE);
    }

    private static MathContext digits(int magnitude, int scale) {
        return new MathContext(Math.max(0, magnitude + scale) + GUARD_DIGITS);
    }

    private static SqlException overflow() {
        return new SqlException(SqlState.NUMERIC_OUT_OF_RANGE, "value overflows numeric format");
    }
}
