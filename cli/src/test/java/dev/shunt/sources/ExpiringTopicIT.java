package dev.shunt.sources;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.admin.SourceSpec;
import dev.shunt.admin.SourceSpec.Format;
import dev.shunt.admin.SourceStatus.State;
import dev.shunt.testing.LocalCluster;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A table with a retention follows a topic that keeps its records for longer. */
class ExpiringTopicIT {
    private static final String GRAPH = """
            CREATE TABLE clicks (id INT PRIMARY KEY, at TIMESTAMPTZ NOT NULL%s) WITH (retention = '20 seconds', retention_column = at);
            CREATE TABLE gone (what TEXT PRIMARY KEY, clicks BIGINT) ON EXPIRY ADD SELECT 'all', count(*) FROM clicks;
            CREATE TABLE plain (id INT PRIMARY KEY, at TIMESTAMPTZ NOT NULL) WITH (retention = '1 hour', retention_column = at);
            CREATE TABLE rejects (source TEXT, place TEXT, record TEXT, reason TEXT, PRIMARY KEY (source, place));
            CREATE VIEW all_time AS SELECT sum(clicks) AS clicks FROM (SELECT 1 AS clicks FROM clicks UNION ALL SELECT clicks FROM gone) parts;
            """;

    @ParameterizedTest
    @ValueSource(strings = {"delete", "compact"})
    void aTopicThatIsReadAgainIsNotCountedAgain(String cleanup, @TempDir Path folder) throws Exception {
        try (var broker = new KafkaBroker(folder.resolve("kafka"));
                var rig = new SourceRig(LocalCluster.start(folder, 1));
                Producer<String, String> producer = broker.producer(Map.of())) {
            broker.createTopic("clicks", 2);
            broker.configure("clicks", Map.of("cleanup.policy", cleanup));
            broker.createTopic("plain", 1);
            rig.cluster.apply(GRAPH.formatted(""));
            Map<String, SourceSpec> sources = Map.of(
                    "clicks", SourceRig.topic(broker, "clicks", Format.JSON, Optional.of("rejects")),
                    "plain", SourceRig.topic(broker, "plain", Format.JSON, Optional.empty()));
            rig.declare(sources);
            rig.await("clicks", State.STREAMING, "");
            Instant start = Instant.now();
            // From ten seconds on, the frontier passes a row every 20 ms.
            for (int id = 0; id < 2000; id++) {
                var _ = producer.send(record("clicks", id, start.plusMillis(20L * id - 10_000)));
            }
            producer.flush();
            rig.awaitRows("TABLE all_time", "2000");
            rig.awaitRows("SELECT clicks > 0 FROM gone", "t");

            assertThat(rig.cluster.shunt("reset-source", "clicks").exit()).isZero();
            rig.await("clicks", State.STREAMING, "");
            producer.send(record("clicks", -2, start.minusSeconds(7200))).get();
            rig.awaitRows("SELECT count(*), bool_and(reason LIKE '%behind the retention%') FROM rejects", "1 t");
            rig.apply(GRAPH.formatted(", page TEXT"), sources);
            rig.await("clicks", State.STREAMING, "");
            producer.send(record("clicks", -1, Instant.now().plusSeconds(3600))).get();
            rig.awaitRows("SELECT page FROM clicks WHERE id = -1", "home");
            rig.awaitRows("TABLE all_time", "2001");

            // Without totals, a late record is as good as written and expired.
            for (var record : List.of(
                    record("plain", 1, start),
                    record("plain", 1, start.minusSeconds(7200)),
                    record("plain", 2, start))) {
                producer.send(record).get();
            }
            rig.awaitRows("SELECT id FROM plain", "2");
        }
    }

    @Test
    void aTableThatGoesLiveAheadOfItsViewsBringsItsTotals(@TempDir Path folder) throws Exception {
        try (var broker = new KafkaBroker(folder.resolve("kafka"));
                var rig = new SourceRig(LocalCluster.start(folder, 1));
                Producer<String, String> producer = broker.producer(Map.of())) {
            broker.createTopic("clicks", 1);
            rig.cluster.apply("CREATE TABLE pages (page TEXT PRIMARY KEY);");
            Instant start = Instant.now();
            for (int id = 0; id < 2000; id++) {
                var _ = producer.send(record("clicks", id, start.plusMillis(20L * id - 30_000)));
            }
            producer.flush();

            rig.apply(
                    "CREATE TABLE pages (page TEXT PRIMARY KEY);" + GRAPH.formatted(""),
                    Map.of("clicks", SourceRig.topic(broker, "clicks", Format.JSON, Optional.of("rejects"))));

            rig.awaitRows("SELECT coalesce(clicks, 0) + (SELECT count(*) FROM rejects) FROM all_time", "2000");
        }
    }

    private static ProducerRecord<String, String> record(String topic, int id, Instant at) {
        return new ProducerRecord<>(
                topic, Integer.toString(id), "{\"id\": %d, \"at\": \"%s\", \"page\": \"home\"}".formatted(id, at));
    }
}
