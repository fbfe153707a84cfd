package dev.shunt.sources.kafka;

import dev.shunt.sources.sink.Halt;
import dev.shunt.sources.sink.Unreadable;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.record.internal.RecordBatch;

/**
 * The offsets of compacted topics at which the consumer was given no record. Compaction removes a record in favour of a later
 * one, which may lie beyond the cut or the replay that is being read. That is not whole until the later one has been read too.
 */
final class Holes {
    private final BatchFetcher fetcher;
    private final TopicAdmin admin;
    private final Function<Set<TopicPartition>, Map<TopicPartition, Long>> stableEnds;
    /** By partition, the first that has not been looked into. */
    private final Map<TopicPartition, Long> first = new HashMap<>();
    /** By partition, the offset after the last. */
    private final Map<TopicPartition, Long> end = new HashMap<>();
    /** By partition, the offset below which the later records lie. */
    private final Map<TopicPartition, Long> owed = new HashMap<>();
    /** For those partitions, the broker in whose log the holes were found. Each compacts its own. */
    private final Map<TopicPartition, Integer> leaders = new HashMap<>();

    private final Map<TopicPartition, KeySearch> searches = new HashMap<>();

    private final Set<TopicPartition> lookedAt = new HashSet<>();
    /** Those in which compaction has taken nothing from the rest of the last poll. */
    private final Set<TopicPartition> whole = new HashSet<>();

    private Map<TopicPartition, OffsetAndMetadata> polled = Map.of();

    /** Compaction heeds no record beyond the {@code stableEnds}, where the first open transactions begin. */
    Holes(BatchFetcher fetcher, TopicAdmin admin, Function<Set<TopicPartition>, Map<TopicPartition, Long>> stableEnds) {
        this.fetcher = fetcher;
        this.admin = admin;
        this.stableEnds = stableEnds;
    }

    /** Says where the records end that the consumer has just given, so that one look serves for all of those. */
    void notePoll(Map<TopicPartition, OffsetAndMetadata> next) {
        polled = next;
        lookedAt.clear();
        whole.clear();
    }

    void add(TopicPartition partition, long from, long to) {
        searches.computeIfPresent(partition, (_, search) -> search.accountsFor(from, to) ? search : null);
        if (!lookedAt.contains(partition)) {
            first.merge(partition, from, Math::min);
            end.merge(partition, to, Math::max);
        }
    }

    /** Makes this record, of the last poll, unreadable if it may have replaced one that was never read. */
    void requireNoneReplacedBy(ConsumerRecord<byte[], byte[]> record) {
        var partition = new TopicPartition(record.topic(), record.partition());
        if (first.containsKey(partition) && polled.containsKey(partition)) {
            end.merge(partition, polled.get(partition).offset(), Math::max);
            lookedAt.add(partition);
        }
        look();
        if (record.offset() < owed.getOrDefault(partition, 0L)
                && !searchFor(partition, record.offset()).foundOneBefore(record.key(), record.offset())) {
            throw new Unreadable(
                    "it leaves a large value unchanged, but a change that was compacted unread may have set it");
        }
    }

    private KeySearch searchFor(TopicPartition partition, long offset) {
        if (!searches.containsKey(partition) || !searches.get(partition).covers(offset)) {
            try {
                searches.put(partition, new KeySearch(fetcher, admin, partition, offset, owed.get(partition)));
            } catch (OffsetOutOfRangeException _) {
                throw Halt.retrying("Kafka deleted records of %s while it was searched".formatted(partition));
            }
            if (admin.leaderOf(partition) != leaders.get(partition)) {
                throw Halt.retrying("%s has a new leader, which may have compacted less".formatted(partition));
            }
        }
        return searches.get(partition);
    }

    /** Whether compaction has made this hole, or a later one of the last poll. */
    boolean isCompactedFrom(TopicPartition partition, long from, long to) {
        long polledTo = polled.containsKey(partition) ? polled.get(partition).offset() : to;
        if (!whole.contains(partition)
                && compacted(Map.of(partition, from), Map.of(partition, Math.max(to, polledTo)))
                        .isEmpty()) {
            whole.add(partition);
        }
        return !whole.contains(partition);
    }

    /** Looks into the new ones. */
    void look() {
        Set<TopicPartition> compacted = compacted(first, end);
        if (!compacted.isEmpty()) {
            owed.putAll(stableEnds.apply(compacted));
            compacted.forEach(partition -> leaders.computeIfAbsent(partition, admin::leaderOf));
        }
        first.clear();
        end.clear();
    }

    /** Also closes those that it can. {@code next} gives the first offset of a partition that has not been read. */
    void settle(ToLongFunction<TopicPartition> next) {
        look();
        owed.entrySet().removeIf(debt -> next.applyAsLong(debt.getKey()) >= debt.getValue());
        leaders.keySet().retainAll(owed.keySet());
        searches.keySet().retainAll(owed.keySet());
    }

    /** Whether, when they were last looked into, a record that had replaced one may have been unread. */
    boolean areOpen() {
        return !owed.isEmpty();
    }

    /** Markers and aborted records leave holes too, and only the batches tell those apart. */
    private Set<TopicPartition> compacted(Map<TopicPartition, Long> starts, Map<TopicPartition, Long> ends) {
        var limits = new HashMap<>(ends);
        var found = new HashSet<TopicPartition>();
        var expected = new HashMap<>(starts);
        try {
            fetcher.fetchAll(starts, limits, (partition, batch) -> {
                long from = expected.put(partition, batch.nextOffset());
                if (from < limits.get(partition) && lacksRecords(batch, from)) {
                    found.add(partition);
                    // No more of it need be fetched.
                    limits.put(partition, from);
                }
            });
        } catch (OffsetOutOfRangeException _) {
            found.addAll(starts.keySet());
        }
        return found;
    }

    private static boolean lacksRecords(RecordBatch batch, long expected) {
        Integer records = batch.countOrNull();
        return batch.baseOffset() > expected || records == null || records < batch.nextOffset() - batch.baseOffset();
    }
}
