package dev.shunt.sources.kafka;

import dev.shunt.sources.avro.TopicSchemas;
import dev.shunt.sources.sink.Target;
import dev.shunt.value.Since;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;

/**
 * How far a Kafka source has got. It is kept by {@link Target#id}, so a new table or topic is read from its beginning.
 *
 * @param origin empty if the source has only followed its topics
 */
record Offsets(Map<Integer, Topic> tables, Optional<Origin> origin) {
    static final Offsets NONE = new Offsets(Map.of(), Optional.empty());

    Offsets {
        origin = Objects.requireNonNullElse(origin, Optional.empty());
    }

    /**
     * @param id Kafka's own, which a topic that is deleted and created again does not keep. It is empty until the topic exists
     * @param next by partition, the first offset that is yet to be read
     * @param leaderEpochs by partition, that of the last batch that was read, by which Kafka can tell if a new leader lacks it
     * @param begunAtMillis when it was last read from its beginning
     * @param landed for the partitions in which some offsets beyond {@code next} have landed too, all that have, as in {@link OffsetSet}
     * @param hasOtherKeys see {@link RecordDecoder#hasOtherKeys}
     * @param marks by partition, if the source follows Debezium's origin
     * @param lastRecords by partition, if it does not
     * @param moves see {@link KeyMoves}
     * @param schemas if its records are Avro, and not Debezium's
     * @param isCopied see {@link #wasReadToItsEnd}. It is absent if the source follows Debezium's origin, or an earlier release wrote it
     */
    record Topic(
            String name,
            String id,
            Map<Integer, Long> next,
            Map<Integer, Integer> leaderEpochs,
            long begunAtMillis,
            Optional<Map<Integer, List<Long>>> landed,
            Optional<Boolean> hasOtherKeys,
            Optional<Map<Integer, Repeats.Mark>> marks,
            @Since(5) Optional<Map<Integer, LastRecords.Fingerprint>> lastRecords,
            @Since(5) Optional<Set<Long>> moves,
            @Since(7) Optional<TopicSchemas.Seen> schemas,
            @Since(7) Optional<Boolean> isCopied) {
        Topic {
            schemas = Objects.requireNonNullElse(schemas, Optional.empty());
            isCopied = Objects.requireNonNullElse(isCopied, Optional.empty());
            lastRecords = Objects.requireNonNullElse(lastRecords, Optional.empty());
            moves = Objects.requireNonNullElse(moves, Optional.empty());
            leaderEpochs = Objects.requireNonNullElse(leaderEpochs, Map.of());
            landed = Objects.requireNonNullElse(landed, Optional.empty());
            hasOtherKeys = Objects.requireNonNullElse(hasOtherKeys, Optional.empty());
            marks = Objects.requireNonNullElse(marks, Optional.empty());
        }

        OffsetSet landedIn(int partition) {
            return OffsetSet.below(next.getOrDefault(partition, 0L))
                    .plus(new OffsetSet(landed.orElse(Map.of()).getOrDefault(partition, List.of())));
        }

        /** Whether all offsets have landed that it had when its reading began. {@code currentAtMillis} is the source's, as it was saved with this. */
        boolean wasReadToItsEnd(long currentAtMillis) {
            return isCopied.orElse(begunAtMillis <= currentAtMillis);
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
                    Optional.empty(),
                    Optional.empty(),
                    Optional.empty(),
                    Optional.empty(),
                    Optional.of(false));
        }
    }

    /**
     * Where the tables stand in the history of Debezium's origin.
     *
     * @param transactions how far the connector's topic of transactions has been read
     * @param commits all that have landed since the last complete snapshot
     * @param uncounted those of them that may have landed without some change, as their counts could not be met
     * @param pause see {@link Resumes#unjudged}
     */
    record Origin(
            Topic transactions,
            LogPoints commits,
            LogPoints uncounted,
            Snapshots.Seen snapshots,
            Optional<Resumes.Pause> pause,
            Optional<SchemaWatch.Watched> schema,
            @Since(5) Optional<OriginLook.Seen> seen) {
        Origin {
            seen = Objects.requireNonNullElse(seen, Optional.empty());
            schema = Objects.requireNonNullElse(schema, Optional.empty());
            pause = Objects.requireNonNullElse(pause, Optional.empty());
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
