package dev.shunt.upgrade.released;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunt.testing.ReleaseFixture;
import dev.shunt.upgrade.released.CommittedTail.FileOfLoad;
import dev.shunt.upgrade.released.ReleasedLog.Position;
import dev.shunt.upgrade.released.ReleasedState.CheckpointName;
import dev.shunt.upgrade.released.UnreadableFolderException.Reason;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Damage is named, and never reads as other rows. */
class DamagedFolderTest {
    private static final String OPEN_SEGMENT = ".*/log_inprogress_\\d+";

    private UnpackedFixture folders;

    @BeforeEach
    void unpack(@TempDir Path temporary) throws IOException {
        folders = UnpackedFixture.of(ReleaseFixture.OF_3E0D3305, temporary);
    }

    @Test
    void aFlippedBitInAReplicaIsRefusedOrChangesNoRow() throws IOException {
        ReleasedState state = folders.state();
        String sound = digest(state);
        var random = new Random(1);
        int refusals = 0;
        for (Path file : folders.files(0, "shards/shard-0/db-1/(.*\\.sst|MANIFEST.*|CURRENT)")) {
            byte[] bytes = Files.readAllBytes(file);
            for (int round = 0; round < 12; round++) {
                flip(file, random.nextInt(bytes.length));
                try {
                    assertThat(digest(state)).isEqualTo(sound);
                } catch (UnreadableFolderException e) {
                    assertThat(e)
                            .hasMessageContaining(
                                    e.reason() == Reason.DAMAGED
                                            ? file.getFileName().toString()
                                            : "shard-0");
                    refusals++;
                }
                Files.write(file, bytes);
            }
        }
        assertThat(refusals).isGreaterThan(40);
    }

    @Test
    void aReplicaThatLacksAFileIsRefused() throws IOException {
        ReleasedState state = folders.state();
        Path file = folders.files(0, "shards/shard-0/.*\\.sst").getFirst();
        Files.delete(file);
        assertRefused(() -> digest(state), Reason.DAMAGED, file.getFileName().toString());
    }

    @Test
    void aReplicaOfAnotherShardOrCheckpointIsRefused() throws IOException {
        ReleasedState state = folders.state();
        CheckpointName recorded = state.checkpoint().id();
        var copy = new ReleasedFolder.ShardCopy(0, false);
        for (int step : List.of(-1, 1)) {
            var other = new CheckpointName(recorded.generation(), recorded.number() + step);
            assertRefused(
                    () -> folders.folder(0).replica(copy, other, folders.scratch()),
                    step < 0 ? Reason.AHEAD : Reason.NOT_HELD,
                    "shard-0");
        }
        Path shards = folders.path(0).resolve("shards");
        Files.move(shards.resolve("shard-0"), shards.resolve("elsewhere"));
        assertRefused(() -> digest(state), Reason.NOT_HELD, "shard-0");
        Files.move(shards.resolve("shard-1"), shards.resolve("shard-0"));
        assertRefused(() -> digest(state), Reason.DAMAGED, "it has rows of shard 1");
    }

    @Test
    void aLoadsFileIsVerified() throws IOException {
        FileOfLoad file = folders.state().tail().files().getFirst();
        int holder = file.holders().getFirst();
        Path copy = folders.path(holder).resolve(CommittedTail.pathOf(file));
        flip(copy, 100);
        assertRefused(() -> folders.folder(holder).read(file), Reason.DAMAGED, copy.toString());
        assertRefused(
                () -> folders.state().tail().forEach(_ -> Files.readAllBytes(copy), _ -> {}),
                Reason.DAMAGED,
                copy.getFileName().toString());
        Files.delete(copy);
        assertRefused(() -> folders.folder(holder).read(file), Reason.NOT_HELD, copy.toString());
    }

    @Test
    void theOlderSnapshotAndTheLogStandInForADamagedOne() throws IOException {
        ReleasedState sound = folders.folder(0).replay();
        List<Path> snapshots = folders.files(0, "log/snapshots/snapshot-.*");
        flip(snapshots.getLast(), 1_000);
        assertThat(log(0).damage()).isEmpty();
        assertThat(folders.folder(0).replay()).usingRecursiveComparison().isEqualTo(sound);

        flip(snapshots.getFirst(), 1_000);
        assertThat(log(0).damage().orElseThrow()).contains(snapshots.getLast().toString());
    }

    @Test
    void aTornEndIsNoLossUnlessItWasCommitted() throws IOException {
        Position last = log(0).last();
        Path segment = folders.files(0, OPEN_SEGMENT).getFirst();
        byte[] bytes = Files.readAllBytes(segment);
        Arrays.fill(bytes, endOfEntries(bytes) - 20_000, bytes.length, (byte) 0);
        Files.write(segment, bytes);
        assertThat(log(0).damage().orElseThrow()).contains("was committed");

        Files.delete(folders.path(0).resolve("log/committed"));
        assertThat(log(0).damage()).isEmpty();
        assertThat(log(0).last().index()).isLessThan(last.index());
    }

    @Test
    void aLogThatHasLostSomethingSaysSo() throws IOException {
        Path segment = folders.files(0, OPEN_SEGMENT).getFirst();
        flip(segment, endOfEntries(Files.readAllBytes(segment)) - 2_000);
        assertThat(log(0).damage().orElseThrow()).contains(segment.toString());

        Path vote = folders.files(1, ".*/raft-meta").getFirst();
        Files.writeString(vote, "t?rm=1");
        assertThat(log(1).damage().orElseThrow()).contains(vote.toString());

        Files.delete(folders.path(2).resolve("log/intact"));
        assertThat(log(2).damage().orElseThrow()).contains("has not caught up");
    }

    @Test
    void aFolderMustSayWhoseItIs() throws IOException {
        FolderSummary sound = folders.folder(0).summary();
        Path folder = folders.path(0);
        flip(folder.resolve("founding"), 20);
        assertThat(folders.folder(0).summary()).isEqualTo(sound);

        flip(folder.resolve("founding.copy"), 20);
        assertRefused(
                () -> folders.folder(0),
                Reason.DAMAGED,
                folder.resolve("founding").toString());
        assertThat(ReleasedFolder.reopen(folder, sound.owner(), sound.founding())
                        .summary())
                .isEqualTo(sound);

        Files.writeString(folder.resolve("identity"), "format 4, node-0 of cluster shunt\n");
        assertRefused(() -> folders.folder(0), Reason.OTHER_FORMAT, "says disk format 4");
        assertThat(ReleasedFolder.open(folder.resolve("new"))).isEmpty();
    }

    private ReleasedLog log(int node) throws IOException {
        return folders.folder(node).summary().log().orElseThrow();
    }

    private String digest(ReleasedState state) throws IOException {
        try (ReleasedReplica replica = folders.replica(0, 0, state)) {
            return replica.digest(state.live().tables());
        }
    }

    private static int endOfEntries(byte[] segment) {
        int end = segment.length;
        while (segment[end - 1] == 0) {
            end--;
        }
        return end;
    }

    private static void flip(Path file, int offset) throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        bytes[offset] ^= 4;
        Files.write(file, bytes);
    }

    private static void assertRefused(ThrowingCallable read, Reason reason, String words) {
        assertThatThrownBy(read)
                .isInstanceOfSatisfying(
                        UnreadableFolderException.class,
                        failure -> assertThat(failure.reason()).isEqualTo(reason))
                .hasMessageContaining(words);
    }
}
