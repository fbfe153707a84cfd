package dev.shunt.membership;

import static dev.shunt.testing.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.testing.LocalCluster;
import dev.shunt.testing.Postgres;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("long")
class FoundedAgainIT {
    /** Without their names, the two differ in the ids of their graphs. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aNodeWithTheFolderOfTheEarlierClusterIsRefused(boolean named, @TempDir Path folder) throws Exception {
        try (var cluster = LocalCluster.start(folder, 3)) {
            write(cluster, "earlier");
            cluster.close();
            if (!named) {
                stopAndForgetTheName(cluster);
            }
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
            if (!named) {
                stopAndForgetTheName(cluster);
            }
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

    @Test
    void norDoesItOverwriteAClusterThatAnEarlierReleaseFoundedToo(@TempDir Path folder) throws Exception {
        try (var cluster = LocalCluster.start(folder, 3)) {
            write(cluster, "earlier");
            stopAndForgetTheName(cluster);
            Path data = cluster.folderOf(0).getParent();
            Path earlier = Files.move(data, folder.resolve("earlier"));
            String layout = Files.readString(earlier.resolve("cluster.json"));
            Files.writeString(Files.createDirectory(data).resolve("cluster.json"), layout.replace("true", "false"));
            cluster.up();
            write(cluster, "current");
            stopAndForgetTheName(cluster);

            cluster.up();
            for (int node = 0; node < 3; node++) {
                Path saved = cluster.folderOf(node).resolve("founding");
                eventually(() -> assertThat(saved).content().contains("known "));
            }
            List<String> command = cluster.commandOf(2);
            ProcessHandle last = ProcessHandle.of(cluster.pid(2)).orElseThrow();
            last.destroyForcibly();
            last.onExit().join();
            Files.move(cluster.folderOf(2), folder.resolve("lost"));
            Files.move(earlier.resolve("node-2"), cluster.folderOf(2));
            Process returned = cluster.startByHand(2, command);
            try {
                eventually(() -> assertThat(notesAt(cluster, 2)).containsExactly(List.of("current")));
                assertThat(cluster.folderOf(2)).isDirectoryRecursivelyContaining("glob:**/unidentified-*/log");
            } finally {
                returned.destroyForcibly().waitFor();
            }
        }
    }

    /** Its checkpoints may have the same numbers, and nothing in it is of one cluster alone. */
    @Test
    void norDoesTheFolderOfANodeThatNeverVotedAnswerInIt(@TempDir Path folder) throws Exception {
        try (var cluster = LocalCluster.start(folder, 4)) {
            writeToAllShards(cluster, "earlier");
            stopAndForgetTheName(cluster);
            Path data = cluster.folderOf(0).getParent();
            Path earlier = Files.move(data, folder.resolve("earlier"));
            String layout = Files.readString(earlier.resolve("cluster.json"));
            Files.writeString(Files.createDirectory(data).resolve("cluster.json"), layout.replace("true", "false"));
            cluster.up();
            writeToAllShards(cluster, "current");
            stopAndForgetTheName(cluster);
            Files.move(cluster.folderOf(3), folder.resolve("lost"));
            Files.move(earlier.resolve("node-3"), cluster.folderOf(3));
            // It may have stood in for a slow voter.
            if (Files.exists(cluster.folderOf(3).resolve("log"))) {
                Files.move(cluster.folderOf(3).resolve("log"), folder.resolve("log"));
            }

            cluster.up();

            eventually(() -> assertThat(notesAt(cluster, 3)).hasSize(40));
            assertThat(notesAt(cluster, 3)).allMatch(row -> row.getFirst().startsWith("current"));
            // The two clusters' last checkpoints do not always have the same numbers.
            assertThat(cluster.folderOf(3).resolve("shards/unverified")).exists();
        }
    }

    private static void writeToAllShards(LocalCluster cluster, String note) throws SQLException {
        cluster.apply("CREATE TABLE note (body TEXT PRIMARY KEY);");
        try (Connection connection = cluster.connect(0)) {
            Postgres.execute(connection, "INSERT INTO note SELECT '" + note + "' || n FROM generate_series(1, 40) n");
            Postgres.execute(connection, "FLUSH");
        }
        // It ends only once a checkpoint has the rows.
        cluster.apply("CREATE TABLE note (body TEXT PRIMARY KEY); CREATE VIEW notes AS SELECT count(*) FROM note;");
    }

    /** Leaves the folders as an earlier release would have. */
    private static void stopAndForgetTheName(LocalCluster cluster) throws IOException {
        cluster.close();
        for (int node = 0; node < cluster.size(); node++) {
            Files.delete(cluster.folderOf(node).resolve("founding"));
            Files.delete(cluster.folderOf(node).resolve("founding.copy"));
        }
    }

    private static List<List<String>> notesAt(LocalCluster cluster, int node) {
        try (Connection connection = cluster.connect(node)) {
            return Postgres.query(connection, "TABLE note");
        } catch (SQLException e) {
            throw new AssertionError(e);
        }
    }

    private static void write(LocalCluster cluster, String note) throws SQLException {
        cluster.apply("CREATE TABLE note (body TEXT PRIMARY KEY);");
        try (Connection connection = cluster.connect(0)) {
            Postgres.execute(connection, "INSERT INTO note VALUES ('" + note + "'); FLUSH");
        }
    }
}
