package dev.shunt.sources.kafka;

import dev.shunt.sources.sink.Halt;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.TopicPartition;

/**
 * The last record that was read from each partition of a topic. A broker that is restored from a backup gives the same offsets to other
 * records, under the same topic's id and perhaps the same leader's epoch. Once it has grown past the position, only these tell.
 */
final class LastRecords {
    private static final Duration PATIENCE = Duration.ofSeconds(30);

    record Fingerprint(long offset, long millis, int hash) {
        static Fingerprint of(ConsumerRecord<byte[], byte[]> record) {
            return new Fingerprint(
                    record.offset(),
                    record.timestamp(),
                    31 * Arrays.hashCode(record.key()) + Arrays.hashCode(record.value()));
        }
    }

    private final String topic;
    private final Map<Integer, Fingerprint> known;
    /** Those that have no fingerprint yet, as most records never need one. */
    private final Map<Integer, ConsumerRecord<byte[], byte[]>> latest = new HashMap<>();

    LastRecords(String topic, Map<Integer, Fingerprint> start) {
        this.topic = topic;
        known = new TreeMap<>(start);
    }

    void note(ConsumerRecord<byte[], byte[]> record) {
        latest.put(record.partition(), record);
    }

    /** By partition. */
    Map<Integer, Fingerprint> fingerprints() {
        latest.forEach((partition, record) -> known.put(partition, Fingerprint.of(record)));
        latest.clear();
        return new TreeMap<>(known);
    }

    /** Stops the source if one of their offsets has another record now. It takes over the consumer. */
    void requireSame(Consumer<byte[], byte[]> consumer) {
        var awaited = new HashMap<TopicPartition, Fingerprint>();
        fingerprints().forEach((partition, last) -> awaited.put(new TopicPartition(topic, partition), last));
        while (!awaited.isEmpty()) {
            consumer.assign(awaited.keySet());
            awaited.forEach((partition, last) -> consumer.seek(partition, last.offset));
            try {
                // One that ends before such an offset is found by the reader itself.
                consumer.endOffsets(awaited.keySet(), PATIENCE)
                        .forEach((partition, end) ->
                                awaited.compute(partition, (_, last) -> last.offset < end ? last : null));
                if (!awaited.isEmpty()) {
                    compare(Polls.take(consumer, PATIENCE, 1), awaited);
                }
            } catch (OffsetOutOfRangeException expired) {
                awaited.keySet().removeAll(expired.partitions());
            }
        }
    }

    private void compare(ConsumerRecords<byte[], byte[]> records, Map<TopicPartition, Fingerprint> awaited) {
        if (records.nextOffsets().isEmpty()) {
            throw Halt.retrying("Kafka sends nothing of " + topic);
        }
        for (TopicPartition partition : records.nextOffsets().keySet()) {
            Fingerprint last = awaited.remove(partition);
            if (last != null
                    && records.records(partition).stream()
                            .anyMatch(record -> record.offset() == last.offset
                                    && !Fingerprint.of(record).equals(last))) {
                throw Halt.untilReset(
                        List.of(topic),
                        ("topic %s, partition %d has another record at offset %d than the one that was read, so it has"
                                        + " gone back, as after a restore; shunt reset-source reads it again")
                                .formatted(topic, partition.partition(), last.offset));
            }
        }
    }
}
