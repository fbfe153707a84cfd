package dev.shunt.sources;

import static dev.shunt.testing.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.admin.SinkStatus;
import dev.shunt.admin.SourceStatus.State;
import dev.shunt.testing.LocalCluster;
import dev.shunt.testing.Postgres;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Sinks against a real broker. Each test has its own table, view, topic and sink, which share a name. */
class KafkaSinkIT {
    @TempDir
    private static Path folder;

    private static final Map<String, String> GRAPH = new TreeMap<>();
    private static final Map<String, String> SINKS = new TreeMap<>();
    private static KafkaBroker broker;
    private static SourceRig rig;

    /** Fails at a record that changes nothing, as a repeated one would. */
    private static final class Follower implements AutoCloseable {
        private final String name;
        private final KafkaConsumer<String, String> consumer;
        private final Map<String, String> rows = new HashMap<>();
        private int records;

        Follower(String name) throws Exception {
            this.name = name;
            broker.createTopic(name, 2);
            consumer = new KafkaConsumer<>(
                    Map.of(
                            "bootstrap.servers",
                            broker.address(),
                            "isolation.level",
                            "read_committed",
                            "auto.offset.reset",
                            "earliest",
                            "max.poll.records",
                            100_000),
                    new StringDeserializer(),
                    new StringDeserializer());
            consumer.assign(List.of(new TopicPartition(name, 0), new TopicPartition(name, 1)));
        }

        void poll() {
            consumer.poll(Duration.ofMillis(100)).forEach(each -> {
                records++;
                assertThat(each.value() == null ? rows.remove(each.key()) : rows.put(each.key(), each.value()))
                        .as(each.key())
                        .isNotEqualTo(each.value());
            });
        }

        /** Reads until it has the view's rows, and gives how many records it has had in all. */
        int catchUp() {
            Set<String> expected = rig.query("SELECT * FROM " + name).stream()
                    .map(row -> String.join(",", row))
                    .collect(Collectors.toSet());
            long deadline = System.nanoTime() + Duration.ofSeconds(90).toNanos();
            while (rows.size() != expected.size()
                    || !rows.values().stream().allMatch(row -> expected.contains(row.replaceAll("[^\\d,]", "")))) {
                assertThat(System.nanoTime() - deadline)
                        .as(() -> rows.size() + " rows; " + status(name))
                        .isNegative();
                poll();
            }
            return records;
        }

        @Override
        public void close() {
            consumer.close();
        }
    }

    @BeforeAll
    static void start() throws IOException {
        broker = new KafkaBroker(folder.resolve("kafka"));
        rig = new SourceRig(LocalCluster.start(folder, 3));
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
    void theTopicFollowsWritesAndMigrationsWithOnlyWhatDiffers() throws Exception {
        try (var topic = new Follower("edited")) {
            declare("edited", "id", "SELECT id, n FROM edited_rows");
            write("INSERT INTO edited_rows VALUES (1, 10), (2, 20), (3, 30), (4, 40)");
            assertThat(topic.catchUp()).isEqualTo(4);
            assertThat(topic.rows).containsEntry("{\"id\":1}", "{\"id\":1,\"n\":10}");
            write("UPDATE edited_rows SET n = 21 WHERE id = 2; DELETE FROM edited_rows WHERE id = 4");
            assertThat(topic.catchUp()).isEqualTo(6);

            define("edited", "1 hour", "SELECT id, least(n, 25) AS n FROM edited_rows");
            assertThat(run("plan").out()).contains("Sink edited gets the rows of edited that differ, of about 3.");
            apply();
            assertThat(topic.catchUp()).isEqualTo(7);

            declare("edited", "id", "SELECT id, n, 2 * n AS twice FROM edited_rows WHERE id > 1");
            assertThat(topic.catchUp()).isEqualTo(10);

            // It misses that the columns were others for a while.
            SINKS.clear();
            apply();
            define("edited", "1 hour", "SELECT id FROM edited_rows");
            apply();
            declare("edited", "id", "SELECT id, n, 2 * n AS twice FROM edited_rows");
            assertThat(topic.catchUp()).isEqualTo(11);

            String live = GRAPH.put("edited", "CREATE TABLE edited_rows (id INT PRIMARY KEY, n INT);");
            assertThat(run("apply", "--yes").err()).contains("The sink edited writes edited");
            GRAPH.put("edited", live);
            sink("edited", "nothing");
            assertThat(run("plan").err()).contains("has no column nothing");
        }
    }

    @Test
    void eachRecordComesOnceThoughTheCoordinatorIsPausedAndKilled() throws Exception {
        try (var topic = new Follower("large")) {
            declare("large", "id", "SELECT id, n FROM large_rows");
            await("large", State.STREAMING, "at ");
            write("INSERT INTO large_rows SELECT i, 1 FROM generate_series(1, 300000) i");
            topic.catchUp();
            int expected = 300_000;
            for (String signal : List.of("STOP", "KILL")) {
                int coordinator = rig.admin.status().coordinator();
                write("UPDATE large_rows SET n = n + 1");
                for (int polls = 0; polls < 600 && topic.records == expected; polls++) {
                    topic.poll();
                }
                rig.cluster.signal(signal, coordinator);
                eventually(() -> assertThat(rig.admin.status().coordinator()).isNotEqualTo(coordinator));
                if (signal.equals("STOP")) {
                    rig.cluster.signal("CONT", coordinator);
                }
                rig.cluster.up();
                expected += 300_000;
                assertThat(topic.catchUp()).isEqualTo(expected);
            }
            write("UPDATE large_rows SET n = n + 1 WHERE id % 2 = 0; DELETE FROM large_rows WHERE id % 2 = 1");
            assertThat(topic.catchUp()).isEqualTo(expected + 300_000);
        }
    }

    @Test
    void aKeyThatIsNotUniqueStopsItUntilItIsReset() throws Exception {
        try (var topic = new Follower("doubled")) {
            declare("doubled", "n", "SELECT id, n FROM doubled_rows");
            write("INSERT INTO doubled_rows VALUES (1, 10), (2, 20)");
            topic.catchUp();
            write("UPDATE doubled_rows SET n = 30 - n");
            assertThat(topic.catchUp()).isEqualTo(4);

            // A new run has to learn the keys again.
            SINKS.clear();
            apply();
            write("INSERT INTO doubled_rows VALUES (3, 10)");
            sink("doubled", "n");
            apply();
            await("doubled", State.STOPPED, "two rows of doubled have the key {\"n\":10}");
            assertThat(rig.cluster.shunt("status").out()).containsPattern("doubled +doubled +stopped");

            write("DELETE FROM doubled_rows WHERE id > 1; FLUSH");
            assertThat(rig.cluster.shunt("reset-sink", "doubled").exit()).isZero();
            topic.catchUp();
        }
    }

    @Test
    void anAbsentBrokerShowsAsLagAndLosesNothing() throws Exception {
        try (var topic = new Follower("patient")) {
            declare("patient", "id", "SELECT id, n FROM patient_rows");
            await("patient", State.STREAMING, "at ");
            broker.stop();
            try {
                write("INSERT INTO patient_rows VALUES (1, 10)");
                eventually(() -> assertThat(status("patient").lagSeconds()).isGreaterThan(2));
            } finally {
                broker.start();
            }
            assertThat(topic.catchUp()).isEqualTo(1);
        }
    }

    @Test
    void itStopsAtRecordsOfOthersAndAtChangesThatHaveExpired() throws Exception {
        try (var topic = new Follower("late");
                Producer<String, String> other = broker.producer(Map.of())) {
            other.send(new ProducerRecord<>("late", "theirs", "0")).get();
            define("late", "1 second", "SELECT id, n FROM late_rows");
            sink("late", "id");
            apply();
            await("late", State.STOPPED, "already holds records");
            rig.admin.resetSink("late");
            await("late", State.STREAMING, "at ");
            for (int round = 0; round < 2; round++) {
                SINKS.clear();
                apply();
                long checkpoint = rig.admin.status().checkpoint();
                for (int id = 0; round > 0 && rig.admin.status().checkpoint() < checkpoint + 8; id++) {
                    write("INSERT INTO late_rows VALUES (%d, 1); FLUSH".formatted(id));
                }
                sink("late", "id");
                apply();
                await("late", round == 0 ? State.STREAMING : State.STOPPED, round == 0 ? "at " : "fell behind");
            }
            define("late", "1 hour", "SELECT id, n FROM late_rows");
            apply();
            rig.admin.resetSink("late");
            topic.catchUp();
        }
    }

    private static void declare(String name, String key, String query) throws IOException {
        define(name, "1 hour", query);
        sink(name, key);
        apply();
    }

    private static void define(String name, String kept, String query) {
        GRAPH.put(
                name,
                "CREATE TABLE %s_rows (id INT PRIMARY KEY, n INT); CREATE VIEW %<s WITH (changelog = '%s') AS %s;"
                        .formatted(name, kept, query));
    }

    private static void sink(String name, String key) {
        SINKS.put(name, """
    [sinks.%1$s]
    view = "%1$s"
    key = "%2$s"
    kafka = { brokers = "%3$s", topic = "%1$s" }
    """.formatted(name, key, broker.address()));
    }

    private static void apply() throws IOException {
        LocalCluster.Result result = run("apply", "--yes");
        assertThat(result.exit()).as(result.err()).isZero();
    }

    private static LocalCluster.Result run(String... command) throws IOException {
        Path graph = rig.cluster.graph(String.join("\n", GRAPH.values()));
        Files.writeString(graph.resolve("shunt.toml"), String.join("\n", SINKS.values()));
        return rig.cluster.shunt(
                Stream.concat(Stream.of(command), Stream.of(graph.toString())).toArray(String[]::new));
    }

    private static void write(String sql) throws SQLException {
        try (Connection connection = rig.cluster.connect(rig.admin.status().coordinator())) {
            Postgres.execute(connection, sql);
        }
    }

    private static SinkStatus status(String name) {
        return rig.admin.status().sinks().stream()
                .filter(sink -> sink.name().equals(name))
                .findAny()
                .orElseThrow();
    }

    private static void await(String name, State state, String detail) {
        eventually(() -> assertThat(status(name))
                .matches(sink -> sink.state() == state && sink.detail().contains(detail), state + " " + detail));
    }
}
