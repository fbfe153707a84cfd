package dev.shunt.sources.compare;

import com.fasterxml.jackson.databind.JsonNode;
import dev.shunt.admin.Json;
import dev.shunt.value.ArrayValue;
import dev.shunt.value.Real;
import dev.shunt.value.SqlException;
import dev.shunt.value.ValueText;
import java.math.BigDecimal;
import java.util.TreeMap;
import java.util.regex.Pattern;

/** When two values count as the same, though Debezium and the server write them differently. */
enum Likeness {
    /** Debezium may send 1.50 as 1.5, and -0 as 0. */
    EQUAL,
    /** A {@code real} in a wider column has the digits that its sender happened to print. */
    AS_REALS,
    /** MySQL's JSON has other spaces in the log than in a query, and spells numbers and the fractions of times otherwise. */
    AS_DOCUMENTS;

    private static final Pattern IDLE_FRACTION = Pattern.compile("(:\\d\\d(?:\\.\\d*[1-9])?)\\.?0*$");

    /** Equal for values that are alike. */
    Object usualForm(Object value) {
        return value == null
                ? null
                : switch (this) {
                    case EQUAL -> ofNumber(value);
                    case AS_REALS -> ofNumber(value instanceof Double wide ? new Real(wide.floatValue()) : value);
                    case AS_DOCUMENTS -> ofDocument(ValueText.format(value));
                };
    }

    private static Object ofNumber(Object value) {
        return switch (value) {
            case BigDecimal number -> number.stripTrailingZeros().toString();
            case Double number -> Double.toString(number + 0.0);
            case Real(float number) -> Float.toString(number + 0.0f);
            case ArrayValue array -> ArrayValue.of(array.elements().stream().map(EQUAL::usualForm));
            default -> value;
        };
    }

    private static String ofDocument(String text) {
        try {
            return Json.write(ofNode(Json.read(text, JsonNode.class)));
        } catch (SqlException _) {
            // It then differs from every document of the origin's.
            return text;
        }
    }

    private static Object ofNode(JsonNode node) {
        if (node.isObject()) {
            var sorted = new TreeMap<String, Object>();
            node.forEachEntry((name, part) -> sorted.put(name, ofNode(part)));
            return sorted;
        } else if (node.isArray()) {
            return node.valueStream().map(Likeness::ofNode).toList();
        } else if (node.isNumber()) {
            return node.doubleValue() + 0.0;
        }
        return node.isTextual() ? IDLE_FRACTION.matcher(node.textValue()).replaceFirst("$1") : node;
    }
}
