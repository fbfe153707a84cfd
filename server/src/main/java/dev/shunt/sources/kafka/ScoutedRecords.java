package dev.shunt.sources.kafka;

import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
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
    private static final long MOST_BYTES = 16 << 20;
    private static final int BYTES_BESIDE_EACH = 256;

    private final Map<String, Map<Integer, NavigableMap<Long, ConsumerRecord<byte[], byte[]>>>> topics =
            new HashMap<>();
    private final Deque<ConsumerRecord<byte[], byte[]>> byAge = new ArrayDeque<>();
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

    private void add(ConsumerRecord<byte[], byte[]> record) {
        of(record.topic(), record.partition()).put(record.offset(), record);
        byAge.add(record);
        bytes += sizeOf(record);
        while (bytes > MOST_BYTES) {
            ConsumerRecord<byte[], byte[]> oldest = byAge.removeFirst();
            of(oldest.topic(), oldest.partition()).remove(oldest.offset());
            bytes -= sizeOf(oldest);
        }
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
