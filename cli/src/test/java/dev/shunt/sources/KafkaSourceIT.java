package dev.shunt.sources;

import static dev.shunt.testing.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.admin.SourceApi;
import dev.shunt.admin.SourceSpec;
import dev.shunt.admin.SourceSpec.Format;
import dev.shunt.admin.SourceStatus;
import dev.shunt.admin.SourceStatus.State;
import dev.shunt.dataflow.Dataflow;
import dev.shunt.estimate.OriginSpeed;
import dev.shunt.session.FakeDatabase;
import dev.shunt.sources.kafka.TopicSample;
import dev.shunt.testing.LocalCluster;
import dev.shunt.testing.Postgres;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a Kafka source makes of a real broker's records, on one node. */
class KafkaSourceIT {
    private static final String GRAPH = SourceRig.REJECTS + """
            CREATE TABLE plain (id INT PRIMARY KEY, name TEXT);
            CREATE TABLE captured (id INT PRIMARY KEY, name TEXT, price NUMERIC(8, 2));
            CREATE TABLE reborn (id INT PRIMARY KEY);
            CREATE TABLE compacted (id INT PRIMARY KEY);
            CREATE TABLE growing (id INT PRIMARY KEY);
            CREATE TABLE expiring (id INT PRIMARY KEY);
            CREATE TABLE narrow (id INT PRIMARY KEY, amount SMALLINT);
            CREATE TABLE tolls (id INT PRIMARY KEY, toll NUMERIC(9, 1)); CREATE TABLE gates (id INT PRIMARY KEY);
            CREATE TABLE rounding (id INT PRIMARY KEY, rate NUMERIC(9, 1), fee NUMERIC(7, 1));
            CREATE TABLE seated (seat INT PRIMARY KEY, id INT);
            CREATE TABLE orders (id INT PRIMARY KEY, customer INT);
            CREATE TABLE misspelt (id INT PRIMARY KEY, amount INT);
            CREATE TABLE events (amount INT);
            CREATE TABLE paired (id INT PRIMARY KEY);
            CREATE TABLE spanning (id INT PRIMARY KEY);
            CREATE TABLE overlapping (id INT PRIMARY KEY);
            CREATE TABLE ledgers (id INT PRIMARY KEY, n INT);
            CREATE TABLE forgotten (id INT PRIMARY KEY);
            CREATE TABLE rationed (id INT PRIMARY KEY);
            CREATE TABLE hindered (id INT);
            CREATE TABLE elected (id INT PRIMARY KEY);
            CREATE TABLE mixed (id INT);
            CREATE TABLE spreading (id INT PRIMARY KEY);
            CREATE TABLE backlog (id INT PRIMARY KEY);
            CREATE TABLE noted (id INT PRIMARY KEY, views INT, note TEXT);
            CREATE TABLE tagged (id INT PRIMARY KEY, v INT, note TEXT, tags TEXT[]);
            CREATE TABLE widening (id INT PRIMARY KEY);
            CREATE TABLE sparse (id INT PRIMARY KEY, remark VARCHAR(5));
            CREATE TABLE clicks (id INT PRIMARY KEY /* clicks */);
            CREATE TABLE taps (id INT PRIMARY KEY /* taps */);
            CREATE TABLE skipped (id INT PRIMARY KEY /* skipped */);
            CREATE VIEW tally AS SELECT count(*) AS n FROM clicks;
            CREATE TABLE scans (id INT PRIMARY KEY /* scans */);
            """;

    @TempDir
    private static Path folder;

    private static String graph = GRAPH;
    private static KafkaBroker broker;
    private static SourceRig rig;
    private static Producer<String, String> producer;

    @BeforeAll
    static void start() throws IOException {
        broker = new KafkaBroker(folder.resolve("kafka"));
        rig = new SourceRig(LocalCluster.start(folder, 1));
        rig.cluster.apply(GRAPH);
        producer = broker.producer(Map.of());
    }

    @AfterAll
    static void stop() {
        producer.close();
        rig.close();
        broker.close();
    }

    @AfterEach
    void forgetSources() {
        rig.forgetAll();
    }

    @Test
    void afterAnUpgradeOnlyANewRecordOverwritesARowThatAClientMayHaveWritten() throws Exception {
        var database = new FakeDatabase("CREATE TABLE inherited (id INT PRIMARY KEY, n INT);");
        var sources = new Sources(database, database::sourceOffsets, database::recentCatalog, List::of);
        Supplier<SourceStatus> status = () -> sources.status(database.recentCatalog(), Dataflow.EMPTY, Duration.ZERO)
                .getFirst();
        var declaration = new SourceApi.DeclareSources(
                Map.of("source", SourceRig.topic(broker, "inherited", Format.JSON, Optional.empty())), false);
        broker.createTopic("inherited", 1);
        send("inherited", "1", "{\"id\": 1, \"n\": 1}");
        send("inherited", "2", "{\"id\": 2, \"n\": 2}");
        try {
            sources.declare(declaration);
            eventually(() -> assertThat(status.get().changes()).isEqualTo(2));
            sources.declare(new SourceApi.DeclareSources(Map.of(), false));
            EarlierRelease.write(database, "inherited", "2", "7");
            EarlierRelease.upgrade(database);
            send("inherited", "1", "{\"id\": 1, \"n\": 5}");

            sources.declare(declaration);

            eventually(() -> assertThat(status.get().detail()).contains("replace them: 1 of inherited, such as (2)"));
            assertThat(status.get().changes()).isEqualTo(2);
        } finally {
            sources.stop();
        }
    }

    @Test
    void aFillIsEstimatedByTheTopicsRecordsAndNotByItsRows() throws Exception {
        broker.createTopic("sampled", 2);
        for (int n = 0; n < 20; n++) {
            send("sampled", "1", "{\"id\": 1, \"n\": %d}".formatted(n));
        }

        OriginSpeed speed = TopicSample.of(
                SourceRig.topic(broker, "sampled", Format.JSON, Optional.empty())
                        .kafka()
                        .orElseThrow(),
                "source",
                "sampled");

        assertThat(speed.records()).hasValue(20);
        assertThat(speed.secondsPerRecord()).isPositive();
    }

    @Test
    void upsertsAndTombstonesLandAndAbortedRecordsDoNot() throws Exception {
        follow("plain", Format.JSON, Optional.empty());
        rig.await("source", State.RETRYING, "no topic plain");
        broker.createTopic("plain", 3);
        for (int id = 1; id <= 4; id++) {
            send("plain", "" + id, "{\"id\": %d, \"name\": \"old\"}".formatted(id));
        }
        try (Producer<String, String> undecided = broker.producer(Map.of("transactional.id", "undecided"))) {
            undecided.initTransactions();
            undecided.beginTransaction();
            undecided
                    .send(new ProducerRecord<>("plain", "1", "{\"id\": 1, \"name\": \"aborted\"}"))
                    .get();
            undecided.abortTransaction();
        }
        send("plain", "2", "{\"id\": 2, \"name\": \"new\"}");
        send("plain", "3", null);
        send("plain", "5", "{\"id\": 5, \"name\": \"last\"}");
        rig.awaitRows("SELECT * FROM plain ORDER BY id", "1 old", "2 new", "4 old", "5 last");
        assertThat(rig.status("source").changes()).isEqualTo(7);
    }

    @Test
    void debeziumsChangesLandAndWhatCannotBeReadGoesToRejects() throws Exception {
        broker.createTopic("captured", 1);
        send("captured", "{\"id\":9}", "{\"op\":\"r\",\"after\":{\"id\":9,\"name\":null,\"price\":null}}");
        send("captured", null, "{\"op\":\"t\"}");
        send("captured", "{\"id\":1}", "{\"op\":\"c\",\"after\":{\"id\":1,\"name\":\"large\",\"price\":\"1.50\"}}");
        send("captured", "{\"id\":2}", "{\"op\":\"c\",\"after\":{\"id\":2,\"name\":null,\"price\":null}}");
        send("captured", "{\"id\":3}", "garbage\0");
        send("captured", "{\"id\":2}", "{\"op\":\"d\",\"before\":{\"id\":2}}");
        follow("captured", Format.DEBEZIUM, Optional.of("rejects"));
        rig.awaitRows("SELECT * FROM captured", "1 large 1.50");
        rig.awaitRows("SELECT place, record FROM rejects", "captured, partition 0, offset 4 garbage\uFFFD");

        send("captured", "{\"id\":1}", """
                {"op":"u","after":{"id":1,"name":"__debezium_unavailable_value","price":"2"}}""");
        rig.awaitRows("SELECT * FROM captured", "1 large 2.00");
    }

    @Test
    void aTableWhoseKeyIsNotItsTopicsStopsTheSource() throws Exception {
        broker.createTopic("seated", 1);
        send("seated", "{\"id\":1}", "{\"op\":\"c\",\"after\":{\"id\":1,\"seat\":10}}");
        follow("seated", Format.DEBEZIUM, Optional.of("rejects"));
        rig.await("source", State.STOPPED, "the key of seated is (seat), but that of a record for it is {\"id\":1}");
        assertThat(rig.query("TABLE seated")).isEmpty();
    }

    @Test
    void aTombstoneStopsTheSourceIfAnEarlierRunHasSeenOtherKeys() throws Exception {
        broker.createTopic("orders", 1);
        send("orders", "7", "{\"id\": 100, \"customer\": 7}");
        send("orders", "9", "{\"id\": 7, \"customer\": 9}");
        follow("orders", Format.JSON, Optional.empty());
        rig.awaitRows("SELECT count(*) FROM orders", "2");
        rig.declare(Map.of());
        send("orders", "7", null);
        follow("orders", Format.JSON, Optional.empty());
        rig.await("source", State.STOPPED, "a tombstone names no row of orders");
        rig.awaitRows("SELECT count(*) FROM orders", "2");
    }

    @Test
    void aColumnThatNoneOfTheFirstRecordsHasStopsTheSourceUntilOneDoes() throws Exception {
        broker.createTopic("misspelt", 1);
        send("misspelt", "1", "{\"id\": 1, \"amuont\": 7}");
        follow("misspelt", Format.JSON, Optional.empty());
        rig.await("source", State.STOPPED, "has no amount for column amount");
        assertThat(rig.query("TABLE misspelt")).isEmpty();
        rig.declare(Map.of());
        send("misspelt", "2", "{\"id\": 2, \"amount\": 7}");
        follow("misspelt", Format.JSON, Optional.empty());
        rig.awaitRows("SELECT count(*), sum(amount) FROM misspelt", "2 7");
    }

    @Test
    void aRecordThatDoesNotFitStopsTheSourceThereUntilTheTableIsWidened() throws Exception {
        broker.createTopic("narrow", 1);
        send("narrow", null, "{\"id\": 1, \"amount\": 1}");
        send("narrow", null, "{\"id\": 2, \"amount\": 70000}");
        send("narrow", null, "{\"id\": 3, \"amount\": 3}");
        follow("narrow", Format.JSON, Optional.empty());
        rig.await("source", State.STOPPED, "narrow, partition 0, offset 1: column amount");
        rig.awaitRows("SELECT id FROM narrow", "1");

        edit("SMALLINT", "INT");
        rig.awaitRows("SELECT sum(amount) FROM narrow", "70004");
        assertThat(rig.status("source").changes()).isEqualTo(3);
    }

    @Test
    void wideningAColumnThatHadRoundedValuesReadsTheTopicAgainOrStopsIfItCannot() throws Exception {
        broker.createTopic("rounding", 1);
        send("rounding", null, "{\"id\": 1, \"rate\": 1.2345, \"fee\": 1.50}");
        follow("rounding", Format.JSON, Optional.empty());
        rig.awaitRows("SELECT rate FROM rounding", "1.2");
        edit("rate NUMERIC(9, 1)", "rate NUMERIC(10, 2)");
        rig.awaitRows("SELECT rate FROM rounding", "1.23");

        broker.deleteRecordsBefore("rounding", 1);
        edit("fee NUMERIC(7, 1)", "fee NUMERIC(8, 2)");
        send("rounding", null, "{\"id\": 2, \"rate\": 2.3456, \"fee\": 2}");
        rig.awaitRows("SELECT rate FROM rounding ORDER BY id", "1.23", "2.35");

        graph = graph.replace("rate NUMERIC(10, 2)", "rate NUMERIC(12, 4)");
        assertThat(rig.tryToApply(graph, false)).get().asString().contains("no longer has its oldest records");
        assertThat(rig.tryToApply(graph, true)).isEmpty();
        rig.await("source", State.STOPPED, "rounded off their rate");
        rig.admin.resetSource("source");
        rig.await("source", State.STOPPED, "row (1) of rounding: it is no longer in the topic");
        follow("rounding", Format.JSON, Optional.of("rejects"));
        rig.awaitRows("SELECT rate FROM rounding ORDER BY id", "1.2300", "2.3456");
        rig.awaitRows("SELECT place FROM rejects WHERE place LIKE '% of rounding'", "row (1) of rounding");
        rig.query("DELETE FROM rejects WHERE place LIKE '% of rounding' RETURNING place");
    }

    @Test
    void theOtherTablesGoOnMeanwhileAndARunThatEndsForgetsNothing() throws Exception {
        broker.createTopic("tolls", 1);
        broker.createTopic("gates", 1);
        send("tolls", "1", "{\"id\": 1, \"toll\": 1.25}");
        send("tolls", "2", "{\"id\": 2, \"toll\": 2.25}");
        var both = new SourceSpec(
                Map.of("tolls", "tolls", "gates", "gates"),
                Optional.empty(),
                Optional.empty(),
                SourceRig.topic(broker, "tolls", Format.JSON, Optional.empty()).kafka());
        rig.declare(Map.of("source", both));
        rig.awaitRows("SELECT toll FROM tolls ORDER BY id", "1.3", "2.3");
        rig.declare(Map.of());
        // Without its first record, the table cannot be read again to the end.
        broker.deleteRecordsBefore("tolls", 1);
        broker.configure("tolls", Map.of("cleanup.policy", "compact"));
        edit("toll NUMERIC(9, 1)", "toll NUMERIC(10, 2)");
        send("gates", "1", "{\"id\": 1}");

        rig.declare(Map.of("source", both));

        rig.await("source", State.STOPPED, "row (1) of tolls: it is no longer in the topic");
        rig.awaitRows("TABLE gates", "1");
        rig.awaitRows("SELECT toll FROM tolls ORDER BY id", "1.30", "2.30");
        rig.declare(Map.of());
        send("tolls", "1", "{\"id\": 1, \"toll\": 1.25}");
        rig.declare(Map.of("source", both));
        rig.awaitRows("SELECT toll FROM tolls ORDER BY id", "1.25", "2.25");
        rig.await("source", State.STREAMING, "");
    }

    @Test
    void aStopAtTheFirstRecordThatHasAFieldLosesNoneBeforeIt() throws Exception {
        broker.createTopic("sparse", 1);
        send("sparse", null, "{\"id\": 1}");
        send("sparse", null, "{\"id\": 2, \"remark\": \"too long\"}");
        follow("sparse", Format.JSON, Optional.empty());
        rig.await("source", State.STOPPED, "column remark");
        edit("remark VARCHAR(5)", "remark TEXT");
        rig.awaitRows("SELECT id FROM sparse ORDER BY id", "1", "2");
    }

    @Test
    void aNewColumnIsNullWhereRecordsHaveExpiredAndThePlanSaysSo() throws Exception {
        landTwoAndExpireTheFirst("clicks");
        String wider = graph.replace("/* clicks */", ", app INT");
        assertThat(rig.cluster
                        .shunt("plan", rig.cluster.graph(wider).toString())
                        .out())
                .containsIgnoringWhitespaces("rows whose records have expired from the topic get NULL");

        edit("/* clicks */", ", app INT");

        assertThat(rig.query("SELECT app FROM clicks WHERE id = 2")).containsExactly(List.of("7"));
        send("clicks", "3", "{\"id\": 3, \"app\": 8}");
        rig.awaitRows("SELECT id, coalesce(app, -1) FROM clicks ORDER BY id", "1 -1", "2 7", "3 8");
    }

    @Test
    void soItIsIfTheTopicIsReadAgainAfterTheSwap() throws Exception {
        landTwoAndExpireTheFirst("taps");
        rig.declare(Map.of());
        edit("/* taps */", ", app INT");
        send("taps", "3", "{\"id\": 3, \"app\": 8}");

        follow("taps", Format.JSON, Optional.empty());

        rig.awaitRows("SELECT id, coalesce(app, -1) FROM taps ORDER BY id", "1 -1", "2 7", "3 8");
    }

    @Test
    void thatReadingPassesOverNoRecordThatExpiredUnread() throws Exception {
        landTwoAndExpireTheFirst("skipped");
        rig.declare(Map.of());
        edit("/* skipped */", ", app INT");
        send("skipped", "3", "{\"id\": 3, \"app\": 8}");
        send("skipped", "4", "{\"id\": 4, \"app\": 8}");
        broker.deleteRecordsBefore("skipped", 3);

        follow("skipped", Format.JSON, Optional.empty());

        rig.await("source", State.STOPPED, "records may be lost");
    }

    @Test
    void aViewThatTurnsToANewTopicWaitsUntilThatHasBeenRead() throws Exception {
        broker.createTopic("counted", 1);
        send("counted", "1", "{\"id\": 1}");
        graph = graph.replace("AS n FROM clicks;", "AS n FROM counted; CREATE TABLE counted (id INT PRIMARY KEY);");

        rig.apply(graph, Map.of("source", SourceRig.topic(broker, "counted", Format.JSON, Optional.empty())));

        assertThat(rig.queryAtOnce("TABLE tally")).containsExactly(List.of("1"));
    }

    private static void landTwoAndExpireTheFirst(String topic) throws Exception {
        broker.createTopic(topic, 1);
        send(topic, "1", "{\"id\": 1, \"app\": 7}");
        send(topic, "2", "{\"id\": 2, \"app\": 7}");
        follow(topic, Format.JSON, Optional.empty());
        rig.await("source", State.STREAMING, "");
        broker.deleteRecordsBefore(topic, 1);
    }

    @Test
    void aNewColumnDeletesNoRowThatACompactedTopicHasLost() throws Exception {
        broker.createTopic("scans", 1);
        send("scans", "1", "{\"id\": 1, \"truck\": 7}");
        send("scans", "2", "{\"id\": 2, \"truck\": 7}");
        follow("scans", Format.JSON, Optional.empty());
        rig.await("source", State.STREAMING, "");
        broker.deleteRecordsBefore("scans", 1);
        broker.configure("scans", Map.of("cleanup.policy", "compact"));
        edit("/* scans */", ", truck INT");
        rig.await("source", State.STOPPED, "truck");
        rig.awaitRows("SELECT id FROM scans ORDER BY id", "1", "2");
    }

    @Test
    void recordsThatExpiredUnreadStopTheSource() throws Exception {
        broker.createTopic("expiring", 1);
        send("expiring", null, "{\"id\": 1}");
        follow("expiring", Format.JSON, Optional.empty());
        rig.awaitRows("SELECT id FROM expiring", "1");
        rig.declare(Map.of());
        send("expiring", null, "{\"id\": 2}");
        send("expiring", null, "{\"id\": 3}");
        broker.deleteRecordsBefore("expiring", 2);

        follow("expiring", Format.JSON, Optional.empty());
        rig.await("source", State.STOPPED, "no longer has the offsets");
        rig.admin.resetSource("source");
        rig.awaitRows("SELECT id FROM expiring ORDER BY id", "1", "3");
    }

    @Test
    void aTopicThatWasCreatedAgainStopsTheSourceThoughItIsLongerThanThePosition() throws Exception {
        broker.createTopic("reborn", 1);
        send("reborn", null, "{\"id\": 1}");
        follow("reborn", Format.JSON, Optional.empty());
        rig.awaitRows("SELECT id FROM reborn", "1");
        broker.deleteTopic("reborn");
        broker.createTopic("reborn", 1);
        try (Producer<String, String> later = broker.producer(Map.of())) {
            later.send(new ProducerRecord<>("reborn", "{\"id\": 2}")).get();
            later.send(new ProducerRecord<>("reborn", "{\"id\": 3}")).get();
        }

        rig.await("source", State.STOPPED, "deleted and created again");
        rig.awaitRows("SELECT id FROM reborn", "1");
        rig.admin.resetSource("source");
        rig.awaitRows("SELECT id FROM reborn ORDER BY id", "1", "2", "3");
    }

    @Test
    void aTombstoneThatCompactionRemovedUnreadStopsTheSourceAndAResetDeletesItsRow() throws Exception {
        broker.createTopic(
                "compacted",
                1,
                Map.of(
                        "cleanup.policy",
                        "compact",
                        "delete.retention.ms",
                        "1000",
                        "segment.ms",
                        "100",
                        "min.cleanable.dirty.ratio",
                        "0"));
        send("compacted", "1", "{\"id\": 1}");
        send("compacted", "2", "{\"id\": 2}");
        follow("compacted", Format.JSON, Optional.empty());
        rig.awaitRows("SELECT id FROM compacted ORDER BY id", "1", "2");
        rig.declare(Map.of());
        send("compacted", "2", null);
        // Only a segment that has been followed by another is compacted.
        eventually(() -> {
            var _ = producer.send(new ProducerRecord<>("compacted", "3", "{\"id\": 3}"));
            assertThat(broker.keys("compacted")).doesNotContain("2");
        });
        follow("compacted", Format.JSON, Optional.empty());
        rig.await("source", State.STOPPED, "compaction may have removed deletions");
        broker.configure("compacted", Map.of("delete.retention.ms", "604800000"));
        rig.declare(Map.of());
        follow("compacted", Format.JSON, Optional.empty());
        rig.await("source", State.STOPPED, "compaction may have removed deletions");
        rig.admin.resetSource("source");
        rig.awaitRows("SELECT id FROM compacted ORDER BY id", "1", "3");
    }

    @Test
    void aColumnThatIsAddedHereIsFilledFromTheRecordsThatWereReadBefore() throws Exception {
        broker.createTopic("growing", 2);
        send("growing", "1", "{\"id\": 1, \"name\": \"first\"}");
        send("growing", "1", "{\"id\": 1, \"name\": \"second\"}");
        follow("growing", Format.JSON, Optional.empty());
        rig.awaitRows("TABLE growing", "1");
        edit("growing (id INT PRIMARY KEY", "growing (id INT PRIMARY KEY, name TEXT");
        assertThat(rig.query("TABLE growing")).containsExactly(List.of("1", "second"));
    }

    /** The broker's absence stands for a topic that takes long to read again. The backup lacks the column, as that is not live yet. */
    @Test
    void soIsOneThatWasBeingFilledWhenABackupWasTaken(@TempDir Path other) throws Exception {
        String total = "SELECT count(*), sum(amount) FROM widening";
        String backup = other.resolve("backup").toString();
        broker.createTopic("widening", 1);
        for (int id = 0; id < 100; id++) {
            send("widening", "" + id, "{\"id\": %d, \"amount\": 10}".formatted(id));
        }
        follow("widening", Format.JSON, Optional.empty());
        rig.awaitRows("SELECT count(*) FROM widening", "100");
        rig.await("source", State.STREAMING, "");

        broker.signal("STOP");
        var widened = CompletableFuture.runAsync(
                () -> edit("widening (id INT PRIMARY KEY", "widening (id INT PRIMARY KEY, amount INT"));
        try {
            eventually(() -> assertThat(rig.admin.status().migrations()).isNotEmpty());
            assertThat(rig.cluster.shunt("backup", backup).exit()).isZero();
            assertThat(widened).isNotDone();
        } finally {
            broker.signal("CONT");
        }
        widened.get();
        rig.awaitRows(total, "100 1000");

        try (var restored = new SourceRig(LocalCluster.start(other, 1))) {
            assertThat(restored.cluster.shunt("restore", backup).exit()).isZero();
            restored.cluster.apply(graph);
            assertThat(restored.query(total)).containsExactly(List.of("100", "1000"));
        }
    }

    @Test
    void aTableWithoutAKeyHasEachRecordOnceHoweverOftenItIsRead() throws Exception {
        broker.createTopic("events", 2);
        for (int key = 0; key < 10; key++) {
            send("events", "" + key, "{\"amount\": 1, \"note\": \"n\"}");
        }
        follow("events", Format.JSON, Optional.empty());
        rig.awaitRows("SELECT count(*) FROM events", "10");
        edit("events (amount INT", "events (amount INT, note TEXT");
        assertThat(rig.query("SELECT count(*), count(note) FROM events")).containsExactly(List.of("10", "10"));
        rig.admin.resetSource("source");
        rig.await("source", State.STREAMING, "");
        assertThat(rig.query("SELECT count(*) FROM events")).containsExactly(List.of("10"));
    }

    @Test
    void rowsWithoutAKeyThatMayBeOfItsRecordsKeepATopicFromBeingReadAgain() throws Exception {
        broker.createTopic("mixed", 1);
        rig.query("INSERT INTO mixed VALUES (1) RETURNING id");
        follow("mixed", Format.JSON, Optional.empty());
        rig.admin.resetSource("source");
        rig.await("source", State.STOPPED, "delete its rows first");
    }

    @Test
    void aNewPartitionIsReadAtOnce() throws Exception {
        broker.createTopic("spreading", 1);
        follow("spreading", Format.JSON, Optional.empty());
        rig.await("source", State.STREAMING, "");
        broker.growTopic("spreading", 2);
        try (Producer<String, String> later = broker.producer(Map.of())) {
            later.send(new ProducerRecord<>("spreading", 1, null, "{\"id\": 1}"))
                    .get();
        }
        rig.awaitRows("TABLE spreading", "1");
    }

    @Test
    void aSourceDoesNotStreamBeforeAllThatItsTopicHadCanBeRead() throws Exception {
        broker.createTopic("backlog", 1);
        for (int id = 0; id < 50_000; id++) {
            var _ = producer.send(new ProducerRecord<>("backlog", "{\"id\": " + id + "}"));
        }
        producer.flush();
        follow("backlog", Format.JSON, Optional.empty());
        try (Connection connection = rig.cluster.connect(0)) {
            rig.await("source", State.STREAMING, "");
            assertThat(Postgres.query(connection, "SELECT count(*) FROM backlog"))
                    .containsExactly(List.of("50000"));
        }
    }

    @Test
    void aPlaceholderTakesNoValueFromARowWhoseLastChangeWasRejected() throws Exception {
        String change = "{\"op\":\"u\",\"after\":{\"id\":%d,\"views\":%s,\"note\":\"%s\"}}";
        broker.createTopic("noted", 1);
        send("noted", "1", change.formatted(1, "1", "first"));
        send("noted", "1", change.formatted(1, "1.5", "second"));
        send("noted", "1", change.formatted(1, "2", "__debezium_unavailable_value"));
        send("noted", "2", change.formatted(2, "1", "last"));
        follow("noted", Format.DEBEZIUM, Optional.of("rejects"));
        rig.awaitRows("SELECT * FROM noted ORDER BY id", "1 1 first", "2 1 last");
        assertThat(rig.query("DELETE FROM rejects WHERE place LIKE 'noted%' RETURNING place"))
                .hasSize(2);
    }

    @Test
    void aPlaceholderKeepsAnArrayToo() throws Exception {
        broker.createTopic("tagged", 1);
        send("tagged", "{\"id\":1}", """
                {"op":"c","after":{"id":1,"v":1,"note":"long","tags":["a","b"]}}""");
        send("tagged", "{\"id\":1}", """
                {"op":"u","after":{"id":1,"v":2,"note":"%s","tags":["%<s"]}}""".formatted("__debezium_unavailable_value"));
        follow("tagged", Format.DEBEZIUM, Optional.empty());
        rig.awaitRows("TABLE tagged", "1 2 long {a,b}");
    }

    @Test
    void aTransactionLandsWholeOrNotAtAll() throws Exception {
        broker.createTopic("paired", 1);
        try (Producer<String, String> pairs = broker.producer(Map.of("transactional.id", "pairs"))) {
            pairs.initTransactions();
            pairs.beginTransaction();
            pairs.send(new ProducerRecord<>("paired", "{\"id\": 1}")).get();
            pairs.send(new ProducerRecord<>("paired", "{\"id\": 1.5}")).get();
            pairs.commitTransaction();
        }
        follow("paired", Format.JSON, Optional.empty());
        rig.await("source", State.STOPPED, "column id");
        assertThat(rig.query("TABLE paired")).isEmpty();
    }

    @Test
    void aTransactionLandsWholeThoughTheBrokersHaveForgottenItsProducer() throws Exception {
        broker.createTopic("forgotten", 1);
        try (Producer<String, String> pairs = broker.producer(Map.of("transactional.id", "forgotten"))) {
            pairs.initTransactions();
            pairs.beginTransaction();
            pairs.send(new ProducerRecord<>("forgotten", "{\"id\": 1}")).get();
            pairs.send(new ProducerRecord<>("forgotten", "{\"id\": 1.5}")).get();
            pairs.commitTransaction();
        }
        broker.forgetProducers("forgotten");
        follow("forgotten", Format.JSON, Optional.empty());
        rig.await("source", State.STOPPED, "column id");
        assertThat(rig.query("TABLE forgotten")).isEmpty();
    }

    @Test
    void aTransactionOverSeveralPartitionsAndFetchesIsReadWhole() throws Exception {
        broker.createTopic("spanning", 3);
        follow("spanning", Format.JSON, Optional.empty());
        rig.await("source", State.STREAMING, "");
        try (Producer<String, String> large = broker.producer(Map.of("transactional.id", "large"))) {
            large.initTransactions();
            large.beginTransaction();
            for (int id = 0; id < 60_000; id++) {
                var _ = large.send(new ProducerRecord<>("spanning", id % 3, null, "{\"id\": " + id + "}"));
            }
            large.commitTransaction();
        }
        eventually(() -> assertThat(rig.status("source").changes()).isPositive());
        assertThat(rig.query("SELECT count(*) FROM spanning")).containsExactly(List.of("60000"));
    }

    @Test
    void transactionsThatAlwaysOverlapLandWhole() throws Exception {
        broker.createTopic("overlapping", 1);
        try (Producer<String, String> first = broker.producer(Map.of("transactional.id", "first"));
                Producer<String, String> second = broker.producer(Map.of("transactional.id", "second"))) {
            first.initTransactions();
            second.initTransactions();
            follow("overlapping", Format.JSON, Optional.empty());
            var record = new ProducerRecord<String, String>("overlapping", "{\"id\": 1}");
            first.beginTransaction();
            first.send(record).get();
            // Each has two records, and one of the next lies between them.
            List<Producer<String, String>> turns = List.of(first, second);
            for (int turn = 0; turn < 2_000 && rig.status("source").changes() == 0; turn++) {
                Producer<String, String> next = turns.get((turn + 1) % 2);
                next.beginTransaction();
                next.send(record).get();
                turns.get(turn % 2).send(record).get();
                turns.get(turn % 2).commitTransaction();
            }
            assertThat(rig.status("source").changes()).isPositive().isEven();
        }
    }

    @Test
    void transactionsOverSeveralPartitionsLandWholeThoughTheyNeverPause() throws Exception {
        broker.createTopic("ledgers", 3);
        follow("ledgers", Format.JSON, Optional.empty());
        var counts = new HashSet<String>();
        try (Producer<String, String> first = broker.producer(Map.of("transactional.id", "left"));
                Producer<String, String> second = broker.producer(Map.of("transactional.id", "right"));
                Connection connection = rig.cluster.connect(0)) {
            first.initTransactions();
            second.initTransactions();
            first.beginTransaction();
            enter(first, 0, 0, 1);
            List<Producer<String, String>> turns = List.of(first, second);
            for (int turn = 0; turn < 10_000 && counts.size() < 5; turn++) {
                Producer<String, String> ending = turns.get(turn % 2);
                Producer<String, String> next = turns.get((turn + 1) % 2);
                next.beginTransaction();
                enter(next, turn % 3, 3 * turn + 3, 1);
                // The later record of a key must win, though its transaction lands first.
                enter(next, 0, 3 * turn + 2, 1_000);
                enter(ending, 0, 3 * turn + 2, 0);
                enter(ending, turn % 2, 3 * turn + 1, -1);
                ending.commitTransaction();

                List<String> totals = Postgres.query(connection, "SELECT count(*), coalesce(sum(n), 0) FROM ledgers")
                        .getFirst();
                assertThat(totals.getLast()).isEqualTo("0");
                counts.add(totals.getFirst());
            }
        }
        assertThat(counts).hasSize(5);
    }

    @Test
    void aTransactionThatIsLeftOpenHoldsUpOnlyThePartitionsThatItMust() throws Exception {
        broker.createTopic("hindered", 4);
        follow("hindered", Format.JSON, Optional.empty());
        try (Producer<String, String> stuck = broker.producer(Map.of("transactional.id", "stuck"));
                Producer<String, String> other = broker.producer(Map.of("transactional.id", "other"));
                Producer<String, String> apart = broker.producer(Map.of("transactional.id", "apart"))) {
            List.of(stuck, other, apart).forEach(transactional -> {
                transactional.initTransactions();
                transactional.beginTransaction();
            });
            stuck.send(hindered(0, 1)).get();
            other.send(hindered(0, 2)).get();
            other.send(hindered(1, 3)).get();
            other.commitTransaction();
            apart.send(hindered(2, 4)).get();
            apart.commitTransaction();
            producer.send(hindered(3, 5)).get();
            rig.awaitRows("SELECT id FROM hindered ORDER BY id", "4", "5");

            stuck.abortTransaction();
            rig.awaitRows("SELECT id FROM hindered ORDER BY id", "2", "3", "4", "5");
        }
    }

    @Test
    void aMarkerThatANewLeaderWroteIsNotTakenForLostRecords() throws Exception {
        broker.createTopic("elected", 1);
        try (Producer<String, String> slow =
                broker.producer(Map.of("transactional.id", "elected", "transaction.timeout.ms", 600_000))) {
            slow.initTransactions();
            slow.beginTransaction();
            slow.send(new ProducerRecord<>("elected", "{\"id\": 1}")).get();
            broker.restart();
            slow.commitTransaction();
        }
        follow("elected", Format.JSON, Optional.empty());
        rig.awaitRows("TABLE elected", "1");
        send("elected", null, "{\"id\": 2}");
        rig.awaitRows("SELECT id FROM elected ORDER BY id", "1", "2");
    }

    @Test
    void aUserWhoLogsInIsReadForThoughItsQuotaAllowsOnlyOneFetchAtATime() throws Exception {
        SourceSpec.Kafka user = broker.userWithQuota(200_000);
        broker.createTopic("rationed", 1);
        send("rationed", null, "{\"id\": 1" + " ".repeat(350_000) + "}");
        rig.declare(Map.of(
                "source",
                new SourceSpec(Map.of("rationed", "rationed"), Optional.empty(), Optional.empty(), Optional.of(user))));
        rig.awaitRows("TABLE rationed", "1");
    }

    @Test
    void brokenCredentialsAreNotQuoted() throws IOException {
        Path properties = Files.writeString(folder.resolve("client.properties"), """
                security.protocol=SASL_PLAINTEXT
                sasl.mechanism=PLAIN
                sasl.jaas.config=org.apache.kafka.common.security.plain.PlainLoginModule required password=open sesame;
                """);
        var kafka = new SourceSpec.Kafka(
                broker.address(), Format.JSON, Optional.of(properties.toString()), Optional.empty(), Optional.empty());
        rig.declare(Map.of(
                "source",
                new SourceSpec(Map.of("plain", "plain"), Optional.empty(), Optional.empty(), Optional.of(kafka))));
        rig.await("source", State.STOPPED, "refuses its settings");
        assertThat(rig.status("source").detail()).doesNotContain("sesame");
        assertThat(rig.cluster.folderOf(0).resolve("node.log")).content().doesNotContain("sesame");
    }

    private static void edit(String before, String after) {
        graph = graph.replace(before, after);
        rig.cluster.apply(graph);
    }

    private static void follow(String topic, Format format, Optional<String> rejects) {
        rig.declare(Map.of("source", SourceRig.topic(broker, topic, format, rejects)));
    }

    private static void enter(Producer<String, String> writer, int partition, int id, int n) throws Exception {
        writer.send(new ProducerRecord<>("ledgers", partition, null, "{\"id\": %d, \"n\": %d}".formatted(id, n)))
                .get();
    }

    private static ProducerRecord<String, String> hindered(int partition, int id) {
        return new ProducerRecord<>("hindered", partition, null, "{\"id\": " + id + "}");
    }

    private static void send(String topic, String key, String value) throws Exception {
        producer.send(new ProducerRecord<>(topic, key, value)).get();
    }
}
