package dev.shunt.replica;

import static dev.shunt.replica.Rig.A;
import static dev.shunt.replica.Rig.B;
import static dev.shunt.replica.Rig.C;
import static dev.shunt.replica.Rig.SHARD;
import static dev.shunt.replica.Rig.SPACE;
import static dev.shunt.replica.Rig.assertRows;
import static dev.shunt.testing.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunt.storage.CheckpointId;
import dev.shunt.storage.ShardState;
import dev.shunt.storage.StateReader;
import dev.shunt.topology.NodeId;
import dev.shunt.work.WorkFailure;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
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
        Rig.flipMiddleByte(rig.files(B, Rig.RUNS).getFirst());
        rig.start(B);
        ShardState state = rig.lead(B);

        assertThatThrownBy(() -> readAll(state, how)).isInstanceOf(WorkFailure.DamagedFile.class);
        assertThat(rig.node(B).holds(SHARD, rig.recorded)).isFalse();

        rig.node(B).repair(SHARD, A).join();
        readAll(rig.lead(B), how);
    }

    @ParameterizedTest
    @ValueSource(strings = {".*runs", "installed", ".*staged"})
    void aFileThatReadsWronglyForAWhileLosesNothing(String name) throws IOException {
        rig.write(0, ROWS);
        rig.checkpoint();
        rig.write(ROWS, ROWS + 100);
        rig.save();
        rig.recorded = rig.next();
        if (name.equals("installed")) {
            rig.node(A).install(rig.recorded).join();
        }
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

    @Test
    void norDoesAnyBitOrCutOfItsManifest() throws IOException {
        for (int rows = 0; rows < 30; rows += 10) {
            rig.write(rows, rows + 10);
            rig.checkpoint();
        }
        rig.stop(A);
        List<Path> runs = rig.files(A, Rig.RUNS);
        Path manifest = rig.files(A, "installed").getFirst();
        byte[] sound = Files.readAllBytes(manifest);
        for (int at = 0; at < sound.length; at += 3) {
            byte[] flipped = sound.clone();
            flipped[at] ^= (byte) (1 << at % Byte.SIZE);
            for (byte[] damaged : List.of(flipped, Arrays.copyOf(sound, at), new byte[at])) {
                Files.write(manifest, damaged);
                rig.start(A);
                rig.node(A).install(rig.recorded).join();
                assertThat(rig.node(A).holds(SHARD, rig.recorded)).isFalse();
                assertThat(rig.node(A).holds(SHARD, CheckpointId.ORIGIN)).isFalse();
                rig.stop(A);
                assertThat(runs).allMatch(Files::exists);
            }
        }

        Files.write(manifest, sound);
        rig.start(A);
        assertRows(rig.lead(A), SPACE, 30);
    }

    @Test
    void aRepairFetchesAllDamagedFilesAndNoOther() throws IOException {
        writeThreeFiles();
        damageAndFindOut(B);
        List<String> names = rig.names(B);
        Rig.flipMiddleByte(rig.files(B, Rig.RUNS).get(2));

        Set<String> sent = rig.watchTransfers();
        rig.node(B).repair(SHARD, A).join();

        assertThat(sent).containsExactlyInAnyOrder(names.get(0), names.get(2));
        assertRows(rig.lead(B), SPACE, ROWS);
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
        assertThat(ofB).hasSameBinaryContentAs(ofA);
    }

    @Test
    void aBadBlockThatNobodyReadsIsFoundButDoesNotStopTheLastCopy() throws Exception {
        rig.write(0, ROWS);
        rig.checkpoint(B);
        rig.node(B).scrubber(() -> true).scrub();
        assertThat(rig.node(B).holds(SHARD, rig.recorded)).isTrue();
        Rig.flipMiddleByte(rig.files(B, Rig.RUNS).getFirst());

        rig.node(B).scrubber(() -> false).scrub();
        rig.node(B).markLagging(Set.of(SHARD));
        rig.node(B).scrubber(() -> true).scrub();
        assertThat(rig.node(B).holds(SHARD, rig.recorded)).isTrue();

        rig.node(B).markLagging(Set.of());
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
        Rig.write(rig.state, SPACE, Stream.of(Rig.row(ROWS / 2, -1)));
        rig.checkpoint(B, C);
        Rig.flipByte(rig.files(C, Rig.RUNS).getFirst(), ROWS * 70L);
        rig.node(C).scrubber(() -> true).scrub();
        rig.write(ROWS / 2, ROWS / 2 + 1);
        rig.delete(ROWS, ROWS + 100);
        rig.checkpoint(B, C);
        damageAndFindOut(A, ROWS * 30L);
        damageAndFindOut(B, ROWS * 30L);

        var salvager = new NodeId(node);
        rig.salvage(salvager);

        assertThat(rig.node(salvager).holds(SHARD, rig.recorded)).isTrue();
        assertRows(rig.lead(salvager), SPACE, ROWS);
    }

    @Test
    void butNotIfTheSameKeysAreBadInAll() throws Exception {
        rig.write(0, ROWS);
        rig.checkpoint(B, C);
        List<Path> files = List.of(damageAndFindOut(A), damageAndFindOut(B), damageAndFindOut(C));

        rig.salvage(A);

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
        Rig.flipMiddleByte(rig.files(C, "installed").getFirst());
        rig.start(C);

        rig.salvage(A);

        assertThat(rig.node(A).holds(SHARD, rig.recorded)).isTrue();
    }

    /** Only the third has the middle rows. */
    @ParameterizedTest
    @ValueSource(strings = {"no manifest", "zeros in manifest", "page checksums", "no file", "unreadable"})
    void whateverKeepsItFromBeingOpenedOrRead(String damage) throws Exception {
        writeThreeFiles();
        damageAndFindOut(A);
        damageAndFindOut(B);
        rig.stop(C);
        List<Path> runs = rig.files(C, Rig.RUNS);
        Path manifest = rig.files(C, "installed").getFirst();
        switch (damage) {
            case "no manifest" -> Files.delete(manifest);
            case "zeros in manifest" -> Files.write(manifest, new byte[512], StandardOpenOption.WRITE);
            case "page checksums" -> cut(runs.getFirst(), Files.size(runs.getFirst()) * 3 / 4);
            case "no file" -> Files.delete(runs.get(1));
            default -> cut(runs.get(2), 10);
        }
        rig.start(C);
        if (damage.equals("unreadable")) {
            // It has then been offered at its full length.
            rig.network.watchRequests("replica.read", _ -> cut(runs.getFirst(), ROWS * 70L));
        }

        rig.salvage(A);

        assertThat(rig.node(A).holds(SHARD, rig.recorded)).isTrue();
        assertRows(rig.lead(A), SPACE, ROWS);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void butOlderValuesNeverStandInForThoseOfAFileThatIsLost(boolean deleted) throws Exception {
        writeThreeFiles();
        for (NodeId node : List.of(A, B, C)) {
            rig.stop(node);
            Path second = rig.files(node, Rig.RUNS).get(1);
            if (deleted) {
                Files.delete(second);
            } else {
                cut(second, 100);
            }
            rig.start(node);
            rig.node(node).install(rig.recorded).join();
        }

        rig.salvage(A);

        assertThat(rig.node(A).holds(SHARD, rig.recorded)).isFalse();
    }

    /** The second has newer values and a deletion. Each is smaller than the one before. */
    private void writeThreeFiles() {
        rig.write(0, ROWS + 1);
        Rig.write(rig.state, SPACE, IntStream.range(0, 100).mapToObj(row -> Rig.row(row, -1)));
        rig.checkpoint(B, C);
        rig.write(0, 100);
        rig.delete(ROWS, ROWS + 1);
        rig.checkpoint(B, C);
        rig.write(0, 1);
        rig.checkpoint(B, C);
    }

    private static void cut(Path path, long bytes) {
        try (var file = new RandomAccessFile(path.toFile(), "rw")) {
            file.setLength(bytes);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private Path damageAndFindOut(NodeId node) throws IOException {
        return damageAndFindOut(node, Files.size(rig.files(node, Rig.RUNS).getFirst()) / 2);
    }

    private Path damageAndFindOut(NodeId node, long offset) throws IOException {
        rig.stop(node);
        Path file = rig.files(node, Rig.RUNS).getFirst();
        Rig.flipByte(file, offset);
        rig.start(node);
        assertThatThrownBy(() -> assertRows(rig.lead(node), SPACE, ROWS)).isInstanceOf(WorkFailure.DamagedFile.class);
        rig.node(node).install(rig.recorded).join();
        return file;
    }

    private static void readAll(StateReader reader, String how) {
        if (how.equals("scan")) {
            assertRows(reader, SPACE, ROWS);
            return;
        }
        int batch = how.equals("get") ? 1 : 1000;
        for (int from = 0; from < ROWS; from += batch) {
            assertThat(Rig.lookUp(reader, IntStream.range(from, from + batch)))
                    .isEqualTo(IntStream.range(from, from + batch)
                            .mapToObj(row -> Rig.row(row, row))
                            .toList());
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {".*runs", "installed"})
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
    @CsvSource({"true, .*staged", "false, .*staged", "true, .*runs", "false, .*runs"})
    void aDamagedStagedFileIsNeverInstalled(boolean restart, String name) throws IOException {
        rig.checkpoint(B);
        CheckpointId parent = rig.recorded;
        rig.write(0, 1000);
        rig.save(B);
        Rig.flipMiddleByte(rig.files(B, name).getFirst());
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
    void damageThatOnlyAMergeMeetsCostsTheReplicaAndSpreadsToNoOther() throws IOException {
        rig.write(0, ROWS);
        rig.checkpoint(B);
        Rig.flipMiddleByte(rig.files(A, Rig.RUNS).getFirst());
        rig.delete(100, ROWS);
        rig.checkpoint(B);
        rig.state.seal().close();

        eventually(() -> assertThat(rig.node(A).holds(SHARD, rig.recorded)).isFalse());
        assertRows(rig.lead(B), SPACE, 100);
    }

    @Test
    void aDamagedSourceIsNotCopiedAndFindsOut() throws IOException {
        rig.write(0, ROWS);
        rig.checkpoint(B);
        Rig.flipMiddleByte(rig.files(B, Rig.RUNS).getFirst());
        assertThatThrownBy(() -> rig.node(C).repair(SHARD, B).join()).hasCauseInstanceOf(WorkFailure.DamagedFile.class);
        assertThat(rig.bytes(C)).isZero();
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
        Path shard = rig.files(A, "shard-.*").getFirst();
        Files.delete(shard);
        assertThatThrownBy(() -> rig.save(B)).isInstanceOf(CompletionException.class);
        assertThat(rig.node(B).holds(SHARD, rig.next())).isFalse();

        Files.createDirectory(shard);
        rig.checkpoint(B);
        rig.write(100, 200);
        rig.checkpoint(B);
        assertRows(rig.lead(B), SPACE, 200);
    }

    @Test
    void aTornFileThatACrashLeftIsNotTakenForTheRealOne() throws IOException {
        rig.write(0, 10);
        rig.checkpoint(B, C);
        rig.write(10, 200);
        rig.checkpoint(B);
        rig.stop(C);
        Path shard = rig.files(C, "shard-.*").getFirst();
        Path real = rig.files(B, Rig.RUNS).getFirst();
        Files.write(shard.resolve(real.getFileName()), new byte[(int) Files.size(real)]);
        Files.writeString(shard.resolve("other.runs.1.draft"), "half a download");
        Files.writeString(rig.folder(C).resolve("scratch").resolve("1"), "half a discarded replica");

        rig.start(C);
        rig.node(C).repair(SHARD, B).join();
        assertRows(rig.lead(C), SPACE, 200);
        assertThat(rig.bytes(C)).isEqualTo(rig.bytes(B));
    }
}
