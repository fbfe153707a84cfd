package dev.shunt.sources.kafka;

import dev.shunt.admin.SourceSpec;
import dev.shunt.sources.avro.TopicSchemas;
import dev.shunt.sources.kafka.Documents.Document;
import dev.shunt.sources.sink.LargeTrees;
import dev.shunt.sources.sink.Sink;
import dev.shunt.sources.sink.Target;
import dev.shunt.sources.sink.Unreadable;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;

/** One topic on its way into its table, and how far each partition has been given to the sink. */
final class TopicProgress {
    private final Target target;
    private final RecordDecoder decoder;
    private final TopicAdmin.Cleanup cleanup;
    private final Offsets.Topic start;
    private final Sink sink;
    private final AbsentFields absent;
    private final RowWriter writer;
    private final Map<Integer, Long> next;
    private final Map<Integer, Integer> leaderEpochs;
    /** See {@link Offsets.Topic#landed}. */
    private final Map<Integer, List<Long>> withGaps;
    /** For the partitions that are being read up to a cut. Meanwhile {@link #next} only says how far that has got. */
    private final Map<Integer, Aim> aims = new HashMap<>();

    private final Holes holes;
    private final LastRecords last;
    private final KeyMoves moves;
    private Optional<Replay> replay = Optional.empty();
    private boolean isCopied;

    private record Aim(OffsetSet landed, OffsetSet wanted) {}

    TopicProgress(
            SourceSpec.Kafka spec,
            Sink sink,
            Target target,
            TopicAdmin.Cleanup cleanup,
            Offsets.Topic start,
            Holes holes) {
        this.sink = sink;
        this.holes = holes;
        this.target = target;
        this.cleanup = cleanup;
        this.start = start;
        absent = new AbsentFields(
                target, start.name(), start.next().values().stream().allMatch(offset -> offset == 0));
        decoder = new RecordDecoder(
                spec,
                target,
                absent,
                start.hasOtherKeys().orElse(false),
                start.schemas().orElse(TopicSchemas.Seen.NONE));
        isCopied = start.wasReadToItsEnd(sink.record().currentAtMillis());
        var rowIds = new RowIds(start.name(), start.id());
        last = new LastRecords(start.name(), start.lastRecords().orElse(Map.of()));
        moves = new KeyMoves(target, start.moves().orElse(Set.of()));
        writer = new RowWriter(sink, target, decoder, holes, () -> rowIds, Optional.of(moves));
        next = new TreeMap<>(start.next());
        leaderEpochs = new TreeMap<>(start.leaderEpochs());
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
                Optional.of(true).filter(_ -> decoder.hasOtherKeys()),
                Optional.empty(),
                Optional.of(last.fingerprints()).filter(known -> !known.isEmpty()),
                Optional.of(moves.hashes()).filter(known -> !known.isEmpty()),
                decoder.schemasSeen(),
                Optional.of(isCopied));
    }

    /** See {@link Replay#Replay}. */
    void replayOver(Optional<Offsets.Topic> before, List<String> added, boolean mayLackThem) {
        replay = Optional.of(new Replay(sink, target, writer, before, added, mayLackThem, cleanup));
    }

    void finishReplay() {
        requireAllColumns();
        replay.ifPresent(Replay::finish);
        endReplay();
    }

    void endReplay() {
        replay.ifPresent(Replay::close);
        replay = Optional.empty();
    }

    boolean hasAllColumns() {
        return absent.isSettled();
    }

    void requireAllColumns() {
        absent.endReading();
    }

    boolean wasReadToItsEnd() {
        return isCopied;
    }

    /** All that it had when this run began has been committed. */
    void noteCopied() {
        isCopied = true;
    }

    LastRecords lastRecords() {
        return last;
    }

    boolean isUnread() {
        return next.isEmpty();
    }

    void beginAt(int partition, long offset) {
        replay.ifPresent(again -> again.beginAt(partition, offset));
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

    void lookForHoles(TopicPartition partition, List<ConsumerRecord<byte[], byte[]>> records, long reached) {
        replay.flatMap(Replay::position).ifPresent(old -> {
            // A tombstone that compaction took from here on is lost to the old rows, however recently this reading
            // began.
            long from = Math.max(next.get(partition.partition()), old.next().getOrDefault(partition.partition(), 0L));
            holes.look(
                    partition,
                    from,
                    reached,
                    records.stream().filter(record -> record.offset() >= from).toList(),
                    cleanup,
                    Math.max(old.begunAtMillis(), sink.currentAtMillis()));
        });
        long currentAtMillis = Math.max(start.begunAtMillis(), sink.currentAtMillis());
        holes.look(partition, next.get(partition.partition()), reached, records, cleanup, currentAtMillis);
    }

    void take(ConsumerRecord<byte[], byte[]> record) {
        skipTo(record.partition(), record.offset(), record.leaderEpoch());
        if (record.offset() >= endOf(record.partition())) {
            return;
        }
        LargeTrees.inTurnIf(decoder.isLarge(record), () -> land(record));
        next.put(record.partition(), record.offset() + 1);
        last.note(record);
    }

    private void land(ConsumerRecord<byte[], byte[]> record) {
        Aim aim = aims.get(record.partition());
        if (aim != null && aim.landed.contains(record.offset())) {
            // It went ahead of an earlier record, which may have been of the same key.
            sink.repeat(() -> apply(record).ifPresent(why -> {
                target.requireRejectable(RowWriter.placeOf(record), why);
                sink.markStale(target, () -> writer.keyOfRejected(record));
            }));
        } else if (aim == null || aim.wanted.contains(record.offset())) {
            apply(record).ifPresent(why -> {
                replay.ifPresent(again -> again.keepRowOf(record));
                writer.reject(record, why);
            });
        }
    }

    /** Passes over offsets that have no record. They held the markers of Kafka's transactions, or aborted or compacted records. */
    void skipTo(int partition, long reached, Optional<Integer> leaderEpoch) {
        next.put(partition, Math.min(reached, endOf(partition)));
        // With that of an earlier leader, whose log ended before here, Kafka's client would take it that records were
        // lost.
        leaderEpoch.ifPresent(epoch -> leaderEpochs.put(partition, epoch));
    }

    private long endOf(int partition) {
        return aims.containsKey(partition) ? aims.get(partition).wanted.end() : Long.MAX_VALUE;
    }

    /** Gives the reason if it could not be. */
    private Optional<Unreadable> apply(ConsumerRecord<byte[], byte[]> record) {
        try {
            Document value = decoder.parse(record.value());
            Effect effect = writer.decode(record, value);
            if (effect instanceof Effect.Truncate) {
                if (next.size() > 1) {
                    throw new Unreadable("a truncation has no place in the order of the topic's other partitions");
                }
                absent.forgetRows();
            }
            replay.ifPresentOrElse(
                    again -> again.write(record, value, effect), () -> writer.write(record, value, effect));
            return Optional.empty();
        } catch (Unreadable why) {
            return Optional.of(why);
        }
    }
}
