package dev.shunt.sources;

import static dev.shunt.testing.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.admin.SourceStatus.State;
import dev.shunt.testing.Postgres;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

    @ParameterizedTest
    @ValueSource(strings = {"*", "ANY 1 (absent,*)", "2 (shunt, absent)", "absent, \"Shunt\""})
    void aSourceThatCouldBeTheStandbyStopsBeforeWhatWaitsAndGoesOnOnceItCannot(String standbys)
            throws ExecutionException, InterruptedException {
        waitFor(standbys);
        server.await(State.STOPPED, "synchronous_standby_names");
        start(REPLACE);
        eventually(() -> assertThat(server.query(STALLED)).isNotEmpty());
        assertThat(server.rows("t")).containsExactly("1 1");

        release();
        waitFor("shunt_replica, \"shunt-2\"");
        server.pause();
        server.follow("t", "u");
        server.awaitSame("t");
    }

    @Test
    void aNewSlotDoesNotWaitForWritersThatWaitForTheSource() {
        server.pause();
        stall("*", "INSERT INTO u VALUES (1)");
        server.sources.reset("source");

        server.declare("t", "u");

        server.await(State.STOPPED, "synchronous_standby_names");
        assertThat(server.query("SELECT slot_name FROM pg_replication_slots")).isEmpty();
    }

    private void stall(String standbys, String sql) {
        waitFor(standbys);
        start(sql);
        eventually(() -> assertThat(server.query(STALLED)).isNotEmpty());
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
