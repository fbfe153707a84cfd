package dev.shunt.upgrade;

import dev.shunt.testing.LocalCluster;
import dev.shunt.testing.ReleaseFixture;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ReleasedBackupsIT {
    @ParameterizedTest
    @EnumSource
    void restoreWithAllThatTheyHeld(ReleaseFixture fixture, @TempDir Path folder) throws IOException, SQLException {
        try (var cluster = LocalCluster.start(folder, 1)) {
            var checks = new FixtureChecks(cluster, fixture.expected());

            checks.require("restore", fixture.backup().toString());

            checks.contents(folder);
            checks.viewsFollowDeletions();
        }
    }

    @ParameterizedTest
    @EnumSource(from = "OF_B213AC10")
    void soDoesOneOfFiles(ReleaseFixture fixture, @TempDir Path folder) throws IOException, SQLException {
        try (var cluster = LocalCluster.start(folder, 1)) {
            var checks = new FixtureChecks(cluster, fixture.expected());

            checks.require("restore", fixture.fileBackup().toString());

            checks.contents(folder);
        }
    }
}
