package dev.shunt.session;

import static dev.shunt.pgwire.ServerRig.outcome;
import static dev.shunt.pgwire.ServerRig.rows;
import static dev.shunt.testing.Postgres.execute;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.database.Write;
import dev.shunt.pgwire.RawClient;
import dev.shunt.pgwire.ServerRig;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Test;

/** Writes that read rows by key wait for no epoch, and those of one row share a commit. */
class KeyedWritesTest {
    private static final String INCREMENT = "UPDATE item SET qty = qty + 1 WHERE id = 1 RETURNING qty";

    private final ServerRig rig = new ServerRig();
    private final FakeDatabase database = rig.database();
    private final ExecutorService clients = Executors.newVirtualThreadPerTaskExecutor();
    private final CompletableFuture<Void> release = new CompletableFuture<>();
    private Connection connection;

    @BeforeEach
    void connect() throws SQLException {
        connection = rig.connect();
        execute(connection, "INSERT INTO item (id, qty) VALUES (1, 0), (2, 0); FLUSH");
    }

    @AfterEach
    void disconnect() throws SQLException {
        release.complete(null);
        clients.close();
        connection.close();
        rig.close();
    }

    /** The node also looks for hang-ups now and then, which may hide the mistake in one run. */
    @RepeatedTest(4)
    void oneWhoseClientLeftWhileItQueuedIsNotCommittedWithTheOthers() throws Exception {
        CompletableFuture<String> leader = queue(List.of(INCREMENT)).getFirst();
        try (RawClient leaver = RawClient.connected(rig.port())) {
            leaver.send('Q', "UPDATE item SET qty = 100 WHERE id = 1");
            awaitUpdates(2);
        }
        // What the node has seen of a client holds for a moment.
        Thread.sleep(450);
        release.complete(null);

        assertThat(leader.join()).isEqualTo("1");
        assertThat(rows(connection, INCREMENT)).isEqualTo("2");
    }

    @Test
    void norIsOneWhoseClientLeftWhileTheirCommitWaited() throws Exception {
        CompletableFuture<String> leader = queue(List.of(INCREMENT)).getFirst();
        var committing = new CompletableFuture<Void>();
        var sent = new CompletableFuture<Void>();
        database.beforeCommit(() -> {
            committing.complete(null);
            sent.join();
        });
        try (RawClient leaver = RawClient.connected(rig.port())) {
            leaver.send('Q', "UPDATE item SET qty = 100 WHERE id = 1");
            awaitUpdates(2);
            // It shows as running just before it queues.
            Thread.sleep(100);
            release.complete(null);
            committing.join();
        }
        Thread.sleep(450);
        sent.complete(null);

        assertThat(leader.join()).isEqualTo("1");
        assertThat(rows(connection, INCREMENT)).isEqualTo("2");
    }

    @Test
    void theySeeWritesThatAreNotPublished() throws SQLException {
        long published = database.publishedCommits();
        execute(connection, "INSERT INTO item (id, qty) VALUES (3, 30), (4, 40)");
        execute(connection, "DELETE FROM item WHERE id = 2");

        assertThat(rows(connection, "UPDATE item SET qty = qty + 1 WHERE id IN (1, 2, 3) RETURNING id, qty"))
                .isEqualTo("1,1;3,31");
        assertThat(rows(connection, "UPDATE item SET qty = 0 WHERE id = 3 AND qty = 30 RETURNING id"))
                .isEmpty();
        assertThat(rows(connection, "DELETE FROM item WHERE id = 4 RETURNING qty"))
                .isEqualTo("40");
        assertThat(rows(connection, "INSERT INTO item (id) VALUES (3), (4) ON CONFLICT DO NOTHING RETURNING id"))
                .isEqualTo("4");
        assertThat(rows(
                        connection,
                        "INSERT INTO item (id) VALUES (3) ON CONFLICT (id) DO UPDATE SET qty = item.qty + 1"
                                + " RETURNING qty"))
                .isEqualTo("32");
        assertThat(database.publishedCommits()).isEqualTo(published);
    }

    @Test
    void aLaterReadIsNoOlderThanTheRowThatAnUpdateMissed() throws SQLException {
        try (Connection other = rig.connect()) {
            execute(other, "DELETE FROM item WHERE id = 1");
        }
        assertThat(rows(connection, INCREMENT)).isEmpty();
        assertThat(rows(connection, "SELECT id FROM item")).isEqualTo("2");
    }

    @Test
    void aPendingRowGetsTheColumnThatHasJustBeenAdded() throws SQLException {
        try (Connection client = rig.connect("preferQueryMode=simple")) {
            execute(connection, "INSERT INTO item (id, qty) VALUES (3, 30), (4, 40)");
            database.define(ServerRig.TABLES.replace("DEFAULT 7", "DEFAULT 7, a INT DEFAULT 5"));
            assertThat(rows(client, "UPDATE item SET a = a + 1 WHERE id = 3 RETURNING qty, a"))
                    .isEqualTo("30,6");

            database.define(ServerRig.TABLES.replace("DEFAULT 7", "DEFAULT 7, a INT DEFAULT 5, b INT DEFAULT 9"));
            assertThat(rows(client, "UPDATE item SET qty = qty + 1 WHERE id = 4 RETURNING *"))
                    .endsWith(",41,5,9");
        }
    }

    @Test
    void updatesOfOneRowShareCommitsAndEachSeesTheOneBefore() throws SQLException {
        long before = database.commits();
        List<CompletableFuture<String>> answers = queue(Collections.nCopies(20, INCREMENT));
        release.complete(null);

        assertThat(answers)
                .map(CompletableFuture::join)
                .map(Integer::valueOf)
                .containsExactlyInAnyOrderElementsOf(
                        IntStream.rangeClosed(1, 20).boxed().toList());
        assertThat(database.commits() - before).isLessThan(20);
    }

    @Test
    void theyStillDoBehindALoadThatMayHaveTheRow() throws SQLException {
        List<CompletableFuture<String>> answers = queue(Collections.nCopies(20, INCREMENT));
        database.commitALoad();
        var tries = new AtomicInteger();
        database.beforeCommit(tries::incrementAndGet);
        release.complete(null);
        assertThat(answers).map(CompletableFuture::join).doesNotHaveDuplicates().contains("20");
        assertThat(tries).hasValueLessThan(20);
    }

    @Test
    void oneThatFailsTakesNoOtherWithIt() throws SQLException {
        List<CompletableFuture<String>> answers =
                queue(List.of(INCREMENT, INCREMENT.replace("+ 1", "/ (qty - qty)"), INCREMENT));
        release.complete(null);

        assertThat(answers).map(CompletableFuture::join).containsExactlyInAnyOrder("1", "22012", "2");
    }

    @Test
    void allRunAgainIfABlindWriteOvertakesThem() throws SQLException {
        execute(connection, "INSERT INTO item (id, qty) VALUES (1, 100)");
        Write rival = database.lastWrite();
        execute(connection, "INSERT INTO item (id, qty) VALUES (1, 0)");
        List<CompletableFuture<String>> answers = queue(Collections.nCopies(3, INCREMENT));
        database.beforeCommit(() -> {
            database.beforeCommit(() -> {});
            database.commit(rival);
        });
        release.complete(null);

        assertThat(answers).map(CompletableFuture::join).containsExactlyInAnyOrder("101", "102", "103");
    }

    @Test
    void allHearIfTheOutcomeIsUnknown() throws SQLException {
        List<CompletableFuture<String>> answers = queue(Collections.nCopies(3, INCREMENT));
        database.beforeCommit(() -> {
            throw new SqlException(SqlState.OUTCOME_UNKNOWN, "cut off");
        });
        release.complete(null);

        assertThat(answers).map(CompletableFuture::join).containsOnly("40003");
    }

    @Test
    void oneThatWaitsCanTimeOut() throws SQLException {
        List<CompletableFuture<String>> answers = queue(List.of(INCREMENT));
        execute(connection, "SET statement_timeout = 50");
        assertThat(outcome(connection, INCREMENT)).isEqualTo("57014");
        execute(connection, "SET statement_timeout = 0");
        release.complete(null);

        assertThat(answers.getFirst().join()).isEqualTo("1");
        assertThat(rows(connection, INCREMENT)).isEqualTo("2");
    }

    /** Each gives its rows or its SQLSTATE. The first waits for {@link #release} as it reads, and the others behind it. */
    private List<CompletableFuture<String>> queue(List<String> statements) throws SQLException {
        var reading = new CompletableFuture<Void>();
        database.beforeRows(() -> {
            reading.complete(null);
            release.join();
        });
        var answers = new ArrayList<CompletableFuture<String>>();
        for (String sql : statements) {
            answers.add(CompletableFuture.supplyAsync(
                    () -> {
                        try (Connection client = rig.connect("preferQueryMode=simple")) {
                            return rows(client, sql);
                        } catch (SQLException e) {
                            return e.getSQLState();
                        }
                    },
                    clients));
            reading.join();
        }
        awaitUpdates(statements.size());
        return answers;
    }

    private void awaitUpdates(int count) throws SQLException {
        while (Integer.parseInt(rows(connection, "SELECT count(*) FROM pg_stat_activity WHERE query LIKE 'UPDATE%'"))
                < count) {
            LockSupport.parkNanos(1_000_000);
        }
    }
}
