package dev.shunt.value;

import java.math.BigDecimal;
import java.util.Locale;

/** Values as text, the way PostgreSQL 15 reads and prints them with its default settings. NULL passes through. */
public final class ValueText {
    private ValueText() {}

    /** Applies the type's precision or length as an assignment would. */
    public static Object parse(String text, Type type) {
        if (text == null) {
            return null;
        }
        return switch (type.kind()) {
            case BOOLEAN -> parseBoolean(text);
            case SMALLINT, INT, BIGINT -> NumberText.parseInteger(text, type);
            case NUMERIC -> Numerics.fit(NumberText.parseNumeric(text), type);
            case DOUBLE -> NumberText.parseDouble(text);
            case TEXT, VARCHAR, UNKNOWN -> Values.fit(withoutZeroByte(text), type);
            case DATE -> DateTimeText.parseDate(text);
            case TIMESTAMP -> DateTimeText.parseTimestamp(text);
            case INTERVAL -> IntervalText.parse(text);
        };
    }

    public static String format(Object value) {
        return switch (value) {
            case null -> null;
            case String text -> text;
            case Long integer -> integer.toString();
            case BigDecimal numeric -> numeric.toPlainString();
            case Date date -> DateTimeText.format(date);
            case Timestamp timestamp -> DateTimeText.format(timestamp);
            case Boolean truth -> truth ? "t" : "f";
            case Double real -> NumberText.format(real);
            default -> IntervalText.format((Interval) value);
        };
    }

    static SqlException invalid(SqlState state, String typeName, String text) {
        return new SqlException(state, "invalid input syntax for type " + typeName + ": \"" + text + "\"");
    }

    private static String withoutZeroByte(String text) {
        if (text.indexOf(0) >= 0) {
            throw new SqlException(SqlState.INVALID_ENCODING, "invalid byte sequence for encoding \"UTF8\": 0x00");
        }
        return text;
    }

    private static boolean parseBoolean(String text) {
        return switch (text.trim().toLowerCase(Locale.ROOT)) {
            case "t", "tr", "tru", "true", "y", "ye", "yes", "on", "1" -> true;
            case "f", "fa", "fal", "fals", "false", "n", "no", "of", "off", "0" -> false;
            default -> throw invalid(SqlState.INVALID_TEXT_REPRESENTATION, "boolean", text);
        };
    }
}
