package dev.shunt.sources.sink;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.JsonNode;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.temporal.ChronoUnit;
import java.util.Base64;

/** Turns the encodings of Kafka Connect and Debezium into PostgreSQL's text. Each throws an {@link IllegalArgumentException} for another value. */
public final class ConnectValues {
    private ConnectValues() {}

    public static String described(JsonNode value, JsonNode schema) {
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

    public static String plain(JsonNode value) {
        return value.isContainerNode() ? value.toString() : value.asText();
    }

    public static String variableDecimal(JsonNode value) {
        checkArgument(value.path("scale").isInt(), "a decimal needs a scale and a value");
        return decimal(value.path("value"), value.get("scale").intValue());
    }

    public static String decimal(JsonNode base64, int scale) {
        checkArgument(base64.isTextual(), "a precise decimal must be in Base64");
        return new BigDecimal(new BigInteger(Base64.getDecoder().decode(base64.textValue())), scale).toString();
    }

    public static String date(JsonNode days) {
        return CountedTimes.date(count(days));
    }

    public static String timestamp(JsonNode count, ChronoUnit unit) {
        return CountedTimes.timestamp(count(count), unit);
    }

    public static String time(JsonNode count, ChronoUnit unit) {
        return CountedTimes.time(count(count), unit);
    }

    public static String interval(JsonNode micros) {
        return time(micros, ChronoUnit.MICROS);
    }

    private static long count(JsonNode value) {
        checkArgument(value.isIntegralNumber() && value.canConvertToLong(), "a date or time must be a whole number");
        return value.longValue();
    }
}
