package dev.shunt.value;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.stream.LongStream;

/** NUMERIC as PostgreSQL computes it. A value's scale is the number of decimals shown, and is never negative. */
public final class Numerics {
    /** This many digits always fit a long. */
    public static final int COMPACT_DIGITS = 18;

    public static final int MAX_INTEGER_DIGITS = 131_072;
    public static final int MAX_SCALE = 16_383;
    public static final int MAX_CHOSEN_SCALE = 1000;
    public static final int SIGNIFICANT_DIGITS = 16;

    /** PostgreSQL stores digits in groups of four, and that shows in the scale of a quotient. */
    private static final int GROUP_DIGITS = 4;

    private static final int MAX_DIGITS_OF_PRODUCT = 2 * (MAX_INTEGER_DIGITS + MAX_SCALE);
    private static final int MAX_ROUNDING_SCALE = 2000;
    private static final long[] POWERS_OF_TEN =
            LongStream.iterate(1, power -> power * 10).limit(COMPACT_DIGITS + 1).toArray();

    private Numerics() {}

    public static long powerOfTen(int exponent) {
        return POWERS_OF_TEN[exponent];
    }

    public static boolean isCompact(BigDecimal value) {
        return value.precision() <= COMPACT_DIGITS;
    }

    /** The digits of a compact value, without the BigInteger that {@code unscaledValue} would make. */
    public static long unscaled(BigDecimal value) {
        return value.scaleByPowerOfTen(value.scale()).longValue();
    }

    public static BigDecimal trimScale(BigDecimal value) {
        if (value.scale() > 0 && isCompact(value)) {
            long digits = unscaled(value);
            int scale = value.scale();
            for (; scale > 0 && digits % 10 == 0; scale--) {
                digits /= 10;
            }
            return scale == value.scale() ? value : BigDecimal.valueOf(digits, scale);
        }
        BigDecimal stripped = value.scale() > 0 ? value.stripTrailingZeros() : value;
        return stripped.scale() < 0 ? stripped.setScale(0) : stripped;
    }

    /** Halves go away from zero. A negative scale rounds to tens, hundreds and so on. */
    public static BigDecimal round(BigDecimal value, long scale) {
        return rescale(value, scale, RoundingMode.HALF_UP);
    }

    public static BigDecimal rescale(BigDecimal value, long scale, RoundingMode mode) {
        BigDecimal result = value.setScale(Math.clamp(scale, -MAX_ROUNDING_SCALE, MAX_ROUNDING_SCALE), mode);
        return scale < 0 ? result.setScale(0) : result;
    }

    /** Rounds to the type's scale, and fails if its precision is then exceeded. */
    public static BigDecimal fit(BigDecimal value, Type type) {
        if (type.precision() == Type.UNCONSTRAINED) {
            return value;
        }
        BigDecimal rounded = round(value, type.scale());
        if (rounded.signum() != 0 && rounded.precision() - rounded.scale() > type.precision() - type.scale()) {
            throw new SqlException(SqlState.NUMERIC_OUT_OF_RANGE, "numeric field overflow");
        }
        return rounded;
    }

    /** Exact, unless that takes more decimals than a value may have. */
    public static BigDecimal multiply(BigDecimal left, BigDecimal right) {
        if (left.precision() + right.precision() > MAX_DIGITS_OF_PRODUCT) {
            // One such multiplication could not be stopped. Products count as never failing, so this must not become a
            // NULL.
            throw new Supervision.Abort(
                    new SqlException(SqlState.NUMERIC_OUT_OF_RANGE, "value overflows numeric format"));
        }
        BigDecimal product = left.multiply(right);
        return product.scale() > MAX_SCALE ? product.setScale(MAX_SCALE, RoundingMode.HALF_UP) : product;
    }

    public static BigDecimal divide(BigDecimal dividend, BigDecimal divisor) {
        requireNonZero(divisor);
        return dividend.divide(divisor, quotientScale(dividend, divisor), RoundingMode.HALF_UP);
    }

    /**
     * Equals {@code round(divide(dividend, divisor), scale)}, mostly without the wide quotient between them.
     *
     * <p>Rounding twice differs from rounding once only if the first lifts the quotient onto a half. A fraction n/d that
     * is not a half lies at least 1/(2d) from it, so that cannot happen while d is below ten to the dropped digits.
     */
    public static BigDecimal divideAndRound(BigDecimal dividend, BigDecimal divisor, int scale) {
        requireNonZero(divisor);
        int shift = scale + divisor.scale() - dividend.scale();
        int numeratorDigits = dividend.precision() + Math.max(shift, 0);
        int denominatorDigits = divisor.precision() + Math.max(-shift, 0);
        if (scale < 0
                || Math.max(numeratorDigits, denominatorDigits) > COMPACT_DIGITS
                || denominatorDigits > leastQuotientScale(dividend, divisor) - scale) {
            return round(divide(dividend, divisor), scale);
        }
        long numerator = Math.abs(unscaled(dividend)) * powerOfTen(Math.max(shift, 0));
        long denominator = Math.abs(unscaled(divisor)) * powerOfTen(Math.max(-shift, 0));
        long magnitude = (2 * numerator + denominator) / (2 * denominator);
        return BigDecimal.valueOf(magnitude * dividend.signum() * divisor.signum(), scale);
    }

    public static void requireNonZero(BigDecimal divisor) {
        if (divisor.signum() == 0) {
            throw divisionByZero();
        }
    }

    public static SqlException divisionByZero() {
        return new SqlException(SqlState.DIVISION_BY_ZERO, "division by zero");
    }

    /** Rounded towards zero. */
    public static BigDecimal wholeQuotient(BigDecimal dividend, BigDecimal divisor) {
        requireNonZero(divisor);
        return dividend.divide(divisor, 0, RoundingMode.DOWN);
    }

    /** The power of 10,000 that the first group of digits stands for. */
    public static int weight(BigDecimal value) {
        return value.signum() == 0 ? 0 : Math.floorDiv(value.precision() - value.scale() - 1, GROUP_DIGITS);
    }

    private static int quotientScale(BigDecimal dividend, BigDecimal divisor) {
        int weight = weight(dividend) - weight(divisor) - (firstGroup(dividend) <= firstGroup(divisor) ? 1 : 0);
        int scale = Math.max(SIGNIFICANT_DIGITS - weight * GROUP_DIGITS, Math.max(dividend.scale(), divisor.scale()));
        return Math.clamp(scale, 0, MAX_CHOSEN_SCALE);
    }

    private static int leastQuotientScale(BigDecimal dividend, BigDecimal divisor) {
        return Math.min(SIGNIFICANT_DIGITS - (weight(dividend) - weight(divisor)) * GROUP_DIGITS, MAX_CHOSEN_SCALE);
    }

    private static long firstGroup(BigDecimal value) {
        int dropped = weight(value) * GROUP_DIGITS + value.scale();
        if (value.signum() == 0 || !isCompact(value)) {
            return value.abs().scaleByPowerOfTen(value.scale() - dropped).longValue();
        }
        long digits = Math.abs(unscaled(value));
        return dropped >= 0 ? digits / powerOfTen(dropped) : digits * powerOfTen(-dropped);
    }
}
