package dev.shunt.sources.kafka;

import java.lang.reflect.Field;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.function.Function;
import java.util.stream.StreamSupport;
import org.apache.kafka.clients.ClientResponse;
import org.apache.kafka.clients.KafkaClient;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.Records;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.utils.internals.BufferSupplier;
import org.apache.kafka.common.utils.internals.CloseableIterator;

/**
 * Keeps a consumer from inflating a record that the heap has no room for. Kafka's batches can refuse one by the length that precedes it,
 * but only brokers have a setting for that. So this reaches into the consumer, and wraps the batches that its connection receives.
 */
final class InflationLimit {
    /** A record is copied about seven times before it is a row. */
    private static final int MOST_BYTES = (int) Math.min(Runtime.getRuntime().maxMemory() / 16, 1 << 30);

    /** A poll gives the records before it. Each later one fails, with this as the cause. */
    static final class Refusal extends KafkaException {
        private Refusal(RecordBatch batch, InvalidRecordException why) {
            super(
                    ("a record between the offsets %d and %d cannot be unpacked (%s). One may take a 16th of a node's heap; give"
                                    + " the voters more memory, or delete the records up to there and run shunt reset-source")
                            .formatted(batch.baseOffset(), batch.lastOffset(), why.getMessage()));
        }
    }

    private InflationLimit() {}

    static void imposeOn(KafkaConsumer<?, ?> consumer) {
        try {
            Object delegate = fieldOf(consumer, "delegate").get(consumer);
            Object network = fieldOf(delegate, "client").get(delegate);
            Field connection = fieldOf(network, "client");
            connection.set(network, limited((KafkaClient) connection.get(network)));
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("Kafka's consumer has changed", e);
        }
    }

    /** The consumer looks at the replies only after this poll has returned. */
    private static KafkaClient limited(KafkaClient connection) {
        return overriding(KafkaClient.class, connection, "poll", times -> {
            List<ClientResponse> replies = connection.poll((Long) times[0], (Long) times[1]);
            for (ClientResponse reply : replies) {
                if (reply.responseBody() instanceof FetchResponse fetched) {
                    fetched.data().responses().stream()
                            .flatMap(topic -> topic.partitions().stream())
                            .forEach(
                                    partition -> partition.setRecords(limited(FetchResponse.recordsOrFail(partition))));
                }
            }
            return replies;
        });
    }

    private static Records limited(Records records) {
        Iterable<RecordBatch> batches = StreamSupport.stream(records.batches().spliterator(), false)
                .map(batch -> batch.isCompressed() ? limited(batch) : batch)
                .toList();
        return overriding(Records.class, records, "batches", _ -> batches);
    }

    private static RecordBatch limited(RecordBatch batch) {
        return overriding(
                RecordBatch.class,
                batch,
                "streamingIterator",
                buffers -> new Inflating(batch, batch.streamingIterator((BufferSupplier) buffers[0], MOST_BYTES)));
    }

    private record Inflating(RecordBatch batch, CloseableIterator<Record> records)
            implements CloseableIterator<Record> {
        @Override
        public boolean hasNext() {
            return records.hasNext();
        }

        @Override
        public Record next() {
            try {
                return records.next();
            } catch (InvalidRecordException why) {
                throw new Refusal(batch, why);
            }
        }

        @Override
        public void close() {
            records.close();
        }
    }

    private static <T> T overriding(Class<T> type, T original, String name, Function<Object[], Object> body) {
        return type.cast(Proxy.newProxyInstance(
                type.getClassLoader(), new Class<?>[] {type}, (_, method, arguments) -> {
                    try {
                        return method.getName().equals(name)
                                ? body.apply(arguments)
                                : method.invoke(original, arguments);
                    } catch (InvocationTargetException e) {
                        throw e.getCause();
                    }
                }));
    }

    private static Field fieldOf(Object owner, String name) throws NoSuchFieldException {
        Field field = owner.getClass().getDeclaredField(name);
        field.setAccessible(true);
        return field;
    }
}
