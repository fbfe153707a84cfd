package dev.shunt.replica;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.batch.BatchCursor;
import dev.shunt.batch.PositionRange;
import dev.shunt.dataflow.StoreId;
import dev.shunt.storage.CheckpointId;
import dev.shunt.storage.ShardState;
import dev.shunt.storage.StateReader;
import dev.shunt.storage.StateSnapshot;
import dev.shunt.testing.Batches;
import dev.shunt.testing.RandomSizes;
import dev.shunt.topology.NodeId;
import dev.shunt.topology.ShardId;
import dev.shunt.trace.RandomTrace;
import dev.shunt.trace.RunFormat;
import dev.shunt.trace.RunStore;
import dev.shunt.trace.Space;
import dev.shunt.trace.Trace;
import dev.shunt.work.WorkContext;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Does everything to a shard in a random order, and compares each read with a plain sum of the rows. */
class StateModelTest {
    private static final ShardId SHARD = new ShardId(3);
    private static final List<String> PURPOSES = List.of("", "", "", "buffer", "snapshot");

    @TempDir
    Path folder;

    private Random random;
    private WorkContext work;
    private DiskReplicas replicas;
    private ShardState state;
    private Map<Space, Held> model = Map.of();
    private Map<Space, Held> sealed = Map.of();
    private Map<Space, Held> recordedModel = Map.of();
    private CheckpointId recorded = CheckpointId.ORIGIN;
    private long generation;
    private int nextSpace;
    private CompletableFuture<Void> installing = CompletableFuture.completedFuture(null);
    private final List<Kept> snapshots = new ArrayList<>();

    private record Held(RandomTrace rows, Optional<Byte> note) {}

    private record Kept(StateSnapshot snapshot, Map<Space, Held> model) {}

    static IntStream seeds() {
        return IntStream.range(0, Integer.getInteger("seeds", 9));
    }

    @AfterEach
    void close() {
        replicas.close();
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void everyReadEqualsTheModel(int seed) {
        random = new Random(seed);
        work = WorkContext.ofNode(Long.MAX_VALUE, RandomSizes.of(seed));
        open();
        for (int round = 0; round < 500; round++) {
            reshape();
            for (int step = random.nextInt(4); step > 0; step--) {
                work();
            }
            endRound();
        }
        checkAll(state, model);
        snapshots.forEach(kept -> kept.snapshot.close());
        state.close();
        assertThat(replicas.pressure().unsaved()).isZero();
        assertThat(replicas.pressure().pinned()).isZero();
    }

    private void open() {
        replicas = new DiskReplicas(
                folder, new LocalNetwork().join(new NodeId(0)), 1 << 20, work.sizes(), () -> RunFormat.STRIPED, 2);
        newGeneration();
    }

    private void newGeneration() {
        generation++;
        state = replicas.lead(SHARD, recorded).join();
        model = new TreeMap<>(recordedModel);
        sealed = recordedModel;
        checkAll(state, model);
    }

    private void reshape() {
        int choice = random.nextInt(24);
        var space = new Space(new StoreId(nextSpace++), PURPOSES.get(random.nextInt(PURPOSES.size())));
        if (choice < 3 && model.size() < 7 && !model.isEmpty()) {
            Space origin = anySpace();
            state.put(space, state.traces(origin));
            model.put(space, new Held(model.get(origin).rows, Optional.empty()));
        } else if (choice < 6 && model.size() > 3) {
            Space dropped = anySpace();
            state.drop(dropped);
            model.remove(dropped);
        } else if (choice == 7 || model.isEmpty()) {
            RandomTrace rows = RandomTrace.empty(random);
            state.put(space, Map.of("rows", rows.trace()));
            model.put(space, new Held(rows, Optional.empty()));
        }
    }

    private void work() {
        Space space = anySpace();
        Held held = model.get(space);
        if (random.nextInt(10) == 0) {
            byte note = (byte) random.nextInt();
            state.note(space, new byte[] {note});
            model.put(space, new Held(held.rows, Optional.of(note)));
            return;
        }
        Trace before = state.traces(space).get("rows");
        RandomTrace rows = held.rows.with(before).withMoreRows(random, work);
        model.put(space, new Held(rows, held.note));
        Trace after = rows.trace();
        try (RunStore runs = state.runs()) {
            if (after.runs().size() > before.runs().size() && random.nextInt(5) == 0) {
                RunStore.Output output = runs.create(after.shape(), work);
                new Trace(after.shape(), List.of(after.runs().getLast()))
                        .withTombstones(Batches.allColumns(), work)
                        .toList()
                        .forEach(output::add);
                after = before.attach(output.finish());
            }
            state.put(space, Map.of("rows", after));
        }
    }

    private void checkAll(StateReader reader, Map<Space, Held> expected) {
        assertThat(reader.heldSpaces()).isEqualTo(expected.keySet());
        expected.forEach((space, held) -> {
            BatchCursor rows = reader.traces(space).get("rows").scan(PositionRange.ALL, Batches.allColumns(), work);
            assertThat(held.rows.comparable(Batches.rows(rows))).isEqualTo(held.rows.expected());
            assertThat(reader.note(space).map(note -> note[0])).isEqualTo(held.note);
        });
    }

    private void endRound() {
        if (random.nextInt(4) > 0) {
            sealed = new TreeMap<>(model);
            snapshots.add(new Kept(state.seal(), sealed));
        }
        if (snapshots.size() > 5) {
            Kept kept = snapshots.remove(random.nextInt(snapshots.size()));
            checkAll(kept.snapshot, kept.model);
            kept.snapshot.close();
        }
        int choice = random.nextInt(100);
        if (choice < 15) {
            save(choice < 6);
        } else if (choice < 17) {
            newGeneration();
        } else if (choice == 17) {
            replicas.close();
            snapshots.clear();
            open();
        }
    }

    /** Installs go on behind the next rounds, or wait for a later one; and some checkpoints are never recorded. */
    private void save(boolean besideAnEpoch) {
        CheckpointId checkpoint = new CheckpointId(generation, recorded.number() + 1);
        Map<Space, Held> cut = sealed;
        CompletableFuture<?> saving = replicas.save(SHARD, recorded, checkpoint, Set.of());
        if (besideAnEpoch) {
            reshape();
            work();
            sealed = new TreeMap<>(model);
            state.seal().close();
        }
        saving.join();
        if (random.nextInt(10) == 0) {
            newGeneration();
            return;
        }
        recorded = checkpoint;
        recordedModel = cut;
        installing.join();
        if (random.nextInt(4) > 0) {
            installing = replicas.install(recorded);
        }
    }

    /** The oldest are mostly idle. */
    private Space anySpace() {
        return List.copyOf(model.keySet()).get(Math.max(random.nextInt(model.size()), random.nextInt(model.size())));
    }
}
