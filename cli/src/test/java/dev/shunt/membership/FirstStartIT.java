package dev.shunt.membership;

import static dev.shunt.testing.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.testing.LocalCluster;
import dev.shunt.testing.Postgres;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Nodes lose their disks, and are started by the commands that founded the cluster. */
class FirstStartIT {
    private final List<Process> started = new ArrayList<>();

    @TempDir
    private Path folder;

    @AfterEach
    void stop() throws InterruptedException {
        for (Process process : started) {
            process.destroyForcibly().waitFor();
        }
    }

    @Test
    void wipedNodesNeitherFoundAClusterNorBeginALog() throws Exception {
        try (var cluster = LocalCluster.start(folder, 3)) {
            cluster.apply("CREATE TABLE t (id INT PRIMARY KEY);");
            try (Connection connection = cluster.connect(0)) {
                Postgres.execute(connection, "INSERT INTO t VALUES (1)");
            }
            List<List<String>> commands =
                    IntStream.range(0, 3).mapToObj(cluster::commandOf).toList();
            assertThat(commands).allMatch(command -> command.contains("--first-start"));
            cluster.close();
            Path disk = Files.move(cluster.folderOf(1), folder.resolve("unmounted"));
            Files.move(cluster.folderOf(2), folder.resolve("lost"));

            for (int node = 0; node < 3; node++) {
                start(cluster, node, commands);
            }
            for (int node : List.of(1, 2)) {
                eventually(() -> assertThat(cluster.folderOf(node).resolve("node.log"))
                        .content()
                        .contains("has a cluster, so none is founded"));
                assertThat(cluster.folderOf(node).resolve("log/intact")).doesNotExist();
            }

            started.get(1).destroyForcibly().waitFor();
            Files.move(cluster.folderOf(1), folder.resolve("empty"));
            Files.move(disk, cluster.folderOf(1));
            start(cluster, 1, commands);
            eventually(() -> assertThat(cluster.status().healthy()).isTrue());
            try (Connection connection = cluster.connect(2)) {
                Postgres.execute(connection, "FLUSH");
                assertThat(Postgres.query(connection, "TABLE t")).containsExactly(List.of("1"));
            }
        }
    }

    private void start(LocalCluster cluster, int node, List<List<String>> commands) throws IOException {
        started.add(cluster.startByHand(node, commands.get(node)));
    }
}
