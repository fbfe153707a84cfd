package dev.shunt.admin;

import dev.shunt.algebra.Field;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * One sink, as {@code shunt.toml} declares it and the log keeps it. docs/sinks.md describes each setting.
 *
 * @param key the view's columns that no two of its rows agree in
 */
public record SinkSpec(String view, List<String> key, Topic kafka) {
    public SinkSpec {
        SourceSpec.require(view != null && kafka != null, "a sink needs a view and kafka settings");
        SourceSpec.require(key != null && !key.isEmpty(), "a sink needs a key");
        SourceSpec.require(Set.copyOf(key).size() == key.size(), "the key names a column twice");
    }

    /** {@code propertiesFile} is as for a {@linkplain SourceSpec.Kafka source}. */
    public record Topic(String brokers, String topic, Optional<String> propertiesFile, Optional<String> format) {
        public Topic {
            SourceSpec.require(brokers != null && topic != null, "kafka needs brokers and a topic");
            SourceSpec.require(
                    topic.matches("[\\w.-]{1,249}"), "a topic's name has only letters, digits, '.', '_' and '-'");
            SourceSpec.require(format.stream().allMatch("json"::equalsIgnoreCase), "the only format of a sink is json");
        }
    }

    /** Why it could not write a view with these columns. */
    public Optional<String> misfitWith(List<Field> fields) {
        return key.stream()
                .filter(column ->
                        fields.stream().noneMatch(field -> field.name().equals(column)))
                .findFirst()
                .map(column -> "view %s has no column %s for its key".formatted(view, column));
    }
}
