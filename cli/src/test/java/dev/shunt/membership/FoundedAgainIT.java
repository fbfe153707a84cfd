package dev.shunt.membership;

import static dev.shunt.testing.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.testing.LocalCluster;
import dev.shunt.testing.Postgres;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("long")
class FoundedAgainIT {
    @Test
    void aNodeWithTheFolderOfTheEarlierClusterIsRefused(@TempDir Path folder) throws Exception {
        try (var cluster = LocalCluster.start(folder, 3)) {
            write(cluster, "earlier");
            cluster.close();

            Path data = cluster.folderOf(0).getParent();
            Path earlier = Files.move(data, folder.resolve("earlier"));

            // Left to itself, up would give the new cluster another name.
            String layout = Files.readString(earlier.resolve("cluster.json"));
            Files.writeString(Files.createDirectory(data).resolve("cluster.json"), layout.replace("true", "false"));
            cluster.up();
            write(cluster, "current");
            var commands = new ArrayList<List<String>>();
            for (int node = 0; node < 3; node++) {
                commands.add(cluster.commandOf(node).stream()
                        .filter(word -> !word.equals("--first-start"))
                        .toList());
            }
            cluster.close();

            Files.move(cluster.folderOf(2), folder.resolve("lost"));
            Files.move(earlier.resolve("node-2"), cluster.folderOf(2));
            var started = new ArrayList<Process>();
            try {
                for (int node = 0; node < 3; node++) {
                    started.add(cluster.startByHand(node, commands.get(node)));
                }
                eventually(() -> assertThat(cluster.folderOf(2).resolve("node.log"))
                        .content()
                        .contains("the cluster was founded again"));
            } finally {
                for (Process process : started) {
                    process.destroyForcibly().waitFor();
                }
            }

            Files.move(cluster.folderOf(2), folder.resolve("refused"));
            cluster.up();
            try (Connection connection = cluster.connect(2)) {
                Postgres.execute(connection, "FLUSH");
                assertThat(Postgres.query(connection, "TABLE note")).containsExactly(List.of("current"));
            }
        }
    }

    private static void write(LocalCluster cluster, String note) throws SQLException {
        cluster.apply("CREATE TABLE note (body TEXT PRIMARY KEY);");
        try (Connection connection = cluster.connect(0)) {
            Postgres.execute(connection, "INSERT INTO note VALUES ('" + note + "'); FLUSH");
        }
    }
}
