package dev.shunt.sources;

import static dev.shunt.testing.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.admin.SourceSpec;
import dev.shunt.admin.SourceSpec.Format;
import dev.shunt.admin.SourceStatus.State;
import dev.shunt.testing.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a Kafka source does about records that it cannot get, as they are compacted, expired or held up. */
class KafkaGapsIT {
    private static final String LEFT_OUT = "__debezium_unavailable_value";
    private static final Map<String, String> COMPACTED =
            Map.of("cleanup.policy", "compact", "segment.ms", "100", "min.cleanable.dirty.ratio", "0");

    @TempDir
    private static Path folder;

    private static String graph = SourceRig.REJECTS + """
            CREATE TABLE widened (id INT PRIMARY KEY, v INT, body TEXT);
            CREATE TABLE lengthened (id INT PRIMARY KEY, v INT);
            CREATE TABLE renewed (id INT PRIMARY KEY, v INT, body TEXT);
            CREATE TABLE outrun (id INT PRIMARY KEY, v INT, body TEXT);
            CREATE TABLE halted (id INT PRIMARY KEY, v INT, body TEXT);
            CREATE TABLE expiring (id INT PRIMARY KEY, v INT, body TEXT);
            CREATE TABLE expired (id INT PRIMARY KEY, v INT, body TEXT);
            CREATE TABLE aged (id INT PRIMARY KEY, v INT, body TEXT);
            CREATE TABLE young (id INT PRIMARY KEY, v INT, body TEXT);
            CREATE TABLE bereft (id INT PRIMARY KEY, v INT, body TEXT);
            CREATE TABLE thinned (id INT PRIMARY KEY, v INT, body TEXT);
            CREATE TABLE resent (id INT PRIMARY KEY, v INT, body TEXT);
            CREATE TABLE recreated (id INT PRIMARY KEY, v INT, body TEXT);
            CREATE TABLE inherited (id INT PRIMARY KEY, v INT, body TEXT);
            CREATE TABLE outlived (id INT PRIMARY KEY, v INT, body TEXT);
            CREATE TABLE cramped (id INT PRIMARY KEY, v INT, body TEXT);
            CREATE TABLE strict_one (id INT PRIMARY KEY, v INT, body TEXT);
            CREATE TABLE blocked (id INT PRIMARY KEY);
            CREATE TABLE marked (id INT PRIMARY KEY);
            CREATE TABLE reborn (id INT PRIMARY KEY, v INT, body TEXT);
            CREATE TABLE kept (id INT PRIMARY KEY);
            CREATE TABLE returning_later (id INT PRIMARY KEY);
            CREATE TABLE held (id INT PRIMARY KEY);
            """;
    private static KafkaBroker broker;
    private static SourceRig rig;
    private static Producer<String, String> producer;

    @BeforeAll
    static void start() throws IOException {
        broker = new KafkaBroker(folder.resolve("kafka"));
        rig = new SourceRig(LocalCluster.start(folder, 1));
        rig.cluster.apply(graph);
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
    void aNewColumnLosesNeitherALargeValueThatWasCompactedNorARowWhoseLastRecordIsRejected() throws Exception {
        createWhole("widened");
        change("widened", 1, "1", "large");
        change("widened", 1, "2", LEFT_OUT);
        change("widened", 2, "1", "readable");
        change("widened", 2, "1.5", "unreadable");
        change("widened", 3, "1", "last");
        follow("widened", Format.DEBEZIUM);
        rig.awaitRows("SELECT * FROM widened ORDER BY id", "1 2 large", "2 1 readable", "3 1 last");
        compact("widened", "1", "2");

        edit("widened (id INT PRIMARY KEY, v INT, body TEXT", ", w INT DEFAULT 0");
        rig.awaitRows("SELECT * FROM widened ORDER BY id", "1 2 large 5", "2 1 readable 0", "3 1 last 5");
    }

    @Test
    void aNewColumnDoesNotBringBackADeletedRowWhoseNextRecordIsRejected() throws Exception {
        createWhole("reborn");
        landFirstRowAndStop("reborn");
        send("reborn", "1", null);
        change("reborn", 1, "1.5", "unreadable");
        change("reborn", 3, "1", "last");

        edit("reborn (id INT PRIMARY KEY, v INT, body TEXT", ", w INT");
        follow("reborn", Format.DEBEZIUM);
        rig.awaitRows("SELECT id FROM reborn WHERE id = 3", "3");
        assertThat(rig.query("SELECT id FROM reborn WHERE id = 1")).isEmpty();
    }

    @Test
    void aNewColumnWhoseValueWasCompactedIsNotFilledWithItsDefault() throws Exception {
        createWhole("lengthened");
        change("lengthened", 1, "1", "large");
        change("lengthened", 1, "2", LEFT_OUT);
        follow("lengthened", Format.DEBEZIUM);
        rig.awaitRows("TABLE lengthened", "1 2");
        compact("lengthened", "1");

        edit("lengthened (id INT PRIMARY KEY, v INT", ", body TEXT DEFAULT 'none'");
        assertThat(firstRowOnceStopped("lengthened")).isEqualTo("1 2 none");
    }

    @Test
    void aResetLeavesARowWhoseLargeValueWasCompacted() throws Exception {
        createWhole("renewed");
        change("renewed", 1, "1", "large");
        change("renewed", 1, "2", LEFT_OUT);
        follow("renewed", Format.DEBEZIUM);
        rig.awaitRows("TABLE renewed", "1 2 large");
        compact("renewed", "1");

        rig.admin.resetSource("source");
        change("renewed", 3, "1", "last");
        assertThat(firstRowOnceAllIsRead("renewed")).isEqualTo("1 2 large");
    }

    @Test
    void aLargeValueIsNotTakenFromARowThatMissedAChangeToCompaction() throws Exception {
        createWhole("outrun");
        change("outrun", 1, "1", "old");
        follow("outrun", Format.DEBEZIUM);
        rig.awaitRows("TABLE outrun", "1 1 old");
        rig.await("source", State.STREAMING, "");
        // The commit of this one notes that the topic has been read to its end.
        change("outrun", 2, "1", "other");
        rig.awaitRows("SELECT count(*) FROM outrun", "2");
        rig.declare(Map.of());
        change("outrun", 1, "2", "new");
        change("outrun", 1, "3", LEFT_OUT);
        change("outrun", 3, "1", "last");
        compact("outrun", "1");

        follow("outrun", Format.DEBEZIUM);
        assertThat(firstRowOnceStopped("outrun")).isEqualTo("1 1 old");

        change("outrun", 1, "3", "new");
        rig.admin.resetSource("source");
        rig.awaitRows("SELECT * FROM outrun ORDER BY id", "1 3 new", "2 1 other", "3 1 last");
    }

    @Test
    void norIsItInATopicsFirstReading() throws Exception {
        createWhole("halted");
        change("halted", 1, "1", "old");
        change("halted", 2, "1.5", "unreadable");
        rig.declare(Map.of("source", SourceRig.topic(broker, "halted", Format.DEBEZIUM, Optional.empty())));
        rig.await("source", State.STOPPED, "column v");
        rig.declare(Map.of());
        change("halted", 1, "2", "new");
        change("halted", 1, "3", LEFT_OUT);
        change("halted", 3, "1", "last");
        compact("halted", "1");

        follow("halted", Format.DEBEZIUM);
        assertThat(firstRowOnceStopped("halted")).isEqualTo("1 1 old");
    }

    @Test
    void aResetTakesALargeValueFromTheOldRowIfItsRecordHasExpired() throws Exception {
        broker.createTopic("aged", 1, Map.of("cleanup.policy", "compact,delete"));
        change("aged", 1, "1", "old");
        change("aged", 1, "2", LEFT_OUT);
        follow("aged", Format.DEBEZIUM);
        rig.awaitRows("TABLE aged", "1 2 old");
        broker.deleteRecordsBefore("aged", 1);

        rig.admin.resetSource("source");
        change("aged", 1, "3", LEFT_OUT);
        change("aged", 3, "1", "last");

        assertThat(firstRowOnceAllIsRead("aged")).isEqualTo("1 3 old");
    }

    @Test
    void norIsItIfTheSourceEndedAsSoonAsItStreamed() throws Exception {
        createWhole("young");
        landFirstRowAndStop("young");
        replaceLargeValueAndLeaveItOut("young");
        compact("young", "1");

        follow("young", Format.DEBEZIUM);
        assertThat(firstRowOnceStopped("young")).isEqualTo("1 1 old");
    }

    @Test
    void norIsItWhenATopicThatAlsoExpiresIsReadAgain() throws Exception {
        broker.createTopic("expiring", 1, Map.of("cleanup.policy", "compact,delete"));
        landFirstRowAndStop("expiring");
        replaceLargeValueAndLeaveItOut("expiring");
        broker.configure("expiring", Map.of("segment.ms", "100", "min.cleanable.dirty.ratio", "0"));
        awaitOneRecordEach("expiring", "1");

        edit("expiring (id INT PRIMARY KEY, v INT, body TEXT", ", w INT DEFAULT 0");
        follow("expiring", Format.DEBEZIUM);
        assertThat(firstRowOnceStopped("expiring")).isEqualTo("1 1 old 0");
    }

    @Test
    void norIsItAfterAResetOverRecordsThatHaveExpired() throws Exception {
        broker.createTopic("expired", 1);
        landFirstRowAndStop("expired");
        replaceLargeValueAndLeaveItOut("expired");
        broker.deleteRecordsBefore("expired", 2);

        follow("expired", Format.DEBEZIUM);
        rig.await("source", State.STOPPED, "no longer has the offsets");
        rig.admin.resetSource("source");
        assertThat(firstRowOnceStopped("expired")).isEqualTo("1 1 old");
    }

    @Test
    void norIsItAfterAResetOverATopicThatWasCreatedAgain() throws Exception {
        broker.createTopic("recreated", 1);
        landFirstRowAndStop("recreated");
        change("recreated", 1, "2", "new");
        broker.deleteTopic("recreated");
        broker.createTopic("recreated", 1);
        try (Producer<String, String> fresh = broker.producer(Map.of())) {
            fresh.send(new ProducerRecord<>("recreated", "1", update(1, "3", LEFT_OUT)))
                    .get();
            fresh.send(new ProducerRecord<>("recreated", "3", update(3, "1", "last")))
                    .get();
        }

        follow("recreated", Format.DEBEZIUM);
        rig.await("source", State.STOPPED, "created again");
        rig.admin.resetSource("source");
        assertThat(firstRowOnceStopped("recreated")).isEqualTo("1 1 old");
    }

    @Test
    void norIsItIfTheRowWasWrittenBeforeTheSourceHadAPosition() throws Exception {
        broker.createTopic("inherited", 1);
        rig.query("INSERT INTO inherited VALUES (1, 1, 'old') RETURNING id");
        replaceLargeValueAndLeaveItOut("inherited");
        broker.deleteRecordsBefore("inherited", 1);

        follow("inherited", Format.DEBEZIUM);
        rig.await("source", State.STOPPED, "already holds rows");
        rig.admin.resetSource("source");
        assertThat(firstRowOnceStopped("inherited")).isEqualTo("1 1 old");
    }

    @Test
    void aRowThatMayHaveMissedAnExpiredChangeGivesNoValueUntilItIsSentWhole() throws Exception {
        broker.createTopic("bereft", 1);
        landFirstRowAndStop("bereft");
        change("bereft", 1, "2", "new");
        change("bereft", 2, "1", "other");
        broker.deleteRecordsBefore("bereft", 2);
        follow("bereft", Format.DEBEZIUM);
        rig.await("source", State.STOPPED, "no longer has the offsets");
        rig.admin.resetSource("source");
        rig.awaitRows("SELECT * FROM bereft ORDER BY id", "1 1 old", "2 1 other");

        change("bereft", 2, "3", LEFT_OUT);
        change("bereft", 1, "3", LEFT_OUT);
        assertThat(firstRowOnceStopped("bereft")).isEqualTo("1 1 old");

        change("bereft", 1, "4", "new");
        change("bereft", 1, "5", LEFT_OUT);
        rig.admin.resetSource("source");
        rig.awaitRows("SELECT * FROM bereft ORDER BY id", "1 5 new", "2 3 other");
    }

    @Test
    void moreSuchRowsThanAreRememberedAreMendedBySendingThemAgainAndAReset() throws Exception {
        broker.createTopic("resent", 1);
        changeManyRows("resent", "1", "old");
        follow("resent", Format.DEBEZIUM);
        rig.awaitRows("SELECT count(*) FROM resent", "600");
        rig.declare(Map.of());
        change("resent", 600, "2", "new");
        broker.deleteRecordsBefore("resent", 601);
        follow("resent", Format.DEBEZIUM);
        rig.await("source", State.STOPPED, "no longer has the offsets");
        rig.admin.resetSource("source");
        changeManyRows("resent", "3", LEFT_OUT);
        assertThat(firstRowOnceStopped("resent")).isEqualTo("1 1 old");

        changeManyRows("resent", "4", "new");
        rig.admin.resetSource("source");
        change("resent", 600, "5", LEFT_OUT);
        rig.awaitRows("SELECT * FROM resent WHERE v <> 4", "600 5 new");
    }

    @Test
    void aResetTakesNoValueFromARowThatMissedAChangeToCompactionThoughOthersHaveExpired() throws Exception {
        broker.createTopic("thinned", 1, Map.of("cleanup.policy", "compact,delete"));
        landFirstRowAndStop("thinned");
        replaceLargeValueAndLeaveItOut("thinned");
        broker.deleteRecordsBefore("thinned", 1);
        broker.configure("thinned", Map.of("segment.ms", "100", "min.cleanable.dirty.ratio", "0"));
        awaitOneRecordEach("thinned", "1");

        // A source that has no table of rejects commits nothing here.
        rig.declare(Map.of("source", SourceRig.topic(broker, "thinned", Format.DEBEZIUM, Optional.empty())));
        rig.admin.resetSource("source");
        follow("thinned", Format.DEBEZIUM);
        assertThat(firstRowOnceStopped("thinned")).isEqualTo("1 1 old");
    }

    @Test
    void aRowStaysStaleThroughResetsIfItsRejectedChangeHasExpired() throws Exception {
        broker.createTopic("outlived", 1);
        change("outlived", 1, "1", "old");
        change("outlived", 2, "1", "other");
        change("outlived", 1, "1.5", "new");
        follow("outlived", Format.DEBEZIUM);
        rig.awaitRows("SELECT count(*) FROM rejects WHERE place LIKE 'outlived%'", "1");
        broker.deleteRecordsBefore("outlived", 3);

        for (String v : List.of("2", "3")) {
            rig.admin.resetSource("source");
            rig.await("source", State.STREAMING, "");
            change("outlived", 1, v, LEFT_OUT);
            change("outlived", 2, v, LEFT_OUT);
            rig.awaitRows("SELECT * FROM outlived WHERE id = 2", "2 %s other".formatted(v));
            rig.awaitRows("SELECT * FROM outlived WHERE id = 1", "1 1 old");
        }
        change("outlived", 1, "4", "new");
        change("outlived", 1, "5", LEFT_OUT);
        rig.awaitRows("SELECT * FROM outlived WHERE id = 1", "1 5 new");
    }

    @Test
    void aResetTakesNoValueFromAStaleRowWhoseWholeRecordHasExpired() throws Exception {
        broker.createTopic("cramped", 1);
        change("cramped", 601, "1", "old");
        changeManyRows("cramped", "1", "old");
        changeManyRows("cramped", "5000000000", LEFT_OUT);
        follow("cramped", Format.DEBEZIUM);
        rig.awaitRows("SELECT count(*) FROM rejects WHERE place LIKE 'cramped%'", "600");
        broker.deleteRecordsBefore("cramped", 601);

        graph = graph.replace("cramped (id INT PRIMARY KEY, v INT", "cramped (id INT PRIMARY KEY, v BIGINT");
        rig.cluster.apply(graph);
        rig.admin.resetSource("source");
        change("cramped", 3, "7", "last");
        rig.awaitRows("SELECT id FROM cramped WHERE v <> 1", "3");
        assertThat(firstRowOnceAllIsRead("cramped")).isEqualTo("1 1 old");
    }

    @Test
    void aSourceWithoutRejectsGoesOnAfterALossOnceTheRowsAreSentAgain() throws Exception {
        broker.createTopic("strict_one", 1);
        landFirstRowAndStop("strict_one");
        change("strict_one", 1, "2", "new");
        change("strict_one", 1, "3", LEFT_OUT);
        change("strict_one", 3, "3", LEFT_OUT);
        change("strict_one", 2, "3", LEFT_OUT);
        broker.deleteRecordsBefore("strict_one", 2);
        rig.declare(Map.of("source", SourceRig.topic(broker, "strict_one", Format.DEBEZIUM, Optional.empty())));
        rig.await("source", State.STOPPED, "no longer has the offsets");
        rig.admin.resetSource("source");
        rig.await("source", State.STOPPED, "may leave a large value unchanged");

        change("strict_one", 1, "3", "another");
        rig.admin.resetSource("source");
        rig.await("source", State.STOPPED, "offset 4 may leave a large value unchanged");
        rig.awaitRows("TABLE strict_one", "1 1 old");

        change("strict_one", 2, "3", "new");
        send("strict_one", "3", null);
        rig.admin.resetSource("source");
        change("strict_one", 2, "4", LEFT_OUT);
        rig.awaitRows("SELECT * FROM strict_one ORDER BY id", "1 3 another", "2 4 new");
    }

    @Test
    void aMarkerIsNotTakenForADeletionWhileAnotherTopicIsHeldUp() throws Exception {
        broker.createTopic("blocked", 1);
        broker.createTopic("marked", 1, Map.of("cleanup.policy", "compact", "delete.retention.ms", "1000"));
        try (Producer<String, String> slow =
                        broker.producer(Map.of("transactional.id", "blocking", "transaction.timeout.ms", 600_000));
                Producer<String, String> quick = broker.producer(Map.of("transactional.id", "marking"))) {
            slow.initTransactions();
            quick.initTransactions();
            slow.beginTransaction();
            slow.send(new ProducerRecord<>("blocked", "{\"id\": 1}")).get();
            send("blocked", null, "{\"id\": 2}");
            rig.declare(Map.of("source", sourceOf("blocked", "marked")));
            eventually(() -> assertThat(rig.status("source").lag()).contains(1L));
            Thread.sleep(Duration.ofSeconds(2));

            for (int id = 1; id <= 2; id++) {
                quick.beginTransaction();
                quick.send(new ProducerRecord<>("marked", "" + id, "{\"id\": %d}".formatted(id)))
                        .get();
                quick.commitTransaction();
            }
            rig.awaitRows("SELECT * FROM marked ORDER BY id", "1", "2");
            slow.abortTransaction();
        }
        rig.awaitRows("TABLE blocked", "2");
    }

    @Test
    void aTableThatIsPutBackIsNotFollowedOverAGap() throws Exception {
        broker.createTopic("kept", 1);
        broker.createTopic("returning_later", 1);
        SourceSpec both = sourceOf("kept", "returning_later");
        send("returning_later", "1", "{\"id\": 1}");
        rig.declare(Map.of("source", both));
        rig.awaitRows("TABLE returning_later", "1");
        follow("kept", Format.JSON);
        send("kept", "1", "{\"id\": 1}");
        rig.awaitRows("TABLE kept", "1");
        send("returning_later", "1", null);
        broker.deleteRecordsBefore("returning_later", 2);

        rig.declare(Map.of("source", both));
        rig.await("source", State.STOPPED, "returning_later already holds rows");
        rig.query("DELETE FROM returning_later RETURNING id");
        send("returning_later", "2", "{\"id\": 2}");
        rig.admin.resetSource("source");
        rig.awaitRows("TABLE returning_later", "2");
    }

    @Test
    void whatIsCommittedBehindAnOpenTransactionCountsAsLagAndItsOwnRecordsDoNot() throws Exception {
        broker.createTopic("held", 1);
        try (Producer<String, String> slow =
                broker.producer(Map.of("transactional.id", "slow", "transaction.timeout.ms", 600_000))) {
            slow.initTransactions();
            slow.beginTransaction();
            slow.send(new ProducerRecord<>("held", "{\"id\": 1}")).get();
            follow("held", Format.JSON);
            rig.await("source", State.STREAMING, "");

            send("held", null, "{\"id\": 2}");
            eventually(() -> assertThat(rig.status("source").lagSeconds()).isGreaterThan(3));
            eventually(() -> assertThat(rig.status("source").lag()).contains(1L));
            slow.abortTransaction();
        }
        rig.awaitRows("TABLE held", "2");
        eventually(() -> assertThat(rig.status("source").lag()).contains(0L));
    }

    /** A compacted topic that keeps every record until it is told to {@link #compact}. */
    private static void createWhole(String topic) throws Exception {
        broker.createTopic(topic, 1, Map.of("cleanup.policy", "compact"));
    }

    /** Until one record is left of each of these keys. Only a segment that has been followed by another is compacted. */
    private static void compact(String topic, String... keys) throws Exception {
        broker.configure(topic, COMPACTED);
        awaitOneRecordEach(topic, keys);
    }

    private static void awaitOneRecordEach(String topic, String... keys) {
        eventually(() -> {
            var _ = producer.send(new ProducerRecord<>(topic, "0", null));
            assertThat(broker.keys(topic)).containsOnlyOnce(keys);
        });
    }

    private static void landFirstRowAndStop(String topic) throws Exception {
        change(topic, 1, "1", "old");
        follow(topic, Format.DEBEZIUM);
        rig.awaitRows("TABLE " + topic, "1 1 old");
        rig.await("source", State.STREAMING, "");
        rig.declare(Map.of());
    }

    private static void replaceLargeValueAndLeaveItOut(String topic) throws Exception {
        change(topic, 1, "2", "new");
        change(topic, 1, "3", LEFT_OUT);
        change(topic, 3, "1", "last");
    }

    private static String firstRowOnceAllIsRead(String table) {
        rig.awaitRows("SELECT id FROM %s WHERE id = 3".formatted(table), "3");
        return String.join(
                " ", rig.query("SELECT * FROM %s WHERE id = 1".formatted(table)).getFirst());
    }

    private static String firstRowOnceStopped(String table) {
        rig.await("source", State.STOPPED, "may leave a large value unchanged");
        return String.join(
                " ", rig.query("SELECT * FROM %s WHERE id = 1".formatted(table)).getFirst());
    }

    private static SourceSpec sourceOf(String first, String second) {
        return new SourceSpec(
                Map.of(first, first, second, second),
                Optional.empty(),
                Optional.empty(),
                SourceRig.topic(broker, first, Format.JSON, Optional.empty()).kafka());
    }

    private static void edit(String columns, String more) {
        graph = graph.replace(columns, columns + more);
        rig.cluster.apply(graph);
    }

    private static void follow(String topic, Format format) {
        rig.declare(Map.of("source", SourceRig.topic(broker, topic, format, Optional.of("rejects"))));
    }

    private static void change(String topic, int id, String v, String body) throws Exception {
        send(topic, "" + id, update(id, v, body));
    }

    private static void changeManyRows(String topic, String v, String body) throws Exception {
        for (int id = 1; id < 600; id++) {
            var _ = producer.send(new ProducerRecord<>(topic, "" + id, update(id, v, body)));
        }
        change(topic, 600, v, body);
    }

    private static String update(int id, String v, String body) {
        return """
                {"op":"u","after":{"id":%d,"v":%s,"body":"%s","w":5}}""".formatted(id, v, body);
    }

    private static void send(String topic, String key, String value) throws Exception {
        producer.send(new ProducerRecord<>(topic, key, value)).get();
    }
}
