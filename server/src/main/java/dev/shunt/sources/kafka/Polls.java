package dev.shunt.sources.kafka;

import dev.shunt.sources.sink.Halt;
import dev.shunt.sources.sink.SourceBuffers;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Properties;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.KafkaException;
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

    /** Only such a consumer's polls can be ended by their bytes, and only its records have an {@link InflationLimit}. */
    public static Consumer<byte[], byte[]> newConsumer(Properties properties) {
        properties.put(ConsumerConfig.GROUP_PROTOCOL_CONFIG, "classic");
        var consumer = new KafkaConsumer<>(properties, new MeteredDeserializer(), new MeteredDeserializer());
        InflationLimit.imposeOn(consumer);
        return consumer;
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
            few = taken.isEmpty() ? takeFew(consumer, timeout) : takeMore(consumer);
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
        try {
            return MeteredDeserializer.within(
                    SourceBuffers.OF_PROCESS.sizeOf(MOST_BYTES), () -> consumer.poll(timeout));
        } catch (KafkaException e) {
            if (e.getCause() instanceof InflationLimit.Refusal refusal) {
                // Only its message tells the partition.
                throw Halt.stopped("in %s, %s"
                        .formatted(e.getMessage().replaceFirst(".* from (\\S+)\\. .*", "$1"), refusal.getMessage()));
            }
            throw e;
        }
    }

    /** The records before one that stops the source are still to land. The next poll meets it again. */
    private static ConsumerRecords<byte[], byte[]> takeMore(Consumer<byte[], byte[]> consumer) {
        try {
            return takeFew(consumer, Duration.ZERO);
        } catch (Halt _) {
            return ConsumerRecords.empty();
        }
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
