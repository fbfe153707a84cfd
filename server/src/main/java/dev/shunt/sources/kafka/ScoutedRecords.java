package dev.shunt.sources.kafka;

import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.TreeMap;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.Utils;

/**
 * The newest records that a {@link Scout} has read of Debezium's compacted topics. The consumer comes to them a second or more
 * later, and compaction may have removed some by then.
 */
final class ScoutedRecords {
    /** For each source, of which one node may run dozens. */
    private static final long MOST_BYTES = 2 << 20;

    private static final int BYTES_BESIDE_EACH = 256;

    private final Map<String, Map<Integer, NavigableMap<Long, ConsumerRecord<byte[], byte[]>>>> topics =
            new HashMap<>();
    private final SequencedSet<ConsumerRecord<byte[], byte[]>> byAge = new LinkedHashSet<>();
    private long bytes;

    void keepThoseOf(String topic) {
        topics.put(topic, new HashMap<>());
    }

    /** Takes in the records of a batch from this offset on, unless they may be of a transaction that Kafka aborts. */
    void add(TopicPartition partition, RecordBatch batch, long from) {
        if (batch.isTransactional() || !topics.containsKey(partition.topic())) {
            return;
        }
        for (Record record : batch) {
            if (record.offset() >= from) {
                add(new ConsumerRecord<>(
                        partition.topic(),
                        partition.partition(),
                        record.offset(),
                        record.timestamp(),
                        batch.timestampType(),
                        record.keySize(),
                        record.valueSize(),
                        Utils.toNullableArray(record.key()),
                        Utils.toNullableArray(record.value()),
                        new RecordHeaders(),
                        Optional.empty()));
            }
        }
    }

    /** From the first offset, and below the second. */
    Collection<ConsumerRecord<byte[], byte[]>> between(String topic, int partition, long from, long to) {
        return from < to && topics.containsKey(topic)
                ? of(topic, partition).subMap(from, to).values()
                : List.of();
    }

    /** For records that the consumer has passed. */
    void dropBelow(TopicPartition partition, long offset) {
        List.copyOf(between(partition.topic(), partition.partition(), 0, offset))
                .forEach(this::drop);
    }

    private void add(ConsumerRecord<byte[], byte[]> record) {
        Optional.ofNullable(of(record.topic(), record.partition()).get(record.offset()))
                .ifPresent(this::drop);
        of(record.topic(), record.partition()).put(record.offset(), record);
        byAge.add(record);
        bytes += sizeOf(record);
        while (bytes > MOST_BYTES) {
            drop(byAge.getFirst());
        }
    }

    private void drop(ConsumerRecord<byte[], byte[]> record) {
        of(record.topic(), record.partition()).remove(record.offset());
        byAge.remove(record);
        bytes -= sizeOf(record);
    }

    private NavigableMap<Long, ConsumerRecord<byte[], byte[]>> of(String topic, int partition) {
        return topics.get(topic).computeIfAbsent(partition, _ -> new TreeMap<>());
    }

    private static long sizeOf(ConsumerRecord<byte[], byte[]> record) {
        return lengthOf(record.key()) + lengthOf(record.value()) + BYTES_BESIDE_EACH;
    }

    private static long lengthOf(byte[] field) {
        return field == null ? 0 : field.length;
    }
}
