package dev.shunt.sources;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.admin.SourceStatus.State;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The rows here may be the only copy, so only a reset that was asked for them gives them up. */
class OnlyCopyTest {
    private static final String TABLES = "CREATE TABLE t (id INT PRIMARY KEY); CREATE TABLE own (id INT PRIMARY KEY);";
    private static final String PUBLISH = "CREATE PUBLICATION shunt FOR ALL TABLES";

    @Test
    void aResetDoesNotCountForATableThatIsAddedAfterIt() throws SQLException {
        try (var server = new FollowedServer(TABLES, TABLES)) {
            EarlierRelease.write(server.database, "own", "7");
            server.declare("t");
            server.await(State.STOPPED, "no publication");
            server.sources.reset("source");
            server.declare("t", "own");
            server.await(State.STOPPED, "no publication");
            server.execute(PUBLISH);
            tryAgain(server);
            server.await(State.STOPPED, "table own already holds rows");
            assertThat(server.rows("own")).containsExactly("7");
        }
    }

    @Test
    void noClientWritesToATableWhoseRowsAResetHasGivenUp() throws SQLException {
        try (var server = new FollowedServer(TABLES, TABLES)) {
            server.declare("t");
            server.await(State.STOPPED, "no publication");
            assertThat(server.sources.followedTables(server.database.recentCatalog()))
                    .isEmpty();
            server.sources.reset("source");
            server.await(State.STOPPED, "no publication");
            assertThat(server.sources.followedTables(server.database.recentCatalog()))
                    .containsOnlyKeys("t");
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aDroppedTableIsNotReplacedByOneThatIsCreatedAfterTheStop(boolean inAnOutage) throws SQLException {
        try (var server = new FollowedServer(TABLES, TABLES + "INSERT INTO t VALUES (1);" + PUBLISH)) {
            server.follow("t");
            if (inAnOutage) {
                server.pause();
            }
            server.execute("DROP TABLE t");
            server.declare("t");
            server.await(State.STOPPED, "");
            server.execute("CREATE TABLE t (id INT PRIMARY KEY)");
            tryAgain(server);
            server.await(State.STOPPED, "was dropped");
            assertThat(server.rows("t")).containsExactly("1");

            server.sources.reset("source");
            server.awaitSame("t");
        }
    }

    private static void tryAgain(FollowedServer server) {
        server.sources.stop();
        server.sources.review();
    }
}
