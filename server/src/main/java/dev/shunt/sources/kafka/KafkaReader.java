package dev.shunt.sources.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.shunt.admin.SourceSpec;
import dev.shunt.admin.SourceStatus.State;
import dev.shunt.sources.sink.Halt;
import dev.shunt.sources.sink.Sink;
import dev.shunt.sources.sink.SourceRecord;
import dev.shunt.sources.sink.Target;
import dev.shunt.sources.sink.Unreadable;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.InterruptException;
import org.apache.kafka.common.errors.RetriableException;

/** One run of a Kafka source. It reads every partition of its topics itself, in no consumer group. */
public final class KafkaReader {
    private static final Duration POLL = Duration.ofMillis(100);
    private static final Duration PATIENCE = Duration.ofSeconds(5);
    private static final Duration TICK = Duration.ofSeconds(1);

    /** {@code next} moves on with each record that the sink takes. */
    private record Topic(Target target, String id, RecordDecoder decoder, Map<Integer, Long> next) {}

    private final Consumer<byte[], byte[]> consumer;
    private final TopicIds ids;
    private final Sink sink;
    private final Map<String, Topic> topics = new HashMap<>();
    private List<TopicPartition> assigned = List.of();
    private Offsets committed;

    private KafkaReader(SourceSpec.Kafka spec, Consumer<byte[], byte[]> consumer, TopicIds ids, Sink sink) {
        this.ids = ids;
        this.consumer = consumer;
        this.sink = sink;
        committed = sink.record().positionAs(Offsets.class).orElse(Offsets.NONE);
        sink.record().spec().tables().forEach((table, topic) -> {
            Target target = sink.target(table);
            Offsets.Topic read =
                    committed.of(target, topic).orElseGet(() -> new Offsets.Topic(topic, ids.of(topic), Map.of()));
            topics.put(
                    topic, new Topic(target, read.id(), new RecordDecoder(spec, target), new HashMap<>(read.next())));
        });
    }

    /** Ends only by throwing. */
    public static void run(SourceSpec.Kafka spec, Sink sink) {
        Consumer<byte[], byte[]> consumer = Consumers.open(spec, sink.name());
        try (var ids = new TopicIds(Consumers.openAdmin(spec, sink.name()))) {
            new KafkaReader(spec, consumer, ids, sink).follow();
        } catch (RetriableException | InterruptException e) {
            throw Halt.retrying("Kafka: " + e.getMessage());
        } catch (KafkaException e) {
            throw Halt.stopped("Kafka: " + e.getMessage());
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

    private void follow() {
        while (true) {
            assignPartitions();
            long start = System.nanoTime();
            boolean idle = true;
            while (System.nanoTime() - start < TICK.toNanos()) {
                idle &= !poll();
            }
            commit();
            sink.report(State.STREAMING, assigned.size() + " partitions", Optional.of(lag(idle)));
        }
    }

    /** The client learns of new partitions when it refreshes its metadata. */
    private void assignPartitions() {
        requireSameTopics();
        var partitions = new ArrayList<TopicPartition>();
        for (String topic : topics.keySet()) {
            int count = consumer.partitionsFor(topic, PATIENCE).size();
            if (count == 0) {
                throw Halt.retrying("Kafka has no topic " + topic);
            }
            for (int number = 0; number < count; number++) {
                partitions.add(new TopicPartition(topic, number));
            }
        }
        if (partitions.equals(assigned)) {
            return;
        }
        assigned = partitions;
        consumer.assign(partitions);
        // A new topic is read from what is left of it. All of a partition that comes later is owed, from offset 0.
        List<TopicPartition> unread = partitions.stream()
                .filter(partition -> next(partition).isEmpty())
                .toList();
        consumer.beginningOffsets(unread, PATIENCE)
                .forEach((partition, offset) -> next(partition).put(partition.partition(), offset));
        for (TopicPartition partition : partitions) {
            consumer.seek(partition, next(partition).computeIfAbsent(partition.partition(), _ -> 0L));
        }
    }

    private void requireSameTopics() {
        topics.forEach((name, topic) -> ids.require(name, topic.id));
    }

    private boolean poll() {
        ConsumerRecords<byte[], byte[]> records = fetch();
        try {
            records.forEach(this::take);
        } catch (Halt halt) {
            if (halt.state() == State.STOPPED) {
                commit();
            }
            throw halt;
        }
        // This steps over the markers and aborted records of Kafka's transactions.
        records.nextOffsets().forEach((partition, next) -> next(partition).put(partition.partition(), next.offset()));
        if (records.isEmpty() && sink.hasPending()) {
            commit();
        }
        return !records.isEmpty();
    }

    private ConsumerRecords<byte[], byte[]> fetch() {
        try {
            return consumer.poll(sink.hasPending() ? Duration.ZERO : POLL);
        } catch (OffsetOutOfRangeException e) {
            requireSameTopics();
            commit();
            throw Halt.stopped(("Kafka no longer has the offsets %s, so records may be lost;"
                            + " shunt reset-source reads what is left")
                    .formatted(e.offsetOutOfRangePartitions()));
        }
    }

    private void take(ConsumerRecord<byte[], byte[]> record) {
        Topic topic = topics.get(record.topic());
        try {
            apply(topic, topic.decoder.decode(record.key(), record.value()));
        } catch (Unreadable why) {
            byte[] shown = record.value() != null ? record.value() : record.key();
            sink.reject(
                    "%s, partition %d, offset %d".formatted(record.topic(), record.partition(), record.offset()),
                    shown == null ? "" : new String(shown, UTF_8),
                    why);
        }
        sink.endTransaction();
        topic.next.put(record.partition(), record.offset() + 1);
        if (sink.isDue()) {
            commit();
        }
    }

    private void apply(Topic topic, Effect effect) {
        switch (effect) {
            case Effect.Upsert upsert -> {
                if (!upsert.unchanged().isEmpty()) {
                    Object[] old = sink.current(topic.target, upsert.row());
                    upsert.unchanged().forEach(column -> upsert.row()[column] = old[column]);
                }
                sink.add(topic.target.upsert(upsert.row()));
            }
            case Effect.Delete delete -> sink.add(topic.target.delete(delete.key()));
            case Effect.Truncate _ -> {
                if (topic.next.size() > 1) {
                    throw new Unreadable("a truncation has no place in the order of the topic's other partitions");
                }
                sink.truncate(topic.target);
            }
        }
    }

    private void commit() {
        var tables = new TreeMap<Integer, Offsets.Topic>();
        topics.forEach((name, topic) ->
                tables.put(topic.target.id(), new Offsets.Topic(name, topic.id, new TreeMap<>(topic.next))));
        var offsets = new Offsets(tables);
        if (!offsets.equals(committed)) {
            // The consumer goes on into a new topic of the same name without a word.
            requireSameTopics();
            sink.commit(offsets);
            committed = offsets;
        }
    }

    /** A quiet topic and brokers that are gone look alike to a poll, so an idle reader asks them. */
    private long lag(boolean idle) {
        if (idle) {
            var _ = consumer.endOffsets(assigned, PATIENCE);
        }
        return assigned.stream()
                .mapToLong(
                        partition -> Math.max(0, consumer.currentLag(partition).orElse(0)))
                .sum();
    }

    private Map<Integer, Long> next(TopicPartition partition) {
        return topics.get(partition.topic()).next;
    }
}
