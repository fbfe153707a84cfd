package dev.shunt.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.testing.LocalCluster;
import dev.shunt.testing.ReleaseFixture;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Nothing that is stored depends on the locale, and what 0.4 stored in a locale's digits opens. */
class LocalesIT {
    @TempDir
    Path folder;

    @Test
    void snapshotsThatAreNamedInArabicDigitsAreFound() throws IOException {
        try (var cluster = LocalCluster.unpack(ReleaseFixture.OF_B213AC10, folder)) {
            for (int node : OldCluster.ALL) {
                shell(
                        cluster,
                        "cd '%s/log/snapshots'; for name in snapshot-*; do mv $name ${name//0/$ZERO}; done"
                                .formatted(cluster.folderOf(node)));
            }

            cluster.up();

            var checks = new FixtureChecks(cluster, ReleaseFixture.OF_B213AC10.expected());
            checks.awaitChecksums(checks.expected().tables());
        }
    }

    @Test
    void aBackupIsNamedInAsciiUnderAnyLocaleAndIsReadInOtherDigitsToo() throws IOException {
        try (var cluster = LocalCluster.start(folder, 1)) {
            cluster.apply("CREATE TABLE t (id INT PRIMARY KEY);");
            shell(
                    cluster,
                    "psql $SHUNT_URL -c 'INSERT INTO t VALUES (1)' && JAVA_TOOL_OPTIONS='-Duser.language=ar -Duser.country=EG' \"$SHUNT\" backup saved");

            assertThat(Files.readString(folder.resolve("saved/SHA256SUMS"))).isASCII();
            shell(cluster, """
                cd saved
                for name in rows-0*; do mv $name ${name/rows-0/rows-$ZERO}; done
                sed -i "s/rows-0/rows-$ZERO/" manifest.json SHA256SUMS
                sha256sum $(cut -c67- SHA256SUMS) >../sums
                mv ../sums SHA256SUMS
                """);
            shell(cluster, "\"$SHUNT\" restore saved --check");
        }
    }

    @Test
    void namesBeyondAsciiSurviveTheCLocale() {
        try (var cluster = LocalCluster.start(folder, 1)) {
            shell(cluster, """
                export LC_ALL=C
                mkdir mine
                echo 'CREATE TABLE a (id INT PRIMARY KEY);' >mine/$'\\xc3\\xb6'.sql
                echo 'CREATE TABLE b (id INT PRIMARY KEY);' >mine/$'\\xc3\\xbc'.sql
                "$SHUNT" apply mine --yes && "$SHUNT" export back && diff -r --exclude='.*' mine back
                """);
        }
    }

    /** This JVM may run under the C locale, and then cannot name such files itself. $ZERO is the Arabic one. */
    private void shell(LocalCluster cluster, String script) {
        LocalCluster.Result result = LocalCluster.run(
                folder,
                Map.of(
                        "SHUNT",
                        Path.of("shunt").toAbsolutePath().toString(),
                        "SHUNT_URL",
                        cluster.url(),
                        "WORK",
                        folder.toString()),
                List.of("bash", "-c", "set -e; cd \"$WORK\"; ZERO=$'\\xd9\\xa0'\n" + script));
        assertThat(result.exit()).as(result.err() + result.out()).isZero();
    }
}
