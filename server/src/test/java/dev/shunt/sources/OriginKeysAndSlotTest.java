package dev.shunt.sources;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.admin.SourceStatus.State;
import dev.shunt.testing.Postgres;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a copy and the stream after it rest on: a key that every row has, and a slot that stays where it was. */
class OriginKeysAndSlotTest {
    private static final String PUBLISH = "CREATE PUBLICATION shunt FOR ALL TABLES;";

    @ParameterizedTest
    @ValueSource(strings = {"PRIMARY KEY", ""})
    void aUniqueIndexIsAKeyOnlyWhileItsColumnsAreNotNull(String ownKey) throws SQLException {
        try (var server = new FollowedServer(
                "CREATE TABLE t (id INT, email TEXT PRIMARY KEY);",
                "CREATE TABLE t (id INT %s, email TEXT NOT NULL UNIQUE); ALTER TABLE t REPLICA IDENTITY FULL;"
                                .formatted(ownKey)
                        + PUBLISH)) {
            server.follow("t");
            server.execute("INSERT INTO t VALUES (1, 'a')");
            server.awaitSame("t");
            server.execute("ALTER TABLE t ALTER email DROP NOT NULL", "INSERT INTO t VALUES (2, 'b')");
            server.await(State.STOPPED, "NOT NULL");
        }
    }

    @Test
    void aSlotThatIsAdvancedDuringACopyStopsTheSource() throws SQLException {
        String tables = "CREATE TABLE t (id INT PRIMARY KEY, v INT); CREATE TABLE u (id INT PRIMARY KEY);";
        try (var server = new FollowedServer(tables, tables + "INSERT INTO t VALUES (1, 0);" + PUBLISH)) {
            server.follow("t", "u");
            server.pause();
            server.execute("ALTER TABLE u ALTER id TYPE BIGINT");
            try (Connection open = server.connect()) {
                Postgres.execute(open, "BEGIN; SELECT pg_current_xact_id()");
                server.declare("t", "u");
                server.await(State.COPYING, "open transactions");
                server.execute(
                        "UPDATE t SET v = 7",
                        "SELECT pg_replication_slot_advance(slot_name, pg_current_wal_insert_lsn())"
                                + FollowedServer.OWN_SLOTS + " AND NOT temporary");
            }
            server.await(State.STOPPED, "has been moved on");
            assertThat(server.rows("t")).containsExactly("1 0");
        }
    }
}
