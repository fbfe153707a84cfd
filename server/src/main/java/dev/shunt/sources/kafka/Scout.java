package dev.shunt.sources.kafka;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.record.internal.RecordBatch;

/**
 * Reads ahead of the consumer to find cuts: offsets of each partition that together hold whole transactions only. Where
 * transactions overlap, no prefix of the log does, so a cut may have gaps.
 */
final class Scout {
    /** How long Debezium must have sent nothing of a transaction. */
    private static final Duration SETTLE = Duration.ofSeconds(1);

    private record Ends(Map<TopicPartition, Long> offsets, long seenAt) {}

    /** {@code notEnding} is as for {@link ProducerTransactions#unfinished}, and {@code settled} lies {@link #SETTLE} before. */
    private record Round(Map<TopicPartition, Long> ends, Set<Long> notEnding, Map<TopicPartition, Long> settled) {}

    private final TopicAdmin admin;
    private final BatchFetcher fetcher;
    private final ProducerTransactions producers = new ProducerTransactions();
    private final Optional<DatabaseTransactions> database;
    private final ScoutedRecords scouted;
    private final Boundaries boundaries;
    private final Optional<LookBack> lookBack;
    private final Optional<Recount> recount;
    private final CutQueue cuts = new CutQueue();
    private final Map<TopicPartition, Long> next = new HashMap<>();
    private final Deque<Ends> earlier = new ArrayDeque<>();
    private Optional<Round> round = Optional.empty();
    /** The connectors whose ends were looked for as the round began. */
    private Set<String> announcers = Set.of();

    private boolean busy;

    /** {@code expirableUpToMillis} is as for {@link LookBack}. */
    Scout(
            TopicAdmin admin,
            BatchFetcher fetcher,
            Optional<DatabaseTransactions> database,
            ScoutedRecords scouted,
            ToLongFunction<TopicPartition> expirableUpToMillis) {
        this.admin = admin;
        this.fetcher = fetcher;
        this.database = database;
        this.scouted = scouted;
        boundaries = new Boundaries(admin, fetcher, SETTLE);
        lookBack = database.map(transactions -> new LookBack(admin, fetcher, transactions, expirableUpToMillis));
        recount = lookBack.map(back -> new Recount(admin, fetcher, boundaries, back, database.orElseThrow()));
    }

    /** As {@link AnnouncedEnds#overdue}. */
    Optional<String> overdue() {
        return recount.flatMap(old -> old.overdue(System.currentTimeMillis()))
                .or(() -> database.flatMap(transactions -> transactions.ends().overdue()));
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
        lookBack.ifPresent(back -> unread.forEach(back::beginAt));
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
                .ifPresent(unfinished -> cuts.add(cut(current, unfinished, unread), this::groupOf));
        cuts.takeReadable(producers.firstOpen())
                .forEach((partition, offsets) -> readable.merge(partition, offsets, OffsetSet::plus));
        return readable;
    }

    /** A transaction of Debezium's can span all partitions. */
    private Object groupOf(TopicPartition partition) {
        return database.isPresent() ? database.get() : producers.groupOf(partition);
    }

    /** Empty while there is a partition that the reader has yet to notice, as a transaction may have written to it. */
    private Optional<Round> beginRound() {
        Map<TopicPartition, Long> moment = admin.endsOf(next.keySet());
        earlier.add(new Ends(moment, System.nanoTime()));
        Map<TopicPartition, Long> settled = settled();
        int partitions = admin.describeAll(topicsOf(next)).values().stream()
                .mapToInt(topic -> topic.partitions().size())
                .sum();
        if (partitions != next.size()) {
            return Optional.empty();
        }
        database.ifPresent(transactions -> {
            announcers = Set.copyOf(transactions.announcers());
            transactions.awaitEndOf(boundaries.unfinished(announcers, topicsOf(next), transactions.ends()));
        });
        producers.moveTo(moment);
        Set<Long> notEnding = admin.notEnding(producers.doubtful());
        Map<TopicPartition, Long> ends = admin.endsOf(next.keySet());
        ends.forEach((partition, end) -> {
            if (end < next.get(partition)) {
                throw new OffsetOutOfRangeException(Map.of(partition, next.get(partition)));
            }
        });
        return Optional.of(new Round(ends, notEnding, settled));
    }

    private Map<TopicPartition, Long> settled() {
        Optional<Ends> newest = Optional.empty();
        while (!earlier.isEmpty() && System.nanoTime() - earlier.getFirst().seenAt > SETTLE.toNanos()) {
            newest = Optional.of(earlier.removeFirst());
        }
        newest.ifPresent(earlier::addFirst);
        return newest.map(Ends::offsets).orElse(Map.of());
    }

    private Map<TopicPartition, Long> behind(Round current) {
        return current.ends.keySet().stream()
                .filter(partition -> next.get(partition) < current.ends.get(partition))
                .collect(Collectors.toMap(partition -> partition, next::get));
    }

    private void add(TopicPartition partition, RecordBatch batch, long end) {
        long from = Math.max(next.get(partition), batch.baseOffset());
        if (next.get(partition) < end) {
            database.ifPresent(
                    transactions -> transactions.noteCompaction(partition.topic(), batch, next.get(partition)));
        }
        if (from >= end) {
            next.merge(partition, end, Math::max);
            return;
        } else if (from >= batch.nextOffset()) {
            return;
        }
        batch.ensureValid();
        next.put(partition, batch.nextOffset());
        scouted.add(partition, batch, from);
        if (batch.isControlBatch()) {
            producers.addMarker(partition, batch.producerId(), batch.producerEpoch(), from);
            return;
        } else if (batch.isTransactional()) {
            producers.addRecords(partition, batch.producerId(), batch.producerEpoch(), from, batch.nextOffset());
        }
        database.ifPresent(transactions -> transactions.add(partition, batch, from));
    }

    private Map<TopicPartition, OffsetSet> cut(
            Round current, Map<TopicPartition, OffsetSet> unfinished, Map<TopicPartition, Long> unread) {
        database.ifPresent(transactions -> countChanges(transactions, current.ends.keySet(), unread));
        Map<TopicPartition, Long> limits = database.map(
                        transactions -> transactions.firstUnfinished(current.settled, unfinished))
                .orElse(Map.of());
        var cut = new HashMap<TopicPartition, OffsetSet>();
        current.ends.forEach((partition, end) -> cut.put(
                partition,
                OffsetSet.below(limits.getOrDefault(partition, end))
                        .minus(unfinished.getOrDefault(partition, OffsetSet.EMPTY))));
        return cut;
    }

    private void countChanges(
            DatabaseTransactions transactions, Set<TopicPartition> partitions, Map<TopicPartition, Long> unread) {
        long now = System.currentTimeMillis();
        transactions.countChanges(partitions, now);
        // What this finds is taken into account by the next cut.
        transactions.ends().owedSince(now).forEach(lookBack.orElseThrow()::reach);
        // The changes of a connector that has only just been seen have not settled.
        if (announcers.equals(transactions.announcers())) {
            recount.orElseThrow().check(unread, Map.copyOf(next));
        }
    }

    private static Set<String> topicsOf(Map<TopicPartition, Long> offsets) {
        return offsets.keySet().stream().map(TopicPartition::topic).collect(Collectors.toSet());
    }
}
