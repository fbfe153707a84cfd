package dev.shunt.sources;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.testing.LocalCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ManySourcesIT {
    private static final int SOURCES = 30;
    private static final int RECORDS = 4_800;

    @Test
    void sourcesThatAllHaveABacklogShareTheHeap(@TempDir Path folder) throws Exception {
        try (var broker = new KafkaBroker(folder.resolve("kafka"));
                var rig = new SourceRig(LocalCluster.start(folder, 1, "--shards", "2", "--memory", "768m"))) {
            broker.createTopic("t", 16);
            try (Producer<String, String> producer = broker.producer(Map.of())) {
                for (int id = 0; id < RECORDS; id++) {
                    var _ = producer.send(new ProducerRecord<>(
                            "t", "" + id, "{\"id\": %d, \"padding\": \"%s\"}".formatted(id, "x".repeat(5_000))));
                }
            }
            Path graph = rig.cluster.graph(forEach("CREATE TABLE t%d (id INT PRIMARY KEY);"));
            Files.writeString(graph.resolve("shunt.toml"), forEach("""
                    [sources.s%%d]
                    tables = { t%%<d = "t" }
                    kafka = { brokers = "%s", format = "json" }
                    """.formatted(broker.address())));

            assertThat(rig.cluster.shunt("apply", graph.toString(), "--yes").exit())
                    .isZero();
            for (int source = 0; source < SOURCES; source++) {
                rig.awaitRows("SELECT count(*) FROM t" + source, "" + RECORDS);
            }
        }
    }

    @Test
    void soDoThoseWhoseRecordsHaveManySmallParts(@TempDir Path folder) throws Exception {
        try (var broker = new KafkaBroker(folder.resolve("kafka"));
                var rig = new SourceRig(LocalCluster.start(folder, 1, "--shards", "2", "--memory", "768m"))) {
            broker.createTopic("t", 1);
            broker.createTopic("huge", 1);
            try (Producer<String, String> producer =
                    broker.producer(Map.of("compression.type", "gzip", "max.request.size", 30_000_000))) {
                producer.send(withObjects("t", 1, 100_000)).get();
                producer.send(withObjects("huge", 1, 2_500_000)).get();
                producer.send(withObjects("huge", 2, 1)).get();
            }
            Path graph = rig.cluster.graph(SourceRig.REJECTS + "CREATE TABLE huge (id INT PRIMARY KEY, j JSONB);"
                    + forEach("CREATE TABLE t%d (id INT PRIMARY KEY, j JSONB);"));
            String kafka = "kafka = { brokers = '%s', format = 'json' }\n".formatted(broker.address());
            Files.writeString(
                    graph.resolve("shunt.toml"),
                    "[sources.huge]\ntables = { huge = 'huge' }\nrejects = 'rejects'\n" + kafka
                            + forEach("[sources.s%d]\ntables = { t%<d = 't' }\n" + kafka));

            assertThat(rig.cluster.shunt("apply", graph.toString(), "--yes").exit())
                    .isZero();
            for (int source = 0; source < SOURCES; source++) {
                rig.awaitRows("SELECT jsonb_array_length(j) FROM t" + source, "100000");
            }
            rig.awaitRows("SELECT id FROM huge", "2");
            rig.awaitRows("SELECT count(*) FROM rejects WHERE reason LIKE '%keys, values and brackets%'", "1");
        }
    }

    private static ProducerRecord<String, String> withObjects(String topic, int id, int objects) {
        return new ProducerRecord<>(
                topic,
                "{\"id\": %d, \"j\": [%s]}".formatted(id, String.join(",", Collections.nCopies(objects, "{\"a\":1}"))));
    }

    private static String forEach(String format) {
        return IntStream.range(0, SOURCES).mapToObj(format::formatted).collect(joining("\n"));
    }
}
