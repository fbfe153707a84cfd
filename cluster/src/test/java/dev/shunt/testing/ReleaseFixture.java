package dev.shunt.testing;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Map;

/** What a released build stored, and what must be found in it. {@code cli/src/test/releases/README.md} lists the contents. */
public enum ReleaseFixture {
    /** Only a backup. */
    OF_165E749("165e749"),
    OF_40F579D("40f579d"),
    /** Release 0.2 founded it, and nobody ran {@code upgrade --finish}. */
    OF_3E0D3305_AT_LEVEL_1("3e0d3305-level-1"),
    OF_3E0D3305("3e0d3305"),
    /** Its folders open as they are, at feature level 4. */
    OF_B213AC10("b213ac10"),
    /** At feature level 5. */
    OF_F18330BA("f18330ba"),
    /** At feature level 6. */
    OF_2A98FE00("2a98fe00");

    public static final int NODES = 3;
    public static final int SHARDS = 4;

    /**
     * The checksums, by name, are PostgreSQL's. The rest is what the release itself said when it was started again.
     *
     * @param views the live ones
     * @param viewsAtLast once the held migration has been promoted, and the queued one is live too
     * @param users each one's role. Every password is the user's name twice, but shunt has none
     * @param sources as in a backup's manifest, with their positions
     * @param history as {@code shunt history --json} prints it
     * @param unfinished the held migration and the queued one, as in {@code shunt status --json}
     * @param ofTodaysFormat whether nothing of it is converted
     */
    public record Expected(
            Map<String, TableChecksum> tables,
            Map<String, TableChecksum> views,
            Map<String, TableChecksum> viewsAtLast,
            Map<String, String> users,
            JsonNode sources,
            JsonNode history,
            JsonNode unfinished,
            boolean ofTodaysFormat) {}

    private final String folderName;

    ReleaseFixture(String folderName) {
        this.folderName = folderName;
    }

    public Path folder() {
        return Path.of("cli/src/test/releases", folderName).toAbsolutePath();
    }

    public Path archive() {
        return folder().resolve("folders.tar.xz");
    }

    public Path backup() {
        return folder().resolve("backup");
    }

    /** Of {@code backup --files}, which 0.4 was the first to have. */
    public Path fileBackup() {
        return folder().resolve("file-backup");
    }

    public Path expectedFile() {
        return folder().resolve("expected.json");
    }

    public Expected expected() throws IOException {
        return new ObjectMapper().readValue(expectedFile().toFile(), Expected.class);
    }

    /**
     * Makes {@code cluster} a folder of {@code shunt up}, with {@code node-0} to {@code node-2} in it. The ledger has the
     * ports that the fixture was made on, but those on a node's command line win.
     *
     * @param port the first of three from {@link Ports#reserve}
     */
    public void unpack(Path cluster, int port) throws IOException {
        Files.createDirectories(cluster);
        Process tar = new ProcessBuilder("tar", "xJf", archive().toString(), "--no-same-owner")
                .directory(cluster.toFile())
                .inheritIO()
                .redirectInput(ProcessBuilder.Redirect.PIPE)
                .start();
        assertThat(tar.onExit().join().exitValue()).as("tar's exit code").isZero();
        var mapper = new ObjectMapper();
        var layout = cluster.resolve("cluster.json").toFile();
        mapper.writeValue(layout, mapper.readValue(layout, ObjectNode.class).put("port", port));
    }

    /** Fails with the name of the first that differs. */
    public static void assertChecksums(Connection connection, Map<String, TableChecksum> expected) throws SQLException {
        assertThat(expected).isNotEmpty();
        for (var entry : expected.entrySet()) {
            assertThat(TableChecksum.of(connection, entry.getValue().query()))
                    .as(entry.getKey())
                    .isEqualTo(entry.getValue());
        }
    }
}
