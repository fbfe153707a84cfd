package dev.shunt.sources.kafka;

import dev.shunt.admin.SourceSpec;
import dev.shunt.admin.SourceStatus.State;
import dev.shunt.sources.avro.SchemaRegistry;
import dev.shunt.sources.compare.BytesAs;
import dev.shunt.sources.compare.OriginTables;
import dev.shunt.sources.sink.FillPace;
import dev.shunt.sources.sink.Halt;
import dev.shunt.sources.sink.Sink;
import dev.shunt.sources.sink.SourceRecord;
import dev.shunt.sources.sink.Target;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.InterruptException;
import org.apache.kafka.common.errors.InvalidTopicException;
import org.apache.kafka.common.errors.RetriableException;

/**
 * One run of a Kafka source. It reads every partition of its topics itself, in no consumer group. A source that names Debezium's
 * connector follows that one's origin, and any other just its topics.
 */
public final class KafkaReader {
    private static final Duration POLL = Duration.ofMillis(100);
    private static final Duration PATIENCE = Duration.ofSeconds(5);

    private KafkaReader() {}

    /** The origin of a connector with these settings. */
    public static OriginTables.Connector originOf(SourceSpec.Login login, Map<String, String> connector) {
        return new OriginTables.Connector(
                login,
                table -> Ends.topicOf(connector.get("topic.prefix"), table),
                BytesAs.under(connector),
                OriginTable.TAKE_A_SNAPSHOT);
    }

    /** Ends only by throwing. */
    public static void run(SourceSpec.Kafka spec, Sink sink, FillPace pace) {
        try {
            // Or it would say that it streams, for as long as each run waits for its first schema.
            spec.schemaRegistry().map(SchemaRegistry::new).ifPresent(SchemaRegistry::requireServing);
            follow(spec, sink, pace, true);
            sink.abandonFills();
            follow(spec, sink, pace, false);
        } catch (RetriableException | InterruptException e) {
            throw Halt.retrying("Kafka: " + e.getMessage());
        } catch (KafkaException e) {
            throw Halt.stopped("Kafka: " + e.getMessage());
        } finally {
            // What follows may wait, and the run's end is noticed without this.
            var _ = Thread.interrupted();
        }
    }

    /** Returns only if it has stopped while it filled rounded values. Reading the topics again may get further, or tell better why not. */
    private static void follow(SourceSpec.Kafka spec, Sink sink, FillPace pace, boolean fillsRounded) {
        Clients.with(spec, sink.name(), clients -> {
            try (var fills = new TopicFills(spec, sink, clients.admin(), pace, fillsRounded)) {
                try {
                    if (spec.followsOnlyTopics()) {
                        new TopicReader(spec, clients, sink, fills).follow();
                    } else {
                        new OriginReader(spec, clients, sink, fills).follow();
                    }
                } catch (Halt halt) {
                    if (halt.state() != State.STOPPED || halt.isLoss() || !fills.hasRounded()) {
                        throw halt;
                    }
                }
            }
        });
    }

    /** Makes the requests that a run begins with, and lands nothing. */
    public static void warmUp(SourceSpec.Kafka spec, String source, Collection<String> topics) {
        Clients.with(spec, source, clients -> {
            for (String topic : topics) {
                var first = List.of(new TopicPartition(topic, 0));
                var _ = clients.admin().cleanupOf(topic);
                var _ = clients.admin().idOf(topic);
                var _ = clients.admin().endsOf(first);
                clients.consumer().assign(first);
                clients.consumer().endOffsets(first, PATIENCE).forEach(clients.consumer()::seek);
                var _ = clients.consumer().poll(POLL);
            }
        });
    }

    /** Names a topic for which a run would wait, if the brokers can be asked. A connector makes a topic only for a table's first row. */
    public static Optional<String> findLackingTopic(SourceSpec.Kafka spec, String source, List<String> topics) {
        if (!spec.followsOnlyTopics()) {
            return Optional.empty();
        }
        try (var admin = new TopicAdmin(Consumers.openAdmin(spec, source + "-check"))) {
            Set<String> found = admin.describeExisting(Set.copyOf(topics)).keySet();
            return topics.stream()
                    .filter(topic -> !found.contains(topic))
                    .findFirst()
                    .map(topic -> "Kafka has no topic " + topic);
        } catch (AuthorizationException | InvalidTopicException e) {
            return Optional.of("Kafka: " + e.getMessage());
        } catch (KafkaException | Halt _) {
            // The source will say why it cannot ask.
            return Optional.empty();
        }
    }

    /** Whether the topic of the table with this {@link Target#id} has once been read to its end. */
    public static boolean hasCopied(SourceRecord record, int table) {
        return record.positionAs(Offsets.class)
                .map(offsets -> offsets.tables().get(table))
                .filter(topic -> topic.wasReadToItsEnd(record.currentAtMillis()))
                .isPresent();
    }

    /** A record from a backup, for a cluster in which its tables have other ids. */
    public static SourceRecord restore(SourceRecord saved, Map<Integer, Integer> ids) {
        return saved.translate(
                Offsets.class, offsets -> new Offsets(Target.renumber(offsets.tables(), ids), offsets.origin()));
    }

    /** For a table that has no position. Its rows may be of records that are gone, or later than those that would be read first. */
    static void requireNoRows(Sink sink, Target target, String topic) {
        if (!sink.record().wasResetFor(target) && sink.holdsRows(target)) {
            throw Halt.stopped(("table %s already holds rows, and this source has no position in %s for them; delete"
                            + " them, or run shunt reset-source to read the topic over them")
                    .formatted(target.name(), topic));
        }
    }
}
