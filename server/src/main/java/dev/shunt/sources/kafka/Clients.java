package dev.shunt.sources.kafka;

import dev.shunt.admin.SourceSpec;
import java.time.Duration;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.common.errors.InterruptException;

/** The connections of one run of a source. */
record Clients(Consumer<byte[], byte[]> consumer, TopicAdmin admin, BatchFetcher fetcher) {
    static void with(SourceSpec.Kafka spec, String source, java.util.function.Consumer<Clients> use) {
        Consumer<byte[], byte[]> consumer = Consumers.open(spec, source);
        try (var admin = new TopicAdmin(Consumers.openAdmin(spec, source));
                BatchFetcher fetcher = Consumers.openFetcher(spec, source, admin)) {
            use.accept(new Clients(consumer, admin, fetcher));
        } finally {
            close(consumer);
        }
    }

    /** The client throws if it is closed by an interrupted thread. */
    static void close(Consumer<byte[], byte[]> consumer) {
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
