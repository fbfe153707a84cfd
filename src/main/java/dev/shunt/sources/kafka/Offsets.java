package dev.shunt.sources.kafka;

import dev.shunt.sources.sink.Target;
import java.util.Map;
import java.util.Optional;

/** How far a Kafka source has got. It is kept by {@link Target#id}, so a new table or topic is read from its beginning. */
record Offsets(Map<Integer, Topic> tables) {
    static final Offsets NONE = new Offsets(Map.of());

    /** {@code next} has, by partition, the first offset that is yet to be read. */
    record Topic(String name, Map<Integer, Long> next) {}

    Map<Integer, Long> of(Target table, String topic) {
        return Optional.ofNullable(tables.get(table.id()))
                .filter(found -> found.name.equals(topic))
                .map(Topic::next)
                .orElse(Map.of());
    }
}
