package dev.shunt.storage.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunt.batch.BatchShape;
import dev.shunt.batch.Combine;
import dev.shunt.batch.PositionRange;
import dev.shunt.batch.RowOrder;
import dev.shunt.batch.Sizes;
import dev.shunt.batch.WeightedBatch;
import dev.shunt.dataflow.StoreId;
import dev.shunt.storage.DiskShortage;
import dev.shunt.storage.ReserveReachedException;
import dev.shunt.storage.memory.MemoryState;
import dev.shunt.testing.Batches;
import dev.shunt.testing.Batches.Weighted;
import dev.shunt.trace.RunStore;
import dev.shunt.trace.Space;
import dev.shunt.trace.Trace;
import dev.shunt.work.WorkContext;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class LeaderStateTest {
    private static final Space TABLE = Space.of(new StoreId(1));
    private static final Space BUFFER = new Space(new StoreId(1), "buffer");
    private static final Trace EMPTY = Trace.empty(new BatchShape(RowOrder.byKey(1), 2, 1, new Combine.KeepLatest()));
    private static final Sizes SMALL_SIZES = new Sizes(64, 64, 256, 4);

    private final Queue<Runnable> largeMerges = new ArrayDeque<>();
    private final WorkContext work = WorkContext.ofNode(Long.MAX_VALUE, Sizes.STANDARD);
    private final Random random = new Random(1);
    private final AtomicLong freeDiskBytes = new AtomicLong(Long.MAX_VALUE);
    private final MemoryState state = new MemoryState()
            .copy(new StateResources(Sizes.STANDARD, Runnable::run, Runnable::run, freeDiskBytes::get));

    @Test
    void aBufferKeepsItsTombstonesThroughMerges() {
        write(TABLE, 0, 40, 1);
        for (int key = 0; key < 30; key++) {
            write(BUFFER, key, key + 1, -1);
            if (key % 5 == 4) {
                state.checkpoint();
            }
        }
        assertThat(trace(BUFFER).runs()).hasSizeLessThan(8);
        assertThat(Batches.rows(
                        trace(TABLE).plus(trace(BUFFER), work).scan(PositionRange.ALL, Batches.allColumns(), work)))
                .hasSize(10);
    }

    @Test
    void aForkOfASnapshotSharesItsOriginsRunsThoughAMergeWasUnderWay() {
        var merges = new ArrayDeque<Runnable>();
        MemoryState own = new MemoryState()
                .copy(new StateResources(Sizes.STANDARD, merges::add, merges::add, () -> Long.MAX_VALUE));
        Trace origin = EMPTY;
        for (int key = 0; merges.isEmpty(); key++) {
            own.put(TABLE, Map.of("rows", origin.insert(rows(key, key + 1, 1), work)));
            own.seal().close();
            own.checkpoint();
            own.seal().close();
            origin = own.traces(TABLE).get("rows");
        }
        var snapshot = new Space(new StoreId(2), "snapshot");
        var fork = Space.of(new StoreId(2));
        Runnable finishMerges = () -> {
            for (int round = 0; round < 3; round++) {
                while (!merges.isEmpty()) {
                    merges.remove().run();
                }
                own.seal().close();
            }
        };

        own.put(snapshot, own.traces(TABLE));
        finishMerges.run();
        own.put(fork, own.traces(snapshot));
        own.drop(snapshot);
        finishMerges.run();

        assertThat(own.traces(fork).get("rows").runs())
                .hasSize(1)
                .isEqualTo(own.traces(TABLE).get("rows").runs());
    }

    @Test
    void theSmallRunsOfABackfillAreNeitherMovedNorMergedBeforeTheLargeLaneTakesThem() {
        MemoryState own = withLargeMergesQueued();
        List<Space> stores = IntStream.range(0, 12)
                .mapToObj(store -> Space.of(new StoreId(store)))
                .toList();
        stores.forEach(store -> own.put(store, backfilled(own)));
        var built = stores.stream().map(own::traces).toList();

        for (int epoch = 0; epoch < 3; epoch++) {
            own.seal().close();
        }
        assertThat(stores.stream().map(own::traces)).isEqualTo(built);

        while (!largeMerges.isEmpty()) {
            largeMerges.remove().run();
            own.seal().close();
        }
        assertThat(stores)
                .allSatisfy(store ->
                        assertThat(own.traces(store).get("rows").runs()).hasSize(1));
    }

    @Test
    void aLargeMergeThatASnapshotOvertakesIsNotDoneAgain() {
        MemoryState own = withLargeMergesQueued();
        Space snapshot = overtakeALargeMerge(own);
        assertThat(own.traces(TABLE)).isEqualTo(own.traces(snapshot));
        assertThat(own.awaitsSeal()).isFalse();

        own.drop(snapshot);
        own.seal().close();

        assertThat(own.traces(TABLE).get("rows").runs()).hasSize(1);
        assertThat(largeMerges).isEmpty();
    }

    @Test
    void aSnapshotThatStaysDoesNotHoldOtherLargeMergesUpForEver() {
        MemoryState own = withLargeMergesQueued();
        Space snapshot = overtakeALargeMerge(own);
        own.put(Space.of(new StoreId(3)), backfilled(own));

        for (int epoch = 0; epoch < 250; epoch++) {
            own.seal().close();
        }

        assertThat(largeMerges).hasSize(1);
        assertThat(own.traces(TABLE)).isEqualTo(own.traces(snapshot));
    }

    private Space overtakeALargeMerge(MemoryState own) {
        own.put(TABLE, backfilled(own));
        own.seal().close();
        Space snapshot = Space.frozen(new StoreId(2), "snapshot");
        own.put(snapshot, own.traces(TABLE));
        largeMerges.remove().run();
        own.seal().close();
        return snapshot;
    }

    private MemoryState withLargeMergesQueued() {
        return new MemoryState()
                .copy(new StateResources(SMALL_SIZES, Runnable::run, largeMerges::add, () -> Long.MAX_VALUE));
    }

    /** Twelve runs, each in a file of its own. Only the sixth is too large for a small merge. */
    private Map<String, Trace> backfilled(MemoryState own) {
        RunStore files = own.backfillRuns();
        Trace trace = EMPTY;
        for (int run = 0; run < 12; run++) {
            RunStore.Output output = files.create(EMPTY.shape(), WorkContext.ofNode(Long.MAX_VALUE, SMALL_SIZES));
            output.add(rows(1000 * run, 1000 * run + (run == 5 ? 900 : 300), 1));
            trace = trace.attach(output.finish());
        }
        return Map.of("rows", trace);
    }

    @Test
    void onAFullDiskCheckpointsGoOnAndMergesWaitForRoom() {
        freeDiskBytes.set(1 << 20);
        for (int key = 0; key < 10; key++) {
            write(TABLE, key, key + 1, 1);
            state.checkpoint();
        }
        assertThat(trace(TABLE).runs()).hasSize(10);

        freeDiskBytes.set(1 << 30);
        for (int epoch = 0; epoch < 250; epoch++) {
            state.seal().close();
        }
        assertThat(trace(TABLE).runs()).hasSize(1);
    }

    @Test
    void aLargeRunLeavesTheLogItsRoom() {
        freeDiskBytes.set(1 << 20);
        try (RunStore runs = state.runs()) {
            RunStore.Output output = runs.create(EMPTY.shape(), work);
            assertThatThrownBy(() -> output.add(rows(0, 100_000, 1)))
                    .satisfies(failure -> assertThat(DiskShortage.of(failure)).contains(DiskShortage.RESERVE_REACHED));
        }
    }

    @Test
    void aBackfillStopsWhileWritersStillHaveRoom() {
        try (RunStore saved = state.backfillRuns();
                RunStore temporary = state.temporaryRuns();
                RunStore ofAnEpoch = state.runs()) {
            freeDiskBytes.set(StateResources.LEAST_FREE_DISK_BYTES + (64 << 20));

            for (RunStore runs : List.of(saved, temporary)) {
                assertThatThrownBy(() -> writeALargeRun(runs))
                        .satisfies(
                                failure -> assertThat(DiskShortage.of(failure)).contains(DiskShortage.RESERVE_REACHED));
            }
            assertThat(writeALargeRun(ofAnEpoch)).isEqualTo(100_000);
        }
    }

    @Test
    void aSmallOneGoesOnThoughTheDiskIsFullerThanThat() {
        freeDiskBytes.set(100 << 20);
        try (RunStore runs = state.backfillRuns()) {
            freeDiskBytes.addAndGet(-(8 << 20));
            assertThat(writeALargeRun(runs)).isEqualTo(100_000);

            freeDiskBytes.addAndGet(-(16 << 20));
            assertThatThrownBy(() -> writeALargeRun(runs)).hasRootCauseInstanceOf(ReserveReachedException.class);
        }
    }

    @Test
    void theFilesOfBackfillsAreCountedWhileThoseRun() {
        var resources = StateResources.withoutThreads(Sizes.STANDARD);
        MemoryState own = new MemoryState().copy(resources);
        try (RunStore ofAnEpoch = own.runs();
                RunStore ofABackfill = own.backfillRuns()) {
            writeALargeRun(ofAnEpoch);
            assertThat(resources.backfillBytes()).hasValue(0);
            writeALargeRun(ofABackfill);
            assertThat(resources.backfillBytes()).hasPositiveValue();
        }
        assertThat(resources.backfillBytes()).hasValue(0);
    }

    private long writeALargeRun(RunStore runs) {
        RunStore.Output output = runs.create(EMPTY.shape(), work);
        output.add(rows(0, 100_000, 1));
        return output.finish().rows();
    }

    @Test
    void aTraceIsLookedUpByTheSameKeyAfterARestart() {
        var shape = new BatchShape(RowOrder.byKey(2), 2, 1, new Combine.AddWeights(), 2);
        state.put(TABLE, Map.of("rows", Trace.empty(shape).insert(rows(0, 10, 1), work)));
        state.seal().close();
        assertThat(state.copy().traces(TABLE).get("rows").shape()).isEqualTo(shape);
    }

    @Test
    void groupsThatHaveLostAllTheirRowsLeaveTheDisk() {
        state.put(
                TABLE, Map.of("rows", Trace.empty(new BatchShape(RowOrder.byKey(1), 2, 1, new Combine.AddTotals(1)))));
        for (long count : new long[] {1, -1}) {
            WeightedBatch groups = Batches.of(LongStream.range(0, 5_000)
                    .mapToObj(key -> Weighted.of(1, key, count))
                    .toList());
            state.put(TABLE, Map.of("rows", trace(TABLE).insert(groups, work)));
            state.seal().close();
            state.checkpoint();
        }
        state.seal().close();
        state.seal().close();
        assertThat(trace(TABLE).runs()).isEmpty();
    }

    private void write(Space space, int from, int until, long weight) {
        state.put(space, Map.of("rows", trace(space).insert(rows(from, until, weight), work)));
        state.seal().close();
    }

    private WeightedBatch rows(int from, int until, long weight) {
        return Batches.of(LongStream.range(from, until)
                .mapToObj(key -> Weighted.of(weight, key, random.nextLong()))
                .toList());
    }

    private Trace trace(Space space) {
        return state.traces(space).getOrDefault("rows", EMPTY);
    }
}
