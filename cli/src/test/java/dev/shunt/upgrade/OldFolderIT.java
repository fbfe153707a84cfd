package dev.shunt.upgrade;

import static dev.shunt.testing.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.admin.Json;
import dev.shunt.admin.MigrationApi;
import dev.shunt.change.MigrationReport;
import dev.shunt.change.TableChange;
import dev.shunt.testing.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What 40f579d left on disk. {@code cli/src/test/folders/40f579d.sql} has the graph, and says how it was made. */
class OldFolderIT {
    private static final Path ARCHIVE = Path.of("cli/src/test/folders/40f579d.tar.gz");
    private static final String CLUSTER = "local-aebcd620-6027-4ee6-b45b-fc8b59217abd";

    /** As they must be after {@link #change}. */
    private static final Map<String, List<String>> VIEWS = Map.of(
            "daily", List.of("2025-06-01|1", "2025-06-05|1", "2025-06-07|1", "2025-06-09|1"),
            "busiest", List.of("1"),
            "spaced", List.of("f|3", "t|1"),
            "ranked", List.of("2|1", "3|1", "4|2"),
            "staged", List.of("1"),
            "kinds", List.of("2|out", "3|null", "4|null", "5|null"));

    @TempDir
    private Path folder;

    @Test
    void aFolderKeepsItsRowsAndItsViewsAreBuiltAgainIfTheyUseAnythingMended() throws IOException, SQLException {
        try (var cluster = LocalCluster.startFrom(ARCHIVE, CLUSTER, folder)) {
            change(cluster);

            checkViews(cluster);
            assertThat(Json.read(cluster.shunt("history", "--json").out(), MigrationApi.History.class)
                            .migrations())
                    .filteredOn(migration -> migration.id() > 2)
                    .flatExtracting(MigrationReport::tables)
                    .extracting(TableChange::name)
                    .doesNotContain("by_depot");

            assertThat(cluster.shunt("upgrade", "--finish").exit()).isZero();
            assertThat(query(cluster, "DELETE FROM scans; FLUSH")).isEmpty();
            for (String view : List.of("daily", "spaced", "ranked", "by_depot")) {
                assertThat(query(cluster, "TABLE " + view)).as(view).isEmpty();
            }
        }
    }

    @Test
    void aBackupIsRestored() throws SQLException {
        try (var cluster = LocalCluster.start(folder, 1)) {
            var restored = cluster.shunt("restore", "cli/src/test/backups/40f579d");
            assertThat(restored.exit()).as(restored.err()).isZero();

            change(cluster);

            checkViews(cluster);
        }
    }

    private static void change(LocalCluster cluster) throws SQLException {
        assertThat(query(cluster, "SELECT id, at AT TIME ZONE 'UTC', note, depot, zip, body FROM scans"))
                .containsExactlyInAnyOrder(
                        "1|2025-06-01 18:30:00|a\013b|ab|12345|{\"kind\":\"in\"}",
                        "2|2025-06-01 12:00:00|a b|ab|12345|{\"kind\":\"out\"}",
                        "3|2025-06-03 18:30:00|c\013|cd|54321|null",
                        "4|2025-06-05 18:30:00|plain|cd|54321|{}",
                        "5|2025-06-07 18:30:00|last|ef|x|null");
        assertThat(query(cluster, "TABLE staging.orders")).containsExactlyInAnyOrder("1", "9");
        assertThat(query(cluster, "TABLE marts.orders")).containsExactlyInAnyOrder("1", "2", "3");
        query(cluster, "DELETE FROM scans WHERE id = 1");
        query(cluster, "UPDATE scans SET at = '2025-06-09 18:30+00', note = 'c' WHERE id = 3; FLUSH");
        assertThat(query(cluster, "TABLE by_depot")).containsExactlyInAnyOrder("ab|1", "cd|2", "ef|1");
    }

    /** A view may say that it is catching up, but the first rows that it gives must be right. */
    private static void checkViews(LocalCluster cluster) {
        VIEWS.forEach((view, expected) -> eventually(() -> {
            try {
                List<String> rows =
                        query(cluster, "TABLE " + view).stream().sorted().toList();
                if (!rows.equals(expected)) {
                    throw new IllegalStateException(view + " has " + rows + ", and not " + expected);
                }
            } catch (SQLException refused) {
                throw new AssertionError(refused);
            }
        }));
    }

    private static List<String> query(LocalCluster cluster, String sql) throws SQLException {
        return UpgradeIT.query(cluster, 0, sql);
    }
}
