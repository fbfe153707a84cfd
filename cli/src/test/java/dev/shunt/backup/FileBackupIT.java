package dev.shunt.backup;

import static dev.shunt.testing.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunt.admin.Backup;
import dev.shunt.admin.FileBackup;
import dev.shunt.client.AdminClient;
import dev.shunt.client.ClusterUrl;
import dev.shunt.replica.files.Disk;
import dev.shunt.testing.LocalCluster;
import dev.shunt.testing.Postgres;
import dev.shunt.trace.files.CheckedFiles;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Three nodes with six shards copy their files, and one node with three restores them. */
class FileBackupIT {
    private static final String GRAPH = """
            CREATE TABLE notes (%s, id BIGINT, author TEXT, PRIMARY KEY (author, id)%s);
            CREATE TABLE keyless (n INT, price NUMERIC, ratio DOUBLE PRECISION, seen TIMESTAMP, span INTERVAL, body TEXT);
            CREATE TABLE converted (id INT PRIMARY KEY, %s);
            CREATE TABLE unused (id INT PRIMARY KEY);
            CREATE MATERIALIZED VIEW totals AS SELECT author, count(*) AS n FROM notes GROUP BY 1;
            """;
    private static final List<String> READS = List.of(
            "SELECT author, added, count(*), sum(id), min(note), max(note) FROM notes GROUP BY 1, 2 ORDER BY 1, 2",
            "SELECT n, price, ratio, seen, span, md5(body) FROM keyless ORDER BY 1",
            "SELECT * FROM converted ORDER BY 1",
            "SELECT * FROM totals ORDER BY 1");

    @TempDir
    private static Path shared;

    @TempDir
    private Path folder;

    private static LocalCluster original;

    @BeforeAll
    static void start() throws SQLException {
        original = LocalCluster.start(shared, 3);
        original.apply(GRAPH.formatted("dropped INT, note TEXT", "", "n INT, day DATE"));
        execute("INSERT INTO converted VALUES (1, 5, '2024-03-01'), (2, NULL, NULL)");
        execute("INSERT INTO notes SELECT 1, md5(n::text), n, 'é' || n % 3 FROM generate_series(1, 800000) n");
        execute("""
                INSERT INTO keyless VALUES (1, -12.500, 'NaN', '2024-03-01 01:02:03.000004', '1 year -2 days', repeat('x', 2000000)),
                    (2, NULL, '-0', NULL, NULL, ''), (2, NULL, '-0', NULL, NULL, '')""");
        original.apply(
                GRAPH.formatted(
                        "note TEXT", ", added INT DEFAULT 7", "n NUMERIC(12, 2), day TIMESTAMP, late INT DEFAULT 3"),
                "--allow-data-loss");
        execute("INSERT INTO converted VALUES (3, 1.25, '2024-03-02 01:00', NULL)");
        original.apply(GRAPH.formatted(
                "note TEXT", ", added INT DEFAULT 7", "n NUMERIC(14, 4), day TIMESTAMP, late DOUBLE PRECISION"));
        execute("INSERT INTO converted VALUES (4, 1.2345, NULL, 0.5)");
        execute("DELETE FROM notes WHERE id % 1000 = 0");
    }

    @AfterAll
    static void stop() {
        original.close();
    }

    @Test
    void aLaterBackupLinksWhatIsSoundAndRestoresWithoutTheEarlier() throws Exception {
        Path monday = folder.resolve("monday");
        Path tuesday = folder.resolve("tuesday");
        // Until they have been saved and merged, the runs of one backup are not those of the next.
        eventually(() -> {
            delete(monday);
            delete(tuesday);
            succeed("backup", monday.toString(), "--files");
            succeed("backup", tuesday.toString(), "--after", monday.toString());
            assertThat(linkedShare(tuesday)).isGreaterThan(0.9);
        });
        delete(tuesday);
        Path damaged = damageLargestOf(monday);
        execute("UPDATE notes SET added = 8 WHERE id % 999 = 0");

        succeed("backup", tuesday.toString(), "--after", monday.toString());

        assertThat(original.shunt("restore", monday.toString(), "--check").err())
                .contains(damaged.getFileName() + " does not match");
        delete(monday);
        assertRestores(tuesday);
    }

    @Test
    void oneThatLosesANodeGoesOn() throws Exception {
        Path backup = folder.resolve("backup");
        var said = new ArrayList<String>();
        try (var client = new AdminClient(ClusterUrl.parse(original.url()))) {
            new BackupRun(client, new BackupFolder(backup), line -> {
                        if (said.isEmpty()) {
                            original.signal("KILL", 2);
                        }
                        said.add(line);
                    })
                    .takeFiles(2, false, Optional.empty());
        } finally {
            original.up();
        }

        assertThat(said).anyMatch(line -> line.startsWith("Going on"));
        assertRestores(backup);
    }

    @Test
    void anUnfinishedOneIsRefusedAndThenResumed() throws IOException {
        Path backup = folder.resolve("backup");
        succeed("backup", backup.toString(), "--files");
        assertThat(original.shunt("backup", backup.toString(), "--files").err()).contains("is not empty");
        Files.move(backup.resolve("SHA256SUMS"), backup.resolve(FileBackup.UNFINISHED));
        Path stray = Files.writeString(backup.resolve("half.part"), "");
        assertThat(original.shunt("restore", backup.toString(), "--check").err())
                .contains("never finished");
        damageLargestOf(backup);

        succeed("backup", backup.toString(), "--files");

        succeed("restore", backup.toString(), "--check");
        assertThat(stray).doesNotExist();
    }

    @Test
    void aNodeWritesIntoNoFolderThatABackupHasNotClaimed() throws SQLException {
        try (var client = new AdminClient(ClusterUrl.parse(original.url()));
                Connection connection = original.connect(0)) {
            String part =
                    client.beginBackup(new Backup.Begin(1)).parts().getFirst().handle();
            var save = new FileBackup.Save(new FileBackup.Target("1", folder.toString(), Optional.empty()), part);

            assertThatThrownBy(() -> AdminClient.call(connection, FileBackup.SAVE_RUNS, save))
                    .hasMessageContaining("must see its folder under the same path");
        }
        assertThat(folder).isEmptyDirectory();
    }

    private void assertRestores(Path backup) throws IOException, SQLException {
        try (LocalCluster restored = LocalCluster.start(Files.createDirectory(folder.resolve("cluster")), 1)) {
            LocalCluster.Result result = restored.shunt("restore", backup.toString());
            assertThat(result.exit()).as(result.err()).isZero();
            try (Connection copy = restored.connect(0);
                    Connection source = original.connect(0)) {
                Postgres.execute(source, "FLUSH");
                for (String read : READS) {
                    assertThat(Postgres.query(copy, read)).isNotEmpty().isEqualTo(Postgres.query(source, read));
                }
            }
        }
    }

    private static List<File> filesOf(Path backup) {
        return List.of(backup.toFile().listFiles());
    }

    private static double linkedShare(Path backup) {
        double linked = 0;
        for (File file : filesOf(backup)) {
            linked += CheckedFiles.call(file.getName(), () -> (int) Files.getAttribute(file.toPath(), "unix:nlink")) > 1
                    ? file.length()
                    : 0;
        }
        return linked / filesOf(backup).stream().mapToLong(File::length).sum();
    }

    private static Path damageLargestOf(Path backup) throws IOException {
        Path largest = Collections.max(filesOf(backup), Comparator.comparingLong(File::length))
                .toPath();
        byte[] bytes = Files.readAllBytes(largest);
        bytes[bytes.length / 2] ^= 1;
        return Files.write(largest, bytes);
    }

    private static void delete(Path backup) {
        CheckedFiles.run(backup.toString(), () -> Disk.delete(backup));
    }

    private static void succeed(String... arguments) {
        LocalCluster.Result result = original.shunt(arguments);
        assertThat(result.exit()).as(result.out() + result.err()).isZero();
    }

    private static void execute(String sql) throws SQLException {
        try (Connection connection = original.connect(0)) {
            Postgres.execute(connection, sql);
        }
    }
}
