package dev.shunt.sinks;

import dev.shunt.admin.Json;
import dev.shunt.admin.SinkSpec;
import dev.shunt.sources.kafka.ClientSettings;
import dev.shunt.sources.kafka.Polls;
import dev.shunt.sources.sink.Halt;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeTopicsOptions;
import org.apache.kafka.clients.admin.ListConsumerGroupOffsetsOptions;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.InterruptException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.common.utils.Utils;

/**
 * A topic, as one run of its sink writes it. Each transaction also commits a note of how far the sink has come, as the metadata of a
 * consumer group's offset. So the records and the note can never disagree.
 */
final class SinkTopic implements AutoCloseable {
    private static final Duration PATIENCE = Duration.ofSeconds(10);

    /** A commit returns before its markers are written. One that takes longer costs a needless copy. */
    private static final Duration TIME_FOR_MARKERS = Duration.ofSeconds(4);

    private final String topic;
    private final String group;
    private final Admin admin;
    private final Consumer<byte[], byte[]> consumer;
    private final Producer<byte[], byte[]> producer;
    /** Set by {@link #takeOver}. */
    private PartitionEnds ends;

    private boolean inTransaction;
    private long uncommitted;
    private long markersDueAt = System.nanoTime();

    SinkTopic(SinkSpec.Topic spec, SinkBuffers buffers) {
        topic = spec.topic();
        group = "shunt-sink-" + topic;
        var properties = new Properties();
        properties.put(ProducerConfig.MAX_BLOCK_MS_CONFIG, PATIENCE.toMillis());
        properties.put(ConsumerConfig.DEFAULT_API_TIMEOUT_MS_CONFIG, (int) PATIENCE.toMillis());
        properties.put(ConsumerConfig.MAX_POLL_RECORDS_CONFIG, 10_000);
        spec.propertiesFile().ifPresent(file -> ClientSettings.load(file, properties));
        properties.put(ProducerConfig.BOOTSTRAP_SERVERS_CONFIG, spec.brokers());
        properties.put(ProducerConfig.TRANSACTIONAL_ID_CONFIG, group);
        properties.put(ConsumerConfig.GROUP_ID_CONFIG, group);
        properties.put(ConsumerConfig.ENABLE_AUTO_COMMIT_CONFIG, false);
        properties.put(ConsumerConfig.ALLOW_AUTO_CREATE_TOPICS_CONFIG, false);
        properties.put(ConsumerConfig.AUTO_OFFSET_RESET_CONFIG, "earliest");
        properties.put(ConsumerConfig.ISOLATION_LEVEL_CONFIG, "read_committed");
        consumer = ClientSettings.open(properties, all -> Polls.newConsumer(buffers.sizing(all)));
        try {
            producer = ClientSettings.open(
                    properties,
                    all -> new KafkaProducer<>(
                            buffers.sizing(all), new ByteArraySerializer(), new ByteArraySerializer()));
        } catch (Halt refused) {
            consumer.close(CloseOptions.timeout(Duration.ZERO));
            throw refused;
        }
        try {
            // It refuses a timeout that is shorter than that of one request, so each call names its own.
            properties.remove(ConsumerConfig.DEFAULT_API_TIMEOUT_MS_CONFIG);
            admin = ClientSettings.open(properties, Admin::create);
        } catch (Halt refused) {
            closeProducerAndConsumer();
            throw refused;
        }
    }

    /** The topic that has the name now. */
    TopicDescription describe() {
        var options = new DescribeTopicsOptions().timeoutMs((int) PATIENCE.toMillis());
        return await(admin.describeTopics(Set.of(topic), options).allTopicNames())
                .get(topic);
    }

    /** A recent note. It disturbs no writer, and waits for none. */
    Optional<Note> peek(TopicDescription described) {
        var options = new ListConsumerGroupOffsetsOptions().timeoutMs((int) PATIENCE.toMillis());
        return noteIn(await(admin.listConsumerGroupOffsets(group, options).partitionsToOffsetAndMetadata()), described);
    }

    /** Fences every earlier writer, and gives the last note that one of them committed. */
    Optional<Note> takeOver(TopicDescription described) {
        producer.initTransactions();
        Optional<Note> note = noteIn(consumer.committed(Set.of(notePlace())), described);
        ends = new PartitionEnds(endsOf(described));
        return note;
    }

    /** For the note that {@link #takeOver} gave. */
    boolean lacksRecordsOf(Note note) {
        return note.ends().filter(ends::areShortOf).isPresent();
    }

    /** Waits for all that has been sent. It ends the run if the topic has been created again. */
    boolean hasLostRecords(Note.Claim claim) {
        producer.flush();
        TopicDescription described = describe();
        if (!isOf(described, claim)) {
            throw Halt.restarting("its topic was deleted and created again");
        }
        return ends.areBeyond(endsOf(described), inTransaction || System.nanoTime() - markersDueAt < 0);
    }

    List<Long> ends() {
        return ends.forANote();
    }

    private Map<Integer, Long> endsOf(TopicDescription described) {
        Map<TopicPartition, OffsetSpec> wanted = described.partitions().stream()
                .collect(Collectors.toMap(
                        each -> new TopicPartition(topic, each.partition()), _ -> OffsetSpec.latest()));
        var options = new ListOffsetsOptions().timeoutMs((int) PATIENCE.toMillis());
        return await(admin.listOffsets(wanted, options).all()).entrySet().stream()
                .collect(Collectors.toMap(
                        end -> end.getKey().partition(), end -> end.getValue().offset()));
    }

    private Optional<Note> noteIn(Map<TopicPartition, OffsetAndMetadata> offsets, TopicDescription described) {
        return Optional.ofNullable(offsets.get(notePlace()))
                .map(OffsetAndMetadata::metadata)
                .filter(text -> !text.isEmpty())
                .map(text -> Json.read(text, Note.class))
                .filter(note -> note.claim().stream().allMatch(claim -> isOf(described, claim)));
    }

    private static boolean isOf(TopicDescription described, Note.Claim claim) {
        return claim.topicId().equals(described.topicId().toString());
    }

    /** Where Kafka's producers put a key by default, in a topic of so many partitions. */
    static int partitionOf(byte[] key, int partitions) {
        return Utils.toPositive(Utils.murmur2(key)) % partitions;
    }

    interface Reader {
        /** The key or the value may be null. */
        void accept(int partition, byte[] key, byte[] value);
    }

    /** Gives each committed record, in the order of its partition. */
    void readAll(Reader reader) {
        List<TopicPartition> partitions = describe().partitions().stream()
                .map(each -> new TopicPartition(topic, each.partition()))
                .toList();
        consumer.assign(partitions);
        consumer.seekToBeginning(partitions);
        var unread = new HashMap<>(consumer.endOffsets(partitions));
        while (!unread.isEmpty()) {
            ConsumerRecords<byte[], byte[]> records = Polls.takeFew(consumer, Duration.ofMillis(200));
            records.forEach(each -> reader.accept(each.partition(), each.key(), each.value()));
            if (records.isEmpty()) {
                // A poll does not say that the brokers are away, and this does.
                consumer.endOffsets(partitions);
            }
            unread.entrySet().removeIf(end -> consumer.position(end.getKey()) >= end.getValue());
        }
        consumer.assign(List.of());
    }

    /** A value of null is a tombstone. */
    void send(int partition, byte[] key, byte[] value) {
        begin();
        // If it fails, so does the commit.
        var _ = producer.send(new ProducerRecord<>(topic, partition, key, value), (sent, failure) -> {
            if (failure == null) {
                ends.written(partition, sent.offset());
            }
        });
        uncommitted++;
    }

    long uncommitted() {
        return uncommitted;
    }

    void commit(Note note) {
        begin();
        producer.sendOffsetsToTransaction(
                Map.of(notePlace(), new OffsetAndMetadata(0, Json.write(note))), consumer.groupMetadata());
        producer.commitTransaction();
        inTransaction = false;
        markersDueAt = System.nanoTime() + TIME_FOR_MARKERS.toNanos();
        uncommitted = 0;
    }

    private void begin() {
        if (!inTransaction) {
            producer.beginTransaction();
            inTransaction = true;
        }
    }

    private TopicPartition notePlace() {
        return new TopicPartition(topic, 0);
    }

    private <T> T await(KafkaFuture<T> answer) {
        try {
            return answer.get();
        } catch (InterruptedException e) {
            throw new InterruptException(e);
        } catch (ExecutionException failure) {
            throw failure.getCause() instanceof UnknownTopicOrPartitionException
                    ? Halt.retrying("there is no topic " + topic)
                    : new KafkaException(failure.getCause());
        }
    }

    /** The clients throw if they are closed by an interrupted thread. */
    @Override
    public void close() {
        var _ = Thread.interrupted();
        try {
            closeProducerAndConsumer();
        } finally {
            admin.close(Duration.ZERO);
        }
    }

    private void closeProducerAndConsumer() {
        try {
            producer.close(Duration.ZERO);
        } finally {
            consumer.close(CloseOptions.timeout(Duration.ZERO));
        }
    }
}
