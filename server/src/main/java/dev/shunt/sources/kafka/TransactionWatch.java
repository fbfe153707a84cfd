package dev.shunt.sources.kafka;

import java.util.HashMap;
import java.util.Map;
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.common.TopicPartition;

/**
 * Notices the first records that are part of one of Kafka's transactions. It fetches their batches again: the brokers
 * could be asked about their producers instead, but forget those after a day.
 */
final class TransactionWatch {
    private final BatchFetcher fetcher;
    private final Map<TopicPartition, Long> seenUpTo = new HashMap<>();
    private boolean found;

    TransactionWatch(BatchFetcher fetcher) {
        this.fetcher = fetcher;
    }

    boolean findsOneIn(ConsumerRecords<byte[], byte[]> records) {
        if (!found) {
            fetcher.fetchAll(unseen(records), ends(records), (partition, batch) -> {
                found |= batch.isTransactional();
                seenUpTo.merge(partition, batch.nextOffset(), Math::max);
            });
        }
        return found;
    }

    private Map<TopicPartition, Long> unseen(ConsumerRecords<byte[], byte[]> records) {
        return records.partitions().stream()
                .collect(Collectors.toMap(
                        partition -> partition,
                        partition -> Math.max(
                                seenUpTo.getOrDefault(partition, 0L),
                                records.records(partition).getFirst().offset())));
    }

    private static Map<TopicPartition, Long> ends(ConsumerRecords<byte[], byte[]> records) {
        return records.partitions().stream()
                .collect(Collectors.toMap(
                        partition -> partition,
                        partition -> records.records(partition).getLast().offset() + 1));
    }
}
