package dev.shunt.sources.kafka;

import dev.shunt.sources.kafka.Documents.Document;
import dev.shunt.sources.sink.Unreadable;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.TopicAuthorizationException;

/** One look into the connector's topics that the source does not follow, as a snapshot may begin or end there. */
final class OtherTopics {
    private static final Duration POLL = Duration.ofMillis(100);
    private static final Duration PATIENCE = Duration.ofSeconds(5);
    /** A tombstone and the marker of a transaction of Kafka's may follow the last change. */
    private static final int OFFSETS = 3;

    private final Consumer<byte[], byte[]> consumer;
    private final String prefix;
    private final Documents documents = new Documents();
    private final Map<TopicPartition, Long> ends;
    private final Map<TopicPartition, Change> lasts = new HashMap<>();

    OtherTopics(Consumer<byte[], byte[]> consumer, String prefix, Set<String> followed) {
        this.consumer = consumer;
        this.prefix = prefix;
        List<TopicPartition> partitions = consumer.listTopics(PATIENCE).values().stream()
                .flatMap(List::stream)
                .filter(partition ->
                        partition.topic().startsWith(prefix + ".") && !followed.contains(partition.topic()))
                .map(partition -> new TopicPartition(partition.topic(), partition.partition()))
                .toList();
        ends = consumer.endOffsets(partitions, PATIENCE);
        var starts = new HashMap<>(consumer.beginningOffsets(partitions, PATIENCE));
        starts.replaceAll((partition, first) -> Math.max(first, ends.get(partition) - OFFSETS));
        read(starts, record -> {
            changeIn(record).ifPresent(change -> lasts.put(partitionOf(record), change));
            return true;
        });
    }

    /** Whether some partition ends with its last row. If the origin has changed since, a transaction tells as much. */
    boolean endWith(String snapshot) {
        return lasts.values().stream().map(Change::kind).anyMatch(new Change.SnapshotRow(snapshot, "last")::equals);
    }

    /** Of the changes after that and up to this time, oldest first: each partition's last, and its first of each later run. */
    List<Change> samplesAfter(Snapshots.Watched watched, long untilMillis) {
        var samples = new ArrayList<>(lasts.values());
        Map<TopicPartition, Long> times = lasts.keySet().stream()
                .filter(partition -> watched.isFollowedByTheRunOf(lasts.get(partition)))
                .collect(Collectors.toMap(partition -> partition, _ -> watched.millis() + 1));
        var starts = new HashMap<TopicPartition, Long>();
        consumer.offsetsForTimes(times, PATIENCE)
                .forEach((partition, first) ->
                        starts.put(partition, first == null ? ends.get(partition) : first.offset()));
        var runs = new HashMap<TopicPartition, Optional<String>>();
        read(starts, record -> {
            TopicPartition partition = partitionOf(record);
            Optional<String> run = Change.runOf(record);
            if (!run.equals(runs.put(partition, run))) {
                changeIn(record).ifPresent(samples::add);
            }
            return record.timestamp() <= untilMillis
                    && !run.equals(lasts.get(partition).run());
        });
        return samples.stream()
                .filter(change -> change.sentMillis() > watched.millis() && change.sentMillis() <= untilMillis)
                .sorted(Comparator.comparingLong(Change::sentMillis))
                .toList();
    }

    /** Reads each partition from there to its end, or until {@code goesOn} has had enough of it. */
    private void read(Map<TopicPartition, Long> starts, Predicate<ConsumerRecord<byte[], byte[]>> goesOn) {
        consumer.assign(starts.keySet());
        consumer.resume(starts.keySet());
        starts.forEach(consumer::seek);
        long heardAt = System.nanoTime();
        while (!starts.keySet().stream().allMatch(this::isDone)) {
            if (System.nanoTime() - heardAt > PATIENCE.toNanos()) {
                throw new TimeoutException("no answer from some topic of " + prefix);
            }
            try {
                ConsumerRecords<byte[], byte[]> records = consumer.poll(POLL);
                for (TopicPartition partition : records.partitions()) {
                    if (!records.records(partition).stream().allMatch(goesOn) || isDone(partition)) {
                        consumer.pause(List.of(partition));
                    }
                    heardAt = System.nanoTime();
                }
            } catch (TopicAuthorizationException refused) {
                consumer.pause(starts.keySet().stream()
                        .filter(partition -> refused.unauthorizedTopics().contains(partition.topic()))
                        .toList());
            } catch (OffsetOutOfRangeException expired) {
                consumer.pause(expired.partitions());
            }
        }
    }

    private boolean isDone(TopicPartition partition) {
        return consumer.paused().contains(partition) || consumer.position(partition, PATIENCE) >= ends.get(partition);
    }

    /** Another connector's prefix may begin with this one's. */
    private Optional<Change> changeIn(ConsumerRecord<byte[], byte[]> record) {
        if (record.value() == null) {
            return Optional.empty();
        }
        try {
            Document value = documents.parse(record.value());
            return Optional.of(new Change(record, value, Change.kindOf(record, value.payload())))
                    .filter(change ->
                            change.source().path("name").asText(prefix).equals(prefix));
        } catch (Unreadable _) {
            // It is not of a table.
            return Optional.empty();
        }
    }

    private static TopicPartition partitionOf(ConsumerRecord<?, ?> record) {
        return new TopicPartition(record.topic(), record.partition());
    }
}
