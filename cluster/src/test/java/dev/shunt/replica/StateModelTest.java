package dev.shunt.replica;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.storage.CheckpointId;
import dev.shunt.storage.ShardState;
import dev.shunt.storage.StateReader;
import dev.shunt.storage.StateSnapshot;
import dev.shunt.topology.NodeId;
import dev.shunt.topology.ShardId;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Does everything to a shard in a random order, and compares each read with sorted maps. */
class StateModelTest {
    private static final ShardId SHARD = new ShardId(3);
    /** Few values, with both extremes, make keys collide, extend each other and end where prefixes do. */
    private static final byte[] ALPHABET = {0, 1, 0x7F, (byte) 0x80, (byte) 0xFF};

    private static final long[] BUDGETS = {8 << 10, 256 << 10, 64 << 20};

    @TempDir
    Path folder;

    private Random random;
    private long budget;
    private DiskReplicas replicas;
    private ShardState state;
    private Model model = new Model();
    private Model sealed = new Model();
    private Model recordedModel = new Model();
    private CheckpointId recorded = CheckpointId.ORIGIN;
    private long generation;
    private int nextSpace;
    private CompletableFuture<Void> installing = CompletableFuture.completedFuture(null);
    private final List<Kept> snapshots = new ArrayList<>();

    private record Kept(StateSnapshot snapshot, Model model) {}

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
        budget = BUDGETS[seed % BUDGETS.length];
        open();
        for (int round = 0; round < 500; round++) {
            reshape();
            for (int step = random.nextInt(random.nextInt(20) == 0 ? 3000 : 100); step > 0; step--) {
                work();
            }
            endRound();
        }
        model.checkAll(state);
        snapshots.forEach(kept -> kept.snapshot.close());
        state.close();
        assertThat(replicas.pressure().unsaved()).isZero();
        assertThat(replicas.pressure().pinned()).isZero();
    }

    private void open() {
        replicas = new DiskReplicas(folder, new LocalNetwork().join(new NodeId(0)), budget, 8 << 20, 2);
        newGeneration();
    }

    private void newGeneration() {
        generation++;
        state = replicas.lead(SHARD, recorded).join();
        model = recordedModel.copy();
        sealed = recordedModel;
        assertThat(state.spaces()).isEqualTo(model.spaces());
        model.checkAll(state);
    }

    private void reshape() {
        int choice = random.nextInt(24);
        if (choice < 3 && model.spaces().size() < 7 && !model.spaces().isEmpty()) {
            int origin = anySpace(model);
            state.fork(nextSpace, origin);
            model.fork(nextSpace++, origin);
        } else if (choice < 7 && model.spaces().size() > 3) {
            int space = anySpace(model);
            state.drop(space);
            model.drop(space);
        } else if (choice == 7 || model.spaces().isEmpty()) {
            state.create(nextSpace);
            model.create(nextSpace++);
        }
    }

    private void work() {
        int space = anySpace(model);
        int choice = random.nextInt(20);
        if (choice < 8) {
            byte[] key = key();
            byte[] value = new byte[random.nextInt(random.nextInt(200) == 0 ? 3000 : 12)];
            random.nextBytes(value);
            model.put(space, key, value);
            state.put(space, key, value);
        } else if (choice < 12) {
            byte[] key = key();
            model.delete(space, key);
            state.delete(space, key);
        } else if (choice < 18 || snapshots.isEmpty()) {
            read(state, model);
        } else {
            Kept kept = snapshots.get(random.nextInt(snapshots.size()));
            read(kept.snapshot, kept.model);
        }
    }

    private void read(StateReader reader, Model expected) {
        int space = anySpace(expected);
        switch (random.nextInt(4)) {
            case 0 ->
                expected.checkGetAll(
                        reader, space, Stream.generate(this::key).limit(5).toList());
            case 1 -> {
                byte[] key = key();
                byte[] prefix = Arrays.copyOf(key, random.nextInt(key.length + 1));
                expected.checkScan(
                        reader, space, prefix, random.nextBoolean() ? new byte[0] : key(), 1 + random.nextInt(40));
            }
            default -> expected.checkGet(reader, space, key());
        }
    }

    private void endRound() {
        if (random.nextInt(4) > 0) {
            sealed = model.copy();
            snapshots.add(new Kept(state.seal(), sealed));
        }
        if (snapshots.size() > 5) {
            Kept kept = snapshots.remove(random.nextInt(snapshots.size()));
            kept.model.checkAll(kept.snapshot);
            kept.snapshot.close();
        }
        int choice = random.nextInt(100);
        if (choice < 15) {
            save();
        } else if (choice < 17) {
            newGeneration();
        } else if (choice == 17) {
            replicas.close();
            snapshots.clear();
            open();
        }
    }

    /** Installs go on behind the next rounds, or wait for a later one; and some checkpoints are never recorded. */
    private void save() {
        CheckpointId checkpoint = new CheckpointId(generation, recorded.number() + 1);
        replicas.save(SHARD, recorded, checkpoint, Set.of()).join();
        if (random.nextInt(10) == 0) {
            newGeneration();
            return;
        }
        recorded = checkpoint;
        recordedModel = sealed;
        installing.join();
        if (random.nextInt(4) > 0) {
            installing = replicas.install(recorded);
        }
    }

    private int anySpace(Model of) {
        return List.copyOf(of.spaces()).get(random.nextInt(of.spaces().size()));
    }

    private byte[] key() {
        int padding = random.nextInt(8) > 0 ? 0 : List.of(3, 9, 300).get(random.nextInt(3));
        byte[] key = new byte[padding + random.nextInt(5)];
        Arrays.fill(key, (byte) 0xFF);
        for (int i = padding; i < key.length; i++) {
            key[i] = ALPHABET[random.nextInt(ALPHABET.length)];
        }
        return key;
    }
}
