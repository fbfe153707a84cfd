package dev.shunt.sources;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.admin.SourceSpec.Format;
import dev.shunt.admin.SourceStatus.State;
import dev.shunt.testing.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a source that follows only its topic must remember of the records that it has read. */
class TopicHistoryIT {
    private static final int CASES = 5;
    private static final String ROW = """
            {"field":"%s","type":"struct","fields":[{"field":"id"},{"field":"readings","type":"array","items":{"type":"double"}}]}""";

    @TempDir
    private static Path folder;

    private static KafkaBroker broker;
    private static SourceRig rig;
    private static int cases;

    private final String name = "t" + cases++;

    @BeforeAll
    static void start() throws IOException {
        broker = new KafkaBroker(folder.resolve("kafka"));
        rig = new SourceRig(LocalCluster.start(folder, 1));
        var graph = new StringBuilder();
        for (int number = 0; number < CASES; number++) {
            graph.append("CREATE TABLE t%d (id INT PRIMARY KEY, readings FLOAT8[]);".formatted(number));
        }
        rig.cluster.apply(graph.toString());
    }

    @AfterAll
    static void stop() {
        rig.close();
        broker.close();
    }

    @BeforeEach
    void createTopic() throws Exception {
        broker.createTopic(name, 2);
    }

    @AfterEach
    void forgetSources() {
        rig.forgetAll();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRowWithANullArrayGetsItsNewKeyInEitherOrder(boolean isDeletionFirst) throws Exception {
        landFirstRow("null");
        if (isDeletionFirst) {
            landDeletion();
        }
        sendCreation();
        rig.awaitRows("SELECT max(id) FROM " + name, "2");
        if (!isDeletionFirst) {
            landDeletion();
        }
        rig.await("source", State.STREAMING, "");
        rig.awaitRows("TABLE " + name, "2 null");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void oneWhoseArrayDebeziumMayNotHaveKnownStopsTheSourceInEitherOrder(boolean isDeletionFirst) throws Exception {
        landFirstRow("[1.5]");
        if (isDeletionFirst) {
            landDeletion();
        }
        sendCreation();
        rig.await("source", State.STOPPED, "whether it is NULL or unchanged");
        assertThat(rig.query("SELECT id FROM %s WHERE id = 2".formatted(name))).isEmpty();
    }

    @Test
    void aTopicThatHasGoneBackStopsTheSourceThoughItHasGrownPastThePosition() throws Exception {
        send(0, 1, "c", "null", Map.of());
        broker.stop();
        shell("cp -a data backup");
        broker.start();
        send(0, 2, "c", "null", Map.of());
        follow();
        rig.awaitRows("SELECT max(id) FROM " + name, "2");
        rig.declare(Map.of());

        broker.stop();
        shell("rm -r data && mv backup data");
        broker.start();
        send(0, 3, "c", "null", Map.of());
        send(0, 4, "c", "null", Map.of());
        follow();

        rig.await("source", State.STOPPED, "has another record at offset 1");
        rig.awaitRows("SELECT id FROM %s ORDER BY id".formatted(name), "1", "2");
    }

    private void landFirstRow(String readings) throws Exception {
        send(0, 1, "c", readings, Map.of());
        follow();
        rig.awaitRows("SELECT id FROM " + name, "1");
    }

    /** Another run follows it. */
    private void landDeletion() throws Exception {
        send(0, 1, "d", "null", Map.of("__debezium.newkey", "{\"id\":2}"));
        rig.awaitRows("SELECT id FROM %s WHERE id = 1".formatted(name));
        rig.declare(Map.of());
        follow();
    }

    private void sendCreation() throws Exception {
        send(1, 2, "c", "null", Map.of("__debezium.oldkey", "{\"id\":1}"));
    }

    private void follow() {
        rig.declare(Map.of("source", SourceRig.topic(broker, name, Format.DEBEZIUM, Optional.empty())));
    }

    private void send(int partition, int id, String operation, String readings, Map<String, String> headers)
            throws Exception {
        String value = """
                {"schema":{"type":"struct","optional":false,"fields":[%s,%s]},"payload":{"op":"%s","%s":{"id":%d,"readings":%s},"source":{"lsn":7}}}""".formatted(
                        ROW.formatted("before"),
                        ROW.formatted("after"),
                        operation,
                        operation.equals("d") ? "before" : "after",
                        id,
                        readings);
        var record = new ProducerRecord<>(name, partition, "{\"id\":" + id + "}", value);
        headers.forEach((header, text) -> record.headers().add(header, text.getBytes(UTF_8)));
        try (Producer<String, String> producer = broker.producer(Map.of())) {
            producer.send(record).get();
        }
    }

    private static void shell(String command) throws IOException, InterruptedException {
        assertThat(new ProcessBuilder("sh", "-c", command)
                        .directory(folder.resolve("kafka").toFile())
                        .start()
                        .waitFor())
                .isZero();
    }
}
