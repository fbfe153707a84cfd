package dev.shunt.value;

import java.math.BigDecimal;
import java.util.Collection;
import java.util.Map;

/** Functions can make values that no text may give. A table takes few of those now, but earlier builds stored them all. */
public final class StoredValues {
    /** A number of a few bytes can print as 100,000 digits, and a backup holds each row as one line of text. */
    private static final long MAX_ROW_DIGITS = 8 << 20;

    private StoredValues() {}

    /** Throws if the row must not go into a table. */
    public static void check(Object[] row) {
        long digits = 0;
        for (Object value : row) {
            digits += checkedDigits(value);
        }
        if (digits > MAX_ROW_DIGITS) {
            throw new SqlException(
                    SqlState.LIMIT_EXCEEDED, "a row's numbers may have at most " + MAX_ROW_DIGITS + " digits in all");
        }
    }

    private static long checkedDigits(Object value) {
        if (value instanceof BigDecimal number) {
            long whole = (long) number.precision() - number.scale();
            if (whole > Numerics.MAX_INTEGER_DIGITS) {
                throw new SqlException(SqlState.NUMERIC_OUT_OF_RANGE, "value overflows numeric format");
            }
            return Math.max(whole, 1) + Math.max(number.scale(), 0);
        } else if (value instanceof Jsonb json) {
            return checkedDigits(json.node(), 0);
        } else if (value instanceof ArrayValue array) {
            return array.elements().stream()
                    .mapToLong(StoredValues::checkedDigits)
                    .sum();
        }
        return 0;
    }

    /** For a backup. A number such as {@code 1e-16000} keeps its exponent, so the text is never far longer than the value. */
    public static String format(Object value, Zone zone) {
        return switch (value) {
            case BigDecimal number -> NumberText.formatStored(number);
            case Jsonb json -> JsonText.formatStored(json);
            case ArrayValue array -> ArrayText.format(array, element -> format(element, zone));
            case null, default -> ValueText.format(value, zone);
        };
    }

    /** Reads back what {@link #format} or {@link ValueText#format} gave for a stored value, without the limits on new ones. */
    public static Object parse(String text, Type type, Zone zone) {
        if (text == null) {
            return null;
        } else if (type.kind().isArray()) {
            return ArrayText.parse(text, item -> parse(item, type.element(), zone));
        }
        return switch (type.kind()) {
            case NUMERIC -> Numerics.fit(NumberText.parseAnyNumeric(text), type);
            case JSON -> JsonText.validatedStored(text);
            case JSONB -> JsonText.parseStored(text);
            case DATE, TIMESTAMP, TIMESTAMPTZ -> parseMoment(text, type, zone);
            default -> ValueText.parse(text, type, zone);
        };
    }

    /** An offset can carry one a few hours past either end of the range. */
    private static Object parseMoment(String text, Type type, Zone zone) {
        try {
            return ValueText.parse(text, type, zone);
        } catch (SqlException e) {
            return DateTimeText.parseBesideRange(text, type, zone).orElseThrow(() -> e);
        }
    }

    /** Functions walk nodes by recursion, so they would at last fail on a row that is nested ever deeper. */
    private static long checkedDigits(Object node, int depth) {
        if ((node instanceof Map<?, ?> members ? members.values() : node) instanceof Collection<?> children) {
            if (depth == JsonText.MAX_DEPTH) {
                throw new SqlException(
                        SqlState.LIMIT_EXCEEDED, "a stored jsonb may be nested at most " + depth + " deep");
            }
            long digits = 0;
            for (Object child : children) {
                digits += checkedDigits(child, depth + 1);
            }
            return digits;
        }
        return checkedDigits(node);
    }
}
