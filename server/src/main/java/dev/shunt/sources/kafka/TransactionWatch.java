package dev.shunt.sources.kafka;

import dev.shunt.sources.sink.Halt;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.StreamSupport;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.common.TopicPartition;

/**
 * Notices the first records that may be part of a transaction. For Kafka's own it fetches their batches again: the brokers
 * could be asked about their producers instead, but forget those after a day.
 */
final class TransactionWatch {
    private final TopicAdmin admin;
    private final BatchFetcher fetcher;
    private final Optional<DatabaseTransactions> database;
    private final Map<TopicPartition, Long> seenUpTo = new HashMap<>();
    private boolean found;

    TransactionWatch(TopicAdmin admin, BatchFetcher fetcher, Optional<DatabaseTransactions> database) {
        this.admin = admin;
        this.fetcher = fetcher;
        this.database = database;
    }

    boolean findsOneIn(ConsumerRecords<byte[], byte[]> records) {
        found |= database.isPresent()
                && StreamSupport.stream(records.spliterator(), false)
                        .anyMatch(record -> database.get()
                                .transactionOf(record.topic(), record.value())
                                .isPresent());
        for (Map<TopicPartition, Long> from = unseen(records); !found && !from.isEmpty(); from = unseen(records)) {
            fetcher.fetch(
                    from,
                    admin.describeAll(
                            from.keySet().stream().map(TopicPartition::topic).collect(Collectors.toSet())),
                    (partition, batch) -> {
                        found |= batch.isTransactional();
                        seenUpTo.merge(partition, batch.nextOffset(), Math::max);
                    });
            if (from.equals(unseen(records))) {
                throw Halt.retrying("Kafka has no leader for " + from.keySet());
            }
        }
        return found;
    }

    private Map<TopicPartition, Long> unseen(ConsumerRecords<byte[], byte[]> records) {
        var from = new HashMap<TopicPartition, Long>();
        for (TopicPartition partition : records.partitions()) {
            long next = Math.max(
                    seenUpTo.getOrDefault(partition, 0L),
                    records.records(partition).getFirst().offset());
            if (next <= records.records(partition).getLast().offset()) {
                from.put(partition, next);
            }
        }
        return from;
    }
}
