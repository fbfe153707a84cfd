package dev.shunt.sources.kafka;

import dev.shunt.admin.SourceSpec;
import java.time.Duration;
import java.util.function.Function;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.common.errors.InterruptException;

/** The connections of one run of a source. */
record Clients(
        SourceSpec.Kafka spec,
        String source,
        Consumer<byte[], byte[]> consumer,
        TopicAdmin admin,
        BatchFetcher fetcher) {
    static void with(SourceSpec.Kafka spec, String source, java.util.function.Consumer<Clients> use) {
        Consumer<byte[], byte[]> consumer = Consumers.open(spec, source);
        try (var admin = new TopicAdmin(Consumers.openAdmin(spec, source));
                BatchFetcher fetcher = Consumers.openFetcher(spec, source, admin)) {
            use.accept(new Clients(spec, source, consumer, admin, fetcher));
        } finally {
            close(consumer);
        }
    }

    <T> T withAnotherConsumer(Function<Consumer<byte[], byte[]>, T> use) {
        Consumer<byte[], byte[]> another = Consumers.open(spec, source + "-aside");
        try {
            return use.apply(another);
        } finally {
            close(another);
        }
    }

    /** The client throws if it is closed by an interrupted thread. */
    private static void close(Consumer<byte[], byte[]> consumer) {
        boolean wasInterrupted = Thread.interrupted();
        try {
            consumer.close(CloseOptions.timeout(Duration.ZERO));
        } catch (InterruptException _) {
            // It has let go of everything all the same.
        } finally {
            if (wasInterrupted) {
                Thread.currentThread().interrupt();
            }
        }
    }
}
