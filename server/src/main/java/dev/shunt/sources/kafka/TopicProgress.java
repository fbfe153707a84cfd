package dev.shunt.sources.kafka;

import dev.shunt.sources.sink.Halt;
import dev.shunt.sources.sink.Sink;
import dev.shunt.sources.sink.Target;
import dev.shunt.sources.sink.Unreadable;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;

/** One topic on its way into its table, and how far each partition has been given to the sink. */
final class TopicProgress {
    private final Target target;
    private final RecordDecoder decoder;
    private final TopicAdmin.Cleanup cleanup;
    private final Offsets.Topic start;
    private final RowIds rowIds;
    private final Map<Integer, Long> next;
    private final Map<Integer, Integer> leaderEpochs;
    /** See {@link Offsets.Topic#lastSentMillis}. */
    private final Map<Integer, Long> lastSentMillis;
    /** See {@link Offsets.Topic#landed}. */
    private final Map<Integer, List<Long>> withGaps;
    /** For the partitions that are being read up to a cut. Meanwhile {@link #next} only says how far that has got. */
    private final Map<Integer, Aim> aims = new HashMap<>();

    private final Holes holes;
    private final ScoutedRecords scouted;
    private Optional<Replay> replay;
    /** See {@link Offsets.Topic#staleFrom}. */
    private Optional<Map<Integer, Long>> staleFrom;

    private record Aim(OffsetSet landed, OffsetSet wanted) {}

    TopicProgress(
            Target target,
            RecordDecoder decoder,
            TopicAdmin.Cleanup cleanup,
            Offsets.Topic start,
            Optional<Replay> replay,
            Holes holes,
            ScoutedRecords scouted) {
        this.scouted = scouted;
        this.replay = replay;
        this.holes = holes;
        this.target = target;
        this.decoder = decoder;
        this.cleanup = cleanup;
        this.start = start;
        rowIds = new RowIds(start);
        staleFrom = start.staleFrom().map(TreeMap::new);
        next = new TreeMap<>(start.next());
        leaderEpochs = new TreeMap<>(start.leaderEpochs());
        lastSentMillis = new TreeMap<>(start.lastSentMillis().orElse(Map.of()));
        withGaps = new TreeMap<>(start.landed().orElse(Map.of()));
    }

    Target target() {
        return target;
    }

    Offsets.Topic offsets() {
        return new Offsets.Topic(
                start.name(),
                start.id(),
                new TreeMap<>(next),
                new TreeMap<>(leaderEpochs),
                start.begunAtMillis(),
                hasGaps() ? Optional.of(new TreeMap<>(withGaps)) : Optional.empty(),
                lastSentMillis.isEmpty() ? Optional.empty() : Optional.of(new TreeMap<>(lastSentMillis)),
                staleFrom.map(TreeMap::new));
    }

    /** A first reading is committed in parts, and its position does not tell whether those had holes. */
    void recallHoles(ToLongFunction<TopicPartition> beginning, Sink sink) {
        if (cleanup.compacts() && !wasReadToItsEnd(sink)) {
            next.forEach((partition, offset) -> {
                var place = new TopicPartition(start.name(), partition);
                holes.add(place, beginning.applyAsLong(place), offset);
            });
        }
    }

    void finishReplay(Sink sink) {
        if (replay.isPresent() && replay.get().doubtsOldRows(sink)) {
            replay.get().markOldRows(sink);
            staleFrom = Optional.empty();
        }
        replay = Optional.empty();
    }

    boolean wasReadToItsEnd(Sink sink) {
        return start.begunAtMillis() <= sink.currentAtMillis();
    }

    boolean isUnread() {
        return next.isEmpty();
    }

    void beginAt(int partition, long offset) {
        replay.ifPresent(again -> again.beginAt(partition, offset));
        lastSentMillis.put(partition, start.begunAtMillis());
        next.put(partition, offset);
    }

    /** All of a partition that was added later is owed, from offset 0. */
    OffsetAndMetadata placeIn(int partition) {
        return new OffsetAndMetadata(
                next.computeIfAbsent(partition, _ -> 0L), Optional.ofNullable(leaderEpochs.get(partition)), "");
    }

    boolean hasGaps() {
        return !withGaps.isEmpty();
    }

    /** Takes only records of this cut, until {@link #finishCut}. False if all of those have landed. */
    boolean aimAt(int partition, OffsetSet cut) {
        OffsetSet landed =
                OffsetSet.below(next.get(partition)).plus(new OffsetSet(withGaps.getOrDefault(partition, List.of())));
        OffsetSet wanted = landed.plus(cut);
        if (!wanted.equals(landed)) {
            aims.put(partition, new Aim(landed, wanted));
        }
        return aims.containsKey(partition);
    }

    boolean isShortOfCut(int partition) {
        return aims.containsKey(partition) && next.get(partition) < endOf(partition);
    }

    void finishCut() {
        aims.forEach((partition, aim) -> {
            next.put(partition, aim.wanted.firstMissing());
            withGaps.compute(
                    partition, (_, _) -> aim.wanted.firstMissing() < aim.wanted.end() ? aim.wanted.edges() : null);
        });
        aims.clear();
    }

    void take(ConsumerRecord<byte[], byte[]> record, Sink sink) {
        skipTo(record.partition(), record.offset(), record.leaderEpoch(), sink);
        if (record.offset() >= endOf(record.partition())) {
            return;
        }
        Aim aim = aims.get(record.partition());
        if (aim != null && aim.landed.contains(record.offset())) {
            // It went ahead of an earlier record, which may have been of the same key.
            sink.repeat(() -> apply(record, sink));
        } else if (aim == null || aim.wanted.contains(record.offset())) {
            apply(record, sink).ifPresent(why -> reject(record, why, sink));
        }
        next.put(record.partition(), record.offset() + 1);
        lastSentMillis.put(record.partition(), record.timestamp());
    }

    private long endOf(int partition) {
        return aims.containsKey(partition) ? aims.get(partition).wanted.end() : Long.MAX_VALUE;
    }

    /** Gives the reason if it could not be. */
    private Optional<Unreadable> apply(ConsumerRecord<byte[], byte[]> record, Sink sink) {
        try {
            Effect effect = decoder.decode(record.key(), record.value());
            if (target.hasRowId() && effect instanceof Effect.Upsert upsert) {
                upsert.row()[upsert.row().length - 1] = rowIds.of(record.partition(), record.offset());
            }
            apply(record, effect, sink);
            return Optional.empty();
        } catch (Unreadable why) {
            if (replay.filter(again -> again.marksAtItsEnd(() -> keyOfRejected(record), sink))
                    .isEmpty()) {
                markStale(record, sink);
                replay.ifPresent(again -> again.keepRowOf(record, () -> keyOfRejected(record), sink));
            }
            return Optional.of(why);
        }
    }

    private void markStale(ConsumerRecord<byte[], byte[]> record, Sink sink) {
        if (cleanup.compacts()) {
            // Another reading may find neither this record, nor the hole for which it was rejected.
            staleFrom = Optional.empty();
        } else if (!sink.hasStaleRows(target)) {
            staleFrom = Optional.of(new TreeMap<>());
        }
        staleFrom
                .filter(offsets -> record.offset() < offsets.getOrDefault(record.partition(), Long.MAX_VALUE))
                .filter(_ -> holdsRowOf(record, sink))
                .ifPresent(offsets -> offsets.put(record.partition(), record.offset()));
        sink.markStale(target, () -> decoder.keyOfRejected(record.key(), record.value()));
    }

    /** If not, there is no stale value to take, so another reading need not find this record. */
    private boolean holdsRowOf(ConsumerRecord<byte[], byte[]> rejected, Sink sink) {
        try {
            Object[] key = keyOfRejected(rejected);
            return sink.hasWritten(target, key)
                    || sink.committedRow(target, key).isPresent();
        } catch (Unreadable _) {
            // No row has a key that is unreadable.
            return false;
        }
    }

    private Object[] keyOfRejected(ConsumerRecord<byte[], byte[]> record) {
        if (!target.hasRowId()) {
            return decoder.keyOfRejected(record.key(), record.value());
        }
        Object[] row = target.newRow();
        row[row.length - 1] = rowIds.of(record.partition(), record.offset());
        return row;
    }

    private static void reject(ConsumerRecord<byte[], byte[]> record, Unreadable why, Sink sink) {
        byte[] shown = record.value() != null ? record.value() : record.key();
        sink.reject(placeOf(record), shown == null ? "" : new String(shown, StandardCharsets.UTF_8), why);
    }

    static String placeOf(ConsumerRecord<?, ?> record) {
        return "%s, partition %d, offset %d".formatted(record.topic(), record.partition(), record.offset());
    }

    /**
     * Passes over offsets that have no record. They held the markers of Kafka's transactions, aborted records, or records
     * that compaction has removed. Only a removed tombstone is a loss, and an unread one is younger than the time at which
     * the source was last up to date.
     */
    void skipTo(int partition, long reached, Optional<Integer> leaderEpoch, Sink sink) {
        long offset = Math.min(reached, endOf(partition));
        var place = new TopicPartition(start.name(), partition);
        scouted.between(place, next.get(partition), offset).forEach(removed -> take(removed, sink));
        long from = next.get(partition);
        if (offset > from && cleanup.compacts() && !scouted.areBlank(place, from, offset)) {
            long behindMillis = System.currentTimeMillis() - Math.max(start.begunAtMillis(), sink.currentAtMillis());
            if (behindMillis > cleanup.tombstoneLife().get().toMillis() && holes.isCompactedFrom(place, from, offset)) {
                throw Halt.stopped(("topic %s, partition %d has nothing at offsets %d to %d, and the source is further"
                                + " behind than delete.retention.ms, so compaction may have removed deletions;"
                                + " shunt reset-source reads the topic again")
                        .formatted(start.name(), partition, from, offset - 1));
            }
            holes.add(place, from, offset);
            replay.ifPresent(again -> again.noteHole(partition, offset));
        }
        next.put(partition, offset);
        // With that of an earlier leader, whose log ended before here, Kafka's client would take it that records were
        // lost.
        leaderEpoch.ifPresent(epoch -> leaderEpochs.put(partition, epoch));
    }

    /** {@code keyRow} has the key of the row from which the values that the record leaves out are taken. */
    private Optional<Object[]> rowBefore(
            ConsumerRecord<byte[], byte[]> record, Object[] keyRow, Effect.Upsert upsert, Sink sink) {
        if (replay.isPresent()) {
            return replay.get().rowBefore(record, keyRow, upsert, sink);
        }
        Object[] row = sink.current(target, keyRow);
        holes.requireNoneReplacedBy(record);
        return Optional.of(row);
    }

    private void upsert(ConsumerRecord<byte[], byte[]> record, Effect.Upsert upsert, Object[] keyBefore, Sink sink) {
        if (upsert.unchanged().isEmpty()) {
            sink.add(target.upsert(upsert.row()));
            return;
        }
        rowBefore(record, keyBefore, upsert, sink).ifPresent(old -> {
            upsert.unchanged().forEach(column -> upsert.row()[column] = old[column]);
            sink.add(target.upsert(upsert.row()));
        });
    }

    /** Compared as they are stored. */
    private boolean isRowThatMoves(Object[] row, Effect.Move move) {
        Object[] expected = move.from().clone();
        move.unknown().forEach(column -> expected[column] = row[column]);
        try {
            return Arrays.equals(
                    target.upsert(expected).row(), target.upsert(row).row());
        } catch (Unreadable _) {
            return false;
        }
    }

    /**
     * Another row may have the old key by now, as after a swap, or if its partition was read first. And a record that is sent
     * or read again finds its row under the new key already.
     */
    private void move(ConsumerRecord<byte[], byte[]> record, Effect.Move move, Sink sink) {
        if (sink.latestRow(target, move.from())
                .filter(row -> isRowThatMoves(row, move))
                .isEmpty()) {
            upsert(record, move.to(), move.to().row(), sink);
            return;
        }
        boolean takesFromOldKey = replay.filter(again -> again.hasMoved(record, move.from(), sink))
                .isEmpty();
        upsert(record, move.to(), takesFromOldKey ? move.from() : move.to().row(), sink);
        sink.add(target.delete(move.from()));
    }

    private void apply(ConsumerRecord<byte[], byte[]> record, Effect effect, Sink sink) {
        switch (effect) {
            case Effect.Upsert upsert -> upsert(record, upsert, upsert.row(), sink);
            case Effect.Move move -> move(record, move, sink);
            case Effect.Delete delete -> sink.add(target.delete(delete.key()));
            case Effect.Truncate _ -> {
                if (next.size() > 1) {
                    throw new Unreadable("a truncation has no place in the order of the topic's other partitions");
                }
                sink.truncate(target);
            }
        }
    }
}
