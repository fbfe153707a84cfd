package dev.shunt.trace.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunt.batch.PositionRange;
import dev.shunt.dataflow.StoreId;
import dev.shunt.storage.CheckpointId;
import dev.shunt.testing.Batches;
import dev.shunt.testing.RandomSizes;
import dev.shunt.trace.RandomTrace;
import dev.shunt.trace.Run;
import dev.shunt.trace.RunWriter;
import dev.shunt.trace.Trace;
import dev.shunt.trace.TraceId;
import dev.shunt.work.WorkContext;
import dev.shunt.work.WorkFailure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a shard's files must survive, whatever their format. */
class ReplicaFilesTest {
    private static final int CHECKPOINTS = 4;
    private static final TraceId FIRST = new TraceId(new StoreId(1), "rows");
    private static final TraceId SECOND = new TraceId(new StoreId(2), "rows");
    private static final TraceId FORK = new TraceId(new StoreId(3), "rows");

    /** A leader and a follower that take checkpoints of random traces, with a fork, a dropped store and merges into files. */
    private static final class Shard {
        private final Random random;
        private final WorkContext work;
        private final ReplicaFiles leader;
        private final ReplicaFiles follower;
        private final Map<TraceId, RandomTrace> traces = new LinkedHashMap<>();
        private final Map<CheckpointId, Map<TraceId, RandomTrace>> history =
                new HashMap<>(Map.of(CheckpointId.ORIGIN, Map.of()));

        /** The last that each replica has confirmed. */
        private final Map<ReplicaFiles, CheckpointId> staged = new HashMap<>();

        private final Map<ReplicaFiles, CheckpointId> installed = new HashMap<>();

        Shard(long seed, Folder ofLeader, Folder ofFollower) {
            random = new Random(new Random(seed).nextLong());
            work = WorkContext.ofNode(64 << 20, RandomSizes.tiny(seed));
            leader = new ReplicaFiles(ofLeader);
            follower = new ReplicaFiles(ofFollower);
            traces.put(FIRST, RandomTrace.empty(random));
            traces.put(SECOND, RandomTrace.empty(random));
        }

        Shard after(int checkpoints) {
            while (history.size() <= checkpoints) {
                checkpoint(history.size());
            }
            return this;
        }

        private void checkpoint(int number) {
            traces.replaceAll((_, trace) -> trace.withMoreRows(random, work));
            if (number == 2) {
                traces.put(FORK, traces.get(FIRST));
            } else if (number == 3) {
                traces.remove(SECOND);
                mergeIntoFile(FIRST);
            }
            var id = new CheckpointId(1, number);
            history.put(id, Map.copyOf(traces));
            var cut = new LinkedHashMap<TraceId, Trace>();
            traces.forEach((name, trace) -> cut.put(name, trace.trace()));
            ReplicaFiles.Saved saved = leader.save(id, cut);
            staged.put(leader, id);
            follower.stage(saved.manifest(), leader.source());
            staged.put(follower, id);
            for (ReplicaFiles replica : List.of(leader, follower)) {
                replica.install(id);
                installed.put(replica, id);
            }
            traces.replaceAll((_, trace) -> trace.with(saved.onDisk().apply(trace.trace())));
        }

        private void mergeIntoFile(TraceId id) {
            Trace trace = traces.get(id).trace();
            try (RunFileWriter file = leader.create("1-merged.runs")) {
                var writer = new RunWriter(trace.shape().order(), file::append, work);
                trace.merge(trace.runs(), work).toList().forEach(writer::add);
                file.endRun(writer.blocks());
                Run merged = file.finish().getFirst();
                traces.put(id, traces.get(id).with(trace.replace(trace.runs(), merged)));
            }
        }

        void assertHolds(ReplicaFiles replica) {
            Map<TraceId, RandomTrace> expected = history.get(replica.installed().id());
            Map<TraceId, Trace> loaded = replica.load();
            assertThat(loaded).containsOnlyKeys(expected.keySet());
            loaded.forEach((id, trace) -> assertReads(expected.get(id).with(trace)));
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
            assertThat(changes).isGreaterThan(10L * CHECKPOINTS);
        }
    }

    /** Returns false if all checkpoints took no more changes than that. */
    private static boolean cutsPower(long seed, boolean ofLeader, long changes) {
        var failing = new MemoryFolder();
        failing.failAfter(changes);
        var shard =
                ofLeader ? new Shard(seed, failing, new MemoryFolder()) : new Shard(seed, new MemoryFolder(), failing);
        boolean failed = false;
        try {
            shard.after(CHECKPOINTS);
        } catch (WorkFailure.DiskError _) {
            failed = true;
        }
        ReplicaFiles harmed = ofLeader ? shard.leader : shard.follower;
        var random = new Random(changes);
        for (int outcome = 0; outcome < 8; outcome++) {
            var back = new ReplicaFiles(failing.afterPowerCut(random));
            CheckpointId found = back.installed().id();
            assertThat(found.precedes(shard.installed.getOrDefault(harmed, CheckpointId.ORIGIN)))
                    .isFalse();
            assertThat(back.scrub()).isEmpty();
            shard.assertHolds(back);
            CheckpointId confirmed = shard.staged.getOrDefault(harmed, CheckpointId.ORIGIN);
            if (found.precedes(confirmed)) {
                back.install(confirmed);
                shard.assertHolds(back);
            }
        }
        return failed;
    }

    @Test
    void noFlippedBitOrCutTailIsReadAsRowsAndARepairFetchesOnlyThatFile() throws IOException {
        var folder = new MemoryFolder();
        Shard shard = new Shard(4, new MemoryFolder(), folder).after(CHECKPOINTS);
        int noticedByReads = 0;
        for (Manifest.File file : shard.follower.installed().files()) {
            for (UnaryOperator<byte[]> harm : harms((int) file.bytes())) {
                folder.damage(file.name(), harm);
                try {
                    // The file may have runs that are no longer used.
                    shard.assertHolds(shard.follower);
                } catch (WorkFailure.DamagedFile damage) {
                    assertThat(damage.file()).isEqualTo(file.name());
                    noticedByReads++;
                }
                assertThat(shard.follower.scrub()).containsExactly(file);
                Set<String> fetched = new HashSet<>();
                shard.follower.repair(file, noting(fetched, shard.leader.source()));
                assertThat(fetched).containsExactly(file.name());
            }
            folder.delete(file.name());
            assertThat(shard.follower.scrub()).containsExactly(file);
            shard.follower.repair(file, shard.leader.source());
        }
        assertThat(noticedByReads).isGreaterThan(100);
        shard.assertHolds(shard.follower);
    }

    @Test
    void aDamagedManifestIsNoEmptyReplicaAndCostsNoFile() throws IOException {
        var folder = new MemoryFolder();
        Shard shard = new Shard(5, new MemoryFolder(), folder).after(CHECKPOINTS);
        Manifest manifest = shard.leader.installed();
        for (UnaryOperator<byte[]> harm : harms((int) folder.size("installed"))) {
            folder.damage("installed", harm);
            var back = new ReplicaFiles(folder);
            assertThatThrownBy(back::load).isInstanceOf(WorkFailure.DamagedFile.class);

            Set<String> fetched = new HashSet<>();
            back.stage(manifest, noting(fetched, shard.leader.source()));
            back.install(manifest.id());
            assertThat(fetched).isEmpty();
        }
        shard.assertHolds(new ReplicaFiles(folder));
    }

    @Test
    void aCopyThatIsDamagedItselfReplacesNothing() {
        var folder = new MemoryFolder();
        Shard shard = new Shard(6, folder, new MemoryFolder()).after(1);
        Manifest.File file = shard.leader.installed().files().iterator().next();
        folder.damage(file.name(), bytes -> flip(bytes, 0));

        assertThatThrownBy(() -> shard.follower.repair(file, shard.leader.source()))
                .isInstanceOf(WorkFailure.DamagedFile.class);
        shard.assertHolds(shard.follower);
    }

    @Test
    void aPinKeepsFilesThatNoCheckpointNamesAnyMore() {
        var folder = new MemoryFolder();
        Shard shard = new Shard(7, folder, new MemoryFolder()).after(2);
        RandomTrace snapshot = shard.traces.get(SECOND);
        shard.traces.keySet().removeIf(id -> !id.equals(FIRST));
        try (var _ = shard.leader.pin(List.of(snapshot.trace()))) {
            shard.after(3).assertReads(snapshot);
        }
        shard.after(4);

        assertThat(folder.names()).doesNotContain("1-1.runs", "1-2.runs");
        shard.assertHolds(shard.leader);
    }

    @Test
    void aForkWritesNoRunAgain() {
        Shard shard = new Shard(8, new MemoryFolder(), new MemoryFolder()).after(2);

        assertThat(shard.follower.installed().traces().get(FORK).runs())
                .isNotEmpty()
                .isEqualTo(shard.follower.installed().traces().get(FIRST).runs());
    }

    @Test
    void aRealFolderHoldsTheSame(@TempDir Path ofLeader, @TempDir Path ofFollower) throws IOException {
        Shard shard = new Shard(9, new DiskFolder(ofLeader), new DiskFolder(ofFollower)).after(CHECKPOINTS);
        var back = new ReplicaFiles(new DiskFolder(ofFollower));
        shard.assertHolds(back);

        Files.write(ofFollower.resolve("1-merged.runs"), new byte[3]);
        assertThatThrownBy(back::load).isInstanceOf(WorkFailure.DamagedFile.class);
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

    private static FileSource noting(Set<String> names, FileSource source) {
        return (name, offset, length) -> {
            names.add(name);
            return source.read(name, offset, length);
        };
    }
}
