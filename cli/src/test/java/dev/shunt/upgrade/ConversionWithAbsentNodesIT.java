package dev.shunt.upgrade;

import static dev.shunt.testing.Eventually.eventually;
import static dev.shunt.testing.Postgres.execute;
import static dev.shunt.testing.Postgres.query;
import static dev.shunt.upgrade.OldCluster.ALL;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.testing.ReleaseFixture;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ConversionWithAbsentNodesIT {
    @Test
    void anEmptyNodeStandsInAndTheOldFolderCatchesUpWhenItIsFound(@TempDir Path folder)
            throws IOException, SQLException {
        try (var old = new OldCluster(ReleaseFixture.OF_40F579D, folder)) {
            Path lost = Files.move(old.folderOf(2), folder.resolve("lost"));
            Map<Path, Integer> before = old.oldFiles(0, 1);
            old.start(0, 1);
            old.awaitOutput(List.of("waiting for [node-2]"), 0);
            assertThat(old.oldFiles(0, 1)).isEqualTo(before);

            old.start(2);
            old.awaitConverted(0, 1);
            old.checks().awaitChecksums(old.checks().expected().tables());
            try (Connection connection = old.cluster().connect(0)) {
                execute(connection, "DELETE FROM sales");
            }
            // They then know of the conversion only by their founding.
            old.killAll();
            Files.move(old.folderOf(2), folder.resolve("stand-in"));
            Files.writeString(old.folderOf(0).resolve("conversion"), "damaged, but it has a copy");
            Files.move(lost, old.folderOf(2));
            old.start(ALL);

            old.awaitConverted(2);
            eventually(() -> assertThat(old.cluster().status().nodes())
                    .allMatch(node -> node.up() && node.voter() && node.replicasBehind() == 0));
            try (Connection connection = old.cluster().connect(2)) {
                execute(connection, "FLUSH");
                assertThat(query(connection, "SELECT count(*) FROM sales")).containsExactly(List.of("0"));
            }
        }
    }
}
