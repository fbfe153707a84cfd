package dev.shunt.storage.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunt.batch.PositionRange;
import dev.shunt.dataflow.StoreId;
import dev.shunt.storage.CheckpointId;
import dev.shunt.storage.StateReader;
import dev.shunt.storage.StateSnapshot;
import dev.shunt.storage.state.Cut;
import dev.shunt.storage.state.FileMaker;
import dev.shunt.storage.state.LeaderState;
import dev.shunt.storage.state.StateResources;
import dev.shunt.testing.Batches;
import dev.shunt.testing.RandomSizes;
import dev.shunt.trace.RandomTrace;
import dev.shunt.trace.RunFormat;
import dev.shunt.trace.Space;
import dev.shunt.trace.files.DiskFolder;
import dev.shunt.trace.files.Folder;
import dev.shunt.trace.files.RunFile;
import dev.shunt.work.WorkContext;
import dev.shunt.work.WorkFailure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a shard's files must survive, whatever their format. */
class ReplicaFilesTest {
    private static final int CHECKPOINTS = 6;
    private static final Space FIRST = Space.of(new StoreId(1));
    private static final Space SECOND = Space.of(new StoreId(2));
    private static final Space FORK = Space.of(new StoreId(3));

    /** A leader and a follower that take checkpoints of random traces, with a fork, a dropped store and merges into files. */
    private static final class Shard {
        private final Random random;
        private final WorkContext work;
        private final ReplicaFiles leader;
        private final ReplicaFiles follower;
        private final LeaderState state;
        private final Map<Space, RandomTrace> traces = new LinkedHashMap<>();
        private final Map<CheckpointId, Map<Space, RandomTrace>> history =
                new HashMap<>(Map.of(CheckpointId.ORIGIN, Map.of()));

        /** The last that each replica has confirmed. */
        private final Map<ReplicaFiles, CheckpointId> staged = new HashMap<>();

        /** The last that both have confirmed. A later one may never be recorded. */
        private CheckpointId recorded = CheckpointId.ORIGIN;

        Shard(long seed, Folder ofLeader, Folder ofFollower) {
            random = new Random(new Random(seed).nextLong());
            work = WorkContext.ofNode(64 << 20, RandomSizes.tiny(seed));
            leader = open(ofLeader);
            follower = open(ofFollower);
            state = lead(leader);
            traces.put(FIRST, RandomTrace.empty(random));
            traces.put(SECOND, RandomTrace.empty(random));
        }

        Shard after(int checkpoints) {
            while (history.size() <= checkpoints) {
                checkpoint(history.size());
            }
            return this;
        }

        private LeaderState lead(ReplicaFiles replica) {
            return new LeaderState(
                    new FileMaker(replica, "1", () -> RunFormat.STRIPED, _ -> CompletableFuture.completedFuture(null)),
                    StateResources.withoutThreads(work.sizes()));
        }

        private void checkpoint(int number) {
            traces.replaceAll((space, trace) -> trace.with(state.traces(space).getOrDefault("rows", trace.trace()))
                    .withMoreRows(random, work));
            if (number == 2) {
                traces.put(FORK, traces.get(FIRST));
            } else if (number == 3) {
                traces.remove(SECOND);
                state.drop(SECOND);
            }
            traces.forEach((space, trace) -> state.put(space, Map.of("rows", trace.trace())));
            state.seal().close();
            var id = new CheckpointId(1, number);
            history.put(id, Map.copyOf(traces));
            Cut.Written written =
                    state.cut(leader.installed().orElseThrow().id(), id).write();
            written.newFiles().forEach(leader::flush);
            assertThat(leader.stage(written.manifest())).isTrue();
            staged.put(leader, id);
            written.newFiles().forEach(file -> copy(file, leader, follower));
            assertThat(follower.stage(written.manifest())).isTrue();
            staged.put(follower, id);
            recorded = id;
            assertThat(leader.install(id) && follower.install(id)).isTrue();
        }

        void assertHolds(ReplicaFiles replica) {
            try (LeaderState led = lead(replica)) {
                assertReads(led, history.get(replica.installed().orElseThrow().id()));
            }
        }

        void assertReads(StateReader reader, Map<Space, RandomTrace> expected) {
            assertThat(reader.heldSpaces()).isEqualTo(expected.keySet());
            expected.forEach((space, trace) ->
                    assertReads(trace.with(reader.traces(space).get("rows"))));
        }

        void assertReads(RandomTrace trace) {
            assertThat(trace.comparable(
                            Batches.rows(trace.trace().read(List.of(PositionRange.ALL), Batches.allColumns(), work))))
                    .isEqualTo(trace.expected());
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aPowerCutAtAnyWriteFlushOrRenameKeepsAllThatWasConfirmed(long seed) {
        for (boolean ofLeader : List.of(true, false)) {
            long changes = 0;
            while (cutsPower(seed, ofLeader, changes)) {
                changes++;
            }
            assertThat(changes).isGreaterThan(8L * CHECKPOINTS);
        }
    }

    /** Returns false if all checkpoints took no more changes than that. */
    private static boolean cutsPower(long seed, boolean ofLeader, long changes) {
        var failing = new FailingFolder();
        var shard = ofLeader
                ? new Shard(seed, failing, new FailingFolder())
                : new Shard(seed, new FailingFolder(), failing);
        failing.failAfter(changes);
        boolean failed = false;
        try {
            shard.after(CHECKPOINTS);
        } catch (WorkFailure.DiskError _) {
            failed = true;
        }
        ReplicaFiles harmed = ofLeader ? shard.leader : shard.follower;
        var random = new Random(changes);
        for (int outcome = 0; outcome < 8; outcome++) {
            var back = open(failing.afterPowerCut(random));
            CheckpointId found = back.installed().orElseThrow().id();
            back.namedFiles().forEach(back::verify);
            assertThat(back.holds(found)).isTrue();
            shard.assertHolds(back);
            assertThat(back.install(shard.recorded)).isTrue();
            shard.assertHolds(back);
            CheckpointId confirmed = shard.staged.getOrDefault(harmed, CheckpointId.ORIGIN);
            assertThat(back.install(confirmed)).isTrue();
            shard.assertHolds(back);
        }
        return failed;
    }

    @Test
    void noFlippedBitOrCutTailIsReadAsRowsAndACopyOfThatFileMendsIt() throws IOException {
        var folder = new FailingFolder();
        Shard shard = new Shard(4, new FailingFolder(), folder).after(CHECKPOINTS);
        int noticedByReads = 0;
        for (RunFile file : shard.follower.namedFiles()) {
            for (UnaryOperator<byte[]> harm : harms((int) file.bytes())) {
                folder.damage(file.name(), harm);
                try {
                    // The file may have runs that are no longer used.
                    shard.assertHolds(shard.follower);
                } catch (WorkFailure.DamagedFile damage) {
                    assertThat(damage.file()).isEqualTo(file.name());
                    noticedByReads++;
                }
                mend(shard, file);
            }
            folder.delete(file.name());
            mend(shard, file);
        }
        assertThat(noticedByReads).isGreaterThan(100);
        shard.assertHolds(shard.follower);
    }

    private static void mend(Shard shard, RunFile file) {
        CheckpointId id = shard.staged.get(shard.follower);
        shard.follower.namedFiles().forEach(shard.follower::verify);
        assertThat(shard.follower.holds(id)).isFalse();
        copy(file, shard.leader, shard.follower);
        assertThat(shard.follower.holds(id)).isTrue();
    }

    @Test
    void aDamagedManifestIsNoEmptyReplicaAndCostsNoFile() throws IOException {
        var folder = new FailingFolder();
        Shard shard = new Shard(5, new FailingFolder(), folder).after(CHECKPOINTS);
        Manifest manifest = shard.leader.installed().orElseThrow();
        for (UnaryOperator<byte[]> harm : harms((int) folder.size("installed"))) {
            folder.damage("installed", harm);
            var back = open(folder);
            assertThat(back.holds(manifest.id()) || back.holds(CheckpointId.ORIGIN))
                    .isFalse();
            back.deleteUnused();

            assertThat(manifest.files()).allMatch(back::recover);
            assertThat(back.stage(manifest) && back.install(manifest.id())).isTrue();
        }
        shard.assertHolds(open(folder));
    }

    @Test
    void aCopyThatIsDamagedItselfReplacesNothing() {
        var folder = new FailingFolder();
        Shard shard = new Shard(6, folder, new FailingFolder()).after(1);
        RunFile file = shard.leader.namedFiles().iterator().next();
        folder.damage(file.name(), bytes -> flip(bytes, 0));

        assertThatThrownBy(() -> copy(file, shard.leader, shard.follower)).isInstanceOf(WorkFailure.DamagedFile.class);
        shard.assertHolds(shard.follower);
    }

    @Test
    void aPinKeepsFilesThatNoCheckpointNamesAnyMore() {
        var folder = new FailingFolder();
        Shard shard = new Shard(7, folder, new FailingFolder()).after(2);
        Map<Space, RandomTrace> expected = Map.copyOf(shard.traces);
        try (StateSnapshot snapshot = shard.state.seal()) {
            shard.traces.keySet().forEach(shard.state::drop);
            shard.traces.clear();
            shard.after(3).assertReads(snapshot, expected);
        }
        shard.after(4);

        assertThat(folder.names()).containsExactly("installed");
    }

    @Test
    void aRealFolderHoldsTheSame(@TempDir Path ofLeader, @TempDir Path ofFollower) throws IOException {
        Shard shard = new Shard(9, new DiskFolder(ofLeader), new DiskFolder(ofFollower)).after(CHECKPOINTS);
        var back = open(new DiskFolder(ofFollower));
        shard.assertHolds(back);

        Files.write(ofFollower.resolve(back.namedFiles().iterator().next().name()), new byte[3]);
        assertThat(open(new DiskFolder(ofFollower)).holds(shard.staged.get(shard.follower)))
                .isFalse();
    }

    /** A flipped bit and a cut at every seventh byte. */
    private static List<UnaryOperator<byte[]>> harms(int length) {
        var harms = new ArrayList<UnaryOperator<byte[]>>();
        for (int each = 0; each < length; each += 7) {
            int at = each;
            harms.add(bytes -> flip(bytes, at));
            harms.add(bytes -> Arrays.copyOf(bytes, at));
        }
        return harms;
    }

    private static byte[] flip(byte[] bytes, int at) {
        bytes[at] ^= (byte) (1 << at % Byte.SIZE);
        return bytes;
    }

    private static ReplicaFiles open(Folder folder) {
        return new ReplicaFiles(folder, new ReplicaFiles.Listener() {});
    }

    private static void copy(RunFile file, ReplicaFiles from, ReplicaFiles to) {
        try {
            to.receive(file, pieces -> pieces.accept(from.checked().folder().read(file.name(), 0, (int) file.bytes())));
        } catch (IOException | InterruptedException e) {
            throw new AssertionError(e);
        }
    }
}
