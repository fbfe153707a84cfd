package dev.shunt.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunt.testing.LocalCluster;
import dev.shunt.testing.Postgres;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DeleteLocksIT {
    /** The first waits before it counts, and the second as it commits. */
    private static final List<String> DELETES =
            List.of("DELETE FROM jobs WHERE id = 1", "DELETE FROM jobs WHERE id < 2");

    @Test
    void othersWaitForASilentTransactionUntilItCommitsOrTheyTimeOut(@TempDir Path folder) throws Exception {
        try (var threads = Executors.newCachedThreadPool();
                LocalCluster cluster = LocalCluster.start(folder, 1)) {
            cluster.apply("CREATE TABLE jobs (id INT PRIMARY KEY);");
            try (Connection holder = cluster.connect(0)) {
                Postgres.execute(holder, "INSERT INTO jobs VALUES (1)");
                Postgres.execute(holder, "BEGIN");
                try (Statement statement = holder.createStatement()) {
                    assertThat(statement.executeUpdate(DELETES.getFirst())).isOne();
                }
                List<Future<Integer>> rivals = DELETES.stream()
                        .map(sql -> threads.submit(() -> delete(cluster, sql, 0)))
                        .toList();
                for (String sql : DELETES) {
                    assertThatThrownBy(() -> delete(cluster, sql, 1_000))
                            .hasFieldOrPropertyWithValue("SQLState", "57014");
                }
                Thread.sleep(Duration.ofSeconds(6));

                Postgres.execute(holder, "COMMIT");
                for (Future<Integer> rival : rivals) {
                    assertThat(rival.get()).isZero();
                }
            }
        }
    }

    @Test
    void aDeleteThatIsUndoneFreesItsLockAndNoOther(@TempDir Path folder) throws Exception {
        try (LocalCluster cluster = LocalCluster.start(folder, 1)) {
            cluster.apply("CREATE TABLE jobs (id INT PRIMARY KEY);");
            try (Connection holder = cluster.connect(0)) {
                Postgres.execute(holder, "INSERT INTO jobs VALUES (1), (2), (3)");
                Postgres.execute(holder, "BEGIN ISOLATION LEVEL REPEATABLE READ; DELETE FROM jobs WHERE id = 1");
                Postgres.execute(holder, "SAVEPOINT s; DELETE FROM jobs WHERE id = 2; ROLLBACK TO s");
                assertThat(delete(cluster, "DELETE FROM jobs WHERE id = 2", 20_000))
                        .isOne();

                Postgres.execute(holder, "DELETE FROM jobs WHERE id = 3");
                assertThatThrownBy(() -> Postgres.execute(holder, "SELECT 1 / 0"))
                        .isInstanceOf(SQLException.class);
                assertThat(delete(cluster, "DELETE FROM jobs WHERE id = 3", 20_000))
                        .isOne();
                assertThatThrownBy(() -> delete(cluster, "DELETE FROM jobs WHERE id = 1", 1_000))
                        .hasFieldOrPropertyWithValue("SQLState", "57014");
            }
        }
    }

    private static int delete(LocalCluster cluster, String sql, int timeoutMillis) throws SQLException {
        try (Connection connection = cluster.connect(0);
                Statement statement = connection.createStatement()) {
            statement.execute("SET statement_timeout = " + timeoutMillis);
            return statement.executeUpdate(sql);
        }
    }
}
