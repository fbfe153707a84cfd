package dev.shunt.sources.kafka;

import java.time.Duration;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.apache.kafka.common.TopicPartition;

/**
 * Holds back commits that could split one of Kafka's transactions. A consumer is not told where those end. But a record is
 * given to it only after its whole transaction has been written, so it has no part of one once it has read all that the
 * topics hold, open transactions included.
 *
 * <p>That moment never comes while writes follow each other without a pause. The gate then opens all the same, or nothing
 * would land.
 */
final class TransactionGate {
    /** How long a pause is waited for, after all has been read that the topics held when the gate closed. */
    private static final Duration PATIENCE = Duration.ofSeconds(3);

    private final Supplier<Map<TopicPartition, Long>> ends;
    private final Predicate<Map<TopicPartition, Long>> hasRead;

    private boolean closed;
    private Map<TopicPartition, Long> backlog = Map.of();
    private long behindAt;

    TransactionGate(Supplier<Map<TopicPartition, Long>> ends, Predicate<Map<TopicPartition, Long>> hasRead) {
        this.ends = ends;
        this.hasRead = hasRead;
    }

    boolean isClosed() {
        return closed;
    }

    /** After records that may be of a transaction have been fetched, and before they are taken. */
    void close() {
        closed = true;
        backlog = ends.get();
        behindAt = System.nanoTime();
    }

    /** Between fetches. True if the gate has opened just now. */
    boolean tryOpen() {
        if (!closed) {
            return false;
        } else if (!hasRead.test(backlog)) {
            behindAt = System.nanoTime();
            return false;
        }
        closed = System.nanoTime() - behindAt < PATIENCE.toNanos() && !hasRead.test(ends.get());
        return !closed;
    }
}
