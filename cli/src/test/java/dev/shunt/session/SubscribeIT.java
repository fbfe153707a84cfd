package dev.shunt.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunt.testing.Eventually;
import dev.shunt.testing.LocalCluster;
import dev.shunt.testing.Postgres;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyOut;

/** Real clients subscribe to a real cluster. Each test has its own table and view. */
class SubscribeIT {
    @TempDir
    static Path folder;

    private static final Map<String, String> GRAPH = new TreeMap<>();
    private static LocalCluster cluster;

    /** What a subscriber keeps. */
    private static final class Mirror {
        private final Map<String, Integer> rows = new TreeMap<>();
        private final List<String> changes = new ArrayList<>();
        private String position;

        /** True for a mark. */
        boolean take(List<String> row) {
            position = row.getFirst();
            int diff = Integer.parseInt(row.get(1));
            if (diff != 0) {
                String values = String.join(" ", row.subList(2, row.size()));
                changes.add((diff > 0 ? "+" : "-") + values);
                assertThat(rows.merge(values, diff, Integer::sum)).isNotNegative();
                rows.remove(values, 0);
            }
            return diff == 0;
        }

        /** Reads the cursor c up to a mark at which the copy equals the view as it is now. Gives the changes on the way. */
        List<String> catchUp(Connection cursor, String view) throws SQLException {
            var expected = new TreeMap<String, Integer>();
            try (Connection other = cluster.connect(0)) {
                Postgres.execute(other, "FLUSH");
                Postgres.query(other, "SELECT * FROM " + view)
                        .forEach(row -> expected.merge(String.join(" ", row), 1, Integer::sum));
            }
            changes.clear();
            for (int marks = 0; marks < 60; ) {
                boolean atMark = false;
                for (List<String> row : Postgres.query(cursor, "FETCH 50000 c")) {
                    atMark = take(row);
                }
                if (atMark && rows.equals(expected)) {
                    return changes;
                }
                marks += atMark ? 1 : 0;
            }
            throw new AssertionError(
                    "the copy of " + view + " stands at " + position + " with " + rows.size() + " rows");
        }

        Connection subscribe(int node, String view) throws SQLException {
            Connection connection = cluster.connect(node);
            connection.setAutoCommit(false);
            try (PreparedStatement declare =
                    connection.prepareStatement("DECLARE c CURSOR FOR SUBSCRIBE " + view + " AFTER ?")) {
                declare.setString(1, position);
                declare.execute();
            } catch (SQLException refusal) {
                connection.close();
                throw refusal;
            }
            return connection;
        }
    }

    @BeforeAll
    static void start() {
        cluster = LocalCluster.start(folder, 3);
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @Test
    void copyGivesASnapshotAndThenChangesUntilItIsCancelled() throws Exception {
        define("plain", "1 hour", "SELECT n, count(*) AS times FROM plain_rows GROUP BY n");
        write("INSERT INTO plain_rows VALUES (1, 7), (2, 7)");
        var first = new Mirror();
        try (Connection cursor = first.subscribe(0, "plain");
                Connection connection = cluster.connect(0)) {
            first.catchUp(cursor, "plain");
            PGConnection driver = connection.unwrap(PGConnection.class);
            CopyOut out = driver.getCopyAPI().copyOut("COPY (SUBSCRIBE plain) TO STDOUT (FORMAT csv, HEADER)");
            assertThat(line(out)).isEqualTo("shunt_position,shunt_diff,n,times");
            assertThat(line(out)).isEqualTo("snapshot,1,7,2");
            assertThat(line(out)).matches("\\w+:\\d+/\\d+,0,,");
            write("DELETE FROM plain_rows WHERE id = 1");
            String line = line(out);
            for (int marks = 0; line.endsWith(",0,,") && marks < 60; marks++) {
                line = line(out);
            }
            String position = line.substring(0, line.indexOf('+'));
            assertThat(List.of(line, line(out), line(out)))
                    .containsExactly(position + "+1,-1,7,2", position + "+2,1,7,1", position + ",0,,");
            assertThat(first.catchUp(cursor, "plain")).containsExactly("-7 2", "+7 1");
            driver.cancelQuery();
            assertFails("57014", "user request", () -> {
                for (int marks = 0; marks < 60; marks++) {
                    line(out);
                }
            });
        }
    }

    @Test
    void aPlainStatementStreamsWithAFetchSize() throws Exception {
        define("fetched", "1 hour", "SELECT n FROM fetched_rows");
        try (Connection connection = cluster.connect(1);
                Statement statement = connection.createStatement()) {
            connection.setAutoCommit(false);
            statement.setFetchSize(1000);
            ResultSet rows = statement.executeQuery("SUBSCRIBE fetched");
            write("INSERT INTO fetched_rows VALUES (1, 5), (2, 5)");
            int total = 0;
            for (int taken = 0; taken < 60 && total < 10 && rows.next(); taken++) {
                total += rows.getInt("shunt_diff") * rows.getInt("n");
            }
            assertThat(total).isEqualTo(10);
        }
    }

    @Test
    void aSubscriberGoesOnFromAnyRowOnAnyNodeAndThroughTheLossOfOne() throws Exception {
        define("large", "1 hour", "SELECT id, n, 'row ' || id AS label FROM large_rows");
        var mirror = new Mirror();
        try (Connection cursor = mirror.subscribe(0, "large")) {
            mirror.catchUp(cursor, "large");
            write("INSERT INTO large_rows SELECT i, i % 10 FROM generate_series(1, 300000) i");
            for (int fetches = 0; fetches < 60 && mirror.rows.isEmpty(); fetches++) {
                Postgres.query(cursor, "FETCH 1234 c").forEach(mirror::take);
            }
        }
        assertThat(mirror.position).endsWith("+1234");
        int coordinator = cluster.status().coordinator();
        try (Connection cursor = mirror.subscribe((coordinator + 1) % 3, "large")) {
            Postgres.query(cursor, "FETCH 10 c").forEach(mirror::take);
            cluster.signal("KILL", coordinator);
            Postgres.query(cursor, "FETCH 250000 c").forEach(mirror::take);
            cluster.up();
            assertThat(mirror.catchUp(cursor, "large")).hasSize(300_000 - 251_244);
        }
    }

    @Test
    void aSwapAndARevertGiveOnlyTheRowsThatDifferAndOtherColumnsEndIt() throws Exception {
        define("edited", "1 hour", "SELECT id, n FROM edited_rows");
        write("INSERT INTO edited_rows VALUES (1, 10), (2, 20), (3, 30)");
        var mirror = new Mirror();
        try (Connection cursor = mirror.subscribe(2, "edited")) {
            mirror.catchUp(cursor, "edited");
            define("edited", "1 hour", "SELECT id, least(n, 25) AS n FROM edited_rows WHERE id > 1", "--hold");
            write("INSERT INTO edited_rows VALUES (4, 40)");
            assertThat(mirror.catchUp(cursor, "edited")).containsExactly("+4 40");
            assertFails("42809", "subscribe to the live view", () -> write("SUBSCRIBE held.edited"));
            assertThat(cluster.shunt("promote").exit()).isZero();
            assertThat(mirror.catchUp(cursor, "edited"))
                    .containsExactlyInAnyOrder("-1 10", "-3 30", "-4 40", "+3 25", "+4 25");
            assertThat(cluster.shunt("revert", "--yes").exit()).isZero();
            assertThat(mirror.catchUp(cursor, "edited"))
                    .containsExactlyInAnyOrder("+1 10", "+3 30", "+4 40", "-3 25", "-4 25");
            define("edited", "1 hour", "SELECT id, n, -n AS negated FROM edited_rows");
            assertFails("42804", "changed the columns", () -> mirror.catchUp(cursor, "edited"));
        }
        assertFails("72000", "other columns", () -> {
            try (Connection cursor = mirror.subscribe(1, "edited")) {
                mirror.catchUp(cursor, "edited");
            }
        });
    }

    @Test
    void aSnapshotJustAfterASwapIsOfTheNewDefinition() throws Exception {
        define("swapped", "1 hour", "SELECT n FROM swapped_rows");
        write("INSERT INTO swapped_rows VALUES (1, 10)");
        write("FLUSH");
        for (int added = 1; added <= 5; added++) {
            define("swapped", "1 hour", "SELECT n + %d AS n FROM swapped_rows".formatted(added));
            var mirror = new Mirror();
            try (Connection cursor = mirror.subscribe(added % 3, "swapped")) {
                assertThat(mirror.catchUp(cursor, "swapped")).containsExactly("+" + (10 + added));
            }
        }
    }

    @Test
    void theChangesOfAFailingViewWaitUntilItIsMended() throws Exception {
        define("failing", "1 hour", "SELECT id, 100 / n AS share FROM failing_rows");
        var mirror = new Mirror();
        try (Connection cursor = mirror.subscribe(0, "failing");
                Statement fetch = cursor.createStatement()) {
            mirror.catchUp(cursor, "failing");
            write("INSERT INTO failing_rows VALUES (1, 0), (2, 50)");
            var warnings = new ArrayList<String>();
            for (int marks = 0; marks < 60 && (marks < 3 || warnings.isEmpty()); marks++) {
                ResultSet rows = fetch.executeQuery("FETCH ALL c");
                while (rows.next()) {
                    assertThat(rows.getInt("shunt_diff")).isZero();
                }
                Optional.ofNullable(fetch.getWarnings()).ifPresent(warning -> warnings.add(warning.getMessage()));
            }
            assertThat(warnings).singleElement().asString().contains("division by zero");
            write("UPDATE failing_rows SET n = 4 WHERE id = 1");
            assertThat(mirror.catchUp(cursor, "failing")).containsExactlyInAnyOrder("+1 25", "+2 2");
        }
    }

    @Test
    void rowsLeaveAsTimePassesAndOldPositionsExpire() throws Exception {
        define("recent", "2 seconds", "SELECT id FROM recent_rows WHERE to_timestamp(n) > now()");
        var mirror = new Mirror();
        var absent = new Mirror();
        try (Connection cursor = mirror.subscribe(0, "recent")) {
            mirror.catchUp(cursor, "recent");
            absent.position = mirror.position;
            write("INSERT INTO recent_rows VALUES (1, 2000000000)");
            assertThat(mirror.catchUp(cursor, "recent")).containsExactly("+1");
            write("UPDATE recent_rows SET n = " + (System.currentTimeMillis() / 1000 + 4));
            for (int marks = 0; marks < 60 && !mirror.rows.isEmpty(); marks++) {
                Postgres.query(cursor, "FETCH ALL c").forEach(mirror::take);
            }
            assertThat(mirror.changes).containsExactly("+1", "-1");
        }
        Eventually.eventually(() -> assertFails(
                "72000", "expired", () -> absent.subscribe(1, "recent").close()));
    }

    @Test
    void mistakesAreNamed() {
        define("named", "1 hour", "SELECT n FROM named_rows");
        assertFails("42P01", "does not exist", () -> write("SUBSCRIBE nothing"));
        assertFails("42809", "WITH (changelog", () -> write("SUBSCRIBE named_rows"));
        assertFails("22023", "is not a position", () -> write("SUBSCRIBE named AFTER 'yesterday'"));
        assertFails("22023", "cut short", () -> write("SUBSCRIBE named AFTER 'snapshot'"));
    }

    /** A restored cluster comes to the same versions and commit points, with other rows. */
    @Test
    void aPositionCountsOnlyInTheChangelogThatGaveIt() throws Exception {
        define("elder", "1 hour", "SELECT n FROM elder_rows");
        var elder = new Mirror();
        var younger = new Mirror();
        try (Connection cursor = elder.subscribe(0, "elder")) {
            elder.catchUp(cursor, "elder");
        }
        define("younger", "1 hour", "SELECT n FROM younger_rows");
        try (Connection cursor = younger.subscribe(0, "younger")) {
            younger.catchUp(cursor, "younger");
        }

        assertFails("72000", "another changelog", () -> {
            try (Connection cursor = younger.subscribe(0, "elder")) {
                younger.catchUp(cursor, "elder");
            }
        });
        assertFails(
                "72000",
                "is not from the changelog",
                () -> write("SUBSCRIBE elder AFTER '" + elder.position + "99999'"));
    }

    private static void define(String view, String kept, String query, String... flags) {
        GRAPH.put(
                view,
                "CREATE TABLE %s_rows (id INT PRIMARY KEY, n INT); CREATE MATERIALIZED VIEW %s WITH (changelog = '%s') AS %s;"
                        .formatted(view, view, kept, query));
        cluster.apply(String.join("\n", GRAPH.values()), flags);
    }

    private static void write(String sql) throws SQLException {
        try (Connection connection = cluster.connect(0)) {
            Postgres.execute(connection, sql);
        }
    }

    private static String line(CopyOut out) throws SQLException {
        return new String(out.readFromCopy(), StandardCharsets.UTF_8).strip();
    }

    private static void assertFails(String state, String words, ThrowingCallable call) {
        assertThatThrownBy(call)
                .hasMessageContaining(words)
                .isInstanceOfSatisfying(
                        SQLException.class,
                        error -> assertThat(error.getSQLState()).isEqualTo(state));
    }
}
