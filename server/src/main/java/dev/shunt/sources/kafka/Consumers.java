package dev.shunt.sources.kafka;

import dev.shunt.admin.SourceSpec;
import dev.shunt.sources.sink.SourceBuffers;
import java.util.Properties;
import java.util.function.Function;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;

/** Makes a source's clients, from the operator's file of properties and the settings that exactness depends on. */
final class Consumers {
    private Consumers() {}

    static Consumer<byte[], byte[]> open(SourceSpec.Kafka spec, String source) {
        return connect(spec, source, Polls::newConsumer);
    }

    /** A consumer does not tell a topic's id. */
    static Admin openAdmin(SourceSpec.Kafka spec, String source) {
        return connect(spec, source, Admin::create);
    }

    static BatchFetcher openFetcher(SourceSpec.Kafka spec, String source, TopicAdmin admin) {
        return connect(spec, source, properties -> {
            properties.put(ConsumerConfig.KEY_DESERIALIZER_CLASS_CONFIG, ByteArrayDeserializer.class);
            properties.put(ConsumerConfig.VALUE_DESERIALIZER_CLASS_CONFIG, ByteArrayDeserializer.class);
            return new BatchFetcher(new ConsumerConfig(properties), admin);
        });
    }

    private static <C> C connect(SourceSpec.Kafka spec, String source, Function<Properties, C> client) {
        var properties = new Properties();
        properties.put(ConsumerConfig.CLIENT_ID_CONFIG, "shunt-" + source);

        properties.put(ConsumerConfig.FETCH_MAX_BYTES_CONFIG, SourceBuffers.OF_PROCESS.sizeOf(8 << 20));
        // While a fetch waits for some partitions, none is sent for the others of that broker.
        properties.put(ConsumerConfig.FETCH_MAX_WAIT_MS_CONFIG, 100);
        properties.put(ConsumerConfig.RECEIVE_BUFFER_CONFIG, -1);
        spec.propertiesFile().ifPresent(file -> ClientSettings.load(file, properties));
        properties.put(ConsumerConfig.BOOTSTRAP_SERVERS_CONFIG, spec.brokers());
        properties.put(ConsumerConfig.MAX_POLL_RECORDS_CONFIG, Polls.RECORDS_AT_A_TIME);
        properties.put(ConsumerConfig.ENABLE_AUTO_COMMIT_CONFIG, false);
        properties.put(ConsumerConfig.ALLOW_AUTO_CREATE_TOPICS_CONFIG, false);
        properties.put(ConsumerConfig.ISOLATION_LEVEL_CONFIG, "read_committed");
        // If the broker has deleted records that we have not read, that must be an error and not a jump.
        properties.put(ConsumerConfig.AUTO_OFFSET_RESET_CONFIG, "none");
        return ClientSettings.open(properties, client);
    }
}
