package dev.shunt.sources.compare;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.shunt.admin.Json;
import dev.shunt.value.ArrayValue;
import dev.shunt.value.Real;
import dev.shunt.value.SqlException;
import dev.shunt.value.Type;
import dev.shunt.value.ValueText;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Base64;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;

/** When two values count as the same, though Debezium and the server write them differently. */
final class Likeness {
    private static final Pattern IDLE_FRACTION = Pattern.compile("(:\\d\\d(?:\\.\\d*[1-9])?)\\.?0*$");
    private static final Pattern QUOTED = Pattern.compile("\"([^\"]+)\"");

    /** The log has all digits of a double, and the smallest takes 1,076. */
    private static final ObjectMapper DOCUMENTS = new ObjectMapper(JsonFactory.builder()
            .streamReadConstraints(
                    StreamReadConstraints.builder().maxNumberLength(1_100).build())
            .build());

    /** Debezium's names for the decimals that are no numbers, and PostgreSQL's. */
    private static final Map<String, String> SPECIAL_DECIMALS =
            Map.of("NAN", "NaN", "POSITIVE_INFINITY", "Infinity", "NEGATIVE_INFINITY", "-Infinity");

    /** Debezium may send 1.50 as 1.5, and -0 as 0. */
    static final Likeness EQUAL = new Likeness(Likeness::ofNumber);

    /** MySQL's JSON has other spaces in the log than in a query, and spells numbers and the fractions of times otherwise. */
    static final Likeness AS_DOCUMENTS = ofDocument(Likeness::ofNode);

    /** Debezium adds their coordinates once more, as bytes. */
    static final Likeness AS_POINTS = ofDocument(
            point -> List.of(point.path("x").asDouble() + 0.0, point.path("y").asDouble() + 0.0));

    /** Debezium adds the coordinates of a point, and sends null for the reference system 0. */
    static final Likeness AS_GEOMETRIES = ofDocument(
            shape -> List.of(shape.path("wkb").asText(), shape.path("srid").asLong()));

    /** They are in Base64, with the lowest byte first, and with or without the high bytes that are zero. */
    static final Likeness AS_BITS =
            ofText(text -> BitSet.valueOf(Base64.getDecoder().decode(text)).toString());

    /** Their bounds are printed in the zone of the session. */
    static final Likeness AS_RANGES_OF_MOMENTS = ofText(text -> QUOTED.matcher(text)
            .replaceAll(bound -> ValueText.format(ValueText.parseIntoUtc(bound.group(1), Type.TIMESTAMP))));

    private final UnaryOperator<Object> ofScalar;

    private Likeness(UnaryOperator<Object> ofScalar) {
        this.ofScalar = ofScalar;
    }

    /** For a column that keeps its sender's spelling of a value of this type, as a text keeps {@code 12:00} or {@code 12:00:00}. */
    static Likeness as(Type.Kind kind) {
        return ofText(text -> kind == Type.Kind.NUMERIC && SPECIAL_DECIMALS.containsKey(text)
                ? SPECIAL_DECIMALS.get(text)
                : ValueText.format(ofNumber(ValueText.parseIntoUtc(text, Type.of(kind)))));
    }

    /** For MySQL's {@code DOUBLE(9, 2)}, of which a query gives 1.14 and the log 1.1400000000000001. */
    static Likeness toDecimals(int scale) {
        return ofText(text ->
                new BigDecimal(text).setScale(scale, RoundingMode.HALF_UP).doubleValue());
    }

    /** Equal for values that are alike. */
    Object usualForm(Object value) {
        return switch (value) {
            case null -> null;
            case ArrayValue array -> ArrayValue.of(array.elements().stream().map(this::usualForm));
            default -> ofScalar.apply(value);
        };
    }

    private static Likeness ofText(Function<String, Object> usualForm) {
        return new Likeness(value -> {
            String text = ValueText.format(value);
            try {
                return usualForm.apply(text);
            } catch (SqlException | IllegalArgumentException _) {
                // It is then alike only to the same text.
                return text;
            }
        });
    }

    private static Likeness ofDocument(Function<JsonNode, Object> usualForm) {
        return ofText(text -> {
            try {
                return Json.write(usualForm.apply(DOCUMENTS.readTree(text)));
            } catch (JsonProcessingException notJson) {
                return text;
            }
        });
    }

    private static Object ofNumber(Object value) {
        return switch (value) {
            case BigDecimal number -> number.stripTrailingZeros().toString();
            case Double number -> Double.toString(number + 0.0);
            case Real(float number) -> Float.toString(number + 0.0f);
            default -> value;
        };
    }

    private static Object ofNode(JsonNode node) {
        if (node.isObject()) {
            var sorted = new TreeMap<String, Object>();
            node.forEachEntry((name, part) -> sorted.put(name, ofNode(part)));
            return sorted;
        } else if (node.isArray()) {
            return node.valueStream().map(Likeness::ofNode).toList();
        } else if (node.isIntegralNumber() && !spellsADouble(node.decimalValue())) {
            return node;
        } else if (node.isNumber()) {
            return node.doubleValue() + 0.0;
        }
        return node.isTextual() ? IDLE_FRACTION.matcher(node.textValue()).replaceFirst("$1") : node;
    }

    /** A query gives the fewest digits that tell it from other doubles, and the log all that it has. */
    private static boolean spellsADouble(BigDecimal number) {
        double nearest = number.doubleValue();
        return Double.isFinite(nearest)
                && (number.compareTo(new BigDecimal(nearest)) == 0
                        || number.compareTo(BigDecimal.valueOf(nearest)) == 0);
    }
}
