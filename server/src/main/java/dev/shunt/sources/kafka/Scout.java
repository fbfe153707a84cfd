package dev.shunt.sources.kafka;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.record.internal.RecordBatch;

/**
 * Reads ahead of the consumer to find cuts: offsets of each partition that together hold whole transactions of Kafka's producers only. Where
 * transactions overlap, no prefix of the log does, so a cut may have gaps.
 */
final class Scout {
    /** {@code notEnding} is as for {@link ProducerTransactions#unfinished}. */
    private record Round(Map<TopicPartition, Long> ends, Set<Long> notEnding) {}

    private final TopicAdmin admin;
    private final BatchFetcher fetcher;
    private final ProducerTransactions producers = new ProducerTransactions();
    private final CutQueue cuts = new CutQueue();
    private final Map<TopicPartition, Long> next = new HashMap<>();
    private Optional<Round> round = Optional.empty();
    private boolean busy;

    Scout(TopicAdmin admin, BatchFetcher fetcher) {
        this.admin = admin;
        this.fetcher = fetcher;
    }

    /** Whether the last step has read something, and has more to read. */
    boolean isBusy() {
        return busy;
    }

    /** The records that were of open transactions when the partition ended at {@code end}. None until it has read that far. */
    OffsetSet uncommitted(TopicPartition partition, long end) {
        return next.getOrDefault(partition, 0L) >= end ? producers.openIn(partition) : OffsetSet.EMPTY;
    }

    /**
     * Reads a little further, and gives a cut if it has come to one. Partitions that it leaves out have nothing to add.
     *
     * @param unread for each partition, the first offset that has not landed
     */
    Map<TopicPartition, OffsetSet> step(Map<TopicPartition, Long> unread) {
        unread.forEach(next::putIfAbsent);
        busy = false;
        round = round.or(this::beginRound);
        if (round.isEmpty()) {
            return Map.of();
        }
        Round current = round.get();
        Map<TopicPartition, Long> behind = behind(current);
        if (!behind.isEmpty()) {
            fetcher.fetch(behind, (partition, batch) -> add(partition, batch, current.ends.get(partition)));
            Map<TopicPartition, Long> left = behind(current);
            if (!left.isEmpty()) {
                busy = !left.equals(behind);
                return Map.of();
            }
        }
        round = Optional.empty();
        var readable = new HashMap<>(cuts.takeReadable(producers.firstOpen()));
        producers
                .unfinished(current.notEnding)
                .ifPresent(unfinished -> cuts.add(cut(current, unfinished), producers::groupOf));
        cuts.takeReadable(producers.firstOpen())
                .forEach((partition, offsets) -> readable.merge(partition, offsets, OffsetSet::plus));
        return readable;
    }

    /** Empty while there is a partition that the reader has yet to notice, as a transaction may have written to it. */
    private Optional<Round> beginRound() {
        Map<TopicPartition, Long> moment = admin.endsOf(next.keySet());
        int partitions = admin.describeAll(topicsOf(next)).values().stream()
                .mapToInt(topic -> topic.partitions().size())
                .sum();
        if (partitions != next.size()) {
            return Optional.empty();
        }
        producers.moveTo(moment);
        Set<Long> notEnding = admin.notEnding(producers.doubtful());
        Map<TopicPartition, Long> ends = admin.endsOf(next.keySet());
        ends.forEach((partition, end) -> {
            if (end < next.get(partition)) {
                throw new OffsetOutOfRangeException(Map.of(partition, next.get(partition)));
            }
        });
        return Optional.of(new Round(ends, notEnding));
    }

    private Map<TopicPartition, Long> behind(Round current) {
        return current.ends.keySet().stream()
                .filter(partition -> next.get(partition) < current.ends.get(partition))
                .collect(Collectors.toMap(partition -> partition, next::get));
    }

    private void add(TopicPartition partition, RecordBatch batch, long end) {
        long from = Math.max(next.get(partition), batch.baseOffset());
        if (from >= end) {
            next.merge(partition, end, Math::max);
            return;
        } else if (from >= batch.nextOffset()) {
            return;
        }
        batch.ensureValid();
        next.put(partition, batch.nextOffset());
        if (batch.isControlBatch()) {
            producers.addMarker(partition, batch.producerId(), batch.producerEpoch(), from);
        } else if (batch.isTransactional()) {
            producers.addRecords(partition, batch.producerId(), batch.producerEpoch(), from, batch.nextOffset());
        }
    }

    private static Map<TopicPartition, OffsetSet> cut(Round current, Map<TopicPartition, OffsetSet> unfinished) {
        var cut = new HashMap<TopicPartition, OffsetSet>();
        current.ends.forEach((partition, end) ->
                cut.put(partition, OffsetSet.below(end).minus(unfinished.getOrDefault(partition, OffsetSet.EMPTY))));
        return cut;
    }

    private static Set<String> topicsOf(Map<TopicPartition, Long> offsets) {
        return offsets.keySet().stream().map(TopicPartition::topic).collect(Collectors.toSet());
    }
}
