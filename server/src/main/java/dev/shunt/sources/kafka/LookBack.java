package dev.shunt.sources.kafka;

import dev.shunt.sources.sink.Halt;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.record.internal.RecordBatch;

/**
 * Counts the changes that lie before where a {@link Scout} began. A transaction of Debezium's has some there if one topic is read
 * from its beginning and the others are not, if its connector sends it again, or if an earlier release landed a part of it. Only
 * counting them tells those from a partition that has stalled.
 */
final class LookBack {
    private final TopicAdmin admin;
    private final BatchFetcher fetcher;
    private final DatabaseTransactions transactions;
    private final ToLongFunction<TopicPartition> expirableUpToMillis;
    /** By partition, the first offset that has been counted. */
    private final Map<TopicPartition, Long> counted = new HashMap<>();
    /** By topic, a time from which on all has been counted. */
    private final Map<String, Long> countedSince = new HashMap<>();

    /** @param expirableUpToMillis by partition, a time after which nothing was sent whose expiry would excuse a change */
    LookBack(
            TopicAdmin admin,
            BatchFetcher fetcher,
            DatabaseTransactions transactions,
            ToLongFunction<TopicPartition> expirableUpToMillis) {
        this.admin = admin;
        this.fetcher = fetcher;
        this.transactions = transactions;
        this.expirableUpToMillis = expirableUpToMillis;
    }

    /** Only the first offset that is given for a partition counts. */
    void beginAt(TopicPartition partition, long offset) {
        counted.putIfAbsent(partition, offset);
    }

    /** Counts all that was sent to the topic from that time on. */
    void reach(String topic, long sinceMillis) {
        if (sinceMillis >= countedSince.getOrDefault(topic, Long.MAX_VALUE)) {
            return;
        }
        Map<TopicPartition, Long> to = counted.entrySet().stream()
                .filter(place -> place.getKey().topic().equals(topic))
                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
        countedSince.put(topic, sinceMillis);
        Map<TopicPartition, Long> from = offsetsSince(to, sinceMillis);
        from.forEach((partition, offset) -> counted.merge(partition, offset, Math::min));
        try {
            fetcher.fetchAll(Map.copyOf(from), to, (partition, batch) -> {
                count(partition, batch, from.get(partition), to.get(partition));
                from.merge(partition, batch.nextOffset(), Math::max);
            });
        } catch (OffsetOutOfRangeException _) {
            throw Halt.restarting("records of " + topic + " that had landed expired as they were counted");
        }
    }

    /**
     * Where to read these partitions for all that was sent from that time on, if they have any of it. Notes what has expired.
     *
     * @param places for each, an offset that it has come to
     */
    Map<TopicPartition, Long> offsetsSince(Map<TopicPartition, Long> places, long sinceMillis) {
        Map<TopicPartition, TopicAdmin.Sent> oldest = admin.firstSince(places.keySet(), 0);
        noteExpiry(places, oldest);
        var from = new HashMap<TopicPartition, Long>();
        // One offset more shows whether compaction has removed the first that were sent.
        admin.firstSince(oldest.keySet(), Math.max(0, sinceMillis))
                .forEach((partition, first) -> from.put(
                        partition,
                        Math.max(first.offset() - 1, oldest.get(partition).offset())));
        return from;
    }

    private void count(TopicPartition partition, RecordBatch batch, long from, long to) {
        if (from < to) {
            transactions.noteCompaction(partition.topic(), batch, from);
            transactions.countLanded(partition.topic(), batch, from, to);
        }
    }

    /** What a partition has lost at its beginning was sent before the first record that it still has. */
    private void noteExpiry(Map<TopicPartition, Long> starts, Map<TopicPartition, TopicAdmin.Sent> oldest) {
        starts.forEach((partition, start) -> {
            Optional<TopicAdmin.Sent> first = Optional.ofNullable(oldest.get(partition));
            if (first.map(TopicAdmin.Sent::offset).orElse(start) > 0) {
                long upTo = first.map(TopicAdmin.Sent::millis).orElse(Long.MAX_VALUE);
                transactions
                        .ends()
                        .noteRemoval(partition.topic(), Math.min(upTo, expirableUpToMillis.applyAsLong(partition)));
            }
        });
    }
}
