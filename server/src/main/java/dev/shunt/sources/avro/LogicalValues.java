package dev.shunt.sources.avro;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.DecimalNode;
import com.fasterxml.jackson.databind.node.IntNode;
import com.fasterxml.jackson.databind.node.LongNode;
import com.fasterxml.jackson.databind.node.TextNode;
import dev.shunt.sources.sink.CountedTimes;
import dev.shunt.sources.sink.LiteralNumbers;
import dev.shunt.sources.sink.Unreadable;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.Base64;
import java.util.UUID;
import org.apache.avro.Schema;

/** Gives Avro's logical types as values that need no schema: decimals as numbers, and the others as text. So they read the same within a document. */
final class LogicalValues {
    /** No NUMERIC has more, and printing a number takes more than linear time. */
    private static final int MOST_DECIMAL_BYTES = 1 << 16;

    private static final int LARGEST_PLAIN_SCALE = 1_000;

    private LogicalValues() {}

    /** Avro's own class drops a decimal whose scale is above its precision, as Kafka Connect writes some. */
    static String typeOf(Schema schema) {
        String name = schema.getProp("logicalType");
        return name == null ? "" : name;
    }

    /** Registries also take one that is written as a string. */
    static int scaleOf(Schema decimal) {
        Object scale = decimal.getObjectProp("scale");
        try {
            return scale == null ? 0 : Integer.parseInt(scale.toString());
        } catch (NumberFormatException _) {
            throw new Unreadable("the scale of a decimal in its schema is not a whole number");
        }
    }

    static JsonNode ofInt(Schema schema, int value) {
        return switch (typeOf(schema)) {
            case "date" -> new TextNode(CountedTimes.date(value));
            case "time-millis" -> new TextNode(CountedTimes.time(value, ChronoUnit.MILLIS));
            default -> IntNode.valueOf(value);
        };
    }

    static JsonNode ofLong(Schema schema, long value) {
        return switch (typeOf(schema)) {
            case "time-micros" -> new TextNode(CountedTimes.time(value, ChronoUnit.MICROS));
            case "timestamp-millis" -> timestamp(value, ChronoUnit.MILLIS, "Z");
            case "timestamp-micros" -> timestamp(value, ChronoUnit.MICROS, "Z");
            case "timestamp-nanos" -> timestamp(value, ChronoUnit.NANOS, "Z");
            case "local-timestamp-millis" -> timestamp(value, ChronoUnit.MILLIS, "");
            case "local-timestamp-micros" -> timestamp(value, ChronoUnit.MICROS, "");
            case "local-timestamp-nanos" -> timestamp(value, ChronoUnit.NANOS, "");
            default -> LongNode.valueOf(value);
        };
    }

    /** Whether {@link #ofBytes} gives its values in Base64. */
    static boolean isPlainBytes(Schema schema) {
        return schema.getType() == Schema.Type.BYTES && !typeOf(schema).endsWith("decimal");
    }

    /** For bytes and fixed. Plain ones are Base64, as in Kafka Connect's JSON. */
    static JsonNode ofBytes(Schema schema, byte[] value) throws IOException {
        String type = typeOf(schema);
        if (type.equals("decimal")) {
            return decimal(value, scaleOf(schema));
        } else if (type.equals("big-decimal")) {
            var parts = new BoundedDecoder(value, 0);
            return decimal(parts.readBytes(), parts.avro().readInt());
        } else if (type.equals("uuid") && value.length == 16) {
            ByteBuffer halves = ByteBuffer.wrap(value);
            return new TextNode(new UUID(halves.getLong(), halves.getLong()).toString());
        } else if (type.equals("duration") && value.length == 12) {
            ByteBuffer parts = ByteBuffer.wrap(value).order(ByteOrder.LITTLE_ENDIAN);
            return new TextNode("P%sM%sDT%sS"
                    .formatted(
                            Integer.toUnsignedString(parts.getInt()),
                            Integer.toUnsignedString(parts.getInt()),
                            BigDecimal.valueOf(Integer.toUnsignedLong(parts.getInt()), 3)));
        }
        return new TextNode(Base64.getEncoder().encodeToString(value));
    }

    /** ISO 8601 has years outside of these in a form that PostgreSQL's text lacks. */
    private static JsonNode timestamp(long count, ChronoUnit unit, String zone) {
        Instant instant = Instant.EPOCH.plus(count, unit);
        int year = instant.atOffset(ZoneOffset.UTC).getYear();
        return new TextNode(
                year >= 1 && year <= 9999
                        ? instant.toString().replace("Z", zone)
                        : CountedTimes.timestamp(count, unit));
    }

    private static JsonNode decimal(byte[] unscaled, int scale) {
        if (unscaled.length == 0 || unscaled.length > MOST_DECIMAL_BYTES) {
            throw new Unreadable("it has a decimal of %d bytes".formatted(unscaled.length));
        }
        var number = new BigDecimal(new BigInteger(unscaled), scale);
        boolean isPlain = scale >= -LARGEST_PLAIN_SCALE && scale <= LARGEST_PLAIN_SCALE;
        return new DecimalNode(LiteralNumbers.printedAs(number, isPlain ? number.toPlainString() : number.toString()));
    }
}
