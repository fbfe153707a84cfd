package dev.shunt.sources.kafka;

import dev.shunt.sources.sink.Target;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/** How far a Kafka source has got. It is kept by {@link Target#id}, so a new table or topic is read from its beginning. */
record Offsets(Map<Integer, Topic> tables) {
    static final Offsets NONE = new Offsets(Map.of());

    /**
     * @param id Kafka's own, which a topic that is deleted and created again does not keep
     * @param next by partition, the first offset that is yet to be read
     * @param leaderEpochs by partition, that of the last batch that was read, by which Kafka can tell if a new leader lacks it
     * @param begunAtMillis when it was last read from its beginning
     * @param landed for the partitions in which some offsets beyond {@code next} have landed too, all that have, as in {@link OffsetSet}
     * @param lastSentMillis by partition, when the last record that was read had been sent, or else when reading it began
     * @param staleFrom by partition, the offset from which another reading would find all the stale rows that the table holds. Empty if
     *     that is not known
     */
    record Topic(
            String name,
            String id,
            Map<Integer, Long> next,
            Map<Integer, Integer> leaderEpochs,
            long begunAtMillis,
            Optional<Map<Integer, List<Long>>> landed,
            Optional<Map<Integer, Long>> lastSentMillis,
            Optional<Map<Integer, Long>> staleFrom) {
        Topic {
            leaderEpochs = Objects.requireNonNullElse(leaderEpochs, Map.of());
            landed = Objects.requireNonNullElse(landed, Optional.empty());
            lastSentMillis = Objects.requireNonNullElse(lastSentMillis, Optional.empty());
            staleFrom = Objects.requireNonNullElse(staleFrom, Optional.empty());
        }

        OffsetSet landedIn(int partition) {
            return OffsetSet.below(next.getOrDefault(partition, 0L))
                    .plus(new OffsetSet(landed.orElse(Map.of()).getOrDefault(partition, List.of())));
        }

        static Topic unread(String name, String id) {
            return new Topic(
                    name,
                    id,
                    Map.of(),
                    Map.of(),
                    System.currentTimeMillis(),
                    Optional.empty(),
                    Optional.empty(),
                    Optional.empty());
        }
    }

    /** Whichever table it was read into. */
    Optional<Topic> named(String topic) {
        return tables.values().stream()
                .filter(found -> found.name.equals(topic))
                .findFirst();
    }

    Optional<Topic> of(Target table, String topic) {
        return Optional.ofNullable(tables.get(table.id())).filter(found -> found.name.equals(topic));
    }
}
