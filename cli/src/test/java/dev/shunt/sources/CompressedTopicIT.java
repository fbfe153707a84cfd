package dev.shunt.sources;

import dev.shunt.admin.SourceSpec;
import dev.shunt.testing.LocalCluster;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CompressedTopicIT {
    private static final int RECORDS = 5_000;

    @TempDir
    private Path folder;

    @Test
    void aFetchThatInflatesToMoreThanTheHeapIsRead() throws Exception {
        String padding = "x".repeat(100_000);
        try (var broker = new KafkaBroker(folder.resolve("kafka"));
                var rig = new SourceRig(LocalCluster.start(folder, 1, "--shards", "2", "--memory", "768m"))) {
            broker.createTopic("t", 8);
            try (Producer<String, String> producer = broker.producer(Map.of("compression.type", "gzip"))) {
                for (int id = 0; id < RECORDS; id++) {
                    var _ = producer.send(new ProducerRecord<>(
                            "t", "" + id, "{\"id\": %d, \"padding\": \"%s\"}".formatted(id, padding)));
                }
            }
            rig.cluster.apply("CREATE TABLE t (id INT PRIMARY KEY);");
            rig.declare(Map.of("source", SourceRig.topic(broker, "t", SourceSpec.Format.JSON, Optional.empty())));
            rig.awaitRows("SELECT count(*) FROM t", "" + RECORDS);
        }
    }
}
