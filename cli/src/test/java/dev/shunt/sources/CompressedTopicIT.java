package dev.shunt.sources;

import dev.shunt.admin.SourceSpec;
import dev.shunt.admin.SourceStatus.State;
import dev.shunt.testing.LocalCluster;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CompressedTopicIT {

    @TempDir
    private Path folder;

    @ParameterizedTest
    @CsvSource({"5000, 100000", "40, 20000000"})
    void aFetchThatInflatesToMoreThanTheHeapIsRead(int records, int bytes) throws Exception {
        String padding = "x".repeat(bytes);
        try (var broker = new KafkaBroker(folder.resolve("kafka"));
                var rig = new SourceRig(LocalCluster.start(folder, 1, "--shards", "2", "--memory", "768m"))) {
            broker.createTopic("t", 8);
            try (Producer<String, String> producer =
                    broker.producer(Map.of("compression.type", "gzip", "max.request.size", 30_000_000))) {
                for (int id = 0; id < records; id++) {
                    var _ = producer.send(new ProducerRecord<>(
                            "t", "" + id, "{\"id\": %d, \"padding\": \"%s\"}".formatted(id, padding)));
                }
            }
            rig.cluster.apply("CREATE TABLE t (id INT PRIMARY KEY);");
            rig.declare(Map.of("source", SourceRig.topic(broker, "t", SourceSpec.Format.JSON, Optional.empty())));
            rig.awaitRows("SELECT count(*) FROM t", "" + records);
        }
    }

    @Test
    void aRecordThatInflatesToTooMuchStopsTheSourceAndNoNode() throws Exception {
        try (var broker = new KafkaBroker(folder.resolve("kafka"));
                var rig = new SourceRig(LocalCluster.start(folder, 1, "--shards", "2", "--memory", "640m"))) {
            broker.createTopic("t", 1);
            try (Producer<String, String> producer = broker.producer(Map.of(
                    "compression.type", "gzip", "max.request.size", 300_000_000, "buffer.memory", 300_000_000))) {
                for (String value : List.of("{\"id\": 1}", " ".repeat(270_000_000), "{\"id\": 2}")) {
                    producer.send(new ProducerRecord<>("t", value)).get();
                }
            }
            rig.cluster.apply("CREATE TABLE t (id INT PRIMARY KEY);");

            rig.declare(Map.of("source", SourceRig.topic(broker, "t", SourceSpec.Format.JSON, Optional.empty())));

            rig.await("source", State.STOPPED, "in t-0, a record between the offsets 1 and 1 cannot be unpacked");
            rig.awaitRows("TABLE t", "1");
        }
    }
}
