package dev.shunt.sources;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Updates of a key, of which only one half is readable. */
class RejectedMoveTest {
    private static final String HERE = """
            CREATE TABLE t (id INT PRIMARY KEY, s VARCHAR(3));
            CREATE TABLE rejects (source TEXT, place TEXT, record TEXT, reason TEXT, PRIMARY KEY (source, place));""";
    private static final String THERE = """
            CREATE TABLE t (id TEXT PRIMARY KEY, s TEXT); INSERT INTO t VALUES ('1', 'a');
            CREATE PUBLICATION shunt FOR TABLE t""";

    @ParameterizedTest
    @ValueSource(strings = {"id = '2', s = 'too long'", "id = '002'"})
    void theRowLeavesItsOldKeyAndComesOnceItIsMended(String unreadable) throws SQLException {
        try (var server = new FollowedServer(HERE, THERE)) {
            server.follow("t");
            server.execute("UPDATE t SET " + unreadable, "UPDATE t SET id = '2', s = 'ok'");
            server.catchUp();
            assertThat(server.rows("t")).containsExactly("2 ok");
            assertThat(server.rows("rejects")).hasSize(1);
        }
    }
}
