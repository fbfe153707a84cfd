package dev.shunt.sources;

import static dev.shunt.testing.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.admin.SourceStatus.State;
import dev.shunt.testing.Postgres;
import java.io.IOException;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;

/** Origins that need a server of their own: one with a limit on its slots, and a newer version. */
class OriginSettingsTest {
    private static final String TABLE = "CREATE TABLE t (id INT PRIMARY KEY, tons INT, kg INT);";
    private static final String GENERATED = """
            CREATE TABLE t (id INT PRIMARY KEY, tons INT, kg INT GENERATED ALWAYS AS (tons * 1000) STORED);
            INSERT INTO t VALUES (1, 2); CREATE PUBLICATION shunt FOR TABLE t""";

    @Test
    void theStopForAnInvalidatedSlotNamesItsRemedy() throws IOException, SQLException {
        try (var postgres = Postgres.ofItsOwn();
                var server = new FollowedServer(postgres, TABLE, TABLE + "CREATE PUBLICATION shunt FOR TABLE t")) {
            server.follow("t");
            server.pause();
            server.execute("ALTER SYSTEM SET max_slot_wal_keep_size = '1MB'");
            server.query("SELECT pg_reload_conf()");
            eventually(() -> {
                server.execute("INSERT INTO t SELECT count(*) FROM t");
                server.query("SELECT pg_switch_wal()");
                server.execute("CHECKPOINT");
                assertThat(server.query("SELECT wal_status FROM pg_replication_slots"))
                        .containsExactly("lost");
            });

            server.declare("t");
            server.await(State.STOPPED, "max_slot_wal_keep_size");
            server.await(State.STOPPED, "shunt reset-source");

            server.sources.reset("source");
            server.awaitSame("t");
        }
    }

    @Test
    void aGeneratedColumnIsFollowedIfItIsPublished() throws IOException, SQLException {
        try (var postgres = Postgres.ofVersion18();
                var server =
                        new FollowedServer(postgres, TABLE, GENERATED + " WITH (publish_generated_columns = stored)")) {
            server.follow("t");
            server.execute("UPDATE t SET tons = 3");

            eventually(() -> assertThat(server.rows("t")).containsExactly("1 3 3000"));
        }
    }

    @Test
    void andStopsItsSourceIfNot() throws IOException, SQLException {
        try (var postgres = Postgres.ofVersion18();
                var server = new FollowedServer(postgres, TABLE, GENERATED)) {
            server.declare("t");

            server.await(State.STOPPED, "column kg of");
        }
    }
}
