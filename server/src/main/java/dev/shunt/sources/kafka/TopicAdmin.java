package dev.shunt.sources.kafka;

import dev.shunt.sources.sink.Halt;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.DescribeConfigsOptions;
import org.apache.kafka.clients.admin.DescribeTopicsOptions;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.clients.admin.ListTransactionsOptions;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.admin.TransactionListing;
import org.apache.kafka.clients.admin.TransactionState;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.InterruptException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.apache.kafka.common.errors.UnsupportedVersionException;

/** Asks the brokers what a consumer does not tell: which topic has a name now, and what they remove from it. */
final class TopicAdmin implements AutoCloseable {
    private static final int PATIENCE_MILLIS = 5_000;

    private static final Duration KAFKAS_TOMBSTONE_LIFE = Duration.ofDays(1);

    /**
     * @param keepsEveryKey whether the newest record of each key stays for ever, so that the topic is a whole table
     * @param tombstoneLife how long a tombstone surely stays, if compaction removes them
     * @param retention how long a record surely stays, unless it is compacted
     */
    record Cleanup(boolean keepsEveryKey, Optional<Duration> tombstoneLife, Duration retention) {
        boolean compacts() {
            return tombstoneLife.isPresent();
        }

        /** Whether retention cannot yet have taken a record that was sent then. */
        boolean keeps(long sentMillis) {
            return System.currentTimeMillis() - sentMillis < retention.toMillis();
        }
    }

    private final Admin admin;

    TopicAdmin(Admin admin) {
        this.admin = admin;
    }

    String idOf(String topic) {
        return describe(topic).topicId().toString();
    }

    /** A consumer would answer from what it heard up to five minutes ago. */
    int partitionCountOf(String topic) {
        return describe(topic).partitions().size();
    }

    List<TopicPartition> partitionsOf(String topic) {
        return IntStream.range(0, partitionCountOf(topic))
                .mapToObj(number -> new TopicPartition(topic, number))
                .toList();
    }

    private TopicDescription describe(String topic) {
        return describeAll(Set.of(topic)).get(topic);
    }

    Map<String, TopicDescription> describeAll(Set<String> topics) {
        var options = new DescribeTopicsOptions().timeoutMs(PATIENCE_MILLIS);
        return await(admin.describeTopics(topics, options).allTopicNames(), String.join(" or ", topics));
    }

    /** Leaves out those that Kafka does not have. */
    Map<String, TopicDescription> describeExisting(Set<String> topics) {
        var found = new HashMap<String, TopicDescription>();
        admin.describeTopics(topics, new DescribeTopicsOptions().timeoutMs(PATIENCE_MILLIS))
                .topicNameValues()
                .forEach((topic, answer) -> ifExists(answer).ifPresent(description -> found.put(topic, description)));
        return found;
    }

    /** Those of these producers that have no markers on their way. The brokers name only those that the user may describe. */
    Set<Long> notEnding(Set<Long> producers) {
        if (producers.isEmpty()) {
            return Set.of();
        }
        var options = new ListTransactionsOptions()
                .filterProducerIds(producers)
                .filterStates(List.of(
                        TransactionState.ONGOING,
                        TransactionState.COMPLETE_COMMIT,
                        TransactionState.COMPLETE_ABORT,
                        TransactionState.EMPTY))
                .timeoutMs(PATIENCE_MILLIS);
        try {
            return await(admin.listTransactions(options).all(), "of transactions").stream()
                    .map(TransactionListing::producerId)
                    .collect(Collectors.toSet());
        } catch (UnsupportedVersionException _) {
            return Set.of();
        }
    }

    /** A user who may not read the settings is given the worst case for each, with Kafka's default time. */
    Cleanup cleanupOf(String topic) {
        var resource = new ConfigResource(ConfigResource.Type.TOPIC, topic);
        var options = new DescribeConfigsOptions().timeoutMs(PATIENCE_MILLIS);
        try {
            Config settings = await(
                            admin.describeConfigs(List.of(resource), options).all(), topic)
                    .get(resource);
            String policy = settings.get("cleanup.policy").value();
            Duration life = Duration.ofMillis(
                    Long.parseLong(settings.get("delete.retention.ms").value()));
            long retention = Long.parseLong(settings.get("retention.ms").value());
            return new Cleanup(
                    policy.equals("compact"),
                    Optional.of(life).filter(_ -> policy.contains("compact")),
                    Long.parseLong(settings.get("retention.bytes").value()) >= 0
                            ? Duration.ZERO
                            : Duration.ofMillis(retention < 0 ? Long.MAX_VALUE : retention));
        } catch (AuthorizationException _) {
            return new Cleanup(false, Optional.of(KAFKAS_TOMBSTONE_LIFE), Duration.ZERO);
        }
    }

    /** Unlike the consumer's, these ends lie after the records of open transactions. */
    Map<TopicPartition, Long> endsOf(Collection<TopicPartition> partitions) {
        return offsetsOf(partitions, OffsetSpec.latest());
    }

    /** The time of its newest record. Empty if it has none or does not exist, or if the brokers do not tell. */
    Optional<Long> latestMillisOf(String topic) {
        try {
            return describeExisting(Set.of(topic)).values().stream()
                    .map(found -> found.partitions().stream()
                            .map(each -> new TopicPartition(topic, each.partition()))
                            .toList())
                    .flatMap(partitions -> list(partitions, OffsetSpec.maxTimestamp()).values().stream())
                    .map(ListOffsetsResultInfo::timestamp)
                    .filter(millis -> millis > 0)
                    .max(Long::compare);
        } catch (AuthorizationException | UnsupportedVersionException _) {
            return Optional.empty();
        }
    }

    long beginningOf(TopicPartition partition) {
        return offsetsOf(List.of(partition), OffsetSpec.earliest()).get(partition);
    }

    /** Whether its oldest record was sent before this time, so that retention has taken none from then on. */
    boolean hasRecordBefore(TopicPartition partition, long millis) {
        long later =
                offsetsOf(List.of(partition), OffsetSpec.forTimestamp(millis)).get(partition);
        return beginningOf(partition) < (later < 0 ? endsOf(List.of(partition)).get(partition) : later);
    }

    private Map<TopicPartition, Long> offsetsOf(Collection<TopicPartition> partitions, OffsetSpec which) {
        return list(partitions, which).entrySet().stream()
                .collect(Collectors.toMap(
                        Map.Entry::getKey, end -> end.getValue().offset()));
    }

    private Map<TopicPartition, ListOffsetsResultInfo> list(Collection<TopicPartition> partitions, OffsetSpec which) {
        var options = new ListOffsetsOptions(IsolationLevel.READ_UNCOMMITTED).timeoutMs(PATIENCE_MILLIS);
        Map<TopicPartition, OffsetSpec> wanted =
                partitions.stream().collect(Collectors.toMap(partition -> partition, _ -> which));
        return await(admin.listOffsets(wanted, options).all(), topicsOf(partitions));
    }

    private static String topicsOf(Collection<TopicPartition> partitions) {
        return partitions.stream().map(TopicPartition::topic).distinct().collect(Collectors.joining(" or "));
    }

    private static <T> T await(KafkaFuture<T> answer, String topic) {
        return ifExists(answer).orElseThrow(() -> Halt.retrying("Kafka has no topic " + topic));
    }

    private static <T> Optional<T> ifExists(KafkaFuture<T> answer) {
        try {
            return Optional.of(answer.get());
        } catch (InterruptedException e) {
            throw new InterruptException(e);
        } catch (ExecutionException failure) {
            if (failure.getCause() instanceof UnknownTopicOrPartitionException) {
                return Optional.empty();
            }
            throw failure.getCause() instanceof KafkaException cause ? cause : new KafkaException(failure.getCause());
        }
    }

    /** Offsets mean nothing in another topic of the same name. */
    void require(String topic, String id) {
        if (!idOf(topic).equals(id)) {
            throw createdAgain(topic);
        }
    }

    static Halt createdAgain(String topic) {
        return Halt.stopped(("topic %s was deleted and created again, so records may be lost;"
                        + " shunt reset-source reads the new one from its beginning")
                .formatted(topic));
    }

    @Override
    public void close() {
        admin.close(Duration.ZERO);
    }
}
