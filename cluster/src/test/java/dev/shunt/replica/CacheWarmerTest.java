package dev.shunt.replica;

import static dev.shunt.replica.Rig.B;
import static dev.shunt.replica.Rig.SHARD;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.replica.CacheWarmer.UsedFile;
import dev.shunt.trace.files.DiskFolder;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CacheWarmerTest {
    private static final long MIB = 1 << 20;

    @TempDir
    private Path folder;

    private final CacheWarmer warmer = new CacheWarmer(_ -> true);

    @Test
    void aNodeThatHasRestartedFindsAllItsRunsInMemory() {
        try (var rig = new Rig(folder, 64 << 20)) {
            rig.write(0, 20_000);
            rig.checkpoint(B);
            rig.stop(B);
            rig.start(B);

            assertThat(rig.node(B).cache().bytesOf(SHARD))
                    .isPositive()
                    .isEqualTo(rig.files(B, Rig.RUNS).stream()
                            .mapToLong(file -> file.toFile().length())
                            .sum());
            assertThat(rig.node(B).cache().prepare(Set.of(SHARD), Set.of(SHARD)).join())
                    .isTrue();
        }
    }

    @Test
    void theBusiestFilesGetTheRoomFirstAndThenTheSmallest() throws IOException {
        UsedFile busy = uncached("busy", 3 * MIB, 30);
        UsedFile lessBusy = uncached("less busy", MIB, 5);
        UsedFile small = uncached("small", 2 * MIB, 0);
        UsedFile large = uncached("large", 4 * MIB, 0);
        var deleted = new UsedFile(folder.resolve("deleted"), 0, 0);
        List<UsedFile> files = List.of(large, small, deleted, lessBusy, busy);

        assertThat(warmer.read(() -> CacheWarmer.within(3 * MIB, files))).isEqualTo(3 * MIB);
        assertThat(files).map(CacheWarmer::missingBytes).containsExactly(4 * MIB, 2 * MIB, 0L, MIB, 0L);

        assertThat(warmer.read(() -> CacheWarmer.within(5 * MIB, files))).isEqualTo(2 * MIB);
        assertThat(files).map(CacheWarmer::missingBytes).containsExactly(4 * MIB, MIB, 0L, 0L, 0L);
        assertThat(files).map(CacheWarmer::missingShare).containsExactly(1.0, 0.5, 0.0, 0.0, 0.0);
    }

    @Test
    void filesThatOnlyJustFitAreNotCountedOn() {
        assertThat(CacheWarmer.willStay(900, 0, 900, 1_380)).isTrue();
        assertThat(CacheWarmer.willStay(900, 100, 900, 1_380)).isFalse();
        assertThat(CacheWarmer.willStay(1_290, 0, 1_290, 1_380)).isFalse();
    }

    @Test
    void itEndsWhenItIsCalledOff() throws IOException {
        UsedFile file = uncached("file", MIB, 0);

        assertThat(new CacheWarmer(_ -> false).read(() -> List.of(file))).isZero();
        assertThat(CacheWarmer.missingBytes(file)).isEqualTo(MIB);
    }

    @Test
    void aLookupBringsItsNeighboursOnlyWhileAShardIsTakenOver() throws IOException {
        UsedFile file = uncached("file", MIB, 0);
        var files = new DiskFolder(folder);
        var block = new byte[3_000];

        try (var _ = files.readAround()) {
            files.readBlocks("file", new long[] {100 << 10}, new int[] {block.length}, 1, block, 0);
        }
        assertThat(CacheWarmer.missingBytes(file)).isEqualTo(MIB - (40 << 10));

        files.readBlocks("file", new long[] {500 << 10}, new int[] {block.length}, 1, block, 0);
        assertThat(CacheWarmer.missingBytes(file)).isEqualTo(MIB - (44 << 10));
        assertThat(files.lookups()).isEqualTo(Map.of("file", 2L));
        files.close();
    }

    @Test
    void aWholeCopyLeavesTheCacheAsItWas() throws IOException {
        UsedFile file = uncached("file", 32 * MIB, 0);
        warmer.read(() -> CacheWarmer.within(MIB, List.of(file)));
        var files = new DiskFolder(folder);
        var fromTheDisk = new AtomicLong();

        for (long offset = 0; offset < 4 * MIB; offset += MIB / 2) {
            assertThat(files.readInPassing("file", offset, (int) MIB / 2, fromTheDisk::addAndGet))
                    .hasSize((int) MIB / 2);
        }

        assertThat(fromTheDisk).hasValue(3 * MIB);
        // The system may keep a few pages that it has only just added.
        assertThat(CacheWarmer.missingBytes(file)).isBetween(30 * MIB, 31 * MIB);
    }

    @Test
    void aFilesUseIsTheRiseOfItsCountAndFadesSlowly() {
        FileUse busy = FileUse.first(ofSeconds(0), Map.of("old", 1_000L))
                .then(ofSeconds(10), Map.of("old", 1_100L, "new", 400L));
        assertThat(busy.perSecond()).isEqualTo(Map.of("old", 10.0, "new", 40.0));

        FileUse ofAnotherLeader = busy.then(ofSeconds(30), Map.of("old", 600L));
        assertThat(ofAnotherLeader.perSecond()).isEqualTo(Map.of("old", 30.0, "new", 20.0));
    }

    /** It is one hole, so no page of it has been written through the cache. */
    private UsedFile uncached(String name, long bytes, double lookupsASecond) throws IOException {
        try (var file = new RandomAccessFile(folder.resolve(name).toFile(), "rw")) {
            file.setLength(bytes);
        }
        return new UsedFile(folder.resolve(name), bytes, lookupsASecond);
    }
}
