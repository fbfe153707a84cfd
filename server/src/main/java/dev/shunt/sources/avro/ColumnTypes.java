package dev.shunt.sources.avro;

import dev.shunt.sources.sink.TableText;
import java.util.List;
import java.util.Optional;
import org.apache.avro.Schema;

/** The type of the column that {@code shunt import} gives a field. */
final class ColumnTypes {
    static final String DOCUMENT = "jsonb";

    private ColumnTypes() {}

    static String of(Schema declared) {
        List<Schema> branches = ConnectSchemas.branchesOf(declared);
        if (branches.size() == 1 && branches.getFirst().getType() == Schema.Type.ARRAY) {
            return scalarOf(branches.getFirst().getElementType())
                    .map(element -> element + "[]")
                    .orElse(DOCUMENT);
        }
        return scalarOf(declared).orElse(DOCUMENT);
    }

    /** Empty for one that has parts, or several types. */
    static Optional<String> scalarOf(Schema declared) {
        List<Schema> branches = ConnectSchemas.branchesOf(declared);
        if (branches.size() != 1) {
            return Optional.empty();
        }
        Schema schema = branches.getFirst();
        return byLogicalType(schema).or(() -> byEncoding(schema)).or(() -> byType(schema));
    }

    private static Optional<String> byLogicalType(Schema schema) {
        return Optional.ofNullable(
                switch (LogicalValues.typeOf(schema)) {
                    case "decimal" -> {
                        String exact = schema.getObjectProp("precision") instanceof Integer precision
                                ? "numeric(%d,%d)".formatted(precision, LogicalValues.scaleOf(schema))
                                : "numeric";
                        yield TableText.isType(exact) ? exact : "numeric";
                    }
                    case "big-decimal" -> "numeric";
                    case "date" -> "date";
                    case "time-millis", "time-micros" -> "time";
                    case "timestamp-millis", "timestamp-micros", "timestamp-nanos" -> "timestamptz";
                    case "local-timestamp-millis", "local-timestamp-micros", "local-timestamp-nanos" -> "timestamp";
                    case "duration" -> "interval";
                    case "uuid" -> "uuid";
                    default -> null;
                });
    }

    private static Optional<String> byEncoding(Schema schema) {
        return Optional.ofNullable(
                switch (ConnectSchemas.encodingOf(schema).replaceFirst("^io\\.debezium\\.", "/")) {
                    case "org.apache.kafka.connect.data.Decimal", "/data.VariableScaleDecimal" -> "numeric";
                    case "/time.Date", "/time.IsoDate" -> "date";
                    case "/time.Time", "/time.MicroTime", "/time.NanoTime", "/time.IsoTime", "/time.ZonedTime" ->
                        "time";
                    case "/time.Timestamp", "/time.MicroTimestamp", "/time.NanoTimestamp", "/time.IsoTimestamp" ->
                        "timestamp";
                    case "/time.ZonedTimestamp" -> "timestamptz";
                    case "/time.Interval", "/time.MicroDuration" -> "interval";
                    case "/data.Uuid" -> "uuid";
                    case "/data.Json" -> DOCUMENT;
                    default -> null;
                });
    }

    private static Optional<String> byType(Schema schema) {
        return Optional.ofNullable(
                switch (schema.getType()) {
                    case BOOLEAN -> "boolean";
                    case INT -> schema.getProp("connect.type") == null ? "integer" : "smallint";
                    case LONG -> "bigint";
                    case FLOAT -> "real";
                    case DOUBLE -> "double precision";
                    case STRING, ENUM, BYTES, FIXED -> "text";
                    case NULL, RECORD, ARRAY, MAP, UNION -> null;
                });
    }
}
