package dev.shunt.sources;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import org.junit.jupiter.api.Test;

class ByteaOutputTest {
    @Test
    void aKeyStaysTheSameThoughTheServerComesToPrintItOtherwise() throws SQLException {
        try (var server = new FollowedServer("CREATE TABLE t (id TEXT PRIMARY KEY, n INT);", """
                CREATE TABLE t (id BYTEA PRIMARY KEY, n INT); INSERT INTO t VALUES ('a', 1);
                CREATE PUBLICATION shunt FOR ALL TABLES""")) {
            server.follow("t");
            server.pause();
            String database = server.query("SELECT current_database()").getFirst();
            server.execute("ALTER DATABASE " + database + " SET bytea_output = escape", "UPDATE t SET n = 2");

            server.follow("t");
            server.catchUp();

            assertThat(server.rows("t")).containsExactly("\\x61 2");
        }
    }
}
