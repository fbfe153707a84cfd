package dev.shunt.admin;

import dev.shunt.algebra.Field;
import dev.shunt.value.Since;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * One sink, as {@code shunt.toml} declares it and the log keeps it. docs/sinks.md describes each setting.
 *
 * @param key the view's columns that no two of its rows agree in
 */
public record SinkSpec(String view, List<String> key, Topic kafka) {
    private static final Pattern AVRO_NAME = Pattern.compile("[A-Za-z_]\\w*");

    public SinkSpec {
        SourceSpec.require(view != null && kafka != null, "a sink needs a view and kafka settings");
        SourceSpec.require(key != null && !key.isEmpty(), "a sink needs a key");
        SourceSpec.require(Set.copyOf(key).size() == key.size(), "the key names a column twice");
    }

    /** {@code propertiesFile} is as for a {@linkplain SourceSpec.Kafka source}. */
    public record Topic(
            String brokers,
            String topic,
            Optional<String> propertiesFile,
            Optional<String> format,
            @Since(6) Optional<SourceSpec.Envelope> envelope,
            @Since(6) Optional<RegistrySpec> schemaRegistry) {
        public Topic {
            SourceSpec.require(brokers != null && topic != null, "kafka needs brokers and a topic");
            SourceSpec.require(
                    topic.matches("[\\w.-]{1,249}"), "a topic's name has only letters, digits, '.', '_' and '-'");
            boolean isAvro = format.filter("avro"::equalsIgnoreCase).isPresent();
            SourceSpec.require(
                    isAvro || format.stream().allMatch("json"::equalsIgnoreCase), "a sink's format is json or avro");
            SourceSpec.require(!isAvro || schemaRegistry.isPresent(), "format = \"avro\" needs a schema-registry");
            SourceSpec.require(
                    isAvro || (envelope.isEmpty() && schemaRegistry.isEmpty()),
                    "envelope and schema-registry are only for format = \"avro\"");
            SourceSpec.require(
                    !envelope.equals(Optional.of(SourceSpec.Envelope.NONE)),
                    "a sink's envelope is upsert or debezium, as a view's rows can change and go");
            SourceSpec.require(
                    schemaRegistry.flatMap(RegistrySpec::rejectUnknownSchemas).isEmpty(),
                    "reject-unknown-schemas is only for a source");
        }
    }

    /** Why it could not write a view with these columns. */
    public Optional<String> misfitWith(List<Field> fields) {
        return key.stream()
                .filter(column ->
                        fields.stream().noneMatch(field -> field.name().equals(column)))
                .findFirst()
                .map(column -> "view %s has no column %s for its key".formatted(view, column))
                .or(() -> fields.stream()
                        .map(Field::name)
                        .filter(name -> kafka.schemaRegistry.isPresent()
                                && !AVRO_NAME.matcher(name).matches())
                        .findFirst()
                        .map(name -> "view %s has a column \"%s\", and Avro's names have only letters, digits and '_'"
                                .formatted(view, name)));
    }
}
