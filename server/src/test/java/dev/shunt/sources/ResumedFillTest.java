package dev.shunt.sources;

import static dev.shunt.testing.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.shunt.admin.Json;
import dev.shunt.admin.SourceStatus.State;
import dev.shunt.sources.sink.Register;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;

class ResumedFillTest {
    private static final String TABLE = "CREATE TABLE t (id INT PRIMARY KEY, doc TEXT);";

    /** The earlier run has landed its last range, and has left row 3 out, as the server's had another key by then. */
    @Test
    void aLargeValueIsNotTakenFromARowThatAnEarlierRunWroteAheadOfTheStream() throws SQLException {
        try (var server = new FollowedServer(TABLE, TABLE + """
                INSERT INTO t SELECT 3, string_agg(md5(i::text), '') FROM generate_series(1, 300) i;
                CREATE PUBLICATION shunt FOR TABLE t""")) {
            server.follow("t");
            server.pause();
            EarlierRelease.delete(server.database, "t", "3");
            new Register(server.database, server.database::sourceOffsets)
                    .update(
                            "source",
                            record -> record.map(
                                    found -> found.translate(JsonNode.class, ResumedFillTest::atTheEndOfAFill)));
            for (int id = -9; id < 0; id++) {
                server.execute("INSERT INTO t VALUES (" + id + ", 'small')");
            }
            server.execute("UPDATE t SET id = 0 WHERE id = 3");

            server.declare("t");

            eventually(() -> assertThat(server.status())
                    .matches(status -> status.changes() > 10 || status.state() == State.STOPPED));
            assertThat(server.rows("t")).as("%s", server.status()).isEqualTo(server.query("TABLE t"));
        }
    }

    private static JsonNode atTheEndOfAFill(JsonNode position) {
        JsonNode fill = Json.read("{\"slots\": [], \"from\": 0, \"after\": [\"3\"], \"rows\": 1}", JsonNode.class);
        position.path("tables").forEach(copy -> ((ObjectNode) copy).set("fill", fill));
        return position;
    }
}
