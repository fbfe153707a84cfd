package dev.shunt.sources.kafka;

import dev.shunt.admin.SourceSpec;
import dev.shunt.estimate.OriginSpeed;
import dev.shunt.sources.sink.Halt;
import dev.shunt.sources.sink.LargeTrees;
import dev.shunt.sources.sink.Unreadable;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;

/** Times a topic's first records, as a {@link TopicFill} would read them. It counts offsets, of which compaction may have emptied many. */
public final class TopicSample {
    private static final Duration ENOUGH = Duration.ofSeconds(1);
    private static final Duration POLL = Duration.ofMillis(100);
    private static final Duration PATIENCE = Duration.ofSeconds(5);

    private TopicSample() {}

    public static OriginSpeed of(SourceSpec.Kafka spec, String source, String topic) {
        try {
            Consumer<byte[], byte[]> consumer = Consumers.open(spec, source + "-fill");
            try {
                return time(consumer, topic, Documents.of(spec));
            } finally {
                Clients.close(consumer);
            }
        } catch (KafkaException | Halt _) {
            return OriginSpeed.UNKNOWN;
        }
    }

    private static OriginSpeed time(Consumer<byte[], byte[]> consumer, String topic, Documents documents) {
        List<TopicPartition> partitions = consumer.partitionsFor(topic, PATIENCE).stream()
                .map(partition -> new TopicPartition(topic, partition.partition()))
                .toList();
        consumer.assign(partitions);
        consumer.beginningOffsets(partitions, PATIENCE).forEach(consumer::seek);
        Map<TopicPartition, Long> ends = consumer.endOffsets(partitions, PATIENCE);
        long all = unread(consumer, ends);
        long start = System.nanoTime();
        for (long left = all;
                left > 0 && System.nanoTime() - start < (left == all ? PATIENCE : ENOUGH).toNanos();
                left = unread(consumer, ends)) {
            Polls.takeFew(consumer, POLL)
                    .forEach(record ->
                            LargeTrees.inTurnIf(documents.isLarge(record.value()), () -> parse(record, documents)));
        }
        return new OriginSpeed(
                (System.nanoTime() - start) / 1e9 / Math.max(1, all - unread(consumer, ends)), OptionalLong.of(all));
    }

    private static long unread(Consumer<?, ?> consumer, Map<TopicPartition, Long> ends) {
        return ends.entrySet().stream()
                .mapToLong(end -> Math.max(0, end.getValue() - consumer.position(end.getKey(), PATIENCE)))
                .sum();
    }

    private static void parse(ConsumerRecord<byte[], byte[]> record, Documents documents) {
        try {
            if (record.value() != null) {
                var _ = documents.parse(record.value());
            }
        } catch (Unreadable _) {
            // Only the time counts.
        }
    }
}
