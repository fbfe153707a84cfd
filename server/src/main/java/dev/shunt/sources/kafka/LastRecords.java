package dev.shunt.sources.kafka;

import dev.shunt.sources.sink.Unreadable;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TopicAuthorizationException;

/** Looks for the last row of a snapshot in all of a connector's topics, as it may be that of a table which is not followed. */
final class LastRecords {
    private static final Duration POLL = Duration.ofMillis(100);
    private static final Duration PATIENCE = Duration.ofSeconds(5);
    /** The marker of a transaction of Kafka's may follow it. */
    private static final int OFFSETS = 2;

    private LastRecords() {}

    /** The snapshots with whose last row some partition ends. If the origin has changed since, a transaction tells as much. */
    static Set<String> finishedSnapshots(Consumer<byte[], byte[]> consumer, String prefix) {
        List<TopicPartition> partitions = consumer.listTopics(PATIENCE).values().stream()
                .flatMap(List::stream)
                .filter(partition -> partition.topic().startsWith(prefix + "."))
                .map(partition -> new TopicPartition(partition.topic(), partition.partition()))
                .toList();
        consumer.assign(partitions);
        Map<TopicPartition, Long> ends = consumer.endOffsets(partitions, PATIENCE);
        consumer.beginningOffsets(partitions, PATIENCE)
                .forEach(
                        (partition, first) -> consumer.seek(partition, Math.max(first, ends.get(partition) - OFFSETS)));
        var finished = new HashSet<String>();
        var documents = new Documents();
        long deadline = System.nanoTime() + PATIENCE.toNanos();
        while (System.nanoTime() < deadline
                && partitions.stream()
                        .anyMatch(partition -> !consumer.paused().contains(partition)
                                && consumer.position(partition, PATIENCE) < ends.get(partition))) {
            try {
                consumer.poll(POLL).forEach(record -> note(record, documents, finished));
            } catch (TopicAuthorizationException refused) {
                consumer.pause(partitions.stream()
                        .filter(partition -> refused.unauthorizedTopics().contains(partition.topic()))
                        .toList());
            } catch (OffsetOutOfRangeException expired) {
                consumer.pause(expired.partitions());
            }
        }
        return finished;
    }

    private static void note(ConsumerRecord<byte[], byte[]> record, Documents documents, Set<String> finished) {
        try {
            if (record.value() != null
                    && Change.kindOf(record, documents.parse(record.value()).payload())
                            instanceof Change.SnapshotRow(String snapshot, String marker)
                    && marker.equals("last")) {
                finished.add(snapshot);
            }
        } catch (Unreadable _) {
            // It is not of a table.
        }
    }
}
