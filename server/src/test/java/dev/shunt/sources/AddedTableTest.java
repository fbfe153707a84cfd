package dev.shunt.sources;

import static dev.shunt.testing.BrokenPromise.promised;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.testing.BrokenPromise;
import java.sql.SQLException;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A table is added to a source that streams, and is read before each of the source's commits. */
class AddedTableTest {
    private static final String TABLES =
            "CREATE TABLE first (id INT PRIMARY KEY); CREATE TABLE added (id INT PRIMARY KEY);";

    @Test
    @ExpectedToFail(value = "A table that is added to a source fills in sight", withExceptions = BrokenPromise.class)
    void noReaderSeesAPartOfIt() throws SQLException {
        try (var server = new FollowedServer(TABLES, TABLES + "CREATE PUBLICATION shunt FOR TABLE first, added")) {
            server.execute("INSERT INTO added SELECT generate_series(1, 1000)");
            server.follow("first");
            Set<Integer> counts = ConcurrentHashMap.newKeySet();
            server.database.beforeCommit(() -> counts.add(server.rows("added").size()));

            server.declare("first", "added");

            server.awaitSame("added");
            promised(() -> assertThat(counts).isSubsetOf(0, 1000));
        }
    }
}
