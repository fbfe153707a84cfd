package dev.shunt.value;

import java.math.BigDecimal;
import java.util.Locale;

/** Values as text, the way PostgreSQL 15 reads and prints them with its default settings. NULL passes through. */
public final class ValueText {
    private ValueText() {}

    /** As below, in UTC. */
    public static Object parse(String text, Type type) {
        return parse(text, type, Zone.UTC);
    }

    /** Applies the type's precision or length as an assignment would. The zone is that of an instant which names none. */
    public static Object parse(String text, Type type, Zone zone) {
        return text == null ? null : type.kind().descriptor().read(text, type, zone);
    }

    /** As above, but a type without a zone does not ignore the text's: the value becomes UTC. */
    public static Object parseIntoUtc(String text, Type type) {
        if (text == null) {
            return null;
        }
        return switch (type.kind()) {
            case TIME -> Times.round(DateTimeText.parseTimeIntoUtc(text), type);
            case TIMESTAMP -> Times.round(Zone.UTC.toLocal(DateTimeText.parseZoned(text, Zone.UTC)), type);
            case TIME_ARRAY, TIMESTAMP_ARRAY -> ArrayText.parse(text, item -> parseIntoUtc(item, type.element()));
            default -> parse(text, type);
        };
    }

    /** As below, in UTC. */
    public static String format(Object value) {
        return format(value, Zone.UTC);
    }

    public static String format(Object value, Zone zone) {
        return switch (value) {
            case null -> null;
            case String text -> text;
            case Long integer -> integer.toString();
            case BigDecimal numeric -> numeric.toPlainString();
            case Date date -> DateTimeText.format(date);
            case Timestamp timestamp -> DateTimeText.format(timestamp);
            case Boolean truth -> truth ? "t" : "f";
            case Double real -> NumberText.format(real);
            case Interval interval -> IntervalText.format(interval);
            case Object datum -> ((Datum) datum).text(zone);
        };
    }

    static SqlException invalid(SqlState state, String typeName, String text) {
        return new SqlException(state, "invalid input syntax for type " + typeName + ": \"" + text + "\"");
    }

    static String parseText(String text, Type type) {
        if (text.indexOf(0) >= 0) {
            throw new SqlException(SqlState.INVALID_ENCODING, "invalid byte sequence for encoding \"UTF8\": 0x00");
        }
        return Values.fit(text, type);
    }

    static boolean parseBoolean(String text) {
        return switch (text.trim().toLowerCase(Locale.ROOT)) {
            case "t", "tr", "tru", "true", "y", "ye", "yes", "on", "1" -> true;
            case "f", "fa", "fal", "fals", "false", "n", "no", "of", "off", "0" -> false;
            default -> throw invalid(SqlState.INVALID_TEXT_REPRESENTATION, "boolean", text);
        };
    }
}
