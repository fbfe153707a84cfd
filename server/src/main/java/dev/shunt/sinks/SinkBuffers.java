package dev.shunt.sinks;

import dev.shunt.memory.NodeShare;
import java.util.Properties;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.common.config.ConfigDef;

/** One sink's part of the heap that all have for their clients of Kafka. By default each producer would take 32 MB, and each consumer 50. */
record SinkBuffers(int bytes) {
    private static final int MOST_BYTES = 32 << 20;
    /** Kafka's default for the largest record. */
    private static final int LEAST_BYTES = 1 << 20;
    /** A producer allocates a whole batch for each partition that it has a record for. */
    private static final int BATCHES = 128;

    /** A producer's buffer cannot shrink, so sinks start again when their part does. To make that rare, it is for 4, 16 or 64 of them. */
    static SinkBuffers amongSinks(int count) {
        long parts = 4;
        while (parts < count) {
            parts *= 4;
        }
        return new SinkBuffers(Math.clamp(NodeShare.SINKS.limitBytes() / parts, LEAST_BYTES, MOST_BYTES));
    }

    /** Fills in what the operator's file has not set. */
    Properties sizing(Properties given) {
        var sized = new Properties();
        sized.putAll(given);
        sized.putIfAbsent(ConsumerConfig.FETCH_MAX_BYTES_CONFIG, bytes / 4);
        sized.putIfAbsent(ProducerConfig.BATCH_SIZE_CONFIG, bytes / BATCHES);
        int largest = Stream.of(ProducerConfig.BATCH_SIZE_CONFIG, ProducerConfig.MAX_REQUEST_SIZE_CONFIG)
                .filter(given::containsKey)
                .map(name -> (Integer) ConfigDef.parseType(name, given.get(name), ConfigDef.Type.INT))
                .reduce(bytes, Math::max);
        sized.putIfAbsent(ProducerConfig.BUFFER_MEMORY_CONFIG, largest);
        return sized;
    }
}
