package dev.shunt.sources;

import static dev.shunt.testing.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.admin.SourceStatus.State;
import dev.shunt.testing.Postgres;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An origin whose commits wait for a standby. They are in its log, and so in the stream, before its queries see them. */
@Tag("long")
class SynchronousOriginTest {
    private static final String REPLACE = "TRUNCATE p0; INSERT INTO t VALUES (2, 2)";
    private static final String STALLED = "SELECT pid FROM pg_stat_activity WHERE wait_event = 'SyncRep'";
    private static final String OTHER = "CREATE TABLE u (id INT PRIMARY KEY);";

    private Postgres postgres;
    private FollowedServer server;
    private FutureTask<Boolean> commit;

    @BeforeEach
    void follow() throws IOException, SQLException {
        postgres = Postgres.ofItsOwn();
        server = new FollowedServer(postgres, OTHER + "CREATE TABLE t (id INT PRIMARY KEY, v INT);", OTHER + """
                CREATE TABLE t (id INT PRIMARY KEY, v INT) PARTITION BY RANGE (id);
                CREATE TABLE p0 PARTITION OF t DEFAULT; INSERT INTO t VALUES (1, 1);
                CREATE PUBLICATION shunt FOR TABLE t, u WITH (publish_via_partition_root);
                SET synchronous_commit = local""");
        server.follow("t", "u");
    }

    @AfterEach
    void stop() throws SQLException {
        try {
            server.close();
        } finally {
            postgres.close();
        }
    }

    @Test
    void aTransactionLandsOnlyOnceItsChangesToTheCatalogCanBeSeen() throws ExecutionException, InterruptedException {
        stall("absent", REPLACE);
        // Nothing is to happen, so there is nothing to wait for.
        Thread.sleep(3000);
        assertThat(server.rows("t")).containsExactly("1 1");
        release();
        server.awaitSame("t");
    }

    @Test
    void aChangeThatSendsNothingIsFoundThoughTheLogIsQuietWhenItEnds() throws ExecutionException, InterruptedException {
        server.execute("ALTER SYSTEM SET autovacuum = off");
        stall("absent", "TRUNCATE p0");
        // The server logs its running transactions within 15 s of a write, and then not again.
        Thread.sleep(17_000);
        release();
        server.awaitSame("t");
    }

    @Test
    void aNewPartitionIsPassedThoughSomeCommitAlwaysWaits() {
        stall("absent", "INSERT INTO u VALUES (0)");
        server.execute("CREATE TABLE p1 PARTITION OF t FOR VALUES FROM (100) TO (200)");
        var ids = new AtomicInteger();
        eventually(() -> {
            String earlier = server.query(STALLED).getFirst();
            start("INSERT INTO u VALUES (%d)".formatted(ids.incrementAndGet()));
            eventually(() -> assertThat(server.query(STALLED)).hasSize(2));
            server.query("SELECT pg_cancel_backend(%s)".formatted(earlier));
            eventually(() -> assertThat(server.query(STALLED)).hasSize(1));
            assertThat(server.rows("u")).contains("0");
        });
    }

    @Test
    void aServerThatWaitsForTheSourceIsAnswered() {
        begin("*", "INSERT INTO t VALUES (2, 2)");
        eventually(() -> assertThat(commit).isDone());
        server.awaitSame("t");
    }

    @Test
    void aTransactionLandsWholeThoughTheSourceIsASynchronousStandby() {
        stall("2 (shunt, absent)", REPLACE);
        server.catchUp();
        assertThat(server.rows("t")).isIn(List.of("1 1"), List.of("2 2"));
    }

    @Test
    void soItDoesIfTheSourceIsTheOnlyStandby() {
        Set<List<String>> seen = ConcurrentHashMap.newKeySet();
        server.database.beforeCommit(() -> seen.add(server.rows("t")));
        begin("*", REPLACE);
        eventually(() -> assertThat(commit).isDone());
        server.awaitSame("t");
        assertThat(seen).isSubsetOf(Set.of(List.of("1 1"), List.of("2 2")));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "BEGIN; SAVEPOINT s; TRUNCATE p0; INSERT INTO t VALUES (2, 2); COMMIT",
                "INSERT INTO t VALUES (2, 2); ALTER TABLE t ALTER v TYPE INT USING v * 2",
                "INSERT INTO t VALUES (2, 2); ALTER PUBLICATION shunt SET (publish = 'insert'); DELETE FROM t",
                "INSERT INTO t VALUES (2, 2); ALTER PUBLICATION shunt DROP TABLE u; INSERT INTO u VALUES (2)"
            })
    void norDoesAPartOfAnyOtherThatEditsTheCatalogLand(String sql) {
        stall("2 (shunt, absent)", sql);
        server.catchUp();
        assertThat(server.rows("t")).containsExactly("1 1");
    }

    @Test
    void anEditThatTheStreamTellsOfLandsWithoutACopy() throws ExecutionException, InterruptedException {
        stall("2 (shunt, absent)", "TRUNCATE u; INSERT INTO u VALUES (1)");
        server.execute("INSERT INTO t VALUES (2, 2)");
        server.catchUp();
        long before = server.status().changes();
        release();
        server.awaitSame("t");
        server.awaitSame("u");
        assertThat(server.status().changes()).isEqualTo(before + 2);
    }

    @Test
    void aRunThatEndsAfterItHasConfirmedSuchAnEditLosesNothing() throws ExecutionException, InterruptedException {
        stall("2 (shunt, absent)", "TRUNCATE u; INSERT INTO u VALUES (1)");
        server.execute("INSERT INTO t VALUES (2, 2)");
        server.catchUp();
        server.pause();
        release();
        server.declare("t", "u");
        server.awaitSame("t");
        server.awaitSame("u");
    }

    @Test
    void oneThatMayBeAnEditDoesNotWaitForTheNext() throws InterruptedException {
        String locking = "BEGIN; LOCK %1$s IN SHARE ROW EXCLUSIVE MODE; INSERT INTO %1$s VALUES (7); COMMIT";
        stall("2 (shunt, absent)", locking.formatted("u"));
        String first = server.query(STALLED).getFirst();
        start(locking.formatted("t"));
        eventually(() -> assertThat(server.query(STALLED)).hasSize(2));
        // Time for the source to meet the second, of which there is no sign if it rightly waits.
        Thread.sleep(2000);

        server.query("SELECT pg_cancel_backend(%s)".formatted(first));

        eventually(() -> assertThat(server.rows("u")).containsExactly("7"));
        assertThat(server.rows("t")).containsExactly("1 1");
    }

    /** As after a failover to a standby that lacks the slot, and perhaps the last rows. */
    @Test
    void butItStillStopsAtAServerThatHasLostItsSlot() throws ExecutionException, InterruptedException {
        stall("2 (shunt, absent)", "TRUNCATE u; INSERT INTO u VALUES (1)");
        server.catchUp();
        server.pause();
        release();
        eventually(() -> assertThat(server.query("SELECT slot_name FROM pg_replication_slots WHERE active"))
                .isEmpty());
        server.query("SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots");
        server.execute("DELETE FROM t");

        server.declare("t", "u");

        server.await(State.STOPPED, "is gone");
        assertThat(server.rows("t")).containsExactly("1 1");
    }

    @Test
    void whatComesAfterACopyThatWaitsForAHiddenEditDoesNotPassForAPartOfIt()
            throws SQLException, ExecutionException, InterruptedException {
        try (Connection first = openTransaction()) {
            server.execute("TRUNCATE p0; INSERT INTO t VALUES (3, 3)");
            awaitCopyBehind(first);
            // A new slot waits for two rounds of transactions, and not for those that begin during the second.
            try (Connection second = openTransaction()) {
                first.rollback();
                awaitCopyBehind(second);
                stall(
                        "2 (shunt, absent)",
                        "BEGIN; LOCK u IN SHARE ROW EXCLUSIVE MODE; INSERT INTO u VALUES (7); COMMIT");
            }
        }
        server.catchUp();
        server.execute(REPLACE);
        server.catchUp();
        Set<List<String>> seen = ConcurrentHashMap.newKeySet();
        server.database.beforeCommit(() -> seen.add(server.rows("t")));

        release();

        server.awaitSame("t");
        server.awaitSame("u");
        assertThat(seen).isSubsetOf(Set.of(List.of("1 1"), List.of("3 3"), List.of("2 2")));
    }

    @Test
    @ExpectedToFail(
            value = "A source that is its origin's only synchronous standby hangs if it must copy while a commit waits",
            withExceptions = TimeoutException.class)
    void aCopyDoesNotWaitForWritersThatWaitForTheSource()
            throws ExecutionException, InterruptedException, TimeoutException {
        stall("2 (shunt, absent)", "BEGIN; LOCK u; INSERT INTO u VALUES (1); COMMIT");
        server.catchUp();
        server.pause();
        waitFor("*");
        start("INSERT INTO t VALUES (2, 2)");
        eventually(() -> assertThat(server.query(STALLED)).hasSize(2));

        server.declare("t", "u");

        assertThat(commit.get(10, TimeUnit.SECONDS)).isTrue();
    }

    @Test
    @ExpectedToFail(
            value = "A source that is its origin's only synchronous standby hangs if it is reset while a commit waits",
            withExceptions = TimeoutException.class)
    void aNewSlotDoesNotWaitForWritersThatWaitForTheSource()
            throws ExecutionException, InterruptedException, TimeoutException {
        server.pause();
        stall("*", "INSERT INTO u VALUES (1)");
        server.sources.reset("source");

        server.declare("t", "u");

        assertThat(commit.get(10, TimeUnit.SECONDS)).isTrue();
    }

    private Connection openTransaction() throws SQLException {
        Connection connection = server.connect();
        connection.setAutoCommit(false);
        Postgres.query(connection, "SELECT txid_current()");
        return connection;
    }

    private void awaitCopyBehind(Connection transaction) throws SQLException {
        String pid = Postgres.query(transaction, "SELECT pg_backend_pid()")
                .getFirst()
                .getFirst();
        eventually(() -> assertThat(server.query(
                        "SELECT pid FROM pg_stat_replication WHERE %s = ANY (pg_blocking_pids(pid))".formatted(pid)))
                .isNotEmpty());
    }

    private void stall(String standbys, String sql) {
        begin(standbys, sql);
        eventually(() -> assertThat(server.query(STALLED)).isNotEmpty());
    }

    private void begin(String standbys, String sql) {
        waitFor(standbys);
        start(sql);
    }

    private void start(String sql) {
        commit = new FutureTask<>(() -> {
            try (Connection connection = server.connect()) {
                Postgres.execute(connection, "SET synchronous_commit = on; " + sql);
                return true;
            }
        });
        Thread.ofPlatform().daemon().start(commit);
    }

    private void release() throws ExecutionException, InterruptedException {
        server.query("SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE wait_event = 'SyncRep'");
        assertThat(commit.get()).isTrue();
    }

    /** The checkpointer puts the setting in force, and reads it before it next takes a checkpoint. */
    private void waitFor(String standbys) {
        server.execute("ALTER SYSTEM SET synchronous_standby_names = '" + standbys + "'", "SELECT pg_reload_conf()");
        eventually(
                () -> assertThat(server.query("SHOW synchronous_standby_names")).containsExactly(standbys));
        server.execute("CHECKPOINT", "CHECKPOINT");
    }
}
