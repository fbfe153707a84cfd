package dev.shunt.sources;

import static dev.shunt.testing.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.admin.SourceStatus.State;
import dev.shunt.change.Budget;
import dev.shunt.testing.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Nothing stores or judges an answer from a table that lacks rows of its origin. */
class PartialAnswersIT {
    private static final String TABLES = """
            CREATE TABLE users (id INT PRIMARY KEY, age INT);
            CREATE TABLE notes (id INT PRIMARY KEY, usr INT);
            """;
    private static final String GRAPH = TABLES
            + "CREATE MATERIALIZED VIEW people WITH (changelog = '1 hour') AS SELECT id FROM users WHERE id > 50;";
    private static final String SPLIT = "CREATE TABLE ages /* split from users */ (id INT PRIMARY KEY, age INT);";
    private static final String PRUNE = "DELETE FROM notes WHERE usr NOT IN (SELECT id FROM users)";
    private static final String UNREADABLE_USER = "INSERT INTO users VALUES (101, 1e12)";

    @TempDir
    private Path folder;

    private SourceRig rig;
    private Upstream origin;

    @BeforeEach
    void start() throws SQLException {
        rig = new SourceRig(LocalCluster.start(folder.resolve("cluster"), 1));
        origin = new Upstream();
        origin.execute("CREATE TABLE users (id INT PRIMARY KEY, age BIGINT);"
                + "INSERT INTO users SELECT n, 30 FROM generate_series(1, 100) n");
    }

    @AfterEach
    void stop() throws SQLException {
        rig.close();
        origin.close();
    }

    @Test
    void nothingActsOnAnUnfinishedFirstCopy() throws Exception {
        origin.execute(UNREADABLE_USER);
        follow(State.STOPPED);

        requireThatNothingActs("source shop has not finished its first copy of \"users\"");
        assertThat(execute("FLUSH")).contains("01U01", "people");
        // Rows that are in a source's way must remain deletable.
        execute("DELETE FROM users");
    }

    @Test
    void nothingActsBehindAStoppedSourceUntilItStreamsAgain() throws Exception {
        follow(State.STREAMING);
        origin.execute(UNREADABLE_USER);
        rig.await("shop", State.STOPPED, "");

        requireThatNothingActs("source shop, which feeds \"users\", has stopped");

        origin.execute("UPDATE users SET age = 30");
        rig.admin.resetSource("shop");
        execute(PRUNE);
        assertThat(rig.query("SELECT usr FROM notes")).containsExactly(List.of("101"));
        assertThat(shunt("verify").exit()).isZero();
        assertThat(apply(GRAPH + SPLIT).exit()).isZero();
        rig.awaitRows("SELECT count(*) FROM ages", "101");
    }

    @Test
    void aHeldSplitStaysHeldOnceItsSourceHasStopped() throws Exception {
        follow(State.STREAMING);
        assertThat(apply(GRAPH + SPLIT, "--hold").exit()).isZero();
        origin.execute(UNREADABLE_USER);
        rig.await("shop", State.STOPPED, "");

        LocalCluster.Result promoted = shunt("promote");

        assertThat(promoted.err()).contains("stays held", "ages is filled from users");
        assertThat(promoted.exit()).isEqualTo(3);
    }

    @Test
    void aWriteWaitsOutAReconnectAndARestartAndThenHasTheOriginsRows() throws Exception {
        follow(State.STREAMING);
        // It retries after a second, which one look could miss.
        eventually(() -> {
            origin.execute("SELECT pg_terminate_backend(active_pid) FROM pg_replication_slots"
                    + " WHERE database = current_database()");
            assertThat(rig.status("shop").state()).isEqualTo(State.RETRYING);
        });
        origin.execute("INSERT INTO users VALUES (101, 30)");
        execute(PRUNE);
        assertThat(rig.query("SELECT usr FROM notes")).containsExactly(List.of("101"));

        execute("INSERT INTO notes VALUES (3, 102), (4, 999)");
        rig.cluster.signal("KILL", 0);
        origin.execute("INSERT INTO users VALUES (102, 30)");
        rig.cluster.up();
        execute(PRUNE);
        assertThat(rig.query("SELECT usr FROM notes ORDER BY 1")).containsExactly(List.of("101"), List.of("102"));
    }

    @Test
    @Timeout(value = 240, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void aChangeWithABudgetLetsTheLargeCopyBeginThatItWaitsFor() throws Exception {
        String profiles = "CREATE TABLE profiles (id INT PRIMARY KEY, age INT);";
        String roles = "CREATE MATERIALIZED VIEW counted AS SELECT count(*) AS n FROM users %s;";
        origin.execute(profiles + "INSERT INTO profiles SELECT n, n % 2 FROM generate_series(1, 600000) n");
        rig.apply(TABLES + roles.formatted(""), Map.of("shop", origin.source(Optional.empty(), "users")));
        rig.await("shop", State.STREAMING, "");

        rig.apply(
                TABLES + profiles + roles.formatted("JOIN profiles p USING (id) WHERE p.age = 1"),
                Map.of("shop", origin.source(Optional.empty(), "users", "profiles")),
                Optional.of(new Budget(Optional.of(1_800_000L), Optional.empty(), Optional.empty(), Optional.empty())));

        rig.awaitRows("TABLE counted", "50");
    }

    @Test
    @ExpectedToFail(
            value = "A table passes for current though a change of one of its rows was rejected",
            withExceptions = AssertionError.class)
    void aReadSaysThatARejectedChangeHasLeftARowStale() throws SQLException {
        origin.execute(UNREADABLE_USER);
        rig.apply(GRAPH + SourceRig.REJECTS, Map.of("shop", origin.source(Optional.of("rejects"), "users")));
        rig.await("shop", State.STREAMING, "");
        origin.execute("UPDATE users SET age = 1e12 WHERE id = 1");
        rig.awaitRows("SELECT count(*) FROM rejects", "2");

        assertThat(execute("SELECT age FROM users WHERE id = 1")).contains("01U01");
    }

    private void follow(State state) throws SQLException {
        rig.apply(GRAPH, Map.of("shop", origin.source(Optional.empty(), "users")));
        rig.await("shop", state, "");
        execute("INSERT INTO notes VALUES (1, 101), (2, 999)");
    }

    private void requireThatNothingActs(String cause) throws Exception {
        var all = new SoftAssertions();
        all.assertThat(execute("TABLE people")).as("a read").contains("01U01", cause);
        all.assertThat(execute("TABLE notes")).as("a read of another table").isEmpty();
        for (String write : List.of(PRUNE, "INSERT INTO notes SELECT 3, count(*) FROM people")) {
            all.assertThatThrownBy(() -> execute(write), write)
                    .hasMessageContaining(cause)
                    .hasFieldOrPropertyWithValue("SQLState", "55000");
        }
        all.assertThat(rig.query("SELECT count(*) FROM notes")).containsExactly(List.of("2"));

        String backup = folder.resolve("backup").toString();
        require(all, shunt("backup", backup), 0, cause);
        require(all, shunt("restore", "--check", backup), 0, cause);
        require(all, shunt("verify"), 7, cause);
        require(all, apply(GRAPH + SPLIT), 3, "ages would read users");
        require(all, apply(GRAPH.replace("id > 50", "id > 0"), "--audit"), 7, cause);
        require(all, shunt("diff"), 7, cause);
        rig.admin.status().migrations().forEach(held -> shunt("cancel", Long.toString(held.id())));
        all.assertAll();
    }

    private static void require(SoftAssertions all, LocalCluster.Result result, int exit, String words) {
        all.assertThat(result.out() + result.err()).contains(words);
        all.assertThat(result.exit()).as(result.out() + result.err()).isEqualTo(exit);
    }

    private LocalCluster.Result apply(String graph, String... flags) throws IOException {
        Path files = rig.cluster.graph(graph);
        Files.writeString(
                files.resolve("tests.yml"),
                "data_tests:\n  - name: none\n    sql: SELECT * FROM people WHERE id = 101\n");
        var words = new ArrayList<>(List.of("apply", "--yes", files.toString()));
        words.addAll(List.of(flags));
        return shunt(words.toArray(String[]::new));
    }

    private LocalCluster.Result shunt(String... words) {
        return rig.cluster.shunt(words);
    }

    /** Gives its first warning. */
    private String execute(String sql) throws SQLException {
        try (Connection connection = rig.cluster.connect(0);
                Statement statement = connection.createStatement()) {
            statement.execute(sql);
            return Optional.ofNullable(statement.getWarnings())
                    .map(warning -> warning.getSQLState() + " " + warning.getMessage())
                    .orElse("");
        }
    }
}
