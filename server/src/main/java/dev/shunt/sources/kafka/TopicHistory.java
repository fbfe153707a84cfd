package dev.shunt.sources.kafka;

import dev.shunt.admin.Json;
import dev.shunt.admin.SourceSpec;
import dev.shunt.sources.sink.Halt;
import dev.shunt.sources.sink.SourceRecord;
import dev.shunt.sources.sink.Target;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;

/** Tells before an edit whether a topic still has the records of all its table's rows. The reading itself asks again, and stops if not. */
public final class TopicHistory {
    private static final String GO_AHEAD =
            "With --allow-data-loss the edit is made all the same, and the source stops until ";

    private TopicHistory() {}

    /** The cause and the remedy, for the table with this {@link Target#id}. Blocks while it asks the brokers. */
    public static Optional<String> obstacleToReadingAgain(String source, SourceRecord record, int table, String topic) {
        SourceSpec.Kafka spec = record.spec().kafka().orElseThrow();
        Offsets position = record.position()
                .or(record::positionBeforeReset)
                .map(json -> Json.read(json, Offsets.class))
                .orElse(Offsets.NONE);
        Offsets.Topic read = position.tables().get(table);
        if (read == null
                || !read.name().equals(topic)
                || read.next().values().stream().allMatch(next -> next == 0)) {
            return Optional.empty();
        }
        try (var admin = new TopicAdmin(Consumers.openAdmin(spec, source + "-check"))) {
            boolean isSameTopic = !admin.describeExisting(Set.of(topic)).isEmpty()
                    && admin.idOf(topic).equals(read.id());
            if (spec.followsOnlyTopics()) {
                return Optional.of(
                                ("topic %s no longer has its oldest records, or is compacted by keys that may not be the rows'. Keep the table as it is, and cast or regroup"
                                                + " its rows in a view. %sit is reset, which can bring back only what the topic still has")
                                        .formatted(topic, GO_AHEAD))
                        .filter(_ -> !isSameTopic || record.hasLostRecordsOf(table) || mayLackRows(admin, spec, read));
            }
            return Optional.of(
                            ("topic %s no longer has the connector's last snapshot. Have the connector take a new one,"
                                            + " and apply this again. %sthere is one")
                                    .formatted(topic, GO_AHEAD))
                    .filter(_ -> isSameTopic && !hasSnapshot(admin, topic, position));
        } catch (KafkaException | Halt trouble) {
            return Optional.of(
                    "Kafka does not tell whether topic %s has all its records: %s. Apply this again once it answers"
                            .formatted(topic, trouble.getMessage()));
        }
    }

    /**
     * Whether some row's last record may be gone. Compaction spares those only if the records' keys are the rows', and a topic that is only
     * compacted now may have had a retention before.
     */
    static boolean mayLackRows(TopicAdmin admin, SourceSpec.Kafka spec, Offsets.Topic read) {
        boolean mayHaveOtherKeys =
                read.hasOtherKeys().orElse(false) || spec.envelope().equals(Optional.of(SourceSpec.Envelope.NONE));
        return (mayHaveOtherKeys && admin.cleanupOf(read.name()).compacts())
                || admin.partitionsOf(read.name()).stream().anyMatch(partition -> admin.beginningOf(partition) > 0);
    }

    /** The partitions from which retention may have taken a row's last record. */
    static List<TopicPartition> shortened(TopicAdmin admin, String topic) {
        return admin.cleanupOf(topic).keepsEveryKey()
                ? List.of()
                : admin.partitionsOf(topic).stream()
                        .filter(partition -> admin.beginningOf(partition) > 0)
                        .toList();
    }

    private static boolean hasSnapshot(TopicAdmin admin, String topic, Offsets position) {
        Optional<Long> sentMillis = position.origin()
                .flatMap(origin -> origin.snapshots().complete())
                .map(SnapshotReport.Span::sentMillis);
        return shortened(admin, topic).stream()
                .allMatch(partition -> sentMillis
                        .filter(millis ->
                                admin.cleanupOf(topic).keeps(millis) || admin.hasRecordBefore(partition, millis))
                        .isPresent());
    }
}
