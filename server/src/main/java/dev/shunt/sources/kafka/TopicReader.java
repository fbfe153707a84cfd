package dev.shunt.sources.kafka;

import dev.shunt.admin.Json;
import dev.shunt.admin.SourceSpec;
import dev.shunt.admin.SourceStatus.State;
import dev.shunt.sources.sink.Halt;
import dev.shunt.sources.sink.Sink;
import dev.shunt.sources.sink.Target;
import dev.shunt.value.Lists;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.TopicPartition;

/**
 * One run of a source that promises only its topics' records.
 *
 * <p>After a reset, or when a table has gained a column or has one to read again, and {@link TopicFills} cannot take it, a topic is read again from its
 * beginning. That replay is one transaction, up to where the topics ended when it began, so the tables never go back in time.
 *
 * <p>From the first record that is part of one of Kafka's transactions, it reads only up to the cuts that a {@link Scout} finds, and
 * commits each as one.
 */
final class TopicReader {
    private static final Duration POLL = Duration.ofMillis(100);
    private static final Duration PATIENCE = Duration.ofSeconds(5);
    private static final Duration TICK = Duration.ofSeconds(1);
    /** No broker is stopped, restored and started in less. */
    private static final Duration LONG_SILENCE = Duration.ofSeconds(3);

    private final SourceSpec.Kafka spec;
    private final Consumer<byte[], byte[]> consumer;
    private final TopicAdmin admin;
    private final Sink sink;
    private final TopicFills fills;
    private final BatchFetcher fetcher;
    private final TransactionWatch watch;
    private final Holes holes;
    private final Map<String, TopicProgress> topics = new HashMap<>();
    private List<TopicPartition> assigned = List.of();
    private Offsets committed;
    private boolean replaying;
    private Optional<Scout> scout = Optional.empty();
    private boolean readingCut;
    /** Where the partitions ended when this run first looked. */
    private Optional<Map<TopicPartition, Long>> firstEnds = Optional.empty();
    /** When the brokers last answered. Empty before they first have. */
    private Optional<Long> heardAt = Optional.empty();

    TopicReader(SourceSpec.Kafka spec, Clients clients, Sink sink, TopicFills fills) {
        this.spec = spec;
        this.sink = sink;
        this.fills = fills;
        admin = clients.admin();
        consumer = clients.consumer();
        fetcher = clients.fetcher();
        watch = new TransactionWatch(fetcher);
        holes = new Holes(fetcher, consumer, admin);
        committed = sink.record().positionAs(Offsets.class).orElse(Offsets.NONE);
        sink.record()
                .spec()
                .tables()
                .forEach((table, topic) -> topics.put(topic, open(spec, sink.target(table), topic)));
    }

    private TopicProgress open(SourceSpec.Kafka spec, Target target, String topic) {
        TopicAdmin.Cleanup cleanup = admin.cleanupOf(topic);
        Offsets.Topic start = committed
                .of(target, topic)
                .filter(known -> !known.id().isEmpty())
                .orElseGet(() -> Offsets.Topic.unread(topic, admin.idOf(topic)));
        if (start.next().isEmpty()) {
            KafkaReader.requireNoRows(sink, target, topic);
        }
        List<String> added = start.next().isEmpty() ? List.of() : sink.addedColumns(target);
        List<String> widened = start.next().isEmpty() ? List.of() : sink.widenedColumns(target);
        List<String> lacking = Lists.concatenate(added, widened);
        boolean isShortened =
                !lacking.isEmpty() && !TopicHistory.shortened(admin, topic).isEmpty();
        boolean lacksExpired = !added.isEmpty() && isShortened;
        // The rows of an earlier release are in doubt as a whole, and not only in a new column.
        if (lacksExpired && sink.inheritedRows(target).isPresent()) {
            throw Halt.stopped(("topic %s no longer has its oldest records, so their rows cannot be given their %s;"
                            + " drop that again, or run shunt reset-source to fill it from the records that are left")
                    .formatted(topic, String.join(", ", added)));
        }
        if (!widened.isEmpty()
                && sink.hasUnprovenKey(target)
                && (TopicHistory.mayLackRows(admin, spec, start) || sink.hadLostRecords(target))) {
            throw Halt.stopped(
                    ("topic %s no longer has its oldest records, so their rows cannot be given the new key of %s;"
                                    + " copy what you need to a table of your own, and run shunt reset-source, which deletes those rows")
                            .formatted(topic, target.name()));
        } else if (!widened.isEmpty() && isShortened) {
            throw Halt.stopped(("topic %s no longer has its oldest records, so their rows cannot get back what was"
                            + " rounded off their %s, or spelt otherwise; have those rows sent again, or name a table of rejects to list them,"
                            + " and run shunt reset-source")
                    .formatted(topic, String.join(", ", widened)));
        } else if (lacksExpired && sink.record().distrusts(target)) {
            throw Halt.stopped(
                    ("topic %s no longer has its oldest records, so their rows cannot be read in the new envelope;"
                                    + " run shunt reset-source to read what is left over them")
                            .formatted(topic));
        }
        if (!sink.record().wasReset() && (lacking.isEmpty() || fills.takes(target) || fills.takesRounded(target))) {
            return new TopicProgress(spec, sink, target, cleanup, start, holes);
        }
        if (lacksExpired || Replay.goesOnFromItsPosition(sink, target, cleanup)) {
            requireNoneLost(start);
        }
        replaying = true;
        sink.report(State.COPYING, "reading " + topic + " again", Optional.empty());
        Optional<Offsets.Topic> before = Optional.of(start);
        if (sink.record().wasReset()) {
            before = sink.record()
                    .positionBeforeReset()
                    .flatMap(json -> Json.read(json, Offsets.class).named(topic))
                    .filter(old -> old.id().equals(start.id()));
            // Those that stay so are marked again at the end.
            sink.forgetStaleRows(target);
        }
        if (Replay.deletesTheRest(sink, target, cleanup)) {
            sink.replace(target);
        } else if (target.hasRowId() && sink.holdsRow(target, row -> !RowIds.isOfARecord(row))) {
            throw Halt.stopped(("%s has no key, and holds rows that cannot be matched with the records of %s, so"
                            + " reading those again would repeat them; delete its rows first")
                    .formatted(target.name(), topic));
        } else {
            sink.overwrite(target);
        }
        var progress = new TopicProgress(spec, sink, target, cleanup, Offsets.Topic.unread(topic, start.id()), holes);
        progress.replayOver(before, added, lacksExpired);
        return progress;
    }

    /** Reading a topic again from what is left of it would pass over records that expired unread. */
    private void requireNoneLost(Offsets.Topic read) {
        var lost = new HashMap<TopicPartition, Long>();
        consumer.beginningOffsets(admin.partitionsOf(read.name()), PATIENCE).forEach((partition, first) -> {
            long next = read.next().getOrDefault(partition.partition(), 0L);
            if (next < first) {
                lost.put(partition, next);
            }
        });
        if (!lost.isEmpty()) {
            throw lossOf(lost);
        }
    }

    private static Halt lossOf(Map<TopicPartition, Long> offsets) {
        return Halt.untilReset(
                offsets.keySet().stream().map(TopicPartition::topic).toList(),
                "Kafka no longer has the offsets %s, so records may be lost; shunt reset-source reads what is left"
                        .formatted(offsets));
    }

    /** Ends only by throwing. */
    void follow() {
        try {
            read();
        } finally {
            topics.values().forEach(TopicProgress::endReplay);
        }
    }

    private void read() {
        requireSameTopics();
        if (topics.values().stream().anyMatch(TopicProgress::hasGaps)) {
            startScout();
        }
        if (replaying) {
            assignPartitions();
            replay();
        }
        while (true) {
            long now = System.currentTimeMillis();
            assignPartitions();
            // The consumer's would stop at an open transaction, behind which records may have been committed.
            Map<TopicPartition, Long> ends = admin.endsOf(assigned);
            if (scout.isEmpty() && hasOpenTransactionBelow(ends)) {
                startScout();
            }
            firstEnds = firstEnds.or(() -> Optional.of(ends));
            noteCopies();
            sink.noteEnd(now, fills.hasRounded() ? 0 : now, () -> committedLag(ends) == 0);
            sink.report(state(), assigned.size() + " partitions" + fills.describe(), Optional.of(committedLag(ends)));
            long start = System.nanoTime();
            while (System.nanoTime() - start < TICK.toNanos()) {
                poll();
                if (fills.isDue() && !isHolding()) {
                    commit();
                    fills.step(committed, (_, _) -> true);
                }
            }
            if (isInDoubt() && !readingCut && lagOf(offsets(), ends) == 0) {
                topics.values().forEach(TopicProgress::requireAllColumns);
            }
            commit();
        }
    }

    private boolean hasOpenTransactionBelow(Map<TopicPartition, Long> ends) {
        return consumer.endOffsets(assigned, PATIENCE).entrySet().stream()
                .anyMatch(stable -> stable.getValue() < ends.get(stable.getKey()));
    }

    /** A table holds only a part of its topic until that has once been read to its end. */
    private State state() {
        return !fills.hasRounded() && topics.values().stream().allMatch(topic -> topic.wasReadToItsEnd())
                ? State.STREAMING
                : State.COPYING;
    }

    private void replay() {
        Map<TopicPartition, Long> ends = consumer.endOffsets(assigned, PATIENCE);
        for (long left = lag(offsets(), ends); left > 0 || readingCut || hasOpenHoles(); left = lag(offsets(), ends)) {
            sink.report(State.COPYING, "reading the topics again", Optional.of(left));
            if (scout.filter(ahead -> !ahead.isBusy()).isPresent() && !readingCut) {
                // It may wait for a partition that is new.
                assignPartitions();
            }
            poll();
        }
        requireSameTopics();
        topics.values().forEach(TopicProgress::finishReplay);
        sink.endTransaction();
        Offsets offsets = offsets();
        sink.commit(offsets);
        committed = offsets;
        replaying = false;
    }

    private boolean hasOpenHoles() {
        holes.settle(partition -> placeIn(partition).offset());
        return holes.areOpen();
    }

    private void assignPartitions() {
        requireSameTopics();
        List<TopicPartition> partitions = allPartitions();
        if (partitions.equals(assigned)) {
            return;
        }
        assigned = partitions;
        consumer.assign(partitions);
        // A new topic is read from what is left of it.
        List<TopicPartition> unread = partitions.stream()
                .filter(partition -> topics.get(partition.topic()).isUnread())
                .toList();
        consumer.beginningOffsets(unread, PATIENCE)
                .forEach((partition, offset) -> topics.get(partition.topic()).beginAt(partition.partition(), offset));
        for (TopicPartition partition : partitions) {
            consumer.seek(partition, placeIn(partition));
        }
    }

    private List<TopicPartition> allPartitions() {
        return topics.keySet().stream()
                .flatMap(topic -> admin.partitionsOf(topic).stream())
                .toList();
    }

    private void requireSameTopics() {
        topics.forEach((name, topic) -> admin.require(name, topic.offsets().id()));
        if (heardAt.filter(last -> System.nanoTime() - last < LONG_SILENCE.toNanos())
                .isEmpty()) {
            requireSameRecords();
        }
        heardAt = Optional.of(System.nanoTime());
    }

    private void requireSameRecords() {
        Consumer<byte[], byte[]> other = Consumers.open(spec, sink.name() + "-check");
        try {
            topics.values().forEach(topic -> topic.lastRecords().requireSame(other));
        } finally {
            Clients.close(other);
        }
    }

    private void poll() {
        try {
            if (scout.isPresent()) {
                pollToCut(scout.get());
            } else {
                pollFreely();
            }
            if (!readingCut && holes.areOpen() && !hasOpenHoles() && !isHolding()) {
                sink.endTransaction();
            }
        } catch (OffsetOutOfRangeException e) {
            requireSameTopics();
            commit();
            throw lossOf(e.offsetOutOfRangePartitions());
        }
    }

    private void pollFreely() {
        ConsumerRecords<byte[], byte[]> records = fetch(sink.hasPending() && !isHolding() ? Duration.ZERO : POLL);
        if (!records.isEmpty() && watch.findsOneIn(records)) {
            // These are fetched again, with the first cut.
            commit();
            startScout();
            return;
        }
        takeAll(records);
        if (records.isEmpty() && sink.hasPending()) {
            commit();
        }
    }

    private void startScout() {
        scout = Optional.of(new Scout(admin, fetcher));
    }

    private void pollToCut(Scout ahead) {
        if (!readingCut) {
            ahead.step(assigned.stream()
                            .collect(Collectors.toMap(
                                    partition -> partition,
                                    partition -> placeIn(partition).offset())))
                    .forEach(this::aimAt);
        }
        List<TopicPartition> unfinished = shortOfCut();
        consumer.pause(assigned);
        consumer.resume(unfinished);
        // With all of them paused, this only waits.
        takeAll(fetch(ahead.isBusy() ? Duration.ZERO : POLL));
        if (readingCut && shortOfCut().isEmpty()) {
            topics.values().forEach(TopicProgress::finishCut);
            readingCut = false;
            if (!hasOpenHoles() && !isHolding()) {
                sink.endTransaction();
                commit();
            }
        }
    }

    private void aimAt(TopicPartition partition, OffsetSet cut) {
        if (topics.get(partition.topic()).aimAt(partition.partition(), cut)) {
            readingCut = true;
            consumer.seek(partition, placeIn(partition));
        }
    }

    private List<TopicPartition> shortOfCut() {
        return assigned.stream()
                .filter(partition -> topics.get(partition.topic()).isShortOfCut(partition.partition()))
                .toList();
    }

    private OffsetAndMetadata placeIn(TopicPartition partition) {
        return topics.get(partition.topic()).placeIn(partition.partition());
    }

    private void takeAll(ConsumerRecords<byte[], byte[]> records) {
        try {
            records.nextOffsets().forEach((partition, next) -> {
                TopicProgress topic = topics.get(partition.topic());
                topic.lookForHoles(partition, records.records(partition), next.offset());
                records.records(partition).forEach(this::take);
                topic.skipTo(partition.partition(), next.offset(), next.leaderEpoch());
            });
        } catch (Halt halt) {
            throw commitBefore(halt);
        }
    }

    private ConsumerRecords<byte[], byte[]> fetch(Duration timeout) {
        try {
            return Polls.take(consumer, timeout, Polls.MOST_BYTES);
        } catch (Halt halt) {
            throw commitBefore(halt);
        }
    }

    private Halt commitBefore(Halt halt) {
        if (halt.state() == State.STOPPED) {
            commit();
        }
        return halt;
    }

    private void take(ConsumerRecord<byte[], byte[]> record) {
        topics.get(record.topic()).take(record);
        if (!isHolding()) {
            sink.endTransaction();
        }
        if (sink.isDue()) {
            commit();
        }
    }

    /** Whether what has been taken must wait for more. */
    private boolean isHolding() {
        return replaying || readingCut || holes.areOpen() || isInDoubt();
    }

    /** Whether some column has had no field yet, in a topic's first records. */
    private boolean isInDoubt() {
        for (TopicProgress topic : topics.values()) {
            if (!topic.hasAllColumns()) {
                return true;
            }
        }
        return false;
    }

    private void commit() {
        Offsets offsets = offsets();
        if (!isHolding() && (!offsets.equals(committed) || sink.isTimeDue())) {
            // The consumer goes on into a new topic of the same name without a word.
            requireSameTopics();
            topics.values().forEach(TopicProgress::requireAllColumns);
            // The offsets are past all that has been taken, also if a record that ended the holding has then failed.
            sink.endTransaction();
            sink.commit(offsets);
            committed = offsets;
            noteCopies();
        }
    }

    private void noteCopies() {
        if (!topics.values().stream().allMatch(TopicProgress::wasReadToItsEnd)
                && firstEnds.filter(ends -> committedLag(ends) == 0).isPresent()) {
            topics.values().forEach(TopicProgress::noteCopied);
        }
    }

    private Offsets offsets() {
        var tables = new TreeMap<Integer, Offsets.Topic>();
        topics.values().forEach(topic -> tables.put(topic.target().id(), topic.offsets()));
        return new Offsets(tables, Optional.empty());
    }

    /** How many offsets below the ends have not landed, apart from those that are known to be of open transactions. */
    private long committedLag(Map<TopicPartition, Long> ends) {
        return lagOf(committed, ends);
    }

    private long lagOf(Offsets offsets, Map<TopicPartition, Long> ends) {
        return ends.entrySet().stream()
                .mapToLong(end -> lacking(offsets, end.getKey(), end.getValue())
                        .minus(scout.map(ahead -> ahead.uncommitted(end.getKey(), end.getValue()))
                                .orElse(OffsetSet.EMPTY))
                        .size())
                .sum();
    }

    /** How many offsets below the ends these lack. */
    private long lag(Offsets offsets, Map<TopicPartition, Long> ends) {
        return ends.entrySet().stream()
                .mapToLong(end -> lacking(offsets, end.getKey(), end.getValue()).size())
                .sum();
    }

    private OffsetSet lacking(Offsets offsets, TopicPartition partition, long end) {
        return OffsetSet.below(end)
                .minus(offsets.of(topics.get(partition.topic()).target(), partition.topic())
                        .map(read -> read.landedIn(partition.partition()))
                        .orElse(OffsetSet.EMPTY));
    }
}
