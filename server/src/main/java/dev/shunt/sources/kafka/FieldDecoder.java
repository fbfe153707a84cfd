package dev.shunt.sources.kafka;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.BigIntegerNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import dev.shunt.admin.SourceSpec;
import dev.shunt.sources.sink.ConnectValues;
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
        return parse(
                column,
                schema.isObject() ? ConnectValues.described(value, schema) : undescribed(column, value, type),
                type);
    }

    /** For a value whose schema names no encoding. A bare long says as little of its unit as JSON's number does. */
    private String ofAvro(int column, JsonNode value, String written, Type type) {
        boolean isDocument = type.kind() == Type.Kind.JSONB || type.kind() == Type.Kind.JSON;
        if (type.kind().integral() && value.isFloatingPointNumber() && value.doubleValue() % 1 == 0) {
            // Avro lets an int become a double.
            return new BigDecimal(value.doubleValue()).toPlainString();
        } else if (value.isNumber()) {
            // In a document, NaN is a string.
            return isDocument ? value.toString() : undescribed(column, value, type);
        }
        require(
                !written.equals("bytes") || !type.kind().number(),
                "it is bytes, and its schema does not say that they are a decimal");
        // A string holds a document, but not one that may also be a number.
        return isDocument && written.equals("union") ? value.toString() : ConnectValues.plain(value);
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

    private String undescribed(int column, JsonNode value, Type type) {
        Type.Kind kind = type.kind();
        if (kind == Type.Kind.NUMERIC && value.isObject()) {
            return ConnectValues.variableDecimal(value);
        } else if (kind == Type.Kind.NUMERIC && value.isTextual() && decimals() == SourceSpec.Decimals.PRECISE) {
            require(
                    type.precision() != Type.UNCONSTRAINED,
                    "without a schema, a precise decimal needs the column to have its scale");
            return ConnectValues.decimal(value, target.assumeScale(column, type.scale()));
        } else if (kind == Type.Kind.DATE && value.isNumber()) {
            return ConnectValues.date(value);
        } else if ((kind == Type.Kind.TIMESTAMP || kind == Type.Kind.TIMESTAMPTZ || kind == Type.Kind.TIME)
                && value.isNumber()) {
            require(
                    spec.timestamps().isPresent(),
                    spec.format() == SourceSpec.Format.AVRO
                            ? "it is a number, and its schema gives no unit; set timestamps to millis, micros or nanos"
                            : "it is a number with no schema; set timestamps to millis, micros or nanos");
            ChronoUnit unit = ChronoUnit.valueOf(spec.timestamps().get().name());
            return kind == Type.Kind.TIME ? ConnectValues.time(value, unit) : ConnectValues.timestamp(value, unit);
        } else if (kind == Type.Kind.INTERVAL && value.isNumber() && spec.hasDebeziumsEnvelope()) {
            return ConnectValues.interval(value);
        } else if ((kind == Type.Kind.JSONB || kind == Type.Kind.JSON) && spec.format() == SourceSpec.Format.JSON) {
            // Debezium sends a document as a string. In plain JSON the field is the document.
            return value.toString();
        }
        return ConnectValues.plain(value);
    }

    private SourceSpec.Decimals decimals() {
        require(
                spec.decimals().isPresent() || !spec.hasDebeziumsEnvelope(),
                "it is a string with no schema; set decimals to precise or string, as in Debezium");
        return spec.decimals().orElse(SourceSpec.Decimals.STRING);
    }

    private static void require(boolean holds, String otherwise) {
        if (!holds) {
            throw new IllegalArgumentException(otherwise);
        }
    }
}
