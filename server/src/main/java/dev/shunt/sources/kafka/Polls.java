package dev.shunt.sources.kafka;

import dev.shunt.sources.sink.SourceBuffers;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Properties;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.Headers;

/**
 * Polls a consumer for a number of bytes. Kafka's own limits count compressed bytes, and 8 MB of those can be gigabytes of records. But the
 * consumer inflates only the records that a poll returns, so it is asked for a few at a time.
 */
public final class Polls {
    /** The consumer's {@code max.poll.records}. */
    static final int RECORDS_AT_A_TIME = 16;

    static final long MOST_BYTES = 4 << 20;

    /** What a record takes in the heap beyond its bytes. */
    private static final int OVERHEAD_BYTES = 200;

    private Polls() {}

    /** Only such a consumer's polls can be ended by their bytes. */
    public static Consumer<byte[], byte[]> newConsumer(Properties properties) {
        return new KafkaConsumer<>(properties, new MeteredDeserializer(), new MeteredDeserializer());
    }

    /**
     * Gives what is at hand, until that is {@code wantedBytes}, or less beside many sources. Records that begin beyond twice as much are left in Kafka, and are
     * fetched again.
     */
    static ConsumerRecords<byte[], byte[]> take(Consumer<byte[], byte[]> consumer, Duration timeout, long wantedBytes) {
        long enoughBytes = Math.min(wantedBytes, SourceBuffers.OF_PROCESS.sizeOf(MOST_BYTES));
        var taken = new HashMap<TopicPartition, List<ConsumerRecord<byte[], byte[]>>>();
        var next = new HashMap<TopicPartition, OffsetAndMetadata>();
        long bytes = 0;
        ConsumerRecords<byte[], byte[]> few;
        do {
            few = takeFew(consumer, taken.isEmpty() ? timeout : Duration.ZERO);
            next.putAll(few.nextOffsets());
            for (TopicPartition partition : few.partitions()) {
                for (ConsumerRecord<byte[], byte[]> record : few.records(partition)) {
                    if (bytes >= 2 * enoughBytes) {
                        next.put(partition, new OffsetAndMetadata(record.offset(), record.leaderEpoch(), ""));
                        consumer.seek(partition, next.get(partition));
                        break;
                    }
                    taken.computeIfAbsent(partition, _ -> new ArrayList<>()).add(record);
                    bytes += bytesOf(record);
                }
            }
        } while (!few.isEmpty() && bytes < enoughBytes);
        return new ConsumerRecords<>(taken, next);
    }

    /** One poll. All its records but the last come to at most {@link #MOST_BYTES}. */
    public static ConsumerRecords<byte[], byte[]> takeFew(Consumer<byte[], byte[]> consumer, Duration timeout) {
        return MeteredDeserializer.within(SourceBuffers.OF_PROCESS.sizeOf(MOST_BYTES), () -> consumer.poll(timeout));
    }

    private static long bytesOf(ConsumerRecord<byte[], byte[]> record) {
        return OVERHEAD_BYTES + lengthOf(record.key()) + lengthOf(record.value()) + bytesOf(record.headers());
    }

    static long bytesOf(Headers headers) {
        long bytes = 0;
        for (Header header : headers) {
            bytes += OVERHEAD_BYTES + lengthOf(header.value());
        }
        return bytes;
    }

    static long lengthOf(byte[] bytes) {
        return bytes == null ? 0 : bytes.length;
    }
}
