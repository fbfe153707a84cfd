package dev.shunt.membership;

import static dev.shunt.testing.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.admin.Json;
import dev.shunt.admin.StatusApi.Status;
import dev.shunt.testing.Postgres;
import dev.shunt.testing.SecuredCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A single node is killed between a checkpoint and its snapshot, and its log is lost too. */
@Tag("long")
class SoleVoterIT {
    @TempDir
    Path folder;

    private SecuredCluster cluster;

    @Test
    void aVouchGivesBackTheRowsOfTheLastSnapshot() throws Exception {
        try (var started = new SecuredCluster(folder, 1)) {
            cluster = started;
            cluster.found();
            Path graph = Files.createDirectory(folder.resolve("graph"));
            Files.writeString(graph.resolve("graph.sql"), """
                    CREATE TABLE item (id INT PRIMARY KEY);
                    CREATE MATERIALIZED VIEW items WITH (changelog = '1 hour') AS SELECT count(*) AS n FROM item;""");
            assertThat(cluster.shunt("apply", graph.toString(), "--yes").exit()).isZero();
            for (int id = 1; id <= 4; id++) {
                insertAndAwaitCheckpointAfter(checkpoint(), id);
            }

            long before = checkpoint();
            // The next snapshot hangs as it opens this.
            eventually(() -> cluster.shell("mkfifo node-0/log/snapshots/writing"));
            insertAndAwaitCheckpointAfter(before, 5);
            // Time for the replicas to hear of that checkpoint.
            Thread.sleep(1_000);
            cluster.close();
            cluster.shell(
                    "rm -f node-0/log/snapshots/writing && echo rotten > $(find node-0/log -name 'log_inprogress*')");

            cluster.start(0, "--allow-vouch");
            eventually(() -> assertThat(cluster.shunt("vouch", "--yes").exit()).isZero());
            cluster.awaitServing(0);
            try (Connection connection = cluster.connect(0, "shunt", cluster.password())) {
                assertThat(Postgres.query(connection, "SELECT min(id) FROM item"))
                        .containsExactly(List.of("1"));
            }
        }
    }

    private void insertAndAwaitCheckpointAfter(long before, int id) throws SQLException {
        try (Connection connection = cluster.connect(0, "shunt", cluster.password())) {
            Postgres.execute(connection, "INSERT INTO item VALUES (%d)".formatted(id));
        }
        eventually(() -> assertThat(checkpoint()).isGreaterThan(before));
    }

    private long checkpoint() {
        return Json.read(cluster.shunt("status", "--json").out(), Status.class).checkpoint();
    }
}
