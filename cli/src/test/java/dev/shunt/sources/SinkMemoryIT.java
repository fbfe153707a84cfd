package dev.shunt.sources;

import static dev.shunt.testing.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.admin.SourceStatus.State;
import dev.shunt.testing.LocalCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SinkMemoryIT {
    @Test
    void aResetReadsATopicThatInflatesToTwiceTheHeap(@TempDir Path folder) throws Exception {
        try (var broker = new KafkaBroker(folder.resolve("kafka"));
                var rig = new SourceRig(LocalCluster.start(folder, 1, "--shards", "2", "--memory", "640m"))) {
            broker.createTopic("v", 4);
            try (Producer<String, String> producer = broker.producer(Map.of("compression.type", "zstd"))) {
                String value = "x".repeat(100_000);
                for (int key = 0; key < 5_000; key++) {
                    var _ = producer.send(new ProducerRecord<>("v", "" + key, value));
                }
            }
            Path graph = rig.cluster.graph(
                    "CREATE TABLE t (id INT PRIMARY KEY); CREATE VIEW v WITH (changelog = '1 hour') AS SELECT * FROM t;");
            Files.writeString(graph.resolve("shunt.toml"), """
                    [sinks.v]
                    view = "v"
                    key = "id"
                    kafka = { brokers = "%s", topic = "v" }
                    """.formatted(broker.address()));
            assertThat(rig.cluster.shunt("apply", graph.toString(), "--yes").exit())
                    .isZero();
            eventually(() -> assertThat(rig.admin.status().sinks()).anyMatch(sink -> sink.state() == State.STOPPED));

            rig.admin.resetSink("v");

            eventually(() -> assertThat(rig.admin.status().sinks())
                    .anyMatch(sink -> sink.state() == State.STREAMING && sink.records() >= 5_000));
        }
    }
}
