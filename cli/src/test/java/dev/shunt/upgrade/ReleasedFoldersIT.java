package dev.shunt.upgrade;

import dev.shunt.testing.LocalCluster;
import dev.shunt.testing.ReleaseFixture;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ReleasedFoldersIT {
    @ParameterizedTest
    @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "OF_165E749")
    void openWithAllThatTheyHeld(ReleaseFixture fixture, @TempDir Path folder) throws IOException, SQLException {
        try (var cluster = LocalCluster.unpack(fixture, folder)) {
            cluster.up();

            var checks = new FixtureChecks(cluster, fixture.expected());
            checks.contents(folder);
            checks.history();
            checks.unfinishedMigrations();
            checks.viewsFollowDeletions();
        }
    }
}
