package dev.shunt.sources.kafka;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.BigIntegerNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import dev.shunt.admin.SourceSpec;
import dev.shunt.sources.sink.CountedTimes;
import dev.shunt.sources.sink.LiteralNumbers;
import dev.shunt.sources.sink.Target;
import dev.shunt.sources.sink.Unreadable;
import dev.shunt.value.ArrayValue;
import dev.shunt.value.SqlException;
import dev.shunt.value.Type;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.DateTimeException;
import java.time.temporal.ChronoUnit;
import java.util.Base64;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Reads a JSON value for a column. Debezium's encodings are first turned into PostgreSQL's text, so ranges, rounding and
 * lengths are judged as for any other write. Nothing is guessed: "1234" is a decimal both as text and in Base64, and a
 * count since 1970 may be of any unit, so without a schema the source's settings must say.
 */
final class FieldDecoder {
    private static final Pattern COUNT = Pattern.compile("-?\\d{1,19}");
    private static final Set<Type.Kind> COUNTED =
            Set.of(Type.Kind.DATE, Type.Kind.TIME, Type.Kind.TIMESTAMP, Type.Kind.TIMESTAMPTZ);

    private final SourceSpec.Kafka spec;
    private final Target target;

    FieldDecoder(SourceSpec.Kafka spec, Target target) {
        this.spec = spec;
        this.target = target;
    }

    /** {@code schema} is Kafka Connect's for the field, or a missing node. */
    Object decode(int column, JsonNode value, JsonNode schema) {
        if (value.isNull() || value.isMissingNode()) {
            return null;
        }
        try {
            return decode(column, value, schema, target.columns().get(column).type());
        } catch (SqlException | IllegalArgumentException | DateTimeException | ArithmeticException e) {
            throw new Unreadable(target.columns().get(column), e.getMessage());
        }
    }

    private Object decode(int column, JsonNode value, JsonNode schema, Type type) {
        if (type.kind().isArray() && value.isArray()) {
            return ArrayValue.of(value.valueStream()
                    .map(element ->
                            element.isNull() ? null : decode(column, element, schema.path("items"), type.element())));
        }
        if (type.kind().number() && value.isBigDecimal()) {
            return parse(column, LiteralNumbers.usualText(value.decimalValue()), type);
        }
        if (spec.format() == SourceSpec.Format.AVRO
                && schema.isObject()
                && schema.path("name").asText().isEmpty()) {
            return parse(column, ofAvro(column, value, schema.path("type").asText(), type), type);
        }
        return parse(column, schema.isObject() ? described(value, schema) : undescribed(column, value, type), type);
    }

    /** For a value whose schema names no encoding. A bare long says as little of its unit as JSON's number does. */
    private String ofAvro(int column, JsonNode value, String written, Type type) {
        boolean isDocument = type.kind() == Type.Kind.JSONB || type.kind() == Type.Kind.JSON;
        if (value.isNumber()) {
            // In a document, NaN is a string.
            return isDocument ? value.toString() : undescribed(column, value, type);
        }
        require(
                !written.equals("bytes") || !type.kind().number(),
                "it is bytes, and its schema does not say that they are a decimal");
        // A string holds a document, but not one that may also be a number.
        return isDocument && written.equals("union") ? value.toString() : plain(value);
    }

    /** For a key that is bare text. Digits that spell no date or time are a count, as they are in a value. */
    Object decodeText(int column, String text) {
        try {
            return parse(column, text, target.columns().get(column).type());
        } catch (Unreadable why) {
            if (COUNTED.contains(target.columns().get(column).type().kind())
                    && COUNT.matcher(text).matches()) {
                return decode(column, new BigIntegerNode(new BigInteger(text)), MissingNode.getInstance());
            }
            throw why;
        } catch (IllegalArgumentException e) {
            throw new Unreadable(target.columns().get(column), e.getMessage());
        }
    }

    private Object parse(int column, String text, Type type) {
        require(
                text.codePoints().noneMatch(point -> Character.getType(point) == Character.SURROGATE),
                "it has half of a surrogate pair, which is no character");
        return target.parse(column, text, type);
    }

    private static String described(JsonNode value, JsonNode schema) {
        return switch (schema.path("name").asText()) {
            case "org.apache.kafka.connect.data.Decimal" ->
                value.isTextual()
                        ? decimal(
                                value,
                                Integer.parseInt(
                                        schema.path("parameters").path("scale").asText()))
                        : value.asText();
            case "io.debezium.data.VariableScaleDecimal" -> variableDecimal(value);
            case "io.debezium.time.Date", "org.apache.kafka.connect.data.Date" -> date(value);
            case "io.debezium.time.Timestamp", "org.apache.kafka.connect.data.Timestamp" ->
                timestamp(value, ChronoUnit.MILLIS);
            case "io.debezium.time.MicroTimestamp" -> timestamp(value, ChronoUnit.MICROS);
            case "io.debezium.time.NanoTimestamp" -> timestamp(value, ChronoUnit.NANOS);
            case "io.debezium.time.MicroDuration" -> interval(value);
            case "io.debezium.time.Time", "org.apache.kafka.connect.data.Time" -> time(value, ChronoUnit.MILLIS);
            case "io.debezium.time.MicroTime" -> time(value, ChronoUnit.MICROS);
            case "io.debezium.time.NanoTime" -> time(value, ChronoUnit.NANOS);
            default -> plain(value);
        };
    }

    private String undescribed(int column, JsonNode value, Type type) {
        Type.Kind kind = type.kind();
        if (kind == Type.Kind.NUMERIC && value.isObject()) {
            return variableDecimal(value);
        } else if (kind == Type.Kind.NUMERIC && value.isTextual() && decimals() == SourceSpec.Decimals.PRECISE) {
            require(
                    type.precision() != Type.UNCONSTRAINED,
                    "without a schema, a precise decimal needs the column to have its scale");
            return decimal(value, target.assumeScale(column, type.scale()));
        } else if (kind == Type.Kind.DATE && value.isNumber()) {
            return date(value);
        } else if ((kind == Type.Kind.TIMESTAMP || kind == Type.Kind.TIMESTAMPTZ || kind == Type.Kind.TIME)
                && value.isNumber()) {
            require(
                    spec.timestamps().isPresent(),
                    spec.format() == SourceSpec.Format.AVRO
                            ? "it is a number, and its schema gives no unit; set timestamps to millis, micros or nanos"
                            : "it is a number with no schema; set timestamps to millis, micros or nanos");
            ChronoUnit unit = ChronoUnit.valueOf(spec.timestamps().get().name());
            return kind == Type.Kind.TIME ? time(value, unit) : timestamp(value, unit);
        } else if (kind == Type.Kind.INTERVAL && value.isNumber() && spec.hasDebeziumsEnvelope()) {
            return interval(value);
        } else if ((kind == Type.Kind.JSONB || kind == Type.Kind.JSON) && spec.format() == SourceSpec.Format.JSON) {
            // Debezium sends a document as a string. In plain JSON the field is the document.
            return value.toString();
        }
        return plain(value);
    }

    private SourceSpec.Decimals decimals() {
        require(
                spec.decimals().isPresent() || !spec.hasDebeziumsEnvelope(),
                "it is a string with no schema; set decimals to precise or string, as in Debezium");
        return spec.decimals().orElse(SourceSpec.Decimals.STRING);
    }

    private static String plain(JsonNode value) {
        return value.isContainerNode() ? value.toString() : value.asText();
    }

    private static String variableDecimal(JsonNode value) {
        require(value.path("scale").isInt(), "a decimal needs a scale and a value");
        return decimal(value.path("value"), value.get("scale").intValue());
    }

    private static String decimal(JsonNode base64, int scale) {
        require(base64.isTextual(), "a precise decimal must be in Base64");
        return new BigDecimal(new BigInteger(Base64.getDecoder().decode(base64.textValue())), scale).toString();
    }

    private static String date(JsonNode days) {
        return CountedTimes.date(count(days));
    }

    private static String timestamp(JsonNode count, ChronoUnit unit) {
        return CountedTimes.timestamp(count(count), unit);
    }

    private static String time(JsonNode count, ChronoUnit unit) {
        return CountedTimes.time(count(count), unit);
    }

    private static String interval(JsonNode micros) {
        return time(micros, ChronoUnit.MICROS);
    }

    private static long count(JsonNode value) {
        require(value.isIntegralNumber() && value.canConvertToLong(), "a date or time must be a whole number");
        return value.longValue();
    }

    private static void require(boolean holds, String otherwise) {
        if (!holds) {
            throw new IllegalArgumentException(otherwise);
        }
    }
}
