package dev.shunt.upgrade;

import static dev.shunt.upgrade.OldCluster.ALL;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.shunt.testing.LocalCluster;
import dev.shunt.testing.Postgres;
import dev.shunt.testing.ReleaseFixture;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ConversionOnAFullDiskIT {
    private static final long LITTLE_ROOM = 100 << 20;

    @TempDir
    private Path folder;

    @Test
    void isRefusedAtFirstAndLosesNothingLater() throws IOException {
        Path disk = Files.createDirectories(folder.resolve("disk"));
        assumeTrue(
                run("mount", "-t", "tmpfs", "-o", "size=700m", "tmpfs", disk.toString()) == 0,
                "a disk can be filled only if it is a small file system of its own, which takes root");
        try (var old = new OldCluster(ReleaseFixture.OF_3E0D3305_AT_LEVEL_1, disk)) {
            Map<Path, Integer> before = old.oldFiles(ALL);
            Path filler = disk.resolve("filler");
            fill(filler, LITTLE_ROOM);
            old.start(ALL);
            assertThat(old.awaitRefusal()).contains("of free disk, and needs");
            old.killAll();
            assertThat(old.oldFiles(ALL)).isEqualTo(before);

            Files.delete(filler);
            old.start(ALL);
            old.awaitOutput(List.of("Converting the old log"), ALL);
            fill(filler, LITTLE_ROOM);
            old.awaitOutput(List.of("disk is full"), ALL);
            assertThatThrownBy(() -> write(old.cluster()))
                    .isInstanceOfSatisfying(
                            SQLException.class,
                            refusal -> assertThat(refusal.getSQLState()).isEqualTo("55000"));
            fill(disk.resolve("rest"), 0);
            old.killAll();
            assertThat(old.oldFiles(ALL)).isEqualTo(before);

            Files.delete(filler);
            Files.delete(disk.resolve("rest"));
            old.start(ALL);
            old.awaitConverted(ALL);
            old.checks().awaitChecksums(old.checks().expected().tables());
        } finally {
            assertThat(run("umount", "--lazy", disk.toString())).isZero();
        }
    }

    private static void write(LocalCluster cluster) throws SQLException {
        try (Connection connection = cluster.connect(0)) {
            Postgres.execute(connection, "DELETE FROM sales");
        }
    }

    private static void fill(Path filler, long leaving) {
        try (OutputStream output = Files.newOutputStream(filler)) {
            byte[] block = new byte[1 << 20];
            while (Files.getFileStore(filler).getUsableSpace() > leaving) {
                output.write(block);
            }
        } catch (IOException _) {
            // It is full.
        }
    }

    private int run(String... command) {
        return LocalCluster.run(folder, Map.of(), List.of(command)).exit();
    }
}
