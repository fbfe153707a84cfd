package dev.shunt.sources;

import static dev.shunt.testing.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.admin.SourceApi;
import dev.shunt.admin.SourceSpec;
import dev.shunt.admin.SourceStatus;
import dev.shunt.dataflow.Dataflow;
import dev.shunt.session.FakeDatabase;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A topic's settings change under a source, which is held up in a commit so that the broker's cleaner overtakes it. */
class TopicSettingsIT {
    @TempDir
    private Path folder;

    @ParameterizedTest
    @ValueSource(strings = {"delete", "compact"})
    void aDeletionThatIsCompactedAwayUnderNewSettingsStopsTheSource(String firstPolicy) throws Exception {
        var database = new FakeDatabase("CREATE TABLE t (id INT PRIMARY KEY);");
        var sources = new Sources(database, database::sourceOffsets, database::recentCatalog, List::of);
        Supplier<SourceStatus> status = () -> sources.status(database.recentCatalog(), Dataflow.EMPTY, Duration.ZERO)
                .getFirst();
        var held = new CompletableFuture<Void>();
        var released = new CompletableFuture<Void>();
        try (var broker = new KafkaBroker(folder.resolve("kafka"));
                Producer<String, String> producer = broker.producer(Map.of())) {
            broker.createTopic("t", 1, Map.of("cleanup.policy", firstPolicy));
            producer.send(new ProducerRecord<>("t", "1", "{\"id\": 1}")).get();

            sources.declare(new SourceApi.DeclareSources(
                    Map.of("source", SourceRig.topic(broker, "t", SourceSpec.Format.JSON, Optional.empty())), false));
            eventually(() -> assertThat(status.get().changes()).isOne());
            // A quiet source commits the time now and then.
            database.beforeCommit(() -> {
                held.complete(null);
                released.join();
            });
            eventually(() -> assertThat(held).isDone());
            // This answers the fetch that is under way.
            producer.send(new ProducerRecord<>("t", "2", "{\"id\": 2}")).get();

            broker.configure(
                    "t",
                    Map.of(
                            "cleanup.policy",
                            "compact",
                            "delete.retention.ms",
                            "1",
                            "segment.ms",
                            "1",
                            "min.cleanable.dirty.ratio",
                            "0"));
            assertThat(broker.keys("t")).contains("1", "2");
            producer.send(new ProducerRecord<>("t", "1", null)).get();
            eventually(() -> {
                var _ = producer.send(new ProducerRecord<>("t", "2", "{\"id\": 2}"));
                assertThat(broker.keys("t")).doesNotContain("1");
            });
            released.complete(null);

            eventually(() -> assertThat(status.get().detail()).contains("compaction may have removed deletions"));
        } finally {
            released.complete(null);
            sources.stop();
        }
    }
}
