package dev.shunt.membership;

import static dev.shunt.testing.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.testing.LocalCluster;
import dev.shunt.testing.Postgres;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** SIGTERM, on real processes. RollingRestartTest has migrations and times. */
class RollingRestartIT {
    @Test
    void eachNodeHandsOverAndOutlivesAnotherNodesTransaction(@TempDir Path folder) throws SQLException {
        try (var cluster = LocalCluster.start(folder, 3)) {
            cluster.apply("""
                    CREATE TABLE item (id INT PRIMARY KEY);
                    CREATE MATERIALIZED VIEW total AS SELECT count(*) AS items FROM item;""");
            int first = cluster.status().coordinator();
            for (int round = 0; round < cluster.size(); round++) {
                restart(cluster, (first + round) % cluster.size(), round);
            }
        }
    }

    private static void restart(LocalCluster cluster, int node, int items) throws SQLException {
        eventually(() -> assertThat(cluster.status().healthy()).isTrue());
        ProcessHandle process = ProcessHandle.of(cluster.pid(node)).orElseThrow();
        int other = (node + 1) % cluster.size();
        try (Connection reader = cluster.connect(other);
                Connection writer = cluster.connect(other)) {
            Postgres.execute(reader, "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY");
            assertThat(items(reader)).isEqualTo(items);

            cluster.signal("TERM", node);

            eventually(() -> assertThat(cluster.status())
                    .matches(status -> status.coordinator() != node
                            && status.nodes().get(node).shardsLed() == 0));
            Postgres.execute(writer, "INSERT INTO item VALUES (%d)".formatted(items));
            assertThat(items(writer)).isEqualTo(items + 1);
            assertThat(items(reader)).isEqualTo(items);
        }
        eventually(() -> assertThat(process.info().command()).isEmpty());
        cluster.up();
    }

    private static int items(Connection connection) throws SQLException {
        try (var statement = connection.createStatement();
                var rows =
                        statement.executeQuery("SELECT items FROM total WHERE items = (SELECT count(*) FROM item)")) {
            rows.next();
            return rows.getInt(1);
        }
    }
}
