package dev.shunt.sources;

import static dev.shunt.testing.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.admin.SourceStatus.State;
import dev.shunt.testing.LocalCluster;
import dev.shunt.testing.Postgres;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.PartitionInfo;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A sink writes only a topic that is its own, and keeps that equal to its view or stops. */
class SinkTopicIT {
    @TempDir
    private static Path folder;

    private static final List<String> GRAPH = new ArrayList<>();
    private static final Map<String, String> SINKS = new TreeMap<>();
    private static KafkaBroker broker;
    private static SourceRig rig;

    @BeforeAll
    static void start() throws IOException {
        broker = new KafkaBroker(folder.resolve("kafka"));
        rig = new SourceRig(LocalCluster.start(folder, 1));
    }

    @AfterAll
    static void stop() {
        rig.close();
        broker.close();
    }

    @AfterEach
    void forgetSinks() {
        SINKS.clear();
    }

    @Test
    void aNewSinkLeavesAnotherSinksTopicAloneUntilItIsReset() throws Exception {
        fill("orders", 3);
        define("trucks", "id INT PRIMARY KEY");
        SINKS.clear();
        declare("trucks", "orders", "id");

        await("trucks", State.STOPPED, "belongs to the sink orders of this cluster");
        assertThat(compacted("orders")).containsExactlyInAnyOrderElementsOf(rows(1, 3));

        rig.admin.resetSink("trucks");
        awaitTopic("orders", List.of());
    }

    @Test
    void aSinkThatWasResetKeepsItsTopicUnderANewName() throws Exception {
        fill("former", 2);
        rig.admin.resetSink("former");
        write("INSERT INTO former_rows VALUES (3)");
        awaitTopic("former", rows(1, 3));

        SINKS.put("latter", SINKS.remove("former").replace("[sinks.former]", "[sinks.latter]"));
        apply();
        write("INSERT INTO former_rows VALUES (4)");

        await("latter", State.STREAMING, "");
        awaitTopic("former", rows(1, 4));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aTopicThatHasLostItsLastRecordsGetsThemAgain(boolean whileTheSinkRuns) throws Exception {
        String name = "lost_" + whileTheSinkRuns;
        fill(name, 3);
        if (!whileTheSinkRuns) {
            SINKS.clear();
            apply();
        }

        broker.restartWithoutRecordsOf(name);

        declare(name, name, "id");
        awaitTopic(name, rows(1, 3));
    }

    @Test
    @Tag("long")
    void aCopyThatPassesOverManyEqualRowsCommitsTheFewThatItSends() throws Exception {
        int count = 1_500_000;
        broker.createTopic("mended", 1);
        define("mended", "id INT PRIMARY KEY");
        apply();
        write("INSERT INTO mended_rows SELECT i FROM generate_series(1, %d) i".formatted(count));
        declare("mended", "mended", "id");
        eventually(
                Duration.ofMinutes(3),
                () -> assertThat(rig.admin.status().sinks())
                        .anyMatch(sink -> sink.state() == State.STREAMING && sink.records() >= count));
        String first = broker.keys("mended").getFirst();
        produce(new ProducerRecord<>("mended", first, null));
        Path settings = Files.writeString(folder.resolve("mended.properties"), "transaction.timeout.ms=2000");
        SINKS.compute("mended", (_, sink) -> sink.replace(" }", ", properties-file = \"%s\" }".formatted(settings)));
        apply();

        rig.admin.resetSink("mended");

        eventually(
                Duration.ofMinutes(2),
                () -> assertThat(compacted("mended").size()).isEqualTo(count));
    }

    @Test
    void recordsWithoutKeysStopANewSink() throws Exception {
        broker.createTopic("events", 2);
        produce(new ProducerRecord<>("events", "theirs"));
        define("events", "id INT PRIMARY KEY");
        declare("events", "events", "id");

        await("events", State.STOPPED, "already holds records");
    }

    @Test
    void keysStayInTheirPartitionsWhenTheTopicGetsMoreAndAResetRemovesStrays() throws Exception {
        fill("grown", 40);
        broker.growTopic("grown", 3);
        produce(new ProducerRecord<>("grown", 2, "{\"id\":40}", "stray"));
        restart("grown");
        write("DELETE FROM grown_rows WHERE id < 40");
        awaitTopic("grown", List.of("{\"id\":40}", "stray"));

        rig.admin.resetSink("grown");
        awaitTopic("grown", rows(40, 40));
    }

    @Test
    void aTopicThatIsCreatedAgainGetsAllRows() throws Exception {
        fill("remade", 5);
        restart("remade");
        broker.deleteTopic("remade");
        // The broker creates it for whichever producer asks first.
        eventually(() -> {
            try (Producer<String, String> other = broker.producer(Map.of())) {
                assertThat(other.partitionsFor("remade")).hasSize(1);
            }
        });

        write("INSERT INTO remade_rows VALUES (6)");
        awaitTopic("remade", rows(1, 6));
    }

    @Test
    void twoKeysThatAreWrittenAlikeStopIt() throws Exception {
        broker.createTopic("alike", 1);
        GRAPH.add("""
                CREATE TABLE alike_rows (id INT PRIMARY KEY, region JSONB);
                CREATE VIEW alike WITH (changelog = '1 hour') AS
                  SELECT DISTINCT ON (region) region, id FROM alike_rows ORDER BY region, id;""");
        declare("alike", "alike", "region");
        await("alike", State.STREAMING, "at ");
        write("INSERT INTO alike_rows VALUES (1, NULL), (2, 'null')");

        await("alike", State.STOPPED, "have the key {\"region\":null}");
    }

    @Test
    void jsonThatIsNoJsonbIsWrittenAsItIs() throws Exception {
        broker.createTopic("raw", 1);
        define("raw", "id INT PRIMARY KEY, body JSON");
        declare("raw", "raw", "id");
        write("INSERT INTO raw_rows VALUES (1, '\"a\\u0000\"'), (2, '[1,2]')");

        awaitTopic("raw", List.of("{\"id\":1,\"body\":\"a\\u0000\"}", "{\"id\":2,\"body\":[1, 2]}"));
    }

    private static void fill(String name, int count) throws Exception {
        broker.createTopic(name, 2);
        define(name, "id INT PRIMARY KEY");
        declare(name, name, "id");
        write("INSERT INTO %s_rows SELECT i FROM generate_series(1, %d) i".formatted(name, count));
        awaitTopic(name, rows(1, count));
    }

    /** The next run has a producer that knows nothing of the topic. */
    private static void restart(String name) throws IOException {
        SINKS.clear();
        apply();
        declare(name, name, "id");
        await(name, State.STREAMING, "at ");
    }

    private static void define(String name, String columns) {
        GRAPH.add("CREATE TABLE %s_rows (%s); CREATE VIEW %1$s WITH (changelog = '1 hour') AS SELECT * FROM %1$s_rows;"
                .formatted(name, columns));
    }

    private static void declare(String name, String topic, String key) throws IOException {
        SINKS.put(name, """
                [sinks.%1$s]
                view = "%1$s"
                key = "%2$s"
                kafka = { brokers = "%3$s", topic = "%4$s" }
                """.formatted(name, key, broker.address(), topic));
        apply();
    }

    private static void apply() throws IOException {
        Path graph = rig.cluster.graph(String.join("\n", GRAPH));
        Files.writeString(graph.resolve("shunt.toml"), String.join("\n", SINKS.values()));
        LocalCluster.Result result = rig.cluster.shunt("apply", graph.toString(), "--yes");
        assertThat(result.exit()).as(result.err()).isZero();
    }

    private static void write(String sql) throws SQLException {
        try (Connection connection = rig.cluster.connect(0)) {
            Postgres.execute(connection, sql);
        }
    }

    private static void produce(ProducerRecord<String, String> foreign) throws Exception {
        try (Producer<String, String> other = broker.producer(Map.of())) {
            other.send(foreign).get();
        }
    }

    private static List<String> rows(int first, int last) {
        return IntStream.rangeClosed(first, last)
                .mapToObj("{\"id\":%d}"::formatted)
                .toList();
    }

    private static void await(String name, State state, String detail) {
        eventually(() -> assertThat(rig.admin.status().sinks())
                .anyMatch(sink -> sink.name().equals(name)
                        && sink.state() == state
                        && sink.detail().contains(detail)));
    }

    private static void awaitTopic(String topic, List<String> values) {
        eventually(() -> assertThat(compacted(topic)).containsExactlyInAnyOrderElementsOf(values));
    }

    /** The values that compaction would leave. It works within each partition. */
    private static List<String> compacted(String topic) {
        var values = new ArrayList<String>();
        try (var consumer = new KafkaConsumer<>(
                Map.<String, Object>of(
                        "bootstrap.servers",
                        broker.address(),
                        "isolation.level",
                        "read_committed",
                        "fetch.max.wait.ms",
                        20),
                new StringDeserializer(),
                new StringDeserializer())) {
            for (PartitionInfo each : consumer.partitionsFor(topic)) {
                var partition = new TopicPartition(topic, each.partition());
                consumer.assign(List.of(partition));
                consumer.seekToBeginning(List.of(partition));
                long end = consumer.endOffsets(List.of(partition)).get(partition);
                var last = new HashMap<String, String>();
                while (consumer.position(partition) < end) {
                    consumer.poll(Duration.ofMillis(50))
                            .forEach(read -> last.compute(read.key(), (_, _) -> read.value()));
                }
                values.addAll(last.values());
            }
        }
        return values;
    }
}
