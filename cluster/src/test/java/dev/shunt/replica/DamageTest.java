package dev.shunt.replica;

import static dev.shunt.replica.Rig.A;
import static dev.shunt.replica.Rig.B;
import static dev.shunt.replica.Rig.C;
import static dev.shunt.replica.Rig.EMPTY;
import static dev.shunt.replica.Rig.SHARD;
import static dev.shunt.replica.Rig.SPACE;
import static dev.shunt.replica.Rig.assertRows;
import static dev.shunt.replica.Rig.key;
import static dev.shunt.replica.Rig.value;
import static dev.shunt.testing.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunt.storage.CheckpointId;
import dev.shunt.storage.ShardState;
import dev.shunt.storage.StateReader;
import dev.shunt.storage.StorageException;
import dev.shunt.storage.disk.DamagedDatabase;
import dev.shunt.storage.disk.RocksEnvironment;
import dev.shunt.topology.NodeId;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class DamageTest {
    private static final int ROWS = 20_000;

    @TempDir
    Path folder;

    private Rig rig;

    @BeforeEach
    void start() {
        rig = new Rig(folder, 4 << 20);
    }

    @AfterEach
    void stop() {
        rig.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {"scan", "get", "getAll"})
    void aReadThatMeetsABadBlockFailsAndCostsTheReplica(String how) throws IOException {
        rig.write(0, ROWS);
        rig.checkpoint(B);
        rig.stop(B);
        Rig.flipMiddleByte(rig.files(B, ".*sst").getFirst());
        rig.start(B);
        ShardState state = rig.lead(B);

        assertThatThrownBy(() -> readAll(state, how)).isInstanceOf(StorageException.class);
        assertThat(rig.node(B).holds(SHARD, rig.recorded)).isFalse();

        rig.node(B).repair(SHARD, A).join();
        readAll(rig.lead(B), how);
    }

    @ParameterizedTest
    @ValueSource(strings = {".*sst", "MANIFEST.*", ".*staged"})
    void aFileThatReadsWronglyForAWhileLosesNothing(String name) throws IOException {
        rig.write(0, ROWS);
        rig.checkpoint();
        rig.write(ROWS, ROWS + 100);
        rig.save();
        rig.recorded = rig.next();
        rig.stop(A);
        Path file = rig.files(A, name).getFirst();
        Rig.flipMiddleByte(file);
        rig.start(A);
        assertThatThrownBy(() -> assertRows(rig.lead(A), SPACE, ROWS + 100)).isInstanceOf(RuntimeException.class);
        rig.node(A).install(rig.recorded).join();
        assertThat(rig.node(A).holds(SHARD, rig.recorded)).isFalse();

        rig.stop(A);
        assertThat(file).exists();
        Rig.flipMiddleByte(file);
        rig.start(A);
        assertRows(rig.lead(A), SPACE, ROWS + 100);
    }

    /** RocksDB takes a record that seems too long for a torn one, and never ends with some types. */
    @ParameterizedTest
    @CsvSource({"5, 64", "6, 4"})
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void norDoesABitInTheLengthOrTheTypeOfAnyRecordOfItsManifest(int place, int bit) throws IOException {
        for (int rows = 0; rows < 30; rows += 10) {
            rig.write(rows, rows + 10);
            rig.checkpoint();
        }
        rig.stop(A);
        List<Path> tables = rig.files(A, ".*sst");
        Path manifest = rig.files(A, "MANIFEST.*").getFirst();
        byte[] sound = Files.readAllBytes(manifest);
        ByteBuffer records = ByteBuffer.wrap(sound).order(ByteOrder.LITTLE_ENDIAN);
        for (int at = 0; at < sound.length; at += 7 + records.getShort(at + 4)) {
            byte[] damaged = sound.clone();
            damaged[at + place] ^= (byte) bit;
            Files.write(manifest, damaged);
            rig.start(A);
            assertThat(rig.node(A).holds(SHARD, rig.recorded)).isFalse();
            rig.stop(A);
            assertThat(tables).allMatch(Files::exists);
        }

        // A crash can tear the last record, and that is no damage.
        Files.write(manifest, sound);
        Files.write(manifest, Arrays.copyOf(sound, 20), StandardOpenOption.APPEND);
        rig.start(A);
        assertRows(rig.lead(A), SPACE, 30);
    }

    /** RocksDB skips the rest of the block in silence, and deletes the files that are named there. */
    @Test
    void norDoZerosThatBeginWithARecordOfIt() throws IOException {
        for (int rows = 0; rows < 100; rows += 10) {
            rig.write(rows, rows + 10);
            rig.checkpoint();
        }
        rig.stop(A);
        List<Path> tables = rig.files(A, ".*sst");
        Path manifest = rig.files(A, "MANIFEST.*").getFirst();
        byte[] bytes = Files.readAllBytes(manifest);
        ByteBuffer records = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
        int at = 0;
        while (at < bytes.length / 3) {
            at += 7 + records.getShort(at + 4);
        }
        Arrays.fill(bytes, at, at + 512, (byte) 0);
        Files.write(manifest, bytes);

        rig.start(A);
        assertThat(rig.node(A).holds(SHARD, rig.recorded)).isFalse();
        rig.stop(A);
        assertThat(tables).allMatch(Files::exists);
    }

    @Test
    void aManifestOfManyBlocksIsSound() throws IOException {
        int rows = 0;
        do {
            // The manifest has each file's last key.
            rig.state.put(SPACE, Arrays.copyOf(key(++rows), 3_000), EMPTY);
            rig.checkpoint();
        } while (Files.size(rig.files(A, "MANIFEST.*").getFirst()) < 100_000);
        rig.stop(A);
        rig.start(A);
        assertThat(rig.node(A).holds(SHARD, rig.recorded)).isTrue();
    }

    @Test
    void aDamagedReplicaGivesWayOnlyToACopyThatIsSoundAndCurrent() throws IOException {
        rig.write(0, 10);
        rig.checkpoint(B, C);
        rig.write(10, ROWS);
        rig.checkpoint(B);
        Path ofA = damageAndFindOut(A);
        Path ofB = damageAndFindOut(B);

        for (NodeId source : List.of(A, C)) {
            assertThatThrownBy(() -> rig.node(B).repair(SHARD, source).join()).isInstanceOf(CompletionException.class);
        }
        assertThat(ofA).exists();
        assertThat(ofB).exists();

        rig.stop(A);
        Rig.flipMiddleByte(ofA);
        rig.start(A);
        rig.node(B).repair(SHARD, A).join();
        assertRows(rig.lead(B), SPACE, ROWS);
        assertThat(ofB).doesNotExist();
    }

    @Test
    void aBadBlockThatNobodyReadsIsFoundButDoesNotStopTheLastCopy() throws Exception {
        rig.write(0, ROWS);
        rig.checkpoint(B);
        rig.node(B).scrubber(() -> true).scrub();
        assertThat(rig.node(B).holds(SHARD, rig.recorded)).isTrue();
        Rig.flipMiddleByte(rig.files(B, ".*sst").getFirst());

        rig.node(B).scrubber(() -> false).scrub();
        rig.node(B).keepInstalledFiles(Set.of(SHARD));
        rig.node(B).scrubber(() -> true).scrub();
        assertThat(rig.node(B).holds(SHARD, rig.recorded)).isTrue();

        rig.node(B).keepInstalledFiles(Set.of());
        rig.node(B).scrubber(() -> true).scrub();
        assertThat(rig.node(B).holds(SHARD, rig.recorded)).isFalse();
    }

    @Test
    void aDamagedReplicaCountsAgainOnceAllOfItCanBeRead() throws Exception {
        rig.write(0, ROWS);
        rig.checkpoint();
        Path file = damageAndFindOut(A);
        rig.node(A).scrubber(() -> false).retry();
        assertThat(rig.node(A).holds(SHARD, rig.recorded)).isFalse();

        Rig.flipMiddleByte(file);
        rig.node(A).scrubber(() -> false).retry();
        assertThat(rig.node(A).holds(SHARD, rig.recorded)).isTrue();
        assertRows(rig.lead(A), SPACE, ROWS);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void replicasThatAllHaveBadBlocksArePutTogetherThoughTheyStoppedAtDifferentCheckpoints(int node) throws Exception {
        rig.write(0, ROWS + 100);
        rig.state.put(SPACE, key(ROWS / 2), value(-1));
        rig.checkpoint(B, C);
        Rig.flipByte(rig.files(C, ".*sst").getFirst(), ROWS * 70L);
        rig.node(C).scrubber(() -> true).scrub();
        rig.write(ROWS / 2, ROWS / 2 + 1);
        for (int row = ROWS; row < ROWS + 100; row++) {
            rig.state.delete(SPACE, key(row));
        }
        rig.checkpoint(B, C);
        // From here on the oldest copy is read, which has the value from before.
        damageAndFindOut(A, ROWS * 30L);
        damageAndFindOut(B, ROWS * 30L);

        var salvager = new NodeId(node);
        rig.node(salvager).salvage(List.of(A, B, C));

        assertThat(rig.node(salvager).holds(SHARD, rig.recorded)).isTrue();
        assertRows(rig.lead(salvager), SPACE, ROWS);
    }

    @Test
    void butNotIfTheSameKeysAreBadInAll() throws Exception {
        rig.write(0, ROWS);
        rig.checkpoint(B, C);
        List<Path> files = List.of(damageAndFindOut(A), damageAndFindOut(B), damageAndFindOut(C));

        rig.node(A).salvage(List.of(A, B, C));

        assertThat(rig.node(A).holds(SHARD, rig.recorded)).isFalse();
        assertThat(files).allMatch(Files::exists);
    }

    @Test
    void aReplicaThatCannotBeOpenedStillGivesItsSoundBlocks() throws Exception {
        rig.write(0, ROWS);
        rig.checkpoint(B, C);
        damageAndFindOut(A);
        damageAndFindOut(B);
        rig.stop(C);
        Rig.flipMiddleByte(rig.files(C, "MANIFEST.*").getFirst());
        rig.start(C);

        rig.node(A).salvage(List.of(A, B, C));

        assertThat(rig.node(A).holds(SHARD, rig.recorded)).isTrue();
    }

    /** Only the third has the middle rows. The second of its three files has newer values and deletions, all at the start. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "no CURRENT",
                "no MANIFEST",
                "zeros in MANIFEST",
                "footer",
                "footer in level 0",
                "no file",
                "unreadable"
            })
    void whateverKeepsItFromBeingOpenedOrRead(String damage) throws Exception {
        writeThreeFilesAndDamageTwoReplicas(100, damage.endsWith("level 0"));
        rig.stop(C);
        List<Path> tables = rig.files(C, ".*sst");
        Path manifest = rig.files(C, "MANIFEST.*").getFirst();
        switch (damage) {
            case "no CURRENT" -> Files.delete(rig.files(C, "CURRENT").getFirst());
            case "no MANIFEST" -> Files.delete(manifest);
            case "zeros in MANIFEST" -> Files.write(manifest, new byte[512], StandardOpenOption.WRITE);
            case "no file" -> Files.delete(tables.get(1));
            default -> Rig.flipByte(tables.get(1), Files.size(tables.get(1)) - 1);
        }
        rig.start(C);
        if (damage.equals("unreadable")) {
            // It has then been offered at its full length.
            var offers = new AtomicInteger();
            rig.network.tamperWithReplies(
                    "replica.remains",
                    reply -> reply.whenComplete((_, _) -> {
                        if (offers.incrementAndGet() == 3) {
                            empty(tables.get(1));
                        }
                    }));
        }

        rig.node(A).salvage(List.of(A, B, C));

        assertThat(rig.node(A).holds(SHARD, rig.recorded)).isTrue();
        assertRows(rig.lead(A), SPACE, ROWS);
    }

    @ParameterizedTest
    @CsvSource({"true, false", "false, false", "false, true"})
    void butOlderValuesNeverStandInForThoseOfAFileThatIsLost(boolean deleted, boolean inLevelZero) throws Exception {
        writeThreeFilesAndDamageTwoReplicas(ROWS, inLevelZero);
        rig.stop(C);
        Path second = rig.files(C, ".*sst").get(1);
        if (deleted) {
            Files.delete(second);
        } else {
            Rig.flipByte(second, Files.size(second) - 1);
        }
        rig.start(C);

        rig.node(A).salvage(List.of(A, B, C));

        assertThat(rig.node(A).holds(SHARD, rig.recorded)).isFalse();
    }

    /** In an environment of its own, as replicas share the cached blocks of files that are the same. */
    @Test
    void aReplicaCanTellItsCheckpointThoughTheBlockWithThatIsBad() throws IOException {
        rig.write(0, 100);
        rig.checkpoint(C);
        rig.write(0, 1);
        rig.checkpoint(C);
        rig.stop(C);
        Path newest = rig.files(C, ".*sst").getLast();
        Rig.flipByte(newest, 10);

        try (var rocks = new RocksEnvironment(folder, 4 << 20, 1);
                DamagedDatabase damaged = DamagedDatabase.open(rocks, newest.getParent())) {
            assertThat(damaged.checkpoint()).isEqualTo(rig.recorded);
        }
    }

    /** The second file mends every tenth of so many rows. */
    private void writeThreeFilesAndDamageTwoReplicas(int mended, boolean inLevelZero) throws IOException {
        rig.write(0, ROWS);
        for (int row = 0; row < mended; row += 10) {
            rig.state.put(SPACE, key(row), value(-1));
        }
        rig.state.put(SPACE, Arrays.copyOf(key(1), 5), EMPTY);
        rig.checkpoint(B, C);
        for (int level = inLevelZero ? 5 : 0; level > 0; level--) {
            rig.checkpoint(B, C);
        }
        for (int row = 0; row < mended; row += 10) {
            rig.write(row, row + 1);
        }
        rig.state.delete(SPACE, Arrays.copyOf(key(1), 5));
        rig.checkpoint(B, C);
        rig.write(0, 1);
        rig.checkpoint(B, C);
        damageAndFindOut(A);
        damageAndFindOut(B);
    }

    private static void empty(Path file) {
        try {
            Files.write(file, EMPTY);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private Path damageAndFindOut(NodeId node) throws IOException {
        return damageAndFindOut(node, Files.size(rig.files(node, ".*sst").getFirst()) / 2);
    }

    private Path damageAndFindOut(NodeId node, long offset) throws IOException {
        rig.stop(node);
        Path file = rig.files(node, ".*sst").getFirst();
        Rig.flipByte(file, offset);
        rig.start(node);
        assertThatThrownBy(() -> assertRows(rig.lead(node), SPACE, ROWS)).isInstanceOf(StorageException.class);
        rig.node(node).install(rig.recorded).join();
        return file;
    }

    private static void readAll(StateReader reader, String how) {
        if (how.equals("scan")) {
            assertRows(reader, SPACE, ROWS);
            return;
        }
        for (int row = 0; row < ROWS; row++) {
            byte[] found = how.equals("get") ? reader.get(SPACE, key(row)) : reader.getAll(SPACE, List.of(key(row)))[0];
            assertThat(found).isEqualTo(value(row));
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {".*sst", "CURRENT", "MANIFEST.*"})
    void aReplicaThatLostAFileHoldsNothing(String name) throws IOException {
        rig.write(0, 100);
        rig.checkpoint(B);
        rig.stop(B);
        Files.delete(rig.files(B, name).getFirst());
        rig.start(B);
        assertThat(rig.node(B).holds(SHARD, rig.recorded)).isFalse();
        rig.node(B).repair(SHARD, A).join();
        assertRows(rig.lead(B), SPACE, 100);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aDamagedStagedFileIsNeverInstalled(boolean restart) throws IOException {
        rig.checkpoint(B);
        CheckpointId parent = rig.recorded;
        rig.write(0, 1000);
        rig.save(B);
        Rig.flipMiddleByte(rig.files(B, ".*staged").getFirst());
        if (restart) {
            rig.stop(B);
            rig.start(B);
            assertThat(rig.node(B).holds(SHARD, rig.next())).isFalse();
        }
        rig.recordAndInstall();
        assertThat(rig.node(B).holds(SHARD, rig.recorded)).isFalse();
        assertThat(rig.node(B).holds(SHARD, parent)).isTrue();
    }

    @Test
    void damageThatOnlyACompactionMeetsCostsTheReplica() throws IOException {
        rig.write(0, 2000);
        rig.checkpoint(B);
        Rig.flipMiddleByte(rig.files(B, ".*sst").getFirst());
        eventually(() -> {
            rig.write(0, 2000);
            assertThat(rig.checkpoint(B)).containsExactly(A);
        });
    }

    @Test
    void aDamagedSourceIsNotCopiedAndFindsOut() throws IOException {
        rig.write(0, ROWS);
        rig.checkpoint(B);
        Rig.flipMiddleByte(rig.files(B, ".*sst").getFirst());
        assertThatThrownBy(() -> rig.node(C).repair(SHARD, B).join()).hasCauseInstanceOf(StorageException.class);
        assertThat(rig.node(C).present()).isEmpty();
        eventually(() -> assertThat(rig.node(B).holds(SHARD, rig.recorded)).isFalse());
    }

    @Test
    void aFileGarbledOnItsWayIsNotStaged() {
        rig.write(0, 1000);
        rig.network.tamperWithReplies(
                "replica.read",
                reply -> reply.thenApply(bytes -> {
                    bytes[bytes.length / 2] ^= 1;
                    return bytes;
                }));
        assertThat(rig.save(B)).containsExactly(A);
        assertThat(rig.files(B, ".*staged")).isEmpty();
    }

    @Test
    void aSaveThatCannotWriteFailsAndLosesNothing() throws IOException {
        rig.write(0, 100);
        Path scratch = rig.folder(A).resolve("scratch");
        Files.delete(scratch);
        assertThatThrownBy(() -> rig.save(B)).isInstanceOf(CompletionException.class);
        assertThat(rig.node(B).holds(SHARD, rig.next())).isFalse();

        Files.createDirectory(scratch);
        rig.checkpoint(B);
        rig.write(100, 200);
        rig.checkpoint(B);
        assertRows(rig.lead(B), SPACE, 200);
    }

    @Test
    void ofTwoDatabasesThatACrashLeftTheNewerCounts() throws IOException {
        rig.write(0, 10);
        rig.checkpoint(B, C);
        rig.write(10, 20);
        rig.checkpoint(B);
        rig.stop(B);
        rig.stop(C);
        Path shard = rig.files(C, "db-1").getFirst().getParent();
        Files.move(rig.files(B, "db-1").getFirst(), shard.resolve("db-10"));
        Files.move(shard.resolve("db-1"), shard.resolve("db-9"));
        Files.writeString(rig.folder(C).resolve("scratch").resolve("1"), "half a download");

        rig.start(C);
        assertRows(rig.lead(C), SPACE, 20);
        assertThat(rig.files(C, "db-.*")).hasSize(1);
        assertThat(rig.folder(C).resolve("scratch")).isEmptyDirectory();
    }
}
