package dev.shunt.sinks;

import dev.shunt.admin.SinkSpec;
import dev.shunt.sources.kafka.ClientSettings;
import dev.shunt.sources.sink.Halt;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.Set;
import java.util.function.BiConsumer;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/**
 * A topic, as one run of its sink writes it. Each transaction also commits a note of how far the sink has come, as the metadata of a
 * consumer group's offset. So the records and the note can never disagree.
 */
final class SinkTopic implements AutoCloseable {
    private static final Duration PATIENCE = Duration.ofSeconds(10);

    private final String topic;
    private final Consumer<byte[], byte[]> consumer;
    private final Producer<byte[], byte[]> producer;
    private boolean inTransaction;
    private long uncommitted;

    SinkTopic(SinkSpec.Topic spec) {
        topic = spec.topic();
        String id = "shunt-sink-" + topic;
        var properties = new Properties();
        properties.put(ProducerConfig.MAX_BLOCK_MS_CONFIG, PATIENCE.toMillis());
        properties.put(ProducerConfig.BATCH_SIZE_CONFIG, 256 << 10);
        properties.put(ConsumerConfig.DEFAULT_API_TIMEOUT_MS_CONFIG, (int) PATIENCE.toMillis());
        properties.put(ConsumerConfig.MAX_POLL_RECORDS_CONFIG, 10_000);
        spec.propertiesFile().ifPresent(file -> ClientSettings.load(file, properties));
        properties.put(ProducerConfig.BOOTSTRAP_SERVERS_CONFIG, spec.brokers());
        properties.put(ProducerConfig.TRANSACTIONAL_ID_CONFIG, id);
        properties.put(ConsumerConfig.GROUP_ID_CONFIG, id);
        properties.put(ConsumerConfig.ENABLE_AUTO_COMMIT_CONFIG, false);
        properties.put(ConsumerConfig.ALLOW_AUTO_CREATE_TOPICS_CONFIG, false);
        properties.put(ConsumerConfig.AUTO_OFFSET_RESET_CONFIG, "earliest");
        properties.put(ConsumerConfig.ISOLATION_LEVEL_CONFIG, "read_committed");
        consumer = ClientSettings.open(
                properties, all -> new KafkaConsumer<>(all, new ByteArrayDeserializer(), new ByteArrayDeserializer()));
        try {
            producer = ClientSettings.open(
                    properties, all -> new KafkaProducer<>(all, new ByteArraySerializer(), new ByteArraySerializer()));
        } catch (Halt refused) {
            consumer.close(CloseOptions.timeout(Duration.ZERO));
            throw refused;
        }
    }

    /** Fences every earlier writer, and gives the last note that one of them committed. */
    Optional<String> takeOver() {
        if (partitions().isEmpty()) {
            throw Halt.retrying("there is no topic " + topic);
        }
        producer.initTransactions();
        return Optional.ofNullable(consumer.committed(Set.of(notePlace())).get(notePlace()))
                .map(OffsetAndMetadata::metadata)
                .filter(note -> !note.isEmpty());
    }

    /** Gives the key and the value of each committed record that has a key. A key's come in their order. */
    void readAll(BiConsumer<byte[], byte[]> reader) {
        List<TopicPartition> partitions = partitions();
        consumer.assign(partitions);
        consumer.seekToBeginning(partitions);
        var ends = new HashMap<>(consumer.endOffsets(partitions));
        while (!ends.isEmpty()) {
            ConsumerRecords<byte[], byte[]> records = consumer.poll(Duration.ofMillis(200));
            for (ConsumerRecord<byte[], byte[]> each : records) {
                if (each.key() != null) {
                    reader.accept(each.key(), each.value());
                }
            }
            if (records.isEmpty()) {
                // A poll does not say that the brokers are away, and this does.
                consumer.endOffsets(partitions);
            }
            ends.entrySet().removeIf(end -> consumer.position(end.getKey()) >= end.getValue());
        }
        consumer.assign(List.of());
    }

    /** A value of null is a tombstone. */
    void send(byte[] key, byte[] value) {
        begin();
        // If it fails, so does the commit.
        var _ = producer.send(new ProducerRecord<>(topic, key, value));
        uncommitted++;
    }

    long uncommitted() {
        return uncommitted;
    }

    void commit(String note) {
        begin();
        producer.sendOffsetsToTransaction(
                Map.of(notePlace(), new OffsetAndMetadata(0, note)), consumer.groupMetadata());
        producer.commitTransaction();
        inTransaction = false;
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

    private List<TopicPartition> partitions() {
        return consumer.partitionsFor(topic).stream()
                .map(each -> new TopicPartition(topic, each.partition()))
                .toList();
    }

    /** The clients throw if they are closed by an interrupted thread. */
    @Override
    public void close() {
        var _ = Thread.interrupted();
        try {
            producer.close(Duration.ZERO);
        } finally {
            consumer.close(CloseOptions.timeout(Duration.ZERO));
        }
    }
}
