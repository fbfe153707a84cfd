package dev.shunt.sources;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.testing.Postgres;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** A source's connection for queries is idle while a table is copied again. */
class IdleConnectionTest {
    private static final String TABLE = "CREATE TABLE t (id INT PRIMARY KEY, n INT);";
    private static final String THERE = TABLE + "INSERT INTO t VALUES (1, 1); CREATE PUBLICATION shunt FOR TABLE t";

    @Test
    void aSecondCopyLandsThoughThatConnectionIsDroppedDuringEveryCopy() throws Exception {
        String dropIdle = """
                SELECT pg_terminate_backend(pid, 5000) FROM pg_stat_activity
                WHERE datname = current_database() AND application_name = 'shunt' AND backend_type = 'client backend'""";
        try (var server = new FollowedServer(TABLE, THERE);
                Connection proxy = server.connect()) {
            server.follow("t");
            var drops = new AtomicInteger();
            // The last query before a copy is for the slot, and the source then commits.
            server.database.beforeCommit(() -> {
                try {
                    drops.addAndGet(Postgres.query(proxy, dropIdle + " AND query LIKE 'SELECT confirmed_flush_lsn%'")
                            .size());
                } catch (SQLException e) {
                    throw new IllegalStateException(e);
                }
            });
            server.execute("ALTER TABLE t ALTER n TYPE INT USING n + 1");
            server.awaitSame("t");
            assertThat(drops).hasPositiveValue();
        }
    }
}
