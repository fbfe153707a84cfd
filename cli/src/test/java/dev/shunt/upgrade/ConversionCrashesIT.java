package dev.shunt.upgrade;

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

class ConversionCrashesIT {
    /** What some node prints at each step. A kill may come too late for one, or before it could be printed. */
    private static final List<String> STEPS = List.of(
            "Converting the old log",
            "the history are imported",
            "is imported, from",
            "tail is imported",
            "the old release is shut out",
            "The conversion is over",
            "by the cluster is filling");

    @Test
    void killingAllNodesAtEachStepLosesNothing(@TempDir Path folder) throws IOException, SQLException {
        try (var old = new OldCluster(ReleaseFixture.OF_3E0D3305, folder)) {
            Map<Path, Integer> before = old.oldFiles(ALL);
            for (int step = 0; step < STEPS.size(); step++) {
                if (STEPS.subList(step, STEPS.size()).stream().anyMatch(old.output(ALL)::contains)) {
                    continue;
                }
                old.start(ALL);
                old.awaitOutput(STEPS.subList(step, STEPS.size()), ALL);
                old.killAll();
                if (!old.output(ALL).contains("tail is imported")) {
                    assertThat(old.oldFiles(ALL)).as(STEPS.get(step)).isEqualTo(before);
                }
            }
            old.cluster().up();
            old.checks().contents(folder);
            old.checks().history();
            try (Connection connection = old.cluster().connect(0)) {
                execute(connection, "DELETE FROM sales");
            }

            old.cluster().close();
            old.cluster().up();

            try (Connection connection = old.cluster().connect(1)) {
                assertThat(query(connection, "SELECT count(*) FROM sales")).containsExactly(List.of("0"));
            }
            for (int node : ALL) {
                assertThat(Files.readString(old.folderOf(node).resolve("identity")))
                        .doesNotStartWith("format 5");
                assertThat(old.folderOf(node).toFile().list())
                        .contains("log", "shards")
                        .doesNotContain("import", "conversion", "conversion.copy", "conversion-scratch", "unconverted");
            }
        }
    }
}
