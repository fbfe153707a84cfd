package dev.shunt.replica;

import static dev.shunt.replica.Rig.B;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CacheWarmerTest {
    @TempDir
    private Path folder;

    @Test
    void aNodeThatHasRestartedReadsAllItsRuns() {
        try (var rig = new Rig(folder, 64 << 20)) {
            rig.write(0, 20_000);
            rig.checkpoint(B);
            rig.stop(B);
            rig.start(B);

            assertThat(rig.node(B).warmCache(Duration.ofMinutes(1)))
                    .isPositive()
                    .isEqualTo(rig.files(B, ".*runs").stream()
                            .mapToLong(file -> file.toFile().length())
                            .sum());
        }
    }

    @Test
    void smallFilesGoFirstAndNoneBeyondTheLimits() throws IOException {
        Map<Path, Long> sizes = Map.of(
                Files.write(folder.resolve("large"), new byte[5_000]), 5_000L,
                Files.write(folder.resolve("small"), new byte[100]), 100L,
                folder.resolve("deleted"), 10L);

        assertThat(new CacheWarmer(100, Duration.ofMinutes(1)).read(sizes)).isEqualTo(100);
        assertThat(new CacheWarmer(100, Duration.ZERO).read(sizes)).isZero();
    }
}
