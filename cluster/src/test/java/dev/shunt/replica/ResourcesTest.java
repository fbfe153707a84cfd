package dev.shunt.replica;

import static dev.shunt.replica.Rig.A;
import static dev.shunt.replica.Rig.B;
import static dev.shunt.replica.Rig.EMPTY;
import static dev.shunt.replica.Rig.SHARD;
import static dev.shunt.replica.Rig.SPACE;
import static dev.shunt.replica.Rig.assertRows;
import static dev.shunt.replica.Rig.key;
import static dev.shunt.replica.Rig.value;
import static dev.shunt.testing.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunt.storage.ShardState;
import dev.shunt.storage.StateSnapshot;
import dev.shunt.storage.StorageException;
import dev.shunt.storage.disk.RocksEnvironment;
import dev.shunt.storage.disk.ShardDatabase;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import dev.shunt.value.Supervision;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Memory and disk are bounded, accounted for, and given back. */
class ResourcesTest {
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
            assertThat(rig.state.get(SPACE, key(row))).isEqualTo(value(row));
        }
        assertRows(rig.state, SPACE, rows);
    }

    @Test
    void longValuesAreCountedWhileABatchIsRead() {
        var keys = new ArrayList<byte[]>();
        for (int row = 0; row < 60; row++) {
            keys.add(key(row));
            rig.state.put(SPACE, key(row), new byte[100_000]);
            if (row % 10 == 9) {
                rig.checkpoint();
            }
        }
        var supervisor = new Supervision.Supervisor() {
            long reserved;

            @Override
            public void check() {}

            @Override
            public void reserve(long bytes) {
                reserved += bytes;
                if (reserved > 500_000) {
                    throw new Supervision.Abort(new SqlException(SqlState.OUT_OF_MEMORY, "too much"));
                }
            }

            @Override
            public void release() {}
        };

        assertThatThrownBy(() -> Supervision.call(supervisor, () -> rig.state.getAll(SPACE, keys)))
                .hasMessage("too much");
        assertThat(supervisor.reserved).isEqualTo(600_000);
        assertThat(rig.state.getAll(SPACE, keys)[59]).hasSize(100_000);
    }

    @Test
    void changesAreUnsavedUntilInstalledAndThenPinnedUntilTheirSnapshotsClose() {
        StateSnapshot before = rig.state.seal();
        rig.write(0, 5000);
        StateSnapshot first = rig.state.seal();
        StateSnapshot second = rig.state.seal();
        rig.save();
        assertThat(rig.node(A).pressure().unsaved()).isBetween(0.4, 0.5);
        assertThat(rig.node(A).pressure().pinned()).isZero();

        rig.recordAndInstall();
        assertThat(rig.node(A).pressure().unsaved()).isZero();
        second.close();
        assertThat(rig.node(A).pressure().pinned()).isBetween(0.6, 0.75);
        first.close();
        assertThat(rig.node(A).pressure().pinned()).isZero();
        assertRows(before, SPACE, 0);
        assertThatThrownBy(() -> first.get(SPACE, key(0))).isInstanceOf(StorageException.class);
    }

    @Test
    void aDroppedSpaceLeavesEveryDiskOnceNoSnapshotNeedsIt() {
        rig.write(0, 50_000);
        rig.checkpoint(B);
        StateSnapshot old = rig.state.seal();
        rig.state.drop(SPACE);
        rig.checkpoint(B);
        assertRows(old, SPACE, 50_000);
        old.close();
        eventually(() -> {
            assertThat(rig.files(A, ".*sst").getFirst().toFile().length()).isLessThan(100_000);
            assertThat(rig.files(B, ".*sst").getFirst().toFile().length()).isLessThan(100_000);
        });
    }

    @Test
    void aForkCopiesOnlyWhatItsOriginOverwrites() {
        rig.write(0, 1000);
        rig.state.fork(2, SPACE);
        assertThat(rig.state.usage(2)).isEqualTo(new ShardState.Usage(0, 0));
        rig.state.delete(SPACE, key(5));
        rig.state.put(SPACE, key(5), EMPTY);
        assertThat(rig.state.usage(2)).isEqualTo(new ShardState.Usage(0, 1));
        assertThat(rig.state.usage(SPACE)).isEqualTo(new ShardState.Usage(0, 1002));
        assertRows(rig.state, 2, 1000);
        assertThat(rig.state.usage(2).read()).isEqualTo(1000);
    }

    @Test
    void aLargeOverlayIsFoldedOverSeveralSealsAndAFailover() {
        rig.write(0, 10);
        rig.state.fork(2, SPACE);
        for (int row = 10; row < 40_000; row++) {
            rig.state.put(2, key(row), row % 100 == 0 ? EMPTY : value(row));
        }
        rig.state.put(2, key(50_000), EMPTY);
        rig.state.drop(SPACE);
        rig.checkpoint();
        rig.lead(A).seal().close();
        rig.state.fork(3, 2);
        rig.state.drop(2);
        for (int row = 100; row < 40_000; row += 100) {
            rig.state.put(3, key(row), value(row));
            if (row % 4000 == 0) {
                rig.checkpoint();
            }
        }
        rig.state.delete(3, key(50_000));
        rig.checkpoint();
        assertRows(rig.lead(A), 3, 40_000);
    }

    @Test
    void noLayersPileUpOverAHundredMigrations() {
        for (int space = SPACE; space <= 100; space++) {
            rig.state.fork(space + 1, space);
            rig.state.put(space + 1, key(space - 1), value(space - 1));
            rig.state.drop(space);
            rig.state.seal().close();
        }
        rig.checkpoint();
        assertRows(rig.state, 101, 100);
        rig.stop(A);
        try (var rocks = new RocksEnvironment(folder, 1 << 20, 1);
                var database = ShardDatabase.open(rocks, rig.files(A, "db-1").getFirst(), _ -> {})) {
            assertThat(database.version().manifest().layout().layers()).hasSize(1);
        }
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
                .allSatisfy(reader -> assertThat(reader.exceptionNow()).isInstanceOf(StorageException.class));
    }

    private static void readForever(StateSnapshot snapshot, CountDownLatch reading) {
        try {
            assertRows(snapshot, SPACE, 5000);
        } finally {
            reading.countDown();
        }
        while (true) {
            assertRows(snapshot, SPACE, 5000);
            assertThat(snapshot.get(SPACE, key(77))).isEqualTo(value(77));
        }
    }
}
