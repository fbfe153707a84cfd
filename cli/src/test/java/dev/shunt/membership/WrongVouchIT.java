package dev.shunt.membership;

import static dev.shunt.testing.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.admin.Json;
import dev.shunt.admin.StatusApi.Status;
import dev.shunt.testing.Postgres;
import dev.shunt.testing.SecuredCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Two histories go on from one set of old disks, and take the same steps. A replica of the first meets the log of the second. */
@Tag("long")
class WrongVouchIT {
    @TempDir
    Path folder;

    private SecuredCluster cluster;

    @Test
    void aReplicaOfTheHistoryThatWasGivenUpNeverAnswers() throws IOException, SQLException {
        try (var started = new SecuredCluster(folder, 3)) {
            cluster = started;
            cluster.found();
            Path graph = Files.createDirectory(folder.resolve("graph"));
            Files.writeString(graph.resolve("graph.sql"), "CREATE TABLE item (id INT PRIMARY KEY, history TEXT);");
            assertThat(cluster.shunt("apply", graph.toString(), "--yes").exit()).isZero();
            awaitHealth();
            cluster.close();
            for (int node = 0; node < 3; node++) {
                cluster.shell("cp -a node-%d old-%<d".formatted(node));
            }

            goOnFromOldDisks("lost", 1, 2);
            cluster.close();
            goOnFromOldDisks("kept", 0, 1);
            cluster.shell("rm -r node-2/log");
            cluster.start(2);
            awaitHealth();

            assertThat(query(2, "SELECT history, count(*) FROM item GROUP BY history"))
                    .containsExactly(List.of("kept", "30"));
        }
    }

    private void goOnFromOldDisks(String history, int one, int other) throws SQLException {
        for (int node : List.of(one, other)) {
            cluster.shell("rm -r node-%d && cp -a old-%<d node-%<d".formatted(node));
            cluster.start(node, "--allow-vouch");
        }
        eventually(() -> assertThat(cluster.shunt("vouch", "--yes").exit()).isZero());
        cluster.awaitServing(one);
        long before = status().checkpoint();
        try (Connection connection = cluster.connect(one, "shunt", cluster.password())) {
            Postgres.execute(
                    connection, "INSERT INTO item SELECT i, '%s' FROM generate_series(1, 30) i".formatted(history));
        }
        eventually(() -> assertThat(status().checkpoint()).isGreaterThan(before));
    }

    private void awaitHealth() {
        eventually(() -> assertThat(cluster.shunt("status", "--json").out()).contains("\"healthy\":true"));
    }

    private Status status() {
        return Json.read(cluster.shunt("status", "--json").out(), Status.class);
    }

    private List<List<String>> query(int node, String sql) throws SQLException {
        try (Connection connection = cluster.connect(node, "shunt", cluster.password())) {
            return Postgres.query(connection, sql);
        }
    }
}
