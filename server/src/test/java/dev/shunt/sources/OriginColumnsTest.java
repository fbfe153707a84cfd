package dev.shunt.sources;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunt.admin.SourceApi.CheckSources;
import dev.shunt.admin.SourceSpec;
import dev.shunt.admin.SourceStatus.State;
import dev.shunt.algebra.SourceFile;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** Which of a PostgreSQL server's columns and rows a table gets. */
class OriginColumnsTest {
    private static final String PUBLISH = "CREATE PUBLICATION shunt FOR ALL TABLES;";
    private static final String T = "CREATE TABLE t (id INT PRIMARY KEY, v INT);";
    private static final String FILLED = PUBLISH + T + "INSERT INTO t VALUES (1, 10), (2, 20);";
    private static final String WIDER = "CREATE TABLE t (id INT PRIMARY KEY, v INT, w INT DEFAULT 7);";

    @Test
    void namesThatDifferOnlyInCaseMatch() throws SQLException {
        try (var server = new FollowedServer(
                "CREATE TABLE t (Id INT PRIMARY KEY, unitPrice INT);",
                PUBLISH
                        + "CREATE TABLE t (\"Id\" INT PRIMARY KEY, \"unitPrice\" INT); INSERT INTO t VALUES (1, 2), (2, 3)")) {
            server.follow("t");
            server.execute("UPDATE t SET \"unitPrice\" = 5, \"Id\" = 3 WHERE \"Id\" = 2");
            server.catchUp();
            assertThat(server.rows("t")).containsExactly("1 2", "3 5");
        }
    }

    @Test
    void aColumnThatTheServerLacksStopsTheSourceUntilItIsMappedOrLocal() throws SQLException {
        try (var server = new FollowedServer("CREATE TABLE t (k INT PRIMARY KEY, v INT, w INT DEFAULT 7);", FILLED)) {
            server.declare("t");
            server.await(State.STOPPED, "has no k for column k of t");
            server.declare(Map.of("k", List.of("id")), List.of());
            server.await(State.STOPPED, "local-columns.t = [\"w\"]");
            assertThat(server.rows("t")).isEmpty();

            server.declare(Map.of("k", List.of("id")), List.of("w"));
            server.await(State.STREAMING, "");
            server.execute("DELETE FROM t WHERE id = 2; INSERT INTO t VALUES (3, 30)");
            server.catchUp();
            assertThat(server.rows("t")).containsExactly("1 10 7", "3 30 7");
        }
    }

    @Test
    void aColumnThatIsNoLongerLocalGetsTheServersValues() throws SQLException {
        try (var server = new FollowedServer(T, FILLED)) {
            server.declare(Map.of(), List.of("v"));
            server.await(State.STREAMING, "");
            assertThat(server.rows("t")).isNotEqualTo(server.query("TABLE t"));
            server.declare("t");
            server.awaitSame("t");
        }
    }

    @Test
    void aColumnThatTheServerRenamesKeepsItsValuesAndGoesOnUnderBothNames() throws SQLException {
        try (var server = new FollowedServer(T, FILLED)) {
            server.follow("t");
            server.execute("ALTER TABLE t RENAME v TO total", "UPDATE t SET total = 11 WHERE id = 1");
            server.await(State.STOPPED, "has no v for column v of t");
            assertThat(server.rows("t")).containsExactly("1 10", "2 20");
            server.declare(Map.of("v", List.of("total", "v")), List.of());
            server.awaitSame("t");
        }
    }

    @Test
    void aColumnIsNotMappedToAnotherOverItsOldValues() throws SQLException {
        try (var server = new FollowedServer(T, FILLED + "ALTER TABLE t ADD w INT DEFAULT 5")) {
            server.follow("t");
            server.declare(Map.of("v", List.of("w")), List.of());
            server.await(State.STOPPED, "came from v, and would now come from w");
            server.declare(Map.of("v", List.of("w", "v")), List.of());
            server.await(State.STOPPED, "could come from v or w");
        }
    }

    @Test
    void aPlanIsRefusedOnlyForTheColumnsThatItChanges() throws SQLException {
        try (var server = new FollowedServer(T, FILLED)) {
            Map<String, SourceSpec> sources = Map.of("source", server.spec(Map.of("t", "t")));
            assertThatThrownBy(() -> check(server, Optional.of(sources), WIDER)).hasMessageContaining("has no w");
            assertThat(server.database.sourceOffsets()).isEmpty();
            check(server, Optional.of(sources), T);

            server.follow("t");
            assertThatThrownBy(() -> check(server, Optional.empty(), WIDER)).hasMessageContaining("has no w");
            server.execute("ALTER TABLE t DROP v");
            check(server, Optional.of(sources), T + "CREATE MATERIALIZED VIEW other AS TABLE t;");
        }
    }

    @Test
    void rowsThatMayBeWrongAreCopiedAgainFromTheSameSlot() throws SQLException {
        try (var server = new FollowedServer(T, FILLED)) {
            server.follow("t");
            List<String> slots = server.query("SELECT slot_name" + FollowedServer.OWN_SLOTS);
            server.pause();
            EarlierRelease.delete(server.database, "t", "2");
            EarlierRelease.upgrade(server.database);
            server.follow("t");
            server.awaitSame("t");
            // Two rows were copied, and the one that was lost is written again.
            assertThat(server.status().changes()).isEqualTo(3);
            assertThat(server.query("SELECT slot_name" + FollowedServer.OWN_SLOTS))
                    .isEqualTo(slots);
        }
    }

    @Test
    void soTheyAreIfTheOriginHasChangedThemMeanwhile() throws SQLException {
        try (var server = new FollowedServer(T, FILLED + "INSERT INTO t VALUES (3, 30)")) {
            server.follow("t");
            server.pause();
            server.execute(
                    "UPDATE t SET v = 0 WHERE id = 1",
                    "DELETE FROM t WHERE id = 2",
                    "UPDATE t SET id = 4 WHERE id = 3");
            EarlierRelease.upgrade(server.database);
            server.follow("t");
            server.awaitSame("t");
        }
    }

    @Test
    void butRowsThatAClientMayHaveWrittenAreKeptUntilAResetThatFollowsTheirNaming() throws SQLException {
        try (var server = new FollowedServer(T, FILLED)) {
            server.follow("t");
            server.pause();
            EarlierRelease.write(server.database, "t", "2", "21");
            EarlierRelease.write(server.database, "t", "9", "90");
            EarlierRelease.upgrade(server.database);
            server.execute("SELECT pg_drop_replication_slot(slot_name)" + FollowedServer.OWN_SLOTS);
            server.declare("t");
            server.await(State.STOPPED, "reset-source");

            server.sources.reset("source");
            server.await(State.STOPPED, "reset-source to replace them: 2 of t, such as (2), (9)");
            assertThat(server.rows("t")).containsExactly("1 10", "2 21", "9 90");

            server.sources.reset("source");
            server.awaitSame("t");
        }
    }

    @Test
    void moneyIsANumber() throws SQLException {
        try (var server = new FollowedServer(
                "CREATE TABLE t (id INT PRIMARY KEY, n NUMERIC, s TEXT);",
                PUBLISH
                        + "CREATE TABLE t (id INT PRIMARY KEY, n MONEY, s MONEY); INSERT INTO t VALUES (1, 1234.5, 1)")) {
            server.follow("t");
            server.execute("INSERT INTO t VALUES (2, -0.05, 2), (3, '-92233720368547758.08', 3)");
            server.catchUp();
            assertThat(server.rows("t")).isEqualTo(server.query("SELECT id, n::numeric, s FROM t"));
        }
    }

    @Test
    void aTableThatOthersInheritFromIsFollowedOnlyAsItself() throws SQLException {
        try (var server = new FollowedServer(T, FILLED)) {
            server.follow("t");
            server.execute("CREATE TABLE heir (PRIMARY KEY (id)) INHERITS (t); INSERT INTO heir VALUES (3, 30)");
            server.await(State.STOPPED, "other tables inherit from t");

            server.declare(Map.of("source", server.spec(Map.of("t", "ONLY t"))));
            server.await(State.STREAMING, "");
            server.execute("UPDATE t SET v = 0");
            server.catchUp();
            assertThat(server.rows("t")).containsExactly("1 0", "2 0");
        }
    }

    private static void check(FollowedServer server, Optional<Map<String, SourceSpec>> sources, String graph) {
        server.sources.check(new CheckSources(sources, List.of(new SourceFile("graph.sql", graph))));
    }
}
