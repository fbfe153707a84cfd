package dev.shunt.sources.kafka;

import com.fasterxml.jackson.databind.JsonNode;
import dev.shunt.admin.SourceSpec;
import dev.shunt.algebra.TableDefinition.ColumnDefinition;
import dev.shunt.sources.connector.Converters;
import dev.shunt.sources.kafka.Documents.Document;
import dev.shunt.sources.sink.Halt;
import dev.shunt.sources.sink.SourceRecord;
import dev.shunt.sources.sink.TableFacts;
import dev.shunt.sources.sink.Target;
import dev.shunt.sources.sink.Unreadable;
import dev.shunt.value.Type;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;

/** Knows what Debezium sends in place of a value that it cannot convert, or did under settings that it once had. */
record LostValues(SourceSpec.Kafka spec, boolean hasDefaultsForNulls) {
    private static final Set<String> PRECISE =
            Set.of("org.apache.kafka.connect.data.Decimal", "io.debezium.data.VariableScaleDecimal");
    /** An inner array of texts, as its toString gives it. */
    private static final Pattern JAVA_ARRAY = Pattern.compile("\\[+L[\\w.$]+;@\\p{XDigit}+");

    static LostValues of(SourceRecord source) {
        return new LostValues(
                source.spec().kafka().orElseThrow(),
                source.connectorSettings()
                        .filter(Converters::sendDefaultsForNulls)
                        .isPresent());
    }

    /** No value would tell, so it goes by the field's schema. */
    void requireNullsAreSent(Target table, int column, JsonNode schema) {
        if (hasDefaultsForNulls && schema.path("optional").asBoolean() && schema.hasNonNull("default")) {
            throw Halt.stopped(
                    ("column %s of %s has a default at the origin, which Apicurio's converter sends for NULL too; make"
                                    + " the column local, or else at the origin NOT NULL or without a default, and have the connector take a new snapshot")
                            .formatted(table.columnNames().get(column), table.name()));
        }
    }

    /** Whether this change's values are to be the origin's, and come from PostgreSQL. */
    boolean concern(Document change) {
        return !spec.followsOnlyTopics()
                && change.payload().path("source").path("connector").asText().equals("postgresql");
    }

    void requireNone(Target table, int number, Document field) {
        ColumnDefinition column = table.columns().get(number);
        if (field.payload().isNull() && table.has(number, TableFacts.Trait.DECIMALS)) {
            throw new Unreadable(
                    column,
                    "Debezium sends null for a NUMERIC[] that is NULL, holds NaN, or is large and unchanged; make the"
                            + " column local, or at the origin JSONB or NOT NULL with REPLICA IDENTITY FULL, and have the connector take a new snapshot");
        }
        find(column.type(), field.payload(), field.schema()).ifPresent(why -> {
            throw new Unreadable(column, why + ", and have the connector take a new snapshot");
        });
    }

    private Optional<String> find(Type type, JsonNode value, JsonNode schema) {
        String name = (schema.has("items") ? schema.get("items") : schema)
                .path("name")
                .asText();
        if (value.isArray() && !value.isEmpty() && value.valueStream().allMatch(LostValues::mayBeAnArray)) {
            return Optional.of(
                    "it has only NULLs or names of Java arrays, which is how Debezium sends an array of several dimensions; make the"
                            + " column local, or change such arrays at the origin, as to JSONB");
        } else if ((value.isNull() || (value.isArray() && value.valueStream().anyMatch(JsonNode::isNull)))
                && (schema.isObject() ? PRECISE.contains(name) : isDeclaredPrecise(type))) {
            return Optional.of(
                    "it is NULL or NaN, which a precise decimal does not tell apart; set decimal.handling.mode=string");
        } else if (!value.isNull() && name.equals("io.debezium.time.MicroDuration")) {
            return Optional.of("its months and days have become microseconds; set interval.handling.mode=string");
        }
        return Optional.empty();
    }

    /**
     * For a zero date, MySQL's connector sends NULL, the column's default or the beginning of 1970, and 1900 for the year 0000. Without a
     * schema, any date may be the default.
     */
    static boolean mayBeAZeroDate(Document field) {
        JsonNode value = field.payload();
        if (value.isNull() || value.isMissingNode() || !field.schema().isObject()) {
            return true;
        }
        String text = value.asText();
        return text.equals("0")
                || text.equals("1900")
                || text.startsWith("1970-01-01")
                || value.equals(field.schema().path("default"));
    }

    private static boolean mayBeAnArray(JsonNode element) {
        return element.isNull()
                || (element.isTextual()
                        && JAVA_ARRAY.matcher(element.textValue()).matches());
    }

    private boolean isDeclaredPrecise(Type type) {
        return type.kind().element() == Type.Kind.NUMERIC
                && spec.decimals().equals(Optional.of(SourceSpec.Decimals.PRECISE));
    }
}
