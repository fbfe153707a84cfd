package dev.shunt.sources;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.admin.SourceStatus.State;
import dev.shunt.testing.Postgres;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A column that has rounded its values is widened, so its table is read again beside the stream. */
class WidenedColumnTest {
    private static final String TABLES =
            "CREATE TABLE t (id INT PRIMARY KEY, v NUMERIC%s); CREATE TABLE u (id INT PRIMARY KEY);";

    private FollowedServer server;

    @BeforeEach
    void follow() throws SQLException {
        server = new FollowedServer(
                TABLES.formatted("(9, 2)"),
                TABLES.formatted("")
                        + "INSERT INTO t SELECT generate_series(1, 100000), 1.2345; CREATE PUBLICATION shunt FOR TABLE t, u");
        server.follow("t", "u");
    }

    @AfterEach
    void stop() throws SQLException {
        server.close();
    }

    @Test
    void theStreamGoesOnMeanwhileAndARestartForgetsNothing() throws SQLException {
        try (Connection holder = server.connect()) {
            Postgres.execute(holder, "BEGIN; LOCK t");
            widen();
            server.await(State.COPYING, "");

            server.execute("INSERT INTO u VALUES (1)");

            server.awaitSame("u");
            server.pause();
        }
        server.declare("t", "u");
        server.awaitSame("t");
        server.await(State.STREAMING, "");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "UPDATE t SET v = 7 WHERE id = 1; DELETE FROM t WHERE id = 2; UPDATE t SET id = 0, v = 7 WHERE id = 3",
                "TRUNCATE t; INSERT INTO t VALUES (1, 7)"
            })
    void theValuesComeAllAtOnceAndUndoNoChangeOfARowThatHadBeenRead(String changes) {
        var hasChanged = new AtomicBoolean();
        Set<Long> unrounded = ConcurrentHashMap.newKeySet();
        server.database.beforeCommit(() -> {
            unrounded.add(server.rows("t").stream()
                    .filter(row -> row.endsWith("1.2345"))
                    .count());
            // The source reports twice a second, and the first range has 100 rows.
            LockSupport.parkNanos(hasChanged.get() ? 0 : 600_000_000);
            if (server.status().detail().contains("00 rows of t filled") && !hasChanged.getAndSet(true)) {
                server.execute(changes);
            }
        });

        widen();

        server.await(State.COPYING, "");
        server.await(State.STREAMING, "");
        server.catchUp();
        server.awaitSame("t");
        assertThat(hasChanged).isTrue();
        assertThat(unrounded).isSubsetOf(0L, 99_997L);
    }

    private void widen() {
        server.database.define(TABLES.formatted(""));
    }
}
