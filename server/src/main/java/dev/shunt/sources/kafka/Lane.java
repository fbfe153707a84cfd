package dev.shunt.sources.kafka;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;

/** One partition's records that have been fetched and wait for their turn. The rest wait in Kafka. */
final class Lane {
    private final TopicPartition partition;
    private final long start;
    private final Deque<ConsumerRecord<byte[], byte[]>> records = new ArrayDeque<>();
    private OffsetAndMetadata fetched;
    /** After the last record that was taken. */
    private OffsetAndMetadata taken;

    private long end;

    Lane(TopicPartition partition, OffsetAndMetadata start) {
        this.partition = partition;
        this.start = start.offset();
        fetched = start;
        taken = start;
    }

    TopicPartition partition() {
        return partition;
    }

    /** Where this run began. */
    long start() {
        return start;
    }

    OffsetAndMetadata fetched() {
        return fetched;
    }

    /** Where the partition ended as this round began. */
    long end() {
        return end;
    }

    void endAt(long offset) {
        end = offset;
    }

    void add(List<ConsumerRecord<byte[], byte[]>> more, OffsetAndMetadata next) {
        records.addAll(more);
        fetched = next;
    }

    boolean isEmpty() {
        return records.isEmpty();
    }

    /** Whether it has its next record, if that was there as the round began. */
    boolean isSettled() {
        return !records.isEmpty() || fetched.offset() >= end;
    }

    Optional<ConsumerRecord<byte[], byte[]>> head() {
        return Optional.ofNullable(records.peekFirst());
    }

    void advance() {
        ConsumerRecord<byte[], byte[]> record = records.removeFirst();
        taken = new OffsetAndMetadata(record.offset() + 1, record.leaderEpoch(), "");
    }

    /** From where a later run would go on. */
    OffsetAndMetadata next() {
        return records.isEmpty() ? fetched : taken;
    }
}
