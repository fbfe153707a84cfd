package dev.shunt.value;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads and prints numbers. The plain forms that a bulk load sends never reach a regular expression. */
final class NumberText {
    static final long NOT_PLAIN = Long.MIN_VALUE;
    private static final int DIGITS_OF_LONG = 19;
    private static final Pattern INTEGER = Pattern.compile("[+-]?[0-9]+");
    private static final Pattern DECIMAL =
            Pattern.compile("[+-]?([0-9]++\\.?+[0-9]*+|\\.[0-9]++)(?:[eE][+-]?[0-9]++)?");
    private static final Pattern WRITTEN_OUT = Pattern.compile("-?[0-9]++(\\.[0-9]++)?");
    private static final Pattern SPECIAL = Pattern.compile("[+-]?(?:nan|inf|infinity)", Pattern.CASE_INSENSITIVE);
    private static final int LONGEST_FIXED_EXPONENT = 14;
    private static final int LONGEST_FIXED_EXPONENT_OF_REAL = 5;
    private static final int SHORTEST_FIXED_EXPONENT = -4;

    private NumberText() {}

    static long parseInteger(String text, Type type) {
        long value = plainDigits(text, -1);
        if (value == NOT_PLAIN) {
            Matcher digits = INTEGER.matcher(text.trim());
            boolean found = digits.lookingAt();
            if (found
                    && (significantDigits(digits.group()) > DIGITS_OF_LONG
                            || new BigInteger(digits.group()).bitLength() >= bits(type))) {
                throw outOfRange(text, type);
            }
            if (!found || !digits.matches()) {
                throw invalid(text, type);
            }
            return Long.parseLong(digits.group());
        }
        if (Long.SIZE - Long.numberOfLeadingZeros(value < 0 ? ~value : value) >= bits(type)) {
            throw outOfRange(text, type);
        }
        return value;
    }

    static BigDecimal parseNumeric(String text) {
        int point = text.indexOf('.');
        long digits = plainDigits(text, point);
        if (digits != NOT_PLAIN) {
            return BigDecimal.valueOf(digits, point < 0 ? 0 : text.length() - point - 1);
        }
        String trimmed = text.trim();
        if (SPECIAL.matcher(trimmed).matches()) {
            throw new SqlException(SqlState.FEATURE_NOT_SUPPORTED, "numeric " + trimmed + " is not supported");
        }
        Matcher decimal = DECIMAL.matcher(trimmed);
        if (!decimal.matches()) {
            throw invalid(text, Type.NUMERIC);
        } else if (significantDigits(decimal.group(1)) > Numerics.MAX_INTEGER_DIGITS + Numerics.MAX_SCALE) {
            throw outOfRange(text, Type.NUMERIC);
        }
        try {
            var value = new BigDecimal(trimmed);
            if (value.scale() > Numerics.MAX_SCALE
                    || (long) value.precision() - value.scale() > Numerics.MAX_INTEGER_DIGITS) {
                throw outOfRange(text, Type.NUMERIC);
            }
            // A short exponent can stand for many digits.
            Supervision.reserveText((long) value.precision() - value.scale());
            LongNumbers.reserveToExpand(value);
            return value.scale() < 0 ? value.setScale(0) : value;
        } catch (NumberFormatException hugeExponent) {
            throw outOfRange(text, Type.NUMERIC);
        }
    }

    /** Takes any number of digits, if they are all written out. */
    static BigDecimal parseAnyNumeric(String text) {
        return text.length() > Numerics.MAX_SCALE && WRITTEN_OUT.matcher(text).matches()
                ? new BigDecimal(text)
                : parseNumeric(text);
    }

    /** A long run of zeros after the point becomes an exponent, if {@link #parseNumeric} takes that back. */
    static String formatStored(BigDecimal number) {
        return number.scale() > LongNumbers.ORDINARY_DIGITS && number.scale() <= Numerics.MAX_SCALE
                ? number.toString()
                : number.toPlainString();
    }

    static double parseDouble(String text) {
        return parseFloating(text, Type.DOUBLE);
    }

    static Real parseReal(String text) {
        return new Real((float) parseFloating(text, Type.REAL));
    }

    private static double parseFloating(String text, Type type) {
        String trimmed = text.trim();
        Matcher decimal = DECIMAL.matcher(trimmed);
        if (decimal.matches()) {
            double value = type.equals(Type.REAL) ? Float.parseFloat(trimmed) : Double.parseDouble(trimmed);
            if (Double.isInfinite(value) || (value == 0 && significantDigits(decimal.group(1)) > 0)) {
                throw outOfRange(text, type);
            }
            return value;
        }
        if (!SPECIAL.matcher(trimmed).matches()) {
            throw invalid(text, type);
        }
        if (trimmed.toLowerCase(Locale.ROOT).endsWith("nan")) {
            return Double.NaN;
        }
        return trimmed.startsWith("-") ? Double.NEGATIVE_INFINITY : Double.POSITIVE_INFINITY;
    }

    static String format(double value) {
        return Double.isFinite(value)
                ? format(value, shortest(Math.abs(value)), LONGEST_FIXED_EXPONENT)
                : Double.toString(value);
    }

    static String format(float value) {
        if (!Float.isFinite(value) || value == 0) {
            return format((double) value);
        }
        float magnitude = Math.abs(value);
        return format(
                value,
                shortest(magnitude, magnitude - Math.nextDown(magnitude), Math.ulp(magnitude)),
                LONGEST_FIXED_EXPONENT_OF_REAL);
    }

    private static String format(double value, BigDecimal digits, int longestFixedExponent) {
        String sign = Double.doubleToRawLongBits(value) < 0 ? "-" : "";
        BigDecimal shortest = digits.stripTrailingZeros();
        int exponent = shortest.precision() - shortest.scale() - 1;
        if (exponent >= SHORTEST_FIXED_EXPONENT && exponent <= longestFixedExponent) {
            return sign + shortest.toPlainString();
        }
        return sign + shortest.scaleByPowerOfTen(-exponent) + String.format(Locale.ROOT, "e%+03d", exponent);
    }

    /**
     * The fewest digits that read back as this value. Java differs at both ends of the range: it never gives a single
     * digit, and it accepts a decimal exactly halfway to the next double.
     */
    private static BigDecimal shortest(double value) {
        if (value == 0 || (value >= Double.MIN_NORMAL && value < 0x1p53)) {
            return BigDecimal.valueOf(value);
        }
        return shortest(value, value - Math.nextDown(value), Math.ulp(value));
    }

    private static BigDecimal shortest(double value, double gapBelow, double gapAbove) {
        var exact = new BigDecimal(value);
        for (int digits = 1; ; digits++) {
            BigDecimal candidate = exact.round(new MathContext(digits, RoundingMode.HALF_EVEN));
            BigDecimal error = candidate.subtract(exact);
            double gap = error.signum() < 0 ? gapBelow : gapAbove;
            if (error.abs().multiply(BigDecimal.TWO).compareTo(new BigDecimal(gap)) < 0) {
                return candidate;
            }
        }
    }

    /** The digits of a short text that has nothing else but a minus, and a point at the given position. */
    static long plainDigits(CharSequence text, int point) {
        int length = text.length();
        int start = length > 0 && text.charAt(0) == '-' ? 1 : 0;
        int count = length - start - (point < 0 ? 0 : 1);
        if (count < 1 || count > Numerics.COMPACT_DIGITS) {
            return NOT_PLAIN;
        }
        long value = 0;
        for (int i = start; i < length; i++) {
            int digit = text.charAt(i) - '0';
            if (digit >= 0 && digit <= 9) {
                value = 10 * value + digit;
            } else if (i != point) {
                return NOT_PLAIN;
            }
        }
        return start == 1 ? -value : value;
    }

    /** Making a number takes time quadratic in these, so they are counted first. */
    private static long significantDigits(String number) {
        return number.chars()
                .dropWhile(character -> character < '1' || character > '9')
                .filter(character -> character != '.')
                .count();
    }

    private static int bits(Type type) {
        return type.kind() == Type.Kind.BIGINT ? Long.SIZE : type.kind() == Type.Kind.INT ? Integer.SIZE : Short.SIZE;
    }

    private static SqlException invalid(String text, Type type) {
        return ValueText.invalid(SqlState.INVALID_TEXT_REPRESENTATION, type.sqlName(), text);
    }

    private static SqlException outOfRange(String text, Type type) {
        return new SqlException(
                SqlState.NUMERIC_OUT_OF_RANGE, "value \"" + text + "\" is out of range for type " + type.sqlName());
    }
}
