package dev.shunt.cli;

import static dev.shunt.testing.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunt.testing.LocalCluster;
import dev.shunt.testing.NodeLogs;
import dev.shunt.testing.Ports;
import dev.shunt.testing.ReleaseFixture;
import dev.shunt.upgrade.FixtureChecks;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Makes the archive, and runs a node from it alone. */
@Tag("long")
class ReleaseIT {
    @TempDir
    private Path folder;

    @BeforeEach
    void unpackTheArchive() throws IOException {
        succeed(
                "sh",
                "-c",
                "mvn -B -q -N assembly:single && tar -xzf target/shunt-*.tar.gz --strip-components=1 -C \"$0\"",
                Files.createDirectory(folder.resolve("release")).toString());
    }

    @Test
    void theArchiveRunsWithoutMavenOrSourcesWritesNothingIntoItselfAndRefusesOtherFormats() throws IOException {
        Map<Path, Long> unpacked = releaseFiles();
        assertThat(unpacked.keySet())
                .noneMatch(file -> file.endsWith("pom.xml") || file.toString().endsWith(".java"));
        String shunt = folder.resolve("release/shunt").toString();
        assertThat(run(shunt, "--version").out()).startsWith("shunt " + newestInTheChangelog() + ".");
        String data = folder.resolve("data").toString();
        String port = Integer.toString(Ports.reserve(1));
        String[] up = {shunt, "up", "--dir", data, "--nodes", "1", "--port", port, "--memory", "1g"};
        NodeLogs.OF_THIS_JVM.watch(Path.of(data));
        try {
            succeed(up);
            succeed(
                    shunt,
                    "apply",
                    folder.resolve("release/examples/larkspur/graph").toString(),
                    "--yes",
                    "--url",
                    "postgresql://127.0.0.1:" + port);
            eventually(() -> assertThat(folder.resolve("cache/shunt")).isDirectoryContaining("glob:**.aot"));
            assertThatThrownBy(() -> DriverManager.getConnection(
                            "jdbc:postgresql://127.0.0.1:" + port + "/shunt?user=shunt&options=-c%20command_format=0"))
                    .hasMessageContaining("The command line is of an older release");
            succeed(shunt, "down", "--dir", data);

            // Beside a sound copy, an edited file would only be damage.
            Files.delete(Path.of(data, "node-0", "founding"));
            Files.delete(Path.of(data, "node-0", "founding.copy"));
            Path identity = Path.of(data, "node-0", "identity");
            Files.writeString(identity, Files.readString(identity).replaceFirst("\\d+", "9999"));
            assertThat(run(up).err()).contains("is of a newer release: it has disk format 9999");
        } finally {
            run(shunt, "down", "--dir", data);
        }
        assertThat(releaseFiles()).isEqualTo(unpacked);
    }

    @Test
    void aConversionChangesNothingUntilRocksDbHasBeenAdded() throws IOException, SQLException {
        Path shunt = folder.resolve("release/shunt");
        ReleaseFixture fixture = ReleaseFixture.OF_3E0D3305;
        try (var cluster = LocalCluster.unpack(fixture, folder)) {
            Path data = cluster.folderOf(0).getParent();
            Map<Path, Long> before = nodesFiles(data);

            assertThatThrownBy(() -> cluster.up(shunt))
                    .hasMessageContaining("Copy rocksdbjni-*.jar into the release's folder lib");
            succeed(shunt.toString(), "down", "--dir", data.toString());
            assertThat(nodesFiles(data)).isNotEmpty().isEqualTo(before);

            succeed(
                    "sh",
                    "-c",
                    "cp target/lib/rocksdbjni-*.jar \"$0\"",
                    folder.resolve("release/lib").toString());
            cluster.up(shunt);
            new FixtureChecks(cluster, fixture.expected()).contents(Files.createDirectory(folder.resolve("scratch")));
        }
    }

    private static String newestInTheChangelog() throws IOException {
        return Files.readAllLines(Path.of("CHANGELOG.md")).stream()
                .filter(line -> line.startsWith("## "))
                .findFirst()
                .orElseThrow()
                .substring("## ".length());
    }

    /** With the time of each, and without those that any start writes. */
    private static Map<Path, Long> nodesFiles(Path data) throws IOException {
        try (Stream<Path> files = Files.walk(data)) {
            return files.filter(Files::isRegularFile)
                    .filter(file -> !Set.of("cluster.json", "node.log", "lock", "pid")
                            .contains(file.getFileName().toString()))
                    .collect(
                            Collectors.toMap(file -> file, file -> file.toFile().lastModified()));
        }
    }

    /** With the time of each, as the permissions would not stop root. */
    private Map<Path, Long> releaseFiles() throws IOException {
        try (Stream<Path> files = Files.walk(folder.resolve("release"))) {
            return files.collect(
                    Collectors.toMap(file -> file, file -> file.toFile().lastModified()));
        }
    }

    private void succeed(String... command) {
        LocalCluster.Result result = run(command);
        assertThat(result.exit()).as(result.out() + result.err()).isZero();
    }

    private LocalCluster.Result run(String... command) {
        return LocalCluster.run(
                folder, Map.of("XDG_CACHE_HOME", folder.resolve("cache").toString()), List.of(command));
    }
}
