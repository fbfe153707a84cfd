package dev.shunt.sources;

import static dev.shunt.testing.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.shunt.admin.Json;
import dev.shunt.admin.SourceSpec;
import dev.shunt.admin.SourceStatus.State;
import dev.shunt.testing.LocalCluster;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.Base64;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * The orders in which Debezium's records can arrive, and which a real connector cannot be made to show. They are written by hand, in
 * its form. Transaction {@code n} commits at LSN {@code 100 n}, and its changes lie before all commits, as those of a long one do.
 */
class DebeziumOrderIT {
    private static final int CASES = 58;
    private static final String LEFT_OUT = "__debezium_unavailable_value";
    private static final String ALTER_B = """
            {"source":{"snapshot":null},"databaseName":"public","ddl":"ALTER TABLE b %s",
            "tableChanges":[{"type":"ALTER","id":"\\"public\\".\\"b\\""}]}""";

    @TempDir
    private static Path folder;

    private static KafkaBroker broker;
    private static SourceRig rig;
    private static ScriptedOrigin origin;
    private static Producer<String, String> producer;
    private static int cases;
    private static String graph = SourceRig.REJECTS;

    /** The case's connector, and the end of its tables' names. Those are a and b, and k, which has no key. */
    private final String name = "c" + cases++;

    private final Map<String, String> settings = new HashMap<>(KafkaConnect.FAITHFUL);
    private final Map<String, String> headers = new HashMap<>();
    private Map<String, String> login = origin.usePostgres();
    private long clock = System.currentTimeMillis();
    private boolean awaitsEachRecord = true;
    /** What the reading of the catalog at a snapshot claims to see: all that the case will commit. */
    private String visible = "999999:999999:";

    /** As MySQL's DDL has them. */
    private String columns = "id INT, v TEXT";

    private String placeOfSnapshot = "";
    private int heartbeats;
    private int lastSnapshot;
    /** By table, the rows of that snapshot so far. */
    private final Map<String, Integer> counts = new HashMap<>();

    @BeforeAll
    static void start() throws IOException, SQLException {
        origin = new ScriptedOrigin(folder.resolve("mysql"));
        broker = new KafkaBroker(folder.resolve("kafka"));
        rig = new SourceRig(LocalCluster.start(folder, 1));

        for (int number = 0; number < CASES; number++) {
            graph += """
                    CREATE TABLE a_c%1$d (id INT PRIMARY KEY, v TEXT); CREATE TABLE b_c%1$d (id INT PRIMARY KEY, v TEXT);
                    CREATE TABLE k_c%1$d (id INT, v TEXT);""".formatted(number);
        }
        rig.cluster.apply(graph);
        producer = broker.producer(Map.of("linger.ms", 0));
    }

    @AfterAll
    static void stop() throws SQLException {
        producer.close();
        rig.close();
        origin.close();
        broker.close();
    }

    @BeforeEach
    void createTopics() throws Exception {
        settings.put("connector.class", "io.debezium.connector.postgresql.PostgresConnector");
        settings.put("plugin.name", "pgoutput");
        settings.put("topic.prefix", name);
        settings.put("notification.sink.topic.name", name + ".notifications");
        broker.createTopic(name + ".notifications", 1);
        broker.createTopic(name + ".transaction", 1);
        broker.createTopic(name + ".message", 1);
        broker.createTopic(name, 1);
        broker.createTopic(topic("a"), 2);
        broker.createTopic(topic("b"), 1);
    }

    @AfterEach
    void forgetSources() {
        rig.forgetAll();
    }

    @Test
    void aTransactionWaitsForItsEndAndThenForEveryChangeThatItCountsAndSoDoLaterOnes() throws Exception {
        followAfterASnapshot();
        change(1, 1, "a", 0, "u", 1, "x");
        rig.await("source", State.STREAMING, "wait for their transaction's end");
        end(1, "a", 2, "unfollowed", 5);
        change(2, 1, "b", 0, "u", 1, "y");
        end(2, "b", 1);
        // Its connector has started again.
        change(1, 1, "a", 0, "u", 1, "x");
        rig.await("source", State.STREAMING, "transaction 1 waits for 1 of its changes");
        eventually(() -> assertThat(rig.status("source").lagSeconds()).isGreaterThan(2));
        assertThat(rows()).containsExactly("a 1 old", "b 1 old");

        change(1, 2, "a", 1, "c", 2, "x");
        awaitRows("a 1 x", "a 2 x", "b 1 y");
        eventually(() -> assertThat(rig.status("source").lag()).contains(0L));
    }

    @Test
    void aLongBacklogWaitsBehindAStalledPartitionAndThenLandsInWholeTransactions() throws Exception {
        int last = 80_000;
        followAfterASnapshot();
        awaitsEachRecord = false;
        for (int transaction = 2; transaction <= last; transaction++) {
            if (transaction > 2) {
                change(transaction, 1, "a", 0, "c", transaction, "x");
            }
            send("b", 0, transaction, logged(transaction, 1, 2, "c", transaction, "x"));
            end(transaction, "a", 1, "b", 1);
        }
        producer.flush();
        rig.await("source", State.STREAMING, "transaction 2 waits for 1 of its changes");
        assertThat(rows()).containsExactly("a 1 old", "b 1 old");

        change(2, 1, "a", 1, "c", 2, "x");

        var seen = new HashSet<List<String>>();
        String counts = "SELECT (SELECT count(*) FROM a_%1$s), (SELECT count(*) FROM b_%1$s)".formatted(name);
        eventually(() -> {
            seen.addAll(rig.query(counts));
            assertThat(seen).contains(List.of("" + last, "" + last));
        });
        assertThat(seen).allMatch(both -> both.getFirst().equals(both.getLast()));
    }

    @Test
    void whatIsSentAgainLandsOnceThoughTheSourceHasRestartedAndRowsShareAnLsn() throws Exception {
        broker.createTopic(topic("k"), 1);
        snapshot(1, "a", 1, "last");
        follow("a", "k");
        for (int run = 0; run < 2; run++) {
            send("k", 0, null, logged(1, 1, 5, "c", 7, "same"));
            send("k", 0, null, logged(1, 2, 5, "c", 7, "same"));
            change(1, 1, "a", 0, "u", 1, "first");
            end(1, "k", 2, "a", 1);
            change(2, 1, "a", 0, "u", 1, "second");
            end(2, "a", 1);
            awaitRows("a 1 second", "k 7 same", "k 7 same");
            eventually(() -> assertThat(rig.status("source").lag()).contains(0L));
            rig.declare(Map.of());
            follow("a", "k");
        }
        change(3, 1, "a", 1, "c", 2, "third");
        end(3, "a", 1);
        awaitRows("a 1 second", "a 2 third", "k 7 same", "k 7 same");
        assertThat(rig.status("source").changes()).isEqualTo(6);
    }

    @Test
    void aTransactionWhoseChangesAreNumberedAfreshInItsMiddleLandsWhole() throws Exception {
        followAfterASnapshot();
        end(1);
        begin(2);
        send("b", 0, 2, logged(2, 1, 11, "c", 2, "x"));
        send("b", 0, 3, logged(2, 2, 12, "c", 3, "x"));
        // It goes on after the first, and passes an earlier commit again on its way there.
        begin(1);
        end(1);
        begin(2);
        end(2, "b", 2);
        rig.await("source", State.STREAMING, "transaction 2 waits for 2 of its changes");
        assertThat(rows()).containsExactly("a 1 old", "b 1 old");

        send("b", 0, 3, logged(2, 1, 12, "c", 3, "x"));
        send("b", 0, 4, logged(2, 2, 12, "c", 4, "x"));
        awaitRows("a 1 old", "b 1 old", "b 2 x", "b 3 x", "b 4 x");
    }

    @Test
    void soDoesOneWhoseSecondCopiesLieBehindAChangeOfTheNext() throws Exception {
        followAfterASnapshot();
        // The connector dies when one partition is ahead of the topic of transactions.
        // The origin gets the second transaction late, so that the restart's comparison lets the first land alone.
        String lastOfTheNext = logged(2, 2, 2, "u", 2, "y");
        begin(1);
        change(1, 1, "a", 0, "u", 1, "x");
        produce(topic("a"), 0, "{\"id\":1}", logged(2, 1, 1, "u", 1, "y"));
        restartConnector();
        begin(1);
        change(1, 2, "a", 1, "c", 2, "x");
        end(1, "a", 2);
        produce(topic("a"), 1, "{\"id\":2}", lastOfTheNext);
        rig.await("source", State.STREAMING, "transaction 1 waits for 1 of its changes");
        assertThat(rows()).containsExactly("a 1 old", "b 1 old");

        change(1, 1, "a", 0, "u", 1, "x");
        awaitRows("a 1 x", "a 2 x", "b 1 old");
        change(2, 1, "a", 0, "u", 1, "y");
        origin.apply("a", lastOfTheNext);
        end(2, "a", 2);
        awaitRows("a 1 y", "a 2 y", "b 1 old");
    }

    @Test
    void afterARestartTransactionsWaitUntilTheStreamHasReachedTheOrigin() throws Exception {
        followAfterASnapshot();
        begin(1);
        change(1, 1, "a", 0, "u", 1, "x");
        change(2, 1, "a", 0, "u", 1, "y");
        restartConnector();
        begin(1);
        change(1, 2, "a", 1, "c", 2, "x");
        end(1, "a", 2);
        change(2, 2, "a", 1, "u", 2, "y");
        change(1, 1, "a", 0, "u", 1, "x");
        rig.await("source", State.STREAMING, "with the origin, as the connector has started again");
        assertThat(rows()).containsExactly("a 1 old", "b 1 old");

        change(2, 1, "a", 0, "u", 1, "y");
        end(2, "a", 2);
        awaitRows("a 1 y", "a 2 y", "b 1 old");
    }

    @Test
    void aRestartJustAfterABeginningStopsTheSourceUnlessTheFirstChangesAreSeenToCome() throws Exception {
        followAfterASnapshot();
        end(1);
        begin(2);
        restartConnector();
        change(2, 1, "b", 0, "u", 1, "x");
        end(2, "b", 1);
        // It is within its transaction, and behind the earlier commit.
        begin(3);
        send("b", 0, 2, logged(3, 1, 210, "c", 2, "x"));
        restartConnector();
        send("a", 0, 2, logged(3, 1, 220, "c", 2, "x"));
        end(3, "a", 1, "b", 1);
        awaitRows("a 1 old", "a 2 x", "b 1 x", "b 2 x");

        begin(4);
        restartConnector();
        send("b", 0, 1, logged(4, 1, 310, "u", 1, "second half"));
        end(4, "b", 1);
        rig.await("source", State.STOPPED, "started again within transaction 4");
        assertThat(rows()).containsExactly("a 1 old", "a 2 x", "b 1 x", "b 2 x");

        snapshot(2, "b", 5, "last");
        rig.admin.resetSource("source");
        awaitRows("b 5 old");
    }

    @Test
    void soItDoesIfTheRestIsInTablesThatItDoesNotFollow() throws Exception {
        followAfterASnapshot();
        end(1);
        begin(2);
        restartConnector();
        end(2, "unfollowed", 1);
        rig.await("source", State.STOPPED, "started again within transaction 2");
    }

    @Test
    void soItDoesIfThatTransactionThenEndsEmptyThoughTheNotificationIsLateAndTheSourceHasRestarted() throws Exception {
        followAfterASnapshot();
        end(1);
        begin(2);
        beginRun();
        long restart = clock;
        end(2);
        begin(3);
        end(3);
        rig.declare(Map.of());
        follow("a", "b");
        rig.await("source", State.STREAMING, "");
        eventually(() -> assertThat(rig.status("source").lag()).contains(0L));
        rig.declare(Map.of());
        follow("a", "b");
        change(4, 1, "b", 0, "u", 1, "x");
        end(4, "b", 1);
        rig.await("source", State.STREAMING, "waits for the connector's notification");
        announce("SKIPPED", restart, Map.of());
        rig.await("source", State.STOPPED, "started again within transaction 2");
        assertThat(rows()).containsExactly("a 1 old", "b 1 old");
    }

    @Test
    void soItDoesIfOnlyTheEarlierRunHasSentThoseChanges() throws Exception {
        followAfterASnapshot();
        end(1);
        begin(2);
        change(2, 1, "a", 0, "u", 1, "x");
        restartConnector();
        send("b", 0, 1, logged(2, 1, 110, "u", 1, "x"));
        end(2, "b", 1);
        rig.await("source", State.STOPPED, "started again within transaction 2");
        assertThat(rows()).containsExactly("a 1 old", "b 1 old");
    }

    @Test
    void soDoesAnUpdateOfAKeyThatHasOnlyItsDeletion() throws Exception {
        followAfterASnapshot();
        headers.put("__debezium.newkey", "{\"id\":2}");
        change(1, 1, "b", 0, "d", 1, "");
        end(1, "b", 1);
        rig.await("source", State.STOPPED, "started again within transaction 1");
        assertThat(rows()).containsExactly("a 1 old", "b 1 old");
    }

    @Test
    void aTruncationKeepsItsPlaceAmongOtherPartitionsAndIsNotRepeatedInThem() throws Exception {
        followAfterASnapshot();
        send("a", 0, null, logged(1, 2, 2, "t", 0, ""));
        change(1, 3, "a", 0, "c", 3, "after");
        end(1, "a", 3);
        rig.await("source", State.STREAMING, "transaction 1 waits");
        change(1, 1, "a", 1, "c", 2, "before");
        awaitRows("a 3 after", "b 1 old");

        broker.growTopic(topic("a"), 3);
        rig.await("source", State.STREAMING, "5 partitions");
        try (Producer<String, String> later = broker.producer(Map.of())) {
            later.send(new ProducerRecord<>(topic("a"), 2, null, logged(1, 2, 2, "t", 0, "")))
                    .get();
        }
        change(2, 1, "b", 0, "u", 1, "x");
        end(2, "b", 1);
        awaitRows("a 3 after", "b 1 x");
        eventually(() -> assertThat(rig.status("source").lag()).contains(0L));
        awaitRows("a 3 after", "b 1 x");
    }

    @Test
    void aChangeThatCanNoLongerComeStopsTheSourceAndASnapshotAndAResetMendThat() throws Exception {
        followAfterASnapshot();
        change(1, 1, "a", 0, "u", 1, "x");
        end(1, "a", 1, "b", 1);
        change(2, 1, "b", 0, "u", 1, "y");
        end(2, "b", 1);
        rig.await("source", State.STOPPED, "does not have the changes that the end of transaction 1 counts");
        assertThat(rows()).containsExactly("a 1 old", "b 1 old");

        snapshot(2, "b", 2, "last");
        rig.admin.resetSource("source");
        awaitRows("b 2 old");
    }

    @Test
    void aSnapshotReplacesAllRowsAtItsLastAndOutlastsOneThatFailed() throws Exception {
        followAfterASnapshot();
        change(5, 1, "b", 0, "u", 1, "x");
        end(5, "b", 1);
        awaitRows("a 1 old", "b 1 x");
        snapshot(2, "a", 2, "first");
        snapshot(2, "a", 3, "true");
        snapshot(3, "a", 3, "first");
        snapshot(3, "a", 4, "last_in_data_collection");
        rig.await("source", State.COPYING, "the end of the connector's snapshot");
        assertThat(rows()).containsExactly("a 1 old", "b 1 x");

        broker.createTopic(topic("unfollowed"), 1);
        snapshot(3, "unfollowed", 1, "last");
        awaitRows("a 3 old", "a 4 old");
        // The origin is another server now.
        change(1, 1, "b", 0, "c", 1, "y");
        end(1, "b", 1);
        awaitRows("a 3 old", "a 4 old", "b 1 y");
    }

    @Test
    void aLogThatGoesBackWithoutASnapshotStopsTheSource() throws Exception {
        followAfterASnapshot();
        change(5, 1, "b", 0, "u", 1, "x");
        end(5, "b", 1);
        send("b", 0, 1, logged(2, 1, 1, "u", 1, "y").replace("\"ts_ms\":20000", "\"ts_ms\":90000"));
        end(2, "b", 1);
        rig.await("source", State.STOPPED, "the origin's log has gone back");
        assertThat(rows()).containsExactly("a 1 old", "b 1 x");
    }

    @Test
    void aSnapshotThatLeavesOutATableStopsTheSource() throws Exception {
        followAfterASnapshot();
        beginSnapshot(2);
        counts.remove("b");
        snapshot(2, "a", 2, "last");
        rig.await("source", State.STOPPED, "no complete snapshot of " + topic("b"));
        assertThat(rows()).containsExactly("a 1 old", "b 1 old");
    }

    @Test
    void soDoesOneThatTheConnectorDoesNotFinish() throws Exception {
        followAfterASnapshot();
        snapshot(2, "a", 2, "first");
        restartConnector();
        rig.await("source", State.STOPPED, "did not finish its snapshot");
        assertThat(rows()).containsExactly("a 1 old", "b 1 old");
    }

    @Test
    void soDoesAddingATableThatTheLastSnapshotLeftOut() throws Exception {
        beginSnapshot(1);
        counts.remove("b");
        snapshot(1, "a", 1, "last");
        follow("a");
        awaitRows("a 1 old");
        follow("a", "b");
        rig.await("source", State.STOPPED, "no complete snapshot of " + topic("b"));
    }

    @Test
    void aSnapshotWaitsForATransactionFromAfterIt() throws Exception {
        snapshot(1, "a", 1, "first");
        announceCounts(clock);
        follow("a");
        rig.await("source", State.COPYING, "a transaction from after the connector's snapshot");
        assertThat(rows()).isEmpty();
        end(0);
        awaitRows("a 1 old");
    }

    @Test
    void aTableThatIsAddedComesUpToTheOthersAndWaitsWithThem() throws Exception {
        snapshot(1, "a", 1, "first");
        snapshot(1, "b", 1, "last");
        follow("a");
        change(1, 1, "a", 0, "u", 1, "x");
        change(1, 1, "b", 0, "u", 1, "x");
        end(1, "a", 1, "b", 1);
        awaitRows("a 1 x");
        rig.declare(Map.of());
        change(2, 1, "b", 0, "u", 1, "y");
        end(2, "a", 1, "b", 1);

        follow("a", "b");
        rig.await("source", State.COPYING, "transaction 2 waits for 1 of its changes in " + topic("a"));
        assertThat(rows()).containsExactly("a 1 x");
        change(2, 1, "a", 0, "u", 1, "y");
        awaitRows("a 1 y", "b 1 y");
    }

    @Test
    void soDoesOneThatHasGainedAColumn() throws Exception {
        snapshot(1, "a", 1, "last");
        change(1, 1, "b", 0, "c", 1, "x\",\"w\":\"x");
        end(1, "b", 1);
        follow("a", "b");
        awaitRows("a 1 old", "b 1 x");
        rig.declare(Map.of());
        change(2, 1, "b", 0, "u", 1, "y\",\"w\":\"y");
        end(2, "a", 1, "b", 1);
        redefine("b", "v TEXT, w TEXT");
        String joined = "SELECT a.v, b.v, coalesce(w, '-') FROM a_%1$s a, b_%1$s b".formatted(name);

        follow("a", "b");
        rig.await("source", State.COPYING, "transaction 2 waits for 1 of its changes in " + topic("a"));
        assertThat(rig.query(joined)).containsExactly(List.of("old", "x", "-"));
        change(2, 1, "a", 0, "u", 1, "y");
        rig.awaitRows(joined, "y y y");
    }

    @Test
    void aStalledPartitionThatHasLostOnlyEarlierRecordsIsAwaited() throws Exception {
        snapshot(1, "a", 1, "last");
        follow("a");
        awaitRows("a 1 old");
        rig.declare(Map.of());
        stallAtAnEmptiedPartition();
        assertThat(rows()).containsExactly("a 1 old");

        change(1, 1, "a", 0, "c", 2, "x");
        awaitRows("a 1 old", "a 2 x", "b 2 x");
    }

    @Test
    void soIsOneThatWasEmptiedBeforeItWasFirstRead() throws Exception {
        snapshot(1, "a", 1, "last");
        snapshot(2, "b", 1, "last");
        stallAtAnEmptiedPartition();
        assertThat(rows()).doesNotContain("b 2 x");

        change(1, 1, "a", 0, "c", 2, "x");
        awaitRows("a 2 x", "b 1 old", "b 2 x");
    }

    @Test
    void changesThatLandedAndHaveExpiredSinceAreNotAwaited() throws Exception {
        snapshot(1, "a", 1, "last");
        change(1, 1, "a", 0, "u", 1, "x");
        change(1, 1, "b", 0, "c", 1, "x");
        end(1, "a", 1, "b", 1);
        follow("a");
        awaitRows("a 1 x");
        broker.deleteRecordsBefore(topic("a"), 2);

        follow("a", "b");
        awaitRows("a 1 x", "b 1 x");
    }

    @Test
    void aTopicWhoseSnapshotHasExpiredStopsTheSourceUntilThereIsAnother() throws Exception {
        snapshot(1, "b", 1, "first");
        snapshot(1, "b", 2, "true");
        snapshot(1, "b", 3, "last");
        broker.deleteRecordsBefore(topic("b"), 1);
        follow("a", "b");
        rig.await("source", State.STOPPED, "has lost its oldest records");
        assertThat(rows()).isEmpty();

        snapshot(2, "b", 1, "first");
        snapshot(2, "b", 4, "last");
        rig.admin.resetSource("source");
        awaitRows("b 1 old", "b 4 old");
    }

    @Test
    void changesWhoseEndsHaveExpiredAreReadAllTheSame() throws Exception {
        snapshot(1, "b", 1, "last");
        change(1, 1, "b", 0, "u", 1, "x");
        end(1, "b", 1);
        change(2, 1, "a", 0, "c", 1, "y");
        end(2, "a", 1);
        broker.deleteRecordsBefore(name + ".transaction", 2);
        follow("a", "b");
        awaitRows("a 1 y", "b 1 x");
    }

    @Test
    void aTransactionThatCompactionTookAChangeFromLandsWithTheOneThatReplacedIt() throws Exception {
        followAfterASnapshot();
        rig.declare(Map.of());
        change(1, 1, "b", 0, "c", 2, "x");
        change(1, 2, "b", 0, "c", 3, "x");
        change(1, 3, "b", 0, "d", 1, "");
        send("b", 0, 1, null);
        end(1, "b", 3);
        change(2, 1, "b", 0, "u", 2, "y");
        compactB("{\"id\":1}", "{\"id\":2}");
        follow("a", "b");
        rig.await("source", State.STREAMING, "wait for their transaction's end");
        assertThat(rows()).containsExactly("a 1 old", "b 1 old");

        end(2, "b", 1);
        awaitRows("a 1 old", "b 2 y", "b 3 x");
    }

    @Test
    void aValueThatIsLeftOutIsNotTakenOverAChangeThatWasCompacted() throws Exception {
        followAfterASnapshot();
        rig.declare(Map.of());
        change(1, 1, "b", 0, "u", 1, "new");
        change(1, 2, "b", 0, "u", 1, LEFT_OUT);
        end(1, "b", 2);
        compactB("{\"id\":1}");
        follow("a", "b");
        rig.await("source", State.STOPPED, "compacted unread");
    }

    @Test
    void aPositionThatHasOnlyOffsetsIsReadAgainFromItsSnapshot() throws Exception {
        snapshot(1, "b", 1, "first");
        followOnlyTheTopicOf("b");
        awaitRows("b 1 old");
        rig.declare(Map.of());
        snapshot(1, "b", 2, "last");
        change(1, 1, "b", 0, "c", 3, "x");
        end(1, "b", 1);

        follow("b");
        awaitRows("b 1 old", "b 2 old", "b 3 x");
        rig.await("source", State.STREAMING, "");
        change(2, 1, "b", 0, "d", 1, "");
        end(2, "b", 2);
        rig.await("source", State.STREAMING, "transaction 2 waits");
    }

    @Test
    void whichAlsoRidsATableWithoutAKeyOfRepeats() throws Exception {
        broker.createTopic(topic("k"), 1);
        emptySnapshot(1);
        send("k", 0, null, logged(1, 1, 1, "c", 7, "x"));
        send("k", 0, null, logged(1, 1, 1, "c", 7, "x"));
        end(1, "k", 1);
        followOnlyTheTopicOf("k");
        awaitRows("k 7 x", "k 7 x");

        follow("k");
        rig.await("source", State.STREAMING, "");
        assertThat(rows()).containsExactly("k 7 x");
    }

    @Test
    void aSnapshotWaitsForAPartitionThatHasStalledWhoseRowDoesNotOutliveATruncation() throws Exception {
        snapshot(1, "a", 1, "first");
        String stalled = snapshotRow(2, "true");
        origin.apply("a", stalled);
        counts.merge("a", 1, Integer::sum);
        snapshot(1, "a", 3, "last_in_data_collection");
        snapshot(1, "b", 1, "last");
        send("a", 0, null, logged(1, 1, 1, "t", 0, ""));
        end(1, "a", 1);
        follow("a", "b");
        rig.await("source", State.COPYING, "snapshot waits for 1 of its rows");
        assertThat(rows()).isEmpty();

        send("a", 1, 2, stalled);
        awaitRows("b 1 old");
    }

    @Test
    void soDoLaterChangesForASnapshotOfWhichNothingHasCome() throws Exception {
        followAfterASnapshot();
        beginRun();
        long taken = clock;
        String stalled = snapshotRow(2, "last");
        origin.empty();
        origin.apply("a", stalled);
        change(1, 1, "b", 0, "c", 3, "x");
        end(1, "b", 1);
        rig.await("source", State.STREAMING, "waits for the connector's notification");

        counts.put("b", 0);
        announce("STARTED", taken, Map.of());
        announceCounts(taken);
        rig.await("source", State.COPYING, "snapshot waits for 1 of its rows");
        assertThat(rows()).containsExactly("a 1 old", "b 1 old");

        send("a", 1, 2, stalled);
        awaitRows("a 2 old", "b 3 x");
    }

    @Test
    void aSnapshotOfEmptyTablesStopsTheSourceBeforeTheNextChangeUntilThereIsAnother() throws Exception {
        followAfterASnapshot();
        emptySnapshot(2);
        change(2, 1, "b", 0, "c", 2, "x");
        end(2, "b", 1);
        rig.await("source", State.STOPPED, "has no row of any of the source's tables");
        assertThat(rows()).containsExactly("a 1 old", "b 1 old");

        snapshot(3, "b", 2, "last");
        rig.admin.resetSource("source");
        awaitRows("b 2 old");
    }

    @Test
    void soItDoesInAFirstReading() throws Exception {
        snapshot(1, "b", 1, "last");
        emptySnapshot(2);
        change(2, 1, "b", 0, "c", 2, "x");
        end(2, "b", 1);
        follow("b");
        rig.await("source", State.STOPPED, "has no row of any of the source's tables");
    }

    @Test
    void andIfNoneOfTheSourcesTablesEverChangesAgain() throws Exception {
        followAfterASnapshot();
        emptySnapshot(2);
        rig.await("source", State.STOPPED, "has no row of any of the source's tables");
    }

    @Test
    void butNotIfTheyHadNoRowsLeft() throws Exception {
        snapshot(1, "b", 1, "last");
        follow("b");
        awaitRows("b 1 old");
        change(5, 1, "b", 0, "d", 1, "");
        end(5, "b", 1);
        awaitRows();
        emptySnapshot(2);
        change(2, 1, "b", 0, "c", 2, "x");
        end(2, "b", 1);
        awaitRows("b 2 x");
    }

    @Test
    void aRejectedChangeCountsForItsTransaction() throws Exception {
        snapshot(1, "b", 1, "last");
        rig.declare(Map.of("source", source(Optional.of("rejects"), "b")));
        change(1, 1, "b", 0, "u", 1, "\\ud83d");
        change(1, 2, "b", 0, "c", 2, "x");
        end(1, "b", 2);
        awaitRows("b 1 old", "b 2 x");
        assertThat(rig.status("source").rejected()).isOne();
    }

    @Test
    void mysqlsTransactionsAndTruncationsLandOnceWithOrWithoutGtids() throws Exception {
        String change = """
                {"op":"%s","after":{"id":%d,"v":"x"},"source":{"file":"binlog.000001","pos":%d,"gtid":%s},"transaction":%s}""";
        String block = "{\"id\":\"%s\",\"data_collection_order\":1}";
        String first = "file=binlog.000001,pos=200";
        String second = ScriptedOrigin.GTIDS + 7;
        useMySql();
        followAfterASnapshot();
        for (int run = 0; run < 2; run++) {
            send("b", 0, null, change.formatted("t", 0, 100, null, null));
            awaitRows(run == 0 ? new String[] {"a 1 old"} : new String[] {"a 1 old", "b 2 x", "b 3 x"});
            send("b", 0, 2, change.formatted("c", 2, 250, null, block.formatted(first)));
            boundary("END", first, "b", 1);
            send("b", 0, 3, change.formatted("c", 3, 50, '"' + second + '"', block.formatted(second)));
            boundary("END", second, "b", 1);
            awaitRows("a 1 old", "b 2 x", "b 3 x");
        }
        String third = second.replace(":7", ":8");
        send("b", 0, 4, change.formatted("c", 4, 90, '"' + third + '"', block.formatted(third)));
        boundary("END", third, "b", 1);
        awaitRows("a 1 old", "b 2 x", "b 3 x", "b 4 x");
        assertThat(rig.status("source").changes()).isEqualTo(6);
    }

    @Test
    void aGroupsTransactionsLandOnceAndInOrderWhicheverMembersBlockTheyAreNumberedFrom() throws Exception {
        useMySql();
        origin.joinAGroup();
        followAfterASnapshot();
        // One backlog, with truncations on either side of a change of primary.
        rig.declare(Map.of());
        List<String> log = List.of(
                "1000001 k",
                "19 a",
                "2000001 b",
                "2000002 t",
                "20 b",
                "1000002 t",
                "1000003 b",
                "21 b",
                "22 a",
                "1000004 a");
        sendOfTheGroup(log, 0);
        follow("a", "b");
        awaitRows("a 1 old", "a 19 x", "a 22 x", "a 1000004 x", "b 21 x", "b 1000003 x");

        rig.declare(Map.of());
        sendOfTheGroup(log.subList(0, 6), 0);
        sendOfTheGroup(List.of("23 b"), log.size());
        follow("a", "b");
        awaitRows("a 1 old", "a 19 x", "a 22 x", "a 1000004 x", "b 21 x", "b 23 x", "b 1000003 x");
    }

    @Test
    void aLoneServersGtidsMayNotGoBackIntoAGap() throws Exception {
        useMySql();
        origin.haveGtids(5000);
        followAfterASnapshot();
        insertUnderGtid(5000);
        awaitRows("a 1 old", "b 1 old", "b 5000 x");

        send("b", 0, 20, """
                {"op":"c","after":{"id":20,"v":"x"},"source":{"pos":1,"ts_ms":1},"transaction":{"id":"%s20","data_collection_order":1}}""".formatted(ScriptedOrigin.GTIDS));
        boundary("END", ScriptedOrigin.GTIDS + 20, "b", 1);
        rig.await("source", State.STOPPED, "gone back");
    }

    /** Each is a number, and the table into which it inserts that. {@code t} truncates b. They commit a second apart. */
    private void sendOfTheGroup(List<String> transactions, int firstSecond) throws Exception {
        int second = firstSecond;
        for (String transaction : transactions) {
            int number = Integer.parseInt(transaction.substring(0, transaction.length() - 2));
            String table = transaction.substring(transaction.length() - 1);
            String gtid = ScriptedOrigin.GROUP + ":" + number;
            String source = "\"source\":{\"pos\":1,\"gtid\":\"%s\",\"ts_ms\":%d000}".formatted(gtid, ++second);
            if (table.equals("t")) {
                send("b", 0, null, "{\"op\":\"t\",%s}".formatted(source));
                continue;
            } else if (!table.equals("k")) {
                send(table, 0, number, """
                        {"op":"c","after":{"id":%d,"v":"x"},%s,"transaction":{"id":"%s","data_collection_order":1}}""".formatted(number, source, gtid));
            }
            produce(name + ".transaction", 0, null, """
                    {"status":"END","id":"%s","ts_ms":%d000,"data_collections":[{"data_collection":"public.%s","event_count":1}]}""".formatted(gtid, second, table));
        }
    }

    @Test
    void aServerThatLacksATransactionWhichHasLandedStopsTheSource() throws Exception {
        useMySql();
        followAfterASnapshot();
        insertUnderGtid(7);
        awaitRows("a 1 old", "b 1 old", "b 7 x");

        // A failover ends the run too.
        rig.declare(Map.of());
        origin.haveGtids(6);
        follow("a", "b");

        rig.await("source", State.STOPPED, "as after a failover that lost commits");
    }

    @Test
    void oneThatItLacksAndThatIsStillInKafkaNeverLands() throws Exception {
        useMySql();
        followAfterASnapshot();
        insertUnderGtid(8);
        insertUnderGtid(9);

        rig.await("source", State.STOPPED, "as after a failover that lost commits");
        assertThat(rows()).containsExactly("a 1 old", "b 1 old", "b 8 x");
    }

    @Test
    void mysqlsDdlStopsTheSourceBeforeLaterChangesIfItMayHaveChangedRows() throws Exception {

        useMySql();
        followAfterASnapshot();
        produce(name, 0, null, ALTER_B.formatted("ADD w INT DEFAULT 1"));
        change(1, 1, "b", 0, "u", 1, "x");
        end(1, "b", 1);
        awaitRows("a 1 old", "b 1 x");
        produce(name, 0, null, ALTER_B.formatted("DROP v, ADD v TEXT"));
        change(2, 1, "b", 0, "c", 2, "y");
        end(2, "b", 1);
        rig.await("source", State.STOPPED, "column v was dropped");
        assertThat(rows()).containsExactly("a 1 old", "b 1 x");
    }

    @Test
    void alsoIfThatDdlReachesKafkaAfterThem() throws Exception {
        useMySql();
        List<String> snapshot = origin.mysql.query("SHOW BINARY LOG STATUS").getFirst();
        String place = "\"file\":\"%s\",\"pos\":%%s,".formatted(snapshot.getFirst());
        placeOfSnapshot = place.formatted(snapshot.get(1));
        followAfterASnapshot();
        origin.mysql.execute("ALTER TABLE public.b DROP v, ADD v TEXT; INSERT INTO public.b VALUES ()");
        List<List<String>> events = origin.mysql.query("SHOW BINLOG EVENTS IN '%s'".formatted(snapshot.getFirst()));
        String inserted = place.formatted(events.get(events.size() - 2).get(1));
        long altered = ++clock;
        send("b", 0, 2, logged(1, 1, 1, "c", 2, "y").replace("\"pos\":1,", inserted));
        end(1, "b", 1);
        eventually(() -> assertThat(rig.status("source"))
                .matches(status -> status.changes() > 2 || status.detail().contains("DDL")));
        produceAt(altered, name, ALTER_B.formatted("DROP v, ADD v TEXT"));
        rig.await("source", State.STOPPED, "column v was dropped");
        assertThat(rows()).containsExactly("a 1 old", "b 1 old");
    }

    @Test
    void aTransactionWaitsForAReadingOfTheCatalogThatSawItAndFollowsNoLostOne() throws Exception {
        String reading = "{\"rank\":%d,\"previous\":%d,\"visible\":\"9:9:\",\"tables\":0}";
        visible = "1:9:1";
        followAfterASnapshot();
        change(1, 1, "b", 0, "u", 1, "x");
        end(1, "b", 1);
        rig.await("source", State.STREAMING, "waits for the heartbeat's next reading");
        logMessage(clock, reading.formatted(3, 2));
        rig.await("source", State.STREAMING, "lacks some of the heartbeat's readings");
        assertThat(rows()).containsExactly("a 1 old", "b 1 old");
        logMessage(clock, reading.formatted(2, 1));
        awaitRows("a 1 old", "b 1 x");
    }

    @Test
    void aTopicOfTransactionsWithSeveralPartitionsStopsTheSource() throws Exception {
        emptySnapshot(1);
        broker.growTopic(name + ".transaction", 2);
        follow("a");
        rig.await("source", State.STOPPED, "does not tell the order of the transactions");
    }

    @Test
    void soDoesOneOfRowsWithoutAKey() throws Exception {
        broker.createTopic(topic("k"), 2);
        emptySnapshot(1);
        send("k", 1, null, logged(1, 1, 1, "c", 7, "x"));
        end(1, "k", 1);
        follow("k");
        rig.await("source", State.STOPPED, "has no key, and so no place in the order");
    }

    @Test
    void silenceIsLagUntilATransactionEnds() throws Exception {
        followAfterASnapshot();
        eventually(() -> assertThat(rig.status("source").lagSeconds()).isGreaterThan(8));
        eventually(() -> assertThat(lagAfter(() -> end(++heartbeats))).isLessThan(8));
    }

    @Test
    void orUntilMysqlsConnectorSendsAHeartbeat() throws Exception {
        useMySql();
        broker.createTopic("__debezium-heartbeat." + name, 1);
        followAfterASnapshot();
        rig.await("source", State.STREAMING, "heartbeat.interval.ms");
        assertThat(rig.status("source").lagSeconds()).isGreaterThan(8);
        eventually(() -> assertThat(lagAfter(() -> produce("__debezium-heartbeat." + name, 0, null, "{}")))
                .isLessThan(8));
    }

    @Test
    void aNewColumnGetsTheLatestValuesOfKeysThatHaveMovedToOtherPartitions() throws Exception {
        snapshot(1, "b", 1, "last");
        for (int id = 0; id < 2; id++) {
            send("a", id, id, logged(1, id + 1, id + 1, "c", id, "old\",\"w\":\"old"));
        }
        end(1, "a", 2);
        for (int id = 0; id < 2; id++) {
            send("a", 1 - id, id, logged(2, id + 1, id + 101, "u", id, "new\",\"w\":\"new"));
        }
        end(2, "a", 2);
        follow("a", "b");
        awaitRows("a 0 new", "a 1 new", "b 1 old");

        rig.await("source", State.STREAMING, "");
        redefine("a", "v TEXT, w TEXT");

        assertThat(rig.query("SELECT w FROM a_" + name)).containsExactly(List.of("new"), List.of("new"));
    }

    @Test
    void aTableIsReadAgainThoughMysqlHasHadNoTransactionSinceItsSnapshot() throws Exception {
        useMySql();
        snapshot(1, "a", 1, "first");
        snapshot(1, "b", 1, "true");
        announceCounts(clock);
        follow("a");
        awaitRows("a 1 old");
        follow("a", "b");
        awaitRows("a 1 old", "b 1 old");
    }

    @Test
    void mysqlsModifyOfAnyColumnStopsASourceThatFollowsAGeneratedOne() throws Exception {
        useMySql();
        columns = "`id` int, `price` decimal(9,4), `v` text GENERATED ALWAYS AS ((`price` * 1000)) STORED";
        followAfterASnapshot();
        produce(name, 0, null, ALTER_B.formatted("MODIFY price DECIMAL(9, 2)"));
        rig.await("source", State.STOPPED, "column v was dropped, replaced, given another type, computed anew");
    }

    @Test
    void anInsertionFromBeforeASnapshotThatIsSentAfterItDoesNotDoubleARowWithoutAKey() throws Exception {
        broker.createTopic(topic("k"), 1);
        beginSnapshot(1);
        counts.put("k", 1);
        send("k", 0, null, snapshotRow(7, "last").replace("\"ts_ms\":-1", "\"ts_ms\":20000"));
        announceCounts(clock);
        send("k", 0, null, logged(1, 1, 1, "c", 7, "old"));
        end(1, "k", 1);
        follow("k");
        rig.await("source", State.STOPPED, "which has one just like it");
        assertThat(rows()).isEmpty();
    }

    @Test
    void aRunThatEndsWithinAReadingOfTheCatalogLosesNoPartOfIt() throws Exception {
        visible = "1:1:";
        followAfterASnapshot();
        logMessage(clock, "{\"rank\":2,\"facts\":{\"public.unfollowed\":{}}}");
        end(1);
        rig.declare(Map.of());
        follow("a", "b");
        eventually(() -> assertThat(rig.status("source").lag()).contains(0L));
        rig.declare(Map.of());
        logMessage(clock, "{\"rank\":2,\"previous\":1,\"visible\":\"9:9:\",\"tables\":1}");
        change(2, 1, "b", 0, "u", 1, "x");
        end(2, "b", 1);
        follow("a", "b");
        awaitRows("a 1 old", "b 1 x");
    }

    private void insertUnderGtid(int number) throws Exception {
        String gtid = ScriptedOrigin.GTIDS + number;
        send("b", 0, number, """
                {"op":"c","after":{"id":%d,"v":"x"},"source":{"pos":1},"transaction":{"id":"%s","data_collection_order":1}}""".formatted(number, gtid));
        boundary("END", gtid, "b", 1);
    }

    private void stallAtAnEmptiedPartition() throws Exception {
        broker.deleteRecordsBefore(topic("a"), 1);
        change(1, 1, "b", 0, "c", 2, "x");
        end(1, "a", 1, "b", 1);
        follow("a", "b");
        rig.await("source", State.COPYING, "transaction 1 waits for 1 of its changes in " + topic("a"));
    }

    private double lagAfter(ThrowingCallable heartbeat) {
        clock = Math.max(clock, System.currentTimeMillis());
        assertThatCode(heartbeat).doesNotThrowAnyException();
        return rig.status("source").lagSeconds();
    }

    private void redefine(String table, String besideTheKey) {
        String start = "%s_%s (id INT PRIMARY KEY, ".formatted(table, name);
        graph = graph.replace(start + "v TEXT", start + besideTheKey);
        rig.cluster.apply(graph);
    }

    private void useMySql() {
        login = origin.useMySql();
        settings.put("connector.class", "MySqlConnector");
        settings.put("bigint.unsigned.handling.mode", "precise");
        settings.remove("snapshot.locking.mode");
    }

    private void followAfterASnapshot() throws Exception {
        snapshot(1, "a", 1, "first");
        snapshot(1, "b", 1, "last");
        follow("a", "b");
        awaitRows("a 1 old", "b 1 old");
    }

    private void follow(String... tables) throws IOException {
        rig.declare(Map.of("source", source(Optional.empty(), tables)));
    }

    private void followOnlyTheTopicOf(String table) {
        rig.declare(Map.of(
                "source",
                new SourceSpec(
                        Map.of(table + "_" + name, topic(table)),
                        Optional.empty(),
                        Optional.empty(),
                        SourceRig.topic(broker, "b", SourceSpec.Format.DEBEZIUM, Optional.empty())
                                .kafka())));
    }

    private SourceSpec source(Optional<String> rejects, String... tables) throws IOException {
        Path connector = Files.writeString(folder.resolve(name + ".json"), Json.write(settings));
        SourceSpec.Kafka kafka = Json.read(
                Json.write(Map.of(
                        "brokers",
                        broker.address(),
                        "format",
                        "debezium",
                        "connector",
                        connector.toString(),
                        "origin",
                        login)),
                SourceSpec.Kafka.class);
        return new SourceSpec(
                Arrays.stream(tables).collect(Collectors.toMap(table -> table + "_" + name, this::topic)),
                rejects,
                Optional.empty(),
                Optional.of(kafka));
    }

    private List<String> rows() {
        return rig.query("""
                        SELECT 'a', * FROM a_%1$s UNION ALL SELECT 'b', * FROM b_%1$s UNION ALL SELECT 'k', * FROM k_%1$s
                        ORDER BY 1, 2""".formatted(name)).stream()
                .map(row -> String.join(" ", row))
                .toList();
    }

    private void awaitRows(String... rows) {
        eventually(() ->
                assertThat(rows()).as(() -> rig.status("source").toString()).containsExactly(rows));
    }

    /** Only a segment that has been followed by another is compacted. */
    private void compactB(String... keys) throws Exception {
        broker.configure(
                topic("b"), Map.of("cleanup.policy", "compact", "segment.ms", "1", "min.cleanable.dirty.ratio", "0"));
        eventually(() -> {
            var _ = producer.send(
                    new ProducerRecord<>(topic("b"), 0, Long.valueOf(clock += 2), "{\"id\":0}", (String) null));
            assertThat(broker.keys(topic("b"))).containsOnlyOnce(keys);
        });
    }

    private String topic(String table) {
        return name + ".public." + table;
    }

    /** A snapshot's first row begins it, and the one that is marked as the last ends it. */
    private void snapshot(int number, String table, int id, String marker) throws Exception {
        if (number != lastSnapshot) {
            beginSnapshot(number);
        }
        counts.merge(table, 1, Integer::sum);
        send(table, 0, id, snapshotRow(id, marker));
        if (marker.equals("last")) {
            endSnapshot();
        }
    }

    private void beginSnapshot(int number) throws Exception {
        origin.empty();
        lastSnapshot = number;
        counts.clear();
        counts.putAll(Map.of("a", 0, "b", 0, "k", 0));
        beginRun();
        announce("STARTED", clock, Map.of());
    }

    /** A heartbeat's transaction follows it. */
    private void endSnapshot() throws Exception {
        announceCounts(clock);
        end(0);
    }

    private void emptySnapshot(int number) throws Exception {
        beginSnapshot(number);
        endSnapshot();
    }

    private void announceCounts(long millis) throws Exception {
        for (Map.Entry<String, Integer> table : counts.entrySet()) {
            announce(
                    "TABLE_SCAN_COMPLETED",
                    millis,
                    Map.of(
                            "scanned_collection",
                            "public." + table.getKey(),
                            "total_rows_scanned",
                            "" + table.getValue()));
        }
        announce("COMPLETED", millis, Map.of());
        describeTables(millis);
    }

    /** As either kind of origin would. */
    private void describeTables(long millis) throws Exception {
        for (String table : counts.keySet()) {
            logMessage(millis, """
                    {"rank":1,"facts":{"public.%s":{"oid":1,"newerThanSnapshot":false,
                    "root":[["1",true,"","",0]],"partitions":[[1,null,1,null,null]]}}}""".formatted(table));
            produceAt(millis, name, """
                    {"source":{%3$s"snapshot":"true"},"ddl":"CREATE TABLE %1$s (%2$s)",
                    "tableChanges":[{"type":"CREATE","id":"\\"public\\".\\"%1$s\\""}]}""".formatted(table, columns, placeOfSnapshot));
        }
        logMessage(millis, "{\"rank\":1,\"visible\":\"%s\",\"tables\":%d}".formatted(visible, counts.size()));
    }

    private void logMessage(long millis, String content) throws Exception {
        produceAt(millis, name + ".message", """
                {"source":{"lsn":99999999},"message":{"prefix":"shunt.dbz_publication","content":"%s"}}""".formatted(
                        Base64.getEncoder().encodeToString(content.getBytes(StandardCharsets.UTF_8))));
    }

    private void produceAt(long millis, String topic, String value) throws Exception {
        producer.send(new ProducerRecord<>(topic, 0, Long.valueOf(millis), (String) null, value))
                .get();
    }

    private void announce(String type, long millis, Map<String, String> more) throws Exception {
        var data = new HashMap<>(more);
        data.put("connector_name", name);
        String value = Json.write(Map.of(
                "aggregate_type", "Initial Snapshot", "type", type, "timestamp", millis, "additional_data", data));
        produceAt(millis, name + ".notifications", value);
    }

    private String snapshotRow(int id, String marker) {
        return """
                {"op":"r","after":{"id":%d,"v":"old"},"ts_ms":%d,
                "source":{"snapshot":"%s","lsn":1,"sequence":"[null,\\"1\\"]","ts_ms":-1}}""".formatted(id, clock, marker);
    }

    private void change(int transaction, int order, String table, int partition, String operation, int id, String v)
            throws Exception {
        send(table, partition, id, logged(transaction, order, order, operation, id, v));
    }

    private String logged(int transaction, int order, int lsn, String operation, int id, String v) {
        if (origin.isMySql()) {
            return """
                    {"op":"%3$s","after":{"id":%4$d,"v":"%5$s"},"source":{"pos":1,"ts_ms":%1$d0000},
                    "transaction":{"id":"file=binlog.000001,pos=%1$d","data_collection_order":%2$d}}""".formatted(transaction, order, operation, id, v);
        }
        return """
                {"op":"%4$s","after":{"id":%5$d,"v":"%6$s"},"transaction":{"id":"%1$d:%3$d","data_collection_order":%2$d},
                "source":{"txId":%1$d,"lsn":%3$d,"sequence":"[\\"%7$d\\",\\"%3$d\\"]","ts_ms":%1$d0000}}""".formatted(transaction, order, lsn, operation, id, v, 100 * (transaction - 1));
    }

    private void restartConnector() throws Exception {
        beginRun();
        announce("SKIPPED", clock, Map.of());
    }

    private void beginRun() {
        clock += 100;
        headers.put(
                "__debezium.context.runId", "%08x-%04x-7000-8000-000000000000".formatted(clock >> 16, clock & 0xffff));
    }

    private void begin(int transaction) throws Exception {
        boundary("BEGIN", transaction + ":1");
    }

    /** {@code counts} are tables, each followed by its number of changes. */
    private void end(int transaction, Object... counts) throws Exception {
        boundary(
                "END",
                origin.isMySql() ? "file=binlog.000001,pos=" + transaction : transaction + ":" + 100 * transaction,
                counts);
    }

    private void boundary(String status, String id, Object... counts) throws Exception {
        var tables = new StringBuilder();
        for (int at = 0; at < counts.length; at += 2) {
            tables.append(at > 0 ? "," : "")
                    .append("{\"data_collection\":\"public.%s\",\"event_count\":%s}"
                            .formatted(counts[at], counts[at + 1]));
        }
        String value = "{\"status\":\"%s\",\"id\":\"%s\",\"ts_ms\":%d,\"data_collections\":[%s]}"
                .formatted(status, id, clock + 1, tables);
        produce(name + ".transaction", 0, null, value);
    }

    private void send(String table, int partition, Integer id, String value) throws Exception {
        if (value != null && awaitsEachRecord) {
            origin.apply(table, value);
        }
        produce(topic(table), partition, id == null ? null : "{\"id\":" + id + "}", value);
    }

    private void produce(String topic, int partition, String key, String value) throws Exception {
        var record = new ProducerRecord<>(topic, partition, ++clock, key, value);
        headers.forEach((header, text) -> record.headers().add(header, text.getBytes(StandardCharsets.UTF_8)));
        var sent = producer.send(record);
        if (awaitsEachRecord) {
            sent.get();
        }
    }
}
