package dev.shunt.sources.kafka;

import dev.shunt.sources.sink.Halt;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.record.internal.RecordBatch;

/**
 * The offsets from which compaction has taken records before they were read. It removes a record in favour of a later one, so
 * nothing may be committed until all that the partition had by then has been read too.
 */
final class Holes {
    private static final Duration PATIENCE = Duration.ofSeconds(5);
    private static final Duration ASK_EVERY = Duration.ofMillis(500);

    /** From the first hole to the offset below which the later records lie. */
    private record Stretch(long from, long to) {}

    private final TopicAdmin admin;
    private final BatchFetcher fetcher;
    private final Consumer<?, ?> consumer;
    private final Map<TopicPartition, Stretch> open = new HashMap<>();
    private final Map<String, TopicAdmin.Cleanup> cleanups = new HashMap<>();
    private long askedAt = System.nanoTime();

    Holes(BatchFetcher fetcher, Consumer<?, ?> consumer, TopicAdmin admin) {
        this.admin = admin;
        this.fetcher = fetcher;
        this.consumer = consumer;
    }

    /**
     * Looks into what one poll has given for these offsets. A tombstone that has been removed is a loss, and an unread one is
     * younger than the time at which the table was last up to date.
     */
    void look(
            TopicPartition partition,
            long from,
            long to,
            List<ConsumerRecord<byte[], byte[]>> records,
            TopicAdmin.Cleanup atStart,
            long currentAtMillis) {
        if (records.size() >= to - from) {
            return;
        }
        Optional<Duration> tombstoneLife = Stream.of(atStart, recentCleanupOf(partition.topic()))
                .flatMap(cleanup -> cleanup.tombstoneLife().stream())
                .min(Comparator.naturalOrder());
        if (tombstoneLife.isEmpty()) {
            return;
        }
        int whole = 0;
        while (whole < records.size() && records.get(whole).offset() == from + whole) {
            whole++;
        }
        long first = from + whole;
        if (!isCompacted(partition, first, to)) {
            return;
        } else if (System.currentTimeMillis() - currentAtMillis
                > tombstoneLife.get().toMillis()) {
            throw Halt.untilReset(
                    List.of(partition.topic()),
                    ("topic %s, partition %d lacks records after offset %d, and the source is further behind"
                                    + " than delete.retention.ms, so compaction may have removed deletions;"
                                    + " shunt reset-source reads the topic again")
                            .formatted(partition.topic(), partition.partition(), first));
        }
        // Compaction heeds no record beyond this, where the first open transaction begins.
        long end = consumer.endOffsets(List.of(partition), PATIENCE).get(partition);
        open.merge(partition, new Stretch(first, end), (old, _) -> new Stretch(old.from, end));
    }

    /** Whether this record may have replaced one that was never read. */
    boolean mayHideOneBefore(ConsumerRecord<?, ?> record) {
        Stretch stretch = open.isEmpty() ? null : open.get(new TopicPartition(record.topic(), record.partition()));
        return stretch != null && stretch.from < record.offset() && record.offset() < stretch.to;
    }

    /** Closes those that it can. {@code next} gives the first offset of a partition that has not been taken. */
    void settle(ToLongFunction<TopicPartition> next) {
        open.entrySet().removeIf(hole -> next.applyAsLong(hole.getKey()) >= hole.getValue().to);
    }

    boolean areOpen() {
        return !open.isEmpty();
    }

    boolean areOpenIn(String topic) {
        return open.keySet().stream().anyMatch(partition -> partition.topic().equals(topic));
    }

    /** The settings may change during a run. Each of Kafka's transactions leaves a hole, so not every one may cost a request. */
    private TopicAdmin.Cleanup recentCleanupOf(String topic) {
        if (System.nanoTime() - askedAt > ASK_EVERY.toNanos()) {
            cleanups.clear();
            askedAt = System.nanoTime();
        }
        return cleanups.computeIfAbsent(topic, admin::cleanupOf);
    }

    /** Markers and aborted records leave holes too, and only the batches tell those apart. */
    private boolean isCompacted(TopicPartition partition, long from, long to) {
        var limit = new HashMap<>(Map.of(partition, to));
        long[] expected = {from};
        try {
            fetcher.fetchAll(Map.of(partition, from), limit, (_, batch) -> {
                if (expected[0] < to && lacksRecords(batch, expected[0])) {
                    // No more of it need be fetched.
                    limit.put(partition, from);
                }
                expected[0] = batch.nextOffset();
            });
        } catch (OffsetOutOfRangeException _) {
            return true;
        }
        return limit.get(partition) < to;
    }

    private static boolean lacksRecords(RecordBatch batch, long expected) {
        Integer records = batch.countOrNull();
        return batch.baseOffset() > expected || records == null || records < batch.nextOffset() - batch.baseOffset();
    }
}
