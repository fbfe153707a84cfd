package dev.shunt.replica;

import static dev.shunt.replica.Rig.A;
import static dev.shunt.replica.Rig.B;
import static dev.shunt.replica.Rig.SHARD;
import static dev.shunt.replica.Rig.SPACE;
import static dev.shunt.replica.Rig.assertRows;
import static dev.shunt.testing.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunt.storage.ShardState;
import dev.shunt.storage.StateSnapshot;
import dev.shunt.storage.StorageException;
import dev.shunt.topology.NodeId;
import dev.shunt.trace.Space;
import dev.shunt.trace.files.FileRun;
import dev.shunt.work.WorkFailure;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Memory and disk are bounded, accounted for, and given back. */
class ResourcesTest {
    private static final Space OTHER = Rig.space(2);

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

    @Test
    void stateCanBeManyTimesTheBudget() {
        int rows = 300_000;
        for (int row = 0; row < rows; row += 10_000) {
            rig.write(row, row + 10_000);
            rig.checkpoint();
            assertThat(rig.node(A).pressure().unsaved()).isZero();
        }
        Random random = new Random(1);
        for (int read = 0; read < 50_000; read++) {
            int row = random.nextInt(rows);
            assertThat(Rig.lookUp(rig.state, IntStream.of(row))).containsExactly(Rig.row(row, row));
        }
        assertRows(rig.state, SPACE, rows);
    }

    @Test
    void changesAreUnsavedUntilWrittenAndThenPinnedUntilTheirSnapshotsClose() {
        StateSnapshot before = rig.state.seal();
        rig.write(0, 5000);
        StateSnapshot first = rig.state.seal();
        StateSnapshot second = rig.state.seal();
        double unsaved = rig.node(A).pressure().unsaved();
        assertThat(unsaved).isBetween(0.2, 0.6);
        assertThat(rig.node(A).pressure().pinned()).isZero();

        rig.checkpoint();
        assertThat(rig.node(A).pressure().unsaved()).isZero();
        StateSnapshot after = rig.state.seal();
        second.close();
        assertThat(rig.node(A).pressure().pinned()).isBetween(1.49 * unsaved, 1.51 * unsaved);
        first.close();
        assertThat(rig.node(A).pressure().pinned()).isZero();
        assertRows(before, SPACE, 0);
        assertRows(after, SPACE, 5000);
        assertThatThrownBy(() -> first.traces(SPACE)).isInstanceOf(StorageException.class);
    }

    @Test
    void aDroppedSpaceLeavesEveryDiskOnceNoSnapshotNeedsItThoughAnotherSharesItsFile() {
        rig.write(0, 50_000);
        Rig.write(rig.state, OTHER, Stream.of(Rig.row(0, 0)));
        rig.checkpoint(B);
        StateSnapshot old = rig.state.seal();
        rig.state.drop(SPACE);
        rig.checkpoint(B);
        awaitLittleOn(B);
        assertRows(old, SPACE, 50_000);
        old.close();
        awaitLittleOn(A);
        assertRows(rig.lead(B), OTHER, 1);
    }

    @Test
    void soDoRowsThatAreDeleted() {
        rig.write(0, 50_000);
        rig.checkpoint(B);
        rig.delete(10, 50_000);
        rig.checkpoint(B);
        awaitLittleOn(A);
        awaitLittleOn(B);
        assertRows(rig.lead(B), SPACE, 10);
    }

    /** As in an idle cluster, a checkpoint comes only when the leader asks for an epoch. */
    private void awaitLittleOn(NodeId node) {
        eventually(() -> {
            if (rig.node(A).pressure().awaitsEpoch()) {
                rig.checkpoint(B);
            }
            assertThat(rig.bytes(node)).isLessThan(100_000);
        });
    }

    @Test
    void whatAForkSharesWithItsOriginIsWrittenAndMergedOnce() {
        for (int row = 0; row < 4000; row += 1000) {
            rig.checkpoint();
            rig.write(row, row + 1000);
        }
        rig.state.put(OTHER, rig.state.traces(SPACE));
        rig.delete(3999, 4000);
        eventually(() -> {
            rig.checkpoint();
            assertThat(Rig.trace(rig.state, OTHER).runs()).hasSize(1);
        });

        ShardState state = rig.lead(A);
        assertThat(Rig.trace(state, SPACE).runs())
                .hasSize(2)
                .containsAll(Rig.trace(state, OTHER).runs());
        assertRows(state, SPACE, 3999);
        assertRows(state, OTHER, 4000);
    }

    @Test
    void theRunsOfABackfillsSnapshotAreNotMerged() {
        for (int row = 0; row < 10; row++) {
            rig.write(row, row + 1);
        }
        var snapshot = new Space(SPACE.store(), "snapshot");
        rig.state.put(snapshot, rig.state.traces(SPACE));
        for (int round = 0; round < 5; round++) {
            rig.checkpoint();
        }
        assertThat(Rig.trace(rig.state, snapshot).runs()).hasSize(10).allMatch(FileRun.class::isInstance);
    }

    @Test
    void aCheckpointWritesNothingForIdleStores() {
        for (int store = 2; store < 2_000; store++) {
            Rig.write(rig.state, Rig.space(store), Stream.of(Rig.row(0, 0)));
        }
        rig.checkpoint(B);
        List<String> idle = rig.names(B);
        rig.checkpoint(B);
        assertThat(rig.names(B)).isEqualTo(idle);

        long before = rig.bytes(B);
        rig.write(0, 1);
        rig.save(B);
        assertThat(rig.bytes(B) - before).isLessThan(1000);
        rig.recordAndInstall();
        assertRows(rig.lead(B), Rig.space(1_999), 1);
    }

    @Test
    void neitherRunsNorFilesPileUpOverAHundredMigrations() {
        for (int store = 1; store <= 100; store++) {
            rig.state.put(Rig.space(store + 1), rig.state.traces(Rig.space(store)));
            Rig.write(rig.state, Rig.space(store + 1), Stream.of(Rig.row(store - 1, store - 1)));
            Rig.write(rig.state, Rig.space(store + 1000), Stream.of(Rig.row(0, 0)));
            rig.state.drop(Rig.space(store));
            rig.checkpoint();
        }
        eventually(() -> {
            rig.checkpoint();
            assertThat(Rig.trace(rig.state, Rig.space(101)).runs()).hasSizeLessThan(4);
            assertThat(rig.names(A)).hasSizeLessThan(72);
        });
        assertRows(rig.lead(A), Rig.space(101), 100);
    }

    @ParameterizedTest
    @ValueSource(strings = {"snapshot", "discard", "node"})
    void closingUnderReadersFailsThemAndNotTheProcess(String closed) throws InterruptedException {
        rig.write(0, 5000);
        rig.checkpoint();
        StateSnapshot snapshot = rig.state.seal();
        rig.state.close();
        CountDownLatch reading = new CountDownLatch(4);
        List<Future<?>> readers = new ArrayList<>();
        try (ExecutorService threads = Executors.newCachedThreadPool()) {
            for (int reader = 0; reader < 4; reader++) {
                readers.add(threads.submit(() -> readForever(snapshot, reading)));
            }
            reading.await();
            switch (closed) {
                case "snapshot" -> snapshot.close();
                case "discard" -> rig.node(A).discard(SHARD).join();
                default -> rig.stop(A);
            }
        }
        assertThat(readers)
                .allSatisfy(reader ->
                        assertThat(reader.exceptionNow()).isInstanceOfAny(StorageException.class, WorkFailure.class));
    }

    private static void readForever(StateSnapshot snapshot, CountDownLatch reading) {
        try {
            assertRows(snapshot, SPACE, 5000);
        } finally {
            reading.countDown();
        }
        while (true) {
            assertRows(snapshot, SPACE, 5000);
            assertThat(Rig.lookUp(snapshot, IntStream.of(77))).containsExactly(Rig.row(77, 77));
        }
    }
}
