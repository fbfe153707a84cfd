package dev.shunt.replica;

import static dev.shunt.replica.Rig.B;
import static dev.shunt.replica.Rig.SHARD;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CacheWarmerTest {
    private static final long MIB = 1 << 20;

    @TempDir
    private Path folder;

    private final CacheWarmer warmer = new CacheWarmer(() -> false);

    @Test
    void aNodeThatHasRestartedFindsAllItsRunsInMemory() {
        try (var rig = new Rig(folder, 64 << 20)) {
            rig.write(0, 20_000);
            rig.checkpoint(B);
            rig.stop(B);
            rig.start(B);

            assertThat(rig.node(B).bytesOf(SHARD))
                    .isPositive()
                    .isEqualTo(rig.files(B, Rig.RUNS).stream()
                            .mapToLong(file -> file.toFile().length())
                            .sum());
            assertThat(rig.node(B).readAhead(Set.of(SHARD), Set.of(SHARD)).join())
                    .isTrue();
        }
    }

    @Test
    void smallFilesGetTheRoomFirstEvenThoseOfOtherShards() throws IOException {
        Path small = uncached("small", MIB);
        Path other = uncached("other", 2 * MIB);
        Path large = uncached("large", 4 * MIB);
        Path deleted = folder.resolve("deleted");
        Map<Path, Long> sizes = Map.of(small, MIB, other, 2 * MIB, large, 4 * MIB, deleted, 0L);

        assertThat(warmer.read(Set.of(small, large, deleted), sizes, 3 * MIB)).isBetween(1L, MIB);

        assertThat(warmer.bytesNotInMemory(Set.of(other, large))).isEqualTo(6 * MIB);
    }

    @Test
    void filesThatOnlyJustFitAreNotCountedOn() {
        assertThat(CacheWarmer.willStay(900, 0, 900, 1_380)).isTrue();
        assertThat(CacheWarmer.willStay(900, 100, 900, 1_380)).isFalse();
        assertThat(CacheWarmer.willStay(1_290, 0, 1_290, 1_380)).isFalse();
    }

    @Test
    void itEndsWhenItIsCalledOff() throws IOException {
        Path file = uncached("file", MIB);

        assertThat(new CacheWarmer(() -> true).read(Set.of(file), Map.of(file, MIB), MIB))
                .isZero();
    }

    /** It is one hole, so no page of it has been written through the cache. */
    private Path uncached(String name, long bytes) throws IOException {
        try (var file = new RandomAccessFile(folder.resolve(name).toFile(), "rw")) {
            file.setLength(bytes);
        }
        return folder.resolve(name);
    }
}
