package dev.shunt.sources;

import static dev.shunt.testing.BrokenPromise.promised;
import static dev.shunt.testing.Eventually.eventually;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.admin.Json;
import dev.shunt.admin.SourceSpec;
import dev.shunt.admin.SourceStatus.State;
import dev.shunt.change.MigrationReport;
import dev.shunt.sources.avro.FakeRegistry;
import dev.shunt.testing.BrokenPromise;
import dev.shunt.testing.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A table that follows only a topic is edited, or read again. */
class EditedTopicIT {
    private static final String SALES = """
            CREATE TABLE t (id %s PRIMARY KEY, units INT, at TIMESTAMPTZ, paid TIMESTAMPTZ%s) WITH (retention = '1 second', retention_column = %s);
            CREATE TABLE gone (k INT PRIMARY KEY, sales BIGINT, prices BIGINT) ON EXPIRY ADD SELECT 1, count(*), sum(100 / units) FROM t GROUP BY 1;
            """;

    /** Under this a record has time to land. */
    private static final String KEPT_SALES = SALES.formatted("INT", "", "at").replace("1 second", "1 hour");

    @TempDir
    private static Path folder;

    private static KafkaBroker broker;
    private static SourceRig rig;
    private static Producer<byte[], byte[]> producer;
    private static int topics;

    private String topic;

    @BeforeAll
    static void start() throws IOException {
        broker = new KafkaBroker(folder.resolve("kafka"));
        rig = new SourceRig(LocalCluster.start(folder, 1));
        producer = new KafkaProducer<>(
                Map.of("bootstrap.servers", broker.address(), "max.in.flight.requests.per.connection", 1),
                new ByteArraySerializer(),
                new ByteArraySerializer());
    }

    @AfterAll
    static void stop() {
        producer.close();
        rig.close();
        broker.close();
    }

    @BeforeEach
    void createTopic() throws Exception {
        topic = "topic" + ++topics;
        broker.createTopic(topic, 1);
    }

    @AfterEach
    void forget() {
        rig.forgetAll();
        assertThat(rig.tryToApply("CREATE TABLE other (id INT);", true)).isEmpty();
    }

    @Test
    void aKeyThatBecomesTextIsSpeltAsTheRecordsHaveItAndDoublesNoRow() {
        send(null, "{'at': '2026-03-01T10:00:00'}");
        follow("CREATE TABLE t (at TIMESTAMP PRIMARY KEY);");
        rig.awaitRows("TABLE t", "2026-03-01 10:00:00");

        edit("CREATE TABLE t (at TEXT PRIMARY KEY);");

        rig.awaitRows("TABLE t", "2026-03-01T10:00:00");
        rig.awaitRows("TABLE rejects");
    }

    @Test
    void aTextThatWasAnIntegerForAWhileGetsItsZerosBack() {
        String table = "CREATE TABLE t (id INT PRIMARY KEY, zip %s);";
        send("1", "{'id': 1, 'zip': '01234'}");
        follow(table.formatted("TEXT"));
        rig.awaitRows("SELECT zip FROM t", "01234");

        edit(table.formatted("INT"));
        edit(table.formatted("TEXT"));

        rig.awaitRows("SELECT zip FROM t", "01234");
    }

    @Test
    void afterANewKeyATombstoneDeletesNoOtherRow() {
        String table = "CREATE TABLE t (id INT, seat INT, PRIMARY KEY (%s));";
        send("1", "{'id': 1, 'seat': 2}");
        send("2", "{'id': 2, 'seat': 1}");
        follow(table.formatted("id"));
        rig.awaitRows("SELECT id FROM t ORDER BY id", "1", "2");

        edit(table.formatted("seat"));
        send("1", null);

        rig.await("feed", State.STOPPED, "a tombstone names no row");
        rig.awaitRows("SELECT id FROM t ORDER BY id", "1", "2");
        edit(table.formatted("id"));
        rig.awaitRows("TABLE t", "2 1");
    }

    @Test
    void norDoesOneAfterANewEnvelope() {
        try (var registry = new FakeRegistry()) {
            String order = "{'type':'record','name':'R','fields':[{'name':'id','type':'int'}]}";
            sendBytes("2", registry.write(order, "{'id':1}"));
            sendBytes("1", registry.write(order, "{'id':2}"));
            sendBytes("1", null);
            edit("CREATE TABLE t (id INT PRIMARY KEY);");
            Map<String, String> url = Map.of("url", registry.url());
            declare(Map.of("format", "avro", "envelope", "none", "schema_registry", url), false);
            rig.await("feed", State.STOPPED, "only with envelope");

            declare(Map.of("format", "avro", "envelope", "upsert", "schema_registry", url), false);

            rig.await("feed", State.STOPPED, "a tombstone names no row");
            rig.awaitRows("SELECT id FROM t ORDER BY id", "1", "2");
        }
    }

    @Test
    void anotherUnitOfTimeHoldsForTheOldRowsToo() {
        send(null, "{'at': 86400000}");
        edit("CREATE TABLE t (at TIMESTAMP PRIMARY KEY);");
        declare(Map.of("timestamps", "micros"), false);
        rig.awaitRows("TABLE t", "1970-01-01 00:01:26.4");

        declare(Map.of("timestamps", "millis"), false);

        rig.awaitRows("TABLE t", "1970-01-02 00:00:00");
    }

    @Test
    void anEditThatNeedsExpiredRecordsIsRefusedAndAProvenOneIsNot() throws Exception {
        String table = "CREATE TABLE t (id %s, n %s, PRIMARY KEY (%s));";
        send("1", "{'id': 1, 'n': 1}");
        send("2", "{'id': 2, 'n': 2}");
        follow(table.formatted("INT", "INT", "id"));
        rig.awaitRows("SELECT id FROM t ORDER BY id", "1", "2");
        broker.deleteRecordsBefore(topic, 1);

        for (String unproven : new String[] {
            table.formatted("TEXT", "INT", "id"),
            table.formatted("INT", "TEXT", "id"),
            table.formatted("INT", "INT", "n")
        }) {
            assertThat(rig.tryToApply(SourceRig.REJECTS + unproven, false))
                    .hasValueSatisfying(
                            why -> assertThat(why).contains("no longer has its oldest records", "in a view"));
        }
        edit(table.formatted("BIGINT", "NUMERIC(12, 2)", "id"));
        send("3", "{'id': 3, 'n': 3.5}");
        rig.awaitRows("SELECT n FROM t ORDER BY id", "1.00", "2.00", "3.50");

        assertThat(rig.tryToApply(SourceRig.REJECTS + table.formatted("TEXT", "NUMERIC(12, 2)", "id"), true))
                .isEmpty();
        rig.await("feed", State.STOPPED, "which deletes those rows");
        rig.awaitRows("SELECT id FROM t ORDER BY id", "1", "2", "3");
        rig.admin.resetSource("feed");
        rig.awaitRows("SELECT id FROM t ORDER BY id", "2", "3");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void soItIsIfACompactedTopicMayLackSomeRows(boolean hasOtherKeys) throws Exception {
        String table = "CREATE TABLE t (id %s PRIMARY KEY, n %s);";
        send(hasOtherKeys ? "truck" : "1", "{'id': 1, 'n': 1}");
        send(hasOtherKeys ? "truck" : "2", "{'id': 2, 'n': 2}");
        follow(table.formatted("INT", "INT"));
        rig.awaitRows("SELECT id FROM t ORDER BY id", "1", "2");
        if (!hasOtherKeys) {
            broker.deleteRecordsBefore(topic, 1);
        }
        broker.configure(topic, Map.of("cleanup.policy", "compact"));

        for (String unproven : new String[] {table.formatted("TEXT", "INT"), table.formatted("INT", "TEXT")}) {
            assertThat(rig.tryToApply(SourceRig.REJECTS + unproven, false))
                    .hasValueSatisfying(why -> assertThat(why).contains("no longer has its oldest records"));
        }
        assertThat(rig.tryToApply(SourceRig.REJECTS + table.formatted("TEXT", "INT"), true))
                .isEmpty();
        rig.await("feed", State.STOPPED, "which deletes those rows");
        rig.awaitRows("SELECT id FROM t ORDER BY id", "1", "2");
    }

    @ParameterizedTest
    @ValueSource(strings = {"NUMERIC(9, 2), note TEXT", "NUMERIC(12, 3)"})
    void readingItAgainDoesNotPassOverATombstoneThatCompactionTookUnread(String edited) throws Exception {
        String table = "CREATE TABLE t (id INT PRIMARY KEY, price %s);";
        broker.configure(
                topic,
                Map.of(
                        "cleanup.policy",
                        "compact",
                        "delete.retention.ms",
                        "1000",
                        "segment.ms",
                        "100",
                        "min.cleanable.dirty.ratio",
                        "0"));
        send("0", "{'id': 0, 'price': 1.234}");
        send("1", "{'id': 1, 'price': null}");
        follow(table.formatted("NUMERIC(9, 2)"));
        rig.awaitRows("SELECT count(*) FROM t", "2");
        rig.declare(Map.of());
        send("1", null);
        eventually(() -> {
            send("2", "{'id': 2, 'price': 1, 'note': 'new'}");
            assertThat(broker.keys(topic)).doesNotContain("1");
        });
        // The reading itself then takes far less than a tombstone's life.
        Instant gone = Instant.now();
        broker.configure(topic, Map.of("delete.retention.ms", "5000"));
        edit(table.formatted(edited));
        eventually(() -> assertThat(Instant.now()).isAfter(gone.plusSeconds(5)));

        declare(Map.of(), true);

        rig.await("feed", State.STOPPED, "compaction may have removed deletions");
    }

    @Test
    void aNewColumnTakesNoValueFromARejectedRecord() {
        String table = "CREATE TABLE t (id INT PRIMARY KEY, price INT NOT NULL%s);";
        send("1", "{'id': 1, 'price': 10, 'currency': 'EUR'}");
        send("1", "{'id': 1, 'price': null, 'currency': 'JPY'}");
        follow(table.formatted(""));
        rig.awaitRows("SELECT count(*) FROM rejects", "1");

        edit(table.formatted(", currency TEXT"));

        rig.awaitRows("TABLE t", "1 10 EUR");
    }

    @ParameterizedTest
    @ValueSource(strings = {"reset", "key", "column"})
    void aRowThatHasBeenCountedDoesNotComeBack(String cause) {
        follow(KEPT_SALES);
        send("1", "{'id': 1, 'units': 1, 'at': null, 'paid': null}");
        countASale();

        switch (cause) {
            case "key" -> edit(SALES.formatted("TEXT", "", "at"));
            case "reset" -> rig.admin.resetSource("feed");
            default -> {
                edit(SALES.formatted("INT", "", "at").replaceAll(" (WITH|ON EXPIRY) [^;]*", ""));
                edit(SALES.formatted("INT", "", "paid"));
                rig.admin.resetSource("feed");
            }
        }
        send("2", "{'id': 2, 'units': 1}");

        rig.awaitRows("SELECT id FROM t", "2");
        rig.awaitRows("SELECT sales FROM gone", "1");
        rig.awaitRows("TABLE rejects");
    }

    @Test
    @ExpectedToFail(
            value =
                    "The frontier went with the old retention, and under a new key the old rows do not tell which have gone",
            withExceptions = BrokenPromise.class)
    void norDoesOneThatAnotherColumnHadCountedWhenTheKeyIsEdited() {
        follow(KEPT_SALES);
        countASale();
        edit(SALES.formatted("INT", "", "at").replaceAll(" (WITH|ON EXPIRY) [^;]*", ""));
        edit(SALES.formatted("INT", "", "paid"));

        edit(SALES.formatted("TEXT", "", "paid"));
        send("2", "{'id': 2, 'units': 1}");

        rig.awaitRows("SELECT id FROM t WHERE id = '2'", "2");
        promised(() -> assertThat(rig.query("SELECT id FROM t WHERE id = '1'")).isEmpty());
    }

    @ParameterizedTest
    @ValueSource(strings = {"reset", "key", "source"})
    void aRowThatIsDueOutlastsAnOldTombstone(String cause) {
        leaveARowDue();

        switch (cause) {
            case "key" -> edit(SALES.formatted("TEXT", "", "at"));
            case "reset" -> rig.admin.resetSource("feed");
            default -> {
                rig.forgetAll();
                declare(Map.of(), true);
                rig.await("feed", State.STOPPED, "already holds rows");
                rig.admin.resetSource("feed");
            }
        }
        rig.await("feed", State.STREAMING, "");
        send("9", null);

        rig.awaitRows("SELECT sales, prices FROM gone", "1 100");
        rig.awaitRows("TABLE t");
    }

    @Test
    void aNewColumnWaitsForTheRowsThatAreDueAndCannotBeFilled() {
        leaveARowDue();

        CompletableFuture<MigrationReport> added = CompletableFuture.supplyAsync(
                () -> rig.cluster.apply(SourceRig.REJECTS + SALES.formatted("INT", ", fee INT", "at")));

        rig.await("feed", State.STREAMING, "those that are due must expire first");
        assertThat(added).isNotDone();
        send("9", null);
        added.join();
        rig.awaitRows("SELECT sales FROM gone", "1");
    }

    /** Expiry stops at row 9, on which its formula fails. Row 1 has had a record and a tombstone before its last. */
    private void leaveARowDue() {
        follow(KEPT_SALES);
        sell(9, 0);
        sell(1, 2);
        send("1", null);
        sell(1, 1);
        rig.awaitRows("SELECT id, units FROM t ORDER BY id", "1 1", "9 0");
        edit(SALES.formatted("INT", "", "at"));
        eventually(() -> assertThat(rig.admin.status().expiry().stream().flatMap(report -> report.tables().stream()))
                .anyMatch(table -> table.obstacle().orElse("").contains("division by zero")));
    }

    private void countASale() {
        sell(1, 1);
        rig.awaitRows("SELECT id FROM t WHERE at IS NOT NULL", "1");
        edit(SALES.formatted("INT", "", "at"));
        rig.awaitRows("SELECT sales FROM gone", "1");
    }

    private void sell(int id, int units) {
        send(
                "" + id,
                "{'id': %d, 'units': %d, 'at': '%s', 'paid': null, 'fee': 5}"
                        .formatted(id, units, Instant.now().minusSeconds(id == 9 ? 600 : 300)));
    }

    private void follow(String graph) {
        edit(graph);
        declare(Map.of(), true);
        rig.await("feed", State.STREAMING, "");
    }

    private static void edit(String graph) {
        assertThat(rig.tryToApply(
                        SourceRig.REJECTS + graph,
                        graph.contains("TABLE gone")
                                || rig.admin.status().sources().isEmpty()))
                .isEmpty();
    }

    private void declare(Map<String, Object> settings, boolean hasRejects) {
        var all = new HashMap<String, Object>(Map.of("brokers", broker.address(), "format", "json"));
        all.putAll(settings);
        rig.declare(Map.of(
                "feed",
                new SourceSpec(
                        Map.of("t", topic),
                        Optional.of("rejects").filter(_ -> hasRejects),
                        Optional.empty(),
                        Optional.of(Json.read(Json.write(all), SourceSpec.Kafka.class)))));
    }

    /** The value has ' for ". */
    private void send(String key, String value) {
        sendBytes(key, value == null ? null : value.replace('\'', '"').getBytes(UTF_8));
    }

    private void sendBytes(String key, byte[] value) {
        var sent = producer.send(new ProducerRecord<>(topic, key == null ? null : key.getBytes(UTF_8), value));
        producer.flush();
        assertThat(sent).succeedsWithin(Duration.ZERO);
    }
}
