package dev.shunt.sources.kafka;

import dev.shunt.admin.Json;
import dev.shunt.admin.SourceSpec;
import dev.shunt.admin.SourceStatus.State;
import dev.shunt.sources.sink.Halt;
import dev.shunt.sources.sink.Sink;
import dev.shunt.sources.sink.SourceRecord;
import dev.shunt.sources.sink.Target;
import dev.shunt.value.Lists;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.InterruptException;
import org.apache.kafka.common.errors.RetriableException;

/**
 * One run of a Kafka source. It reads every partition of its topics itself, in no consumer group.
 *
 * <p>After a reset, or when a table has gained a column or widened one that had rounded values, a topic is read again from its
 * beginning. That replay is one transaction, up to where the topics ended when it began, so the tables never go back in time.
 *
 * <p>From the first record that may be part of a transaction, it reads only up to the cuts that a {@link Scout} finds, and
 * commits each as one.
 */
public final class KafkaReader {
    private static final Duration POLL = Duration.ofMillis(100);
    private static final Duration PATIENCE = Duration.ofSeconds(5);
    private static final Duration TICK = Duration.ofSeconds(1);
    /** What all sources in this process may still keep as {@link ScoutedRecords}. */
    private static final AtomicLong FREE_BYTES =
            new AtomicLong(Runtime.getRuntime().maxMemory() / 16);

    private final Consumer<byte[], byte[]> consumer;
    private final TopicAdmin admin;
    private final Sink sink;
    private final BatchFetcher fetcher;
    private final TransactionWatch watch;
    private final Holes holes;
    private final ScoutedRecords scouted;
    private final Optional<DatabaseTransactions> debezium;
    private final Map<String, TopicProgress> topics = new HashMap<>();
    private List<TopicPartition> assigned = List.of();
    private Offsets committed;
    private boolean replaying;
    private Optional<Scout> scout = Optional.empty();
    private boolean readingCut;

    private KafkaReader(
            SourceSpec.Kafka spec,
            Consumer<byte[], byte[]> consumer,
            TopicAdmin admin,
            BatchFetcher fetcher,
            ScoutedRecords scouted,
            Sink sink) {
        this.scouted = scouted;
        this.admin = admin;
        this.consumer = consumer;
        this.sink = sink;
        this.fetcher = fetcher;
        debezium = Optional.of(new DatabaseTransactions(spec.filtered().orElse(false)))
                .filter(_ -> spec.format() == SourceSpec.Format.DEBEZIUM);
        watch = new TransactionWatch(fetcher, debezium);
        holes = new Holes(fetcher, admin, partitions -> consumer.endOffsets(partitions, PATIENCE));
        committed = sink.record().positionAs(Offsets.class).orElse(Offsets.NONE);
        sink.record()
                .spec()
                .tables()
                .forEach((table, topic) -> topics.put(topic, open(spec, sink.target(table), topic)));
    }

    /** Ends only by throwing. */
    public static void run(SourceSpec.Kafka spec, Sink sink) {
        Consumer<byte[], byte[]> consumer = Consumers.open(spec, sink.name());
        try (var admin = new TopicAdmin(Consumers.openAdmin(spec, sink.name()));
                BatchFetcher fetcher = Consumers.openFetcher(spec, sink.name(), admin);
                var scouted = new ScoutedRecords(FREE_BYTES)) {
            new KafkaReader(spec, consumer, admin, fetcher, scouted, sink).follow();
        } catch (RetriableException | InterruptException e) {
            throw Halt.retrying("Kafka: " + e.getMessage());
        } catch (KafkaException e) {
            throw Halt.stopped("Kafka: " + e.getMessage());
        } finally {
            close(consumer);
        }
    }

    /** Makes the requests that a run begins with, and lands nothing. */
    public static void warmUp(SourceSpec.Kafka spec, String source, Collection<String> topics) {
        Consumer<byte[], byte[]> consumer = Consumers.open(spec, source);
        try (var admin = new TopicAdmin(Consumers.openAdmin(spec, source))) {
            for (String topic : topics) {
                var first = List.of(new TopicPartition(topic, 0));
                var _ = admin.cleanupOf(topic);
                var _ = admin.idOf(topic);
                var _ = admin.endsOf(first);
                consumer.assign(first);
                consumer.endOffsets(first, PATIENCE).forEach(consumer::seek);
                var _ = consumer.poll(POLL);
            }
        } finally {
            close(consumer);
        }
    }

    /** A record from a backup, for a cluster in which its tables have other ids. */
    public static SourceRecord restore(SourceRecord saved, Map<Integer, Integer> ids) {
        return saved.translate(Offsets.class, offsets -> new Offsets(Target.renumber(offsets.tables(), ids)));
    }

    /** The client throws if it is closed by an interrupted thread. */
    private static void close(Consumer<byte[], byte[]> consumer) {
        var _ = Thread.interrupted();
        try {
            consumer.close(CloseOptions.timeout(Duration.ZERO));
        } catch (InterruptException _) {
            // It has let go of everything all the same.
        }
    }

    private TopicProgress open(SourceSpec.Kafka spec, Target target, String topic) {
        TopicAdmin.Cleanup cleanup = admin.cleanupOf(topic);
        Offsets.Topic start =
                committed.of(target, topic).orElseGet(() -> Offsets.Topic.unread(topic, admin.idOf(topic)));
        // They may be of records that are gone, or later than those that would be read first.
        if (start.next().isEmpty() && !sink.record().wasReset() && sink.holdsRows(target)) {
            throw Halt.stopped(("table %s already holds rows, and this source has no position in %s for them; delete"
                            + " them, or run shunt reset-source to read the topic over them")
                    .formatted(target.name(), topic));
        }
        List<String> added = start.next().isEmpty() ? List.of() : sink.addedColumns(target);
        if (!added.isEmpty() && !cleanup.keepsEveryKey() && hasLostItsBeginning(topic)) {
            throw Halt.stopped(("topic %s no longer has its oldest records, so their rows cannot be given their %s;"
                            + " drop that again, or run shunt reset-source to fill it from the records that are left")
                    .formatted(topic, String.join(", ", added)));
        }
        List<String> widened = start.next().isEmpty() ? List.of() : sink.widenedColumns(target);
        if (!widened.isEmpty() && !cleanup.keepsEveryKey() && hasLostItsBeginning(topic)) {
            throw Halt.stopped(("topic %s no longer has its oldest records, so their rows cannot get back what was"
                            + " rounded off their %s; run shunt reset-source to keep those as they are, and read"
                            + " the records that are left")
                    .formatted(topic, String.join(", ", widened)));
        }
        List<String> lacking = Lists.concatenate(added, widened);
        Optional<Replay> replay = Optional.empty();
        if (sink.record().wasReset() || !lacking.isEmpty()) {
            replaying = true;
            Optional<Offsets.Topic> beforeReset = sink.record()
                    .positionBeforeReset()
                    .flatMap(json -> Json.read(json, Offsets.class).named(topic));
            replay = Optional.of(
                    new Replay(target, start, beforeReset, lacking, cleanup, hasLostItsBeginning(topic), holes));
            if (sink.record().wasReset()) {
                // Those that stay so are marked again at the end.
                sink.forgetStaleRows(target);
            }
            start = Offsets.Topic.unread(topic, start.id());
            sink.report(State.COPYING, "reading " + topic + " again", Optional.empty());
            // Any other topic may have lost the records of rows that are still wanted.
            if (cleanup.keepsEveryKey()) {
                sink.truncate(target);
            } else if (target.hasRowId() && sink.holdsRow(target, row -> !RowIds.isOfARecord(row))) {
                throw Halt.stopped(("%s has no key, and holds rows that cannot be matched with the records of %s, so"
                                + " reading those again would repeat them; delete its rows first")
                        .formatted(target.name(), topic));
            }
        }
        if (cleanup.compacts()) {
            scouted.keepThoseOf(topic);
        }
        return new TopicProgress(target, new RecordDecoder(spec, target), cleanup, start, replay, holes, scouted);
    }

    private boolean hasLostItsBeginning(String topic) {
        return consumer.beginningOffsets(partitionsOf(topic), PATIENCE).values().stream()
                .anyMatch(offset -> offset > 0);
    }

    private void follow() {
        requireSameTopics();
        topics.values().forEach(topic -> topic.recallHoles(admin::beginningOf, sink));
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
            sink.noteEnd(now, () -> committedLag(ends) == 0);
            State state = state();
            if (isFirstEndUncommitted()) {
                commit();
            }
            report(state, assigned.size() + " partitions", committedLag(ends));
            long start = System.nanoTime();
            while (System.nanoTime() - start < TICK.toNanos()) {
                poll();
            }
            commit();
        }
    }

    private boolean hasOpenTransactionBelow(Map<TopicPartition, Long> ends) {
        return consumer.endOffsets(assigned, PATIENCE).entrySet().stream()
                .anyMatch(stable -> stable.getValue() < ends.get(stable.getKey()));
    }

    /** The run goes on though the source is stopped, as it then notices at once if the stall ends. */
    private void report(State state, String detail, long lag) {
        scout.flatMap(Scout::overdue)
                .ifPresentOrElse(
                        lack -> sink.report(
                                State.STOPPED,
                                lack + ", and waits for its connector; if changes are dropped on their way to the"
                                        + " topics, set filtered = true for the source",
                                Optional.of(lag)),
                        () -> sink.report(state, detail, Optional.of(lag)));
    }

    /** A table holds only a part of its topic until that has once been read to its end. */
    private State state() {
        return topics.values().stream().allMatch(topic -> topic.wasReadToItsEnd(sink))
                ? State.STREAMING
                : State.COPYING;
    }

    /** The next run must look for holes in all of a topic that it does not know to have been read to its end. */
    private boolean isFirstEndUncommitted() {
        return topics.values().stream()
                .anyMatch(topic -> topic.wasReadToItsEnd(sink)
                        && topic.offsets().begunAtMillis() > sink.record().currentAtMillis());
    }

    private void replay() {
        Map<TopicPartition, Long> ends = consumer.endOffsets(assigned, PATIENCE);
        for (long left = lag(offsets(), ends); left > 0 || readingCut || hasOpenHoles(); left = lag(offsets(), ends)) {
            report(State.COPYING, "reading the topics again", left);
            if (scout.filter(ahead -> !ahead.isBusy()).isPresent() && !readingCut) {
                // It may wait for a partition that is new.
                assignPartitions();
            }
            poll();
        }
        requireSameTopics();
        topics.values().forEach(topic -> topic.finishReplay(sink));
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
                .flatMap(topic -> partitionsOf(topic).stream())
                .toList();
    }

    private List<TopicPartition> partitionsOf(String topic) {
        return IntStream.range(0, admin.partitionCountOf(topic))
                .mapToObj(number -> new TopicPartition(topic, number))
                .toList();
    }

    private void requireSameTopics() {
        topics.forEach((name, topic) -> admin.require(name, topic.offsets().id()));
    }

    private void poll() {
        try {
            if (scout.isPresent()) {
                pollToCut(scout.get());
            } else {
                pollFreely();
            }
            if (!replaying && !readingCut && holes.areOpen() && !hasOpenHoles()) {
                sink.endTransaction();
            }
        } catch (OffsetOutOfRangeException e) {
            requireSameTopics();
            commit();
            throw Halt.stopped(("Kafka no longer has the offsets %s, so records may be lost;"
                            + " shunt reset-source reads what is left")
                    .formatted(e.offsetOutOfRangePartitions()));
        }
    }

    private void pollFreely() {
        ConsumerRecords<byte[], byte[]> records =
                consumer.poll(sink.hasPending() && !isHolding() ? Duration.ZERO : POLL);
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
        long begunAtMillis = topics.values().stream()
                .mapToLong(topic -> topic.offsets().begunAtMillis())
                .max()
                .orElseThrow();
        // A transaction's beginning can be stamped a little later than its change.
        var lastSentMillis = new HashMap<TopicPartition, Long>();
        topics.forEach((name, topic) -> topic.offsets()
                .lastSentMillis()
                .orElse(Map.of())
                .forEach((partition, millis) -> lastSentMillis.put(
                        new TopicPartition(name, partition), millis + AnnouncedEnds.SKEW.toMillis())));
        scout = Optional.of(new Scout(
                admin,
                fetcher,
                debezium,
                scouted,
                partition -> Math.min(begunAtMillis, lastSentMillis.getOrDefault(partition, Long.MAX_VALUE))));
    }

    private void pollToCut(Scout ahead) {
        if (!readingCut) {
            assigned.forEach(
                    partition -> scouted.dropBelow(partition, placeIn(partition).offset()));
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
        takeAll(consumer.poll(ahead.isBusy() ? Duration.ZERO : POLL));
        if (readingCut && shortOfCut().isEmpty()) {
            topics.values().forEach(TopicProgress::finishCut);
            readingCut = false;
            if (!replaying && !hasOpenHoles()) {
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
        holes.notePoll(records.nextOffsets());
        try {
            records.forEach(this::take);
            records.nextOffsets()
                    .forEach((partition, next) -> topics.get(partition.topic())
                            .skipTo(partition.partition(), next.offset(), next.leaderEpoch(), sink));
        } catch (Halt halt) {
            if (halt.state() == State.STOPPED) {
                commit();
            }
            throw halt;
        }
    }

    private void take(ConsumerRecord<byte[], byte[]> record) {
        topics.get(record.topic()).take(record, sink);
        if (!isHolding()) {
            sink.endTransaction();
        }
        if (sink.isDue()) {
            commit();
        }
    }

    /** Whether what has been taken must wait for more. */
    private boolean isHolding() {
        return replaying || readingCut || holes.areOpen();
    }

    private void commit() {
        if (!isHolding() && topics.values().stream().anyMatch(topic -> topic.wasReadToItsEnd(sink))) {
            // The position does not tell the next run of a hole, so it may not pass one that is open.
            holes.look();
        }
        Offsets offsets = offsets();
        if (!isHolding() && (!offsets.equals(committed) || sink.isTimeDue() || isFirstEndUncommitted())) {
            // The consumer goes on into a new topic of the same name without a word.
            requireSameTopics();
            sink.commit(offsets);
            committed = offsets;
        }
    }

    private Offsets offsets() {
        var tables = new TreeMap<Integer, Offsets.Topic>();
        topics.values().forEach(topic -> tables.put(topic.target().id(), topic.offsets()));
        return new Offsets(tables);
    }

    /** How many offsets below the ends have not landed, apart from those that are known to be of open transactions. */
    private long committedLag(Map<TopicPartition, Long> ends) {
        return ends.entrySet().stream()
                .mapToLong(end -> lacking(committed, end.getKey(), end.getValue())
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
