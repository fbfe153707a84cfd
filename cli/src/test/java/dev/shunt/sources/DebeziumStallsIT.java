package dev.shunt.sources;

import static dev.shunt.testing.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.admin.Json;
import dev.shunt.admin.SourceSpec;
import dev.shunt.admin.SourceStatus.State;
import dev.shunt.testing.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Transactions of Debezium's whose end counts changes that have not come. Each test has a connector with two tables, of two
 * partitions each. Its records are an hour old, so a stall has lasted that long.
 */
class DebeziumStallsIT {
    private static final List<String> CONNECTORS = List.of(
            "stalled",
            "added",
            "widened",
            "split",
            "expired",
            "compacted",
            "sifted",
            "emptied",
            "unread",
            "rebegun",
            "outlived",
            "skewed",
            "behind",
            "halved",
            "whole",
            "joined");
    /** More transactions than a source keeps the ends of. */
    private static final int BACKLOG = 34_000;

    @TempDir
    private static Path folder;

    private static String graph = CONNECTORS.stream()
            .map("CREATE TABLE %1$s_a (id INT PRIMARY KEY); CREATE TABLE %1$s_b (id INT PRIMARY KEY);"::formatted)
            .collect(Collectors.joining());
    private static KafkaBroker broker;
    private static SourceRig rig;
    private static Producer<String, String> producer;

    private String connector = "";
    private boolean awaitsEachRecord = true;
    private long millis = System.currentTimeMillis() - Duration.ofHours(1).toMillis();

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
    void aLongStallStopsTheSourceUntilItEnds() throws Exception {
        connect("stalled");
        begin(7);
        change(7, "a", 0, 1);
        end(7, 2, 0);
        follow(false, "a", "b");
        rig.await("source", State.STOPPED, "stalled 7 lacks changes in stalled.public.a");
        assertThat(rig.query("TABLE stalled_a")).isEmpty();

        change(7, "a", 1, 2);
        rig.awaitRows("SELECT id FROM stalled_a ORDER BY id", "1", "2");
        rig.await("source", State.STREAMING, "");
    }

    @Test
    void aTableThatIsAddedWaitsForAStalledPartitionOfAnotherButNotForWhatHasLanded() throws Exception {
        connect("added");
        sendOneChangeToEach(7, 1);
        follow(false, "a");
        rig.awaitRows("TABLE added_a", "1");
        begin(8);
        change(8, "b", 0, 2);
        end(8, 1, 1);

        follow(false, "a", "b");
        rig.await("source", State.STOPPED, "added 8 lacks changes in added.public.a");
        rig.awaitRows("TABLE added_b", "1");

        change(8, "a", 1, 2);
        rig.awaitRows("SELECT count(*) FROM added_a JOIN added_b USING (id)", "2");
    }

    @Test
    void soDoesATableThatHasGainedAColumn() throws Exception {
        connect("widened");
        sendOneChangeToEach(7, 1);
        follow(false, "a", "b");
        rig.awaitRows("TABLE widened_b", "1");
        rig.declare(Map.of());
        begin(8);
        change(8, "b", 0, 2);
        end(8, 1, 1);
        graph = graph.replace("widened_b (id INT PRIMARY KEY", "widened_b (id INT PRIMARY KEY, n INT");
        rig.cluster.apply(graph);

        follow(false, "a", "b");
        rig.await("source", State.STOPPED, "widened 8 lacks changes in widened.public.a");
        rig.awaitRows("SELECT id FROM widened_b", "1");

        change(8, "a", 1, 2);
        rig.awaitRows("SELECT sum(n) FROM widened_a JOIN widened_b USING (id)", "3");
    }

    @Test
    void aPartThatHadLandedBeforeIsNotAwaited() throws Exception {
        connect("split");
        change(7, "a", 0, 1);
        follow(true, "a", "b");
        rig.awaitRows("TABLE split_a", "1");
        rig.declare(Map.of());
        millis = System.currentTimeMillis();
        change(7, "a", 1, 2);
        end(7, 2, 0);

        follow(false, "a", "b");
        rig.awaitRows("SELECT id FROM split_a ORDER BY id", "1", "2");
    }

    @Test
    void changesThatHadExpiredBeforeTheirTopicWasFirstReadAreNotAwaited() throws Exception {
        connect("expired");
        sendOneChangeToEach(7, 1);
        broker.deleteRecordsBefore("expired.public.a", 1);

        follow(false, "a", "b");
        rig.awaitRows("TABLE expired_b", "1");
    }

    @Test
    void aStalledPartitionThatHasLostOnlyEarlierRecordsIsAwaited() throws Exception {
        connect("emptied");
        sendOneChangeToEach(7, 1);
        follow(false, "a");
        rig.awaitRows("TABLE emptied_a", "1");
        rig.declare(Map.of());
        stallAtAnEmptiedPartition();

        follow(false, "a", "b");
        assertNoPartLands();

        change(8, "a", 0, 2);
        rig.awaitRows("SELECT count(*) FROM emptied_a JOIN emptied_b USING (id)", "2");
    }

    @Test
    @ExpectedToFail(
            value =
                    "Debezium's transactions: a stall is missed at a partition that was emptied before it was first read",
            withExceptions = AssertionError.class)
    void soIsOneThatWasEmptiedBeforeItWasFirstRead() throws Exception {
        connect("unread");
        sendOneChangeToEach(7, 1);
        stallAtAnEmptiedPartition();

        follow(false, "a", "b");
        assertNoPartLands();
    }

    @Test
    void changesThatWereSentBeforeTheirTransactionWasBegunAgainAreFound() throws Exception {
        connect("rebegun");
        begin(7);
        change(7, "a", 0, 1);
        change(7, "a", 0, 2);
        millis += Duration.ofMinutes(5).toMillis();
        begin(7);
        change(7, "a", 0, 3);
        change(7, "b", 0, 1);
        end(7, 3, 1);
        follow(false, "a");
        rig.awaitRows("SELECT count(*) FROM rebegun_a", "3");

        follow(false, "a", "b");
        rig.awaitRows("TABLE rebegun_b", "1");
    }

    @Test
    void changesThatLandedAndHaveExpiredSinceAreNotAwaited() throws Exception {
        connect("outlived");
        sendOneChangeToEach(7, 1);
        follow(false, "a");
        rig.awaitRows("TABLE outlived_a", "1");
        broker.deleteRecordsBefore("outlived.public.a", 1);

        follow(false, "a", "b");
        rig.awaitRows("TABLE outlived_b", "1");
    }

    @Test
    void norAreTheyIfTheirBeginningWasStampedJustAfterThem() throws Exception {
        connect("skewed");
        change(7, "a", 0, 1);
        begin(7);
        change(7, "b", 0, 1);
        end(7, 1, 1);
        follow(false, "a");
        rig.awaitRows("TABLE skewed_a", "1");
        broker.deleteRecordsBefore("skewed.public.a", 1);

        follow(false, "a", "b");
        rig.awaitRows("TABLE skewed_b", "1");
    }

    @Test
    void norAreThoseThatLandedAndThatCompactionHasRemovedSince() throws Exception {
        connect(
                "compacted",
                Map.of("cleanup.policy", "compact", "segment.ms", "100", "min.cleanable.dirty.ratio", "0"));
        begin(6);
        change(6, "a", 0, 9);
        end(6, 1, 0);
        millis += Duration.ofMinutes(10).toMillis();
        sendOneChangeToEach(7, 1);
        // Only a segment that has been followed by another is compacted.
        for (int id = 1; id <= 2; id++) {
            millis += 1_000;
            begin(7 + id);
            change(7 + id, "a", 0, id);
            end(7 + id, 1, 0);
        }
        eventually(() -> assertThat(broker.keys("compacted.public.a")).containsExactly("9", "1", "2"));
        follow(true, "a");
        rig.awaitRows("SELECT count(*) FROM compacted_a", "3");

        follow(false, "a", "b");
        rig.awaitRows("TABLE compacted_b", "1");
    }

    @Test
    void aSourceThatIsDeclaredFilteredWaitsForNoCounts() throws Exception {
        connect("sifted");
        begin(7);
        change(7, "a", 0, 1);
        end(7, 2, 0);
        follow(false, "a", "b");
        rig.await("source", State.STOPPED, "set filtered = true");

        follow(true, "a", "b");
        rig.awaitRows("TABLE sifted_a", "1");
    }

    @Test
    void aStallIsFoundAtTheFarEndOfALongBacklog() throws Exception {
        connect("behind");
        for (int transaction = 7; transaction <= 8; transaction++) {
            begin(transaction);
            change(transaction, "b", 0, transaction);
            end(transaction, 1, 1);
        }
        sendBacklog(0, 1);

        follow(false, "a", "b");
        assertNothingOfBLandsBefore(7, "a");
        change(7, "a", 1, 7);
        assertNothingOfBLandsBefore(8, "a");

        change(8, "a", 1, 8);
        rig.awaitRows("SELECT count(*) FROM behind_a JOIN behind_b USING (id)", "2");
        rig.await("source", State.STREAMING, "");
    }

    @Test
    void soItIsIfOneOfTwoChangesInOneTopicHasCome() throws Exception {
        connect("halved");
        begin(7);
        change(7, "b", 0, 1);
        end(7, 0, 2);
        sendBacklog(0, 1);

        follow(false, "a", "b");
        assertNothingOfBLandsBefore(7, "b");

        change(7, "b", 1, 2);
        rig.awaitRows("SELECT count(*) FROM halved_b", "102");
    }

    @Test
    void soItIsIfTheBacklogIsThatOfATableThatIsAdded() throws Exception {
        connect("joined");
        sendOneChangeToEach(7, 1);
        begin(8);
        change(8, "b", 0, 2);
        end(8, 1, 1);
        sendBacklog(1, 1);
        follow(false, "a");
        rig.awaitRows("SELECT count(*) FROM joined_a", "101");

        follow(false, "a", "b");
        assertNothingOfBLandsBefore(8, "a");

        change(8, "a", 1, 2);
        rig.awaitRows("SELECT count(*) FROM joined_a JOIN joined_b USING (id)", "102");
    }

    @Test
    void aLongBacklogDoesNotWaitForChangesThatCameLateOrWereOvertakenNorForATransactionThatSentNone() throws Exception {
        connect("whole");
        begin(5);
        change(5, "b", 0, 5);
        end(5, 1, 1);
        begin(6);
        change(6, "a", 0, 6);
        change(6, "a", 1, 7);
        end(6, 2, 0);
        begin(7);
        end(7, 1, 1);
        begin(8);
        change(8, "b", 0, 8);
        end(8, 1, 1);
        sendBacklog(0, 1);
        change(8, "a", 1, 8);

        follow(false, "a", "b");
        rig.awaitRows("SELECT count(*) FROM whole_b", "102");
    }

    /** Each transaction has so many changes in the first partition of each table, to 100 rows in all. */
    private void sendBacklog(int toA, int toB) throws Exception {
        awaitsEachRecord = false;
        for (int transaction = 100; transaction < 100 + BACKLOG; transaction++) {
            begin(transaction);
            for (int number = 0; number < toA + toB; number++) {
                change(transaction, number < toA ? "a" : "b", 0, 100 + transaction % 100);
            }
            end(transaction, toA, toB);
        }
        producer.flush();
        awaitsEachRecord = true;
    }

    private void assertNothingOfBLandsBefore(int transaction, String stalled) {
        String rows = "SELECT count(*) FROM %s_b".formatted(connector);
        String lack = "%1$s %2$d lacks changes in %1$s.public.%3$s".formatted(connector, transaction, stalled);
        eventually(() -> assertThat(rig.status("source").detail().contains(lack)
                        || !rig.query(rows).equals(List.of(List.of("0"))))
                .isTrue());
        assertThat(rig.query(rows)).containsExactly(List.of("0"));
    }

    private void stallAtAnEmptiedPartition() throws Exception {
        broker.deleteRecordsBefore(connector + ".public.a", 1);
        millis += Duration.ofMinutes(10).toMillis();
        begin(8);
        change(8, "b", 0, 2);
        end(8, 1, 1);
    }

    private void assertNoPartLands() {
        String part = "SELECT id FROM %s_b WHERE id = 2".formatted(connector);
        eventually(() -> assertThat(rig.status("source").detail().contains(connector + " 8 lacks changes")
                        || !rig.query(part).isEmpty())
                .isTrue());
        assertThat(rig.query(part)).isEmpty();
    }

    private void connect(String name) throws Exception {
        connect(name, Map.of());
    }

    private void connect(String name, Map<String, String> settingsOfA) throws Exception {
        connector = name;
        broker.createTopic(name + ".public.a", 2, settingsOfA);
        broker.createTopic(name + ".public.b", 2);
        broker.createTopic(name + ".transaction", 1);
    }

    private void follow(boolean isFiltered, String... tables) {
        var topics = new TreeMap<String, String>();
        Arrays.stream(tables).forEach(table -> topics.put(connector + "_" + table, connector + ".public." + table));
        SourceSpec.Kafka kafka = Json.read(
                "{\"brokers\":\"%s\",\"format\":\"debezium\",\"follows\":\"topic\",\"filtered\":%s}"
                        .formatted(broker.address(), isFiltered),
                SourceSpec.Kafka.class);
        rig.declare(Map.of("source", new SourceSpec(topics, Optional.empty(), Optional.empty(), Optional.of(kafka))));
    }

    private void sendOneChangeToEach(int transaction, int id) throws Exception {
        begin(transaction);
        change(transaction, "a", 0, id);
        change(transaction, "b", 0, id);
        end(transaction, 1, 1);
    }

    private void begin(int transaction) throws Exception {
        send("transaction", 0, transaction, "{\"status\":\"BEGIN\",\"id\":\"%d:400\"}".formatted(transaction));
    }

    private void change(int transaction, String table, int partition, int id) throws Exception {
        send("public." + table, partition, id, """
                {"op":"c","source":{"name":"%s","txId":%d},"transaction":{},"after":{"id":%3$d,"n":%3$d}}""".formatted(connector, transaction, id));
    }

    private void end(int transaction, int toA, int toB) throws Exception {
        send("transaction", 0, transaction, """
                {"status":"END","id":"%d:600","data_collections":[{"data_collection":"public.a","event_count":%d},
                {"data_collection":"public.b","event_count":%d}]}""".formatted(transaction, toA, toB));
    }

    private void send(String topic, int partition, int key, String value) throws Exception {
        Future<?> sent =
                producer.send(new ProducerRecord<>(connector + "." + topic, partition, millis++, "" + key, value));
        if (awaitsEachRecord) {
            sent.get();
        }
    }
}
