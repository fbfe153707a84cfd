package dev.shunt.value;

import java.math.BigDecimal;
import java.util.Collection;
import java.util.Map;

/** Functions can make values that no text may give. A table takes few of those now, but earlier builds stored them all. */
public final class StoredValues {
    private StoredValues() {}

    /** Throws if the value must not go into a table. */
    public static void check(Object value) {
        if (value instanceof BigDecimal number) {
            if (number.precision() - number.scale() > Numerics.MAX_INTEGER_DIGITS) {
                throw new SqlException(SqlState.NUMERIC_OUT_OF_RANGE, "value overflows numeric format");
            }
        } else if (value instanceof Jsonb json) {
            checkNode(json.node(), 0);
        } else if (value instanceof ArrayValue array) {
            array.elements().forEach(StoredValues::check);
        }
    }

    /** Reads back what {@link ValueText#format} gave for a stored value, without the limits on new ones. */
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

    /** Nodes are walked by recursion, so a row that is nested ever deeper could at last not be read at all. */
    private static void checkNode(Object node, int depth) {
        if ((node instanceof Map<?, ?> members ? members.values() : node) instanceof Collection<?> children) {
            if (depth == JsonText.MAX_DEPTH) {
                throw new SqlException(
                        SqlState.LIMIT_EXCEEDED, "a stored jsonb may be nested at most " + depth + " deep");
            }
            for (Object child : children) {
                checkNode(child, depth + 1);
            }
        } else {
            check(node);
        }
    }
}
