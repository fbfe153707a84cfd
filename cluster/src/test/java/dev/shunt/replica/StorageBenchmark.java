package dev.shunt.replica;

import dev.shunt.replica.files.Disk;
import dev.shunt.storage.CheckpointId;
import dev.shunt.storage.ShardState;
import dev.shunt.storage.StateReader;
import dev.shunt.storage.StateSnapshot;
import dev.shunt.topology.NodeId;
import dev.shunt.topology.ShardId;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.IntFunction;

/**
 * The source of the figures in journal/storage-*.md; not a test. Arguments: checkpoints, then heap budget in MiB. Each
 * checkpoint has 100,000 writes: 70% to skewed groups, 20% appended to a table and 10% scattered over indexes.
 */
final class StorageBenchmark {
    private static final ShardId SHARD = new ShardId(0);
    private static final int SPACES = 1000;
    private static final int GROUP_SPACES = 70;
    private static final int GROUPS_EACH = 20_000;
    private static final int TABLE = 100;
    private static final int FIRST_INDEX = 101;
    private static final int INDEXES = 10;
    private static final int JOIN_KEYS = 50_000;
    private static final byte[] EMPTY = new byte[0];

    private final SplittableRandom random = new SplittableRandom(1);
    private final Map<String, long[]> timings = new LinkedHashMap<>();
    private final DiskReplicas replicas;
    private ShardState state;
    private CheckpointId recorded = CheckpointId.ORIGIN;
    private int rows;
    private long writtenBySaves;

    private StorageBenchmark(DiskReplicas replicas) {
        this.replicas = replicas;
        state = replicas.lead(SHARD, recorded).join();
        for (int space = 0; space < SPACES; space++) {
            state.create(space);
        }
    }

    public static void main(String[] arguments) throws IOException {
        Path folder = Files.createTempDirectory("storage-benchmark");
        long heap = Long.parseLong(arguments[1]) << 20;
        try (var replicas = new DiskReplicas(folder, new LocalNetwork().join(new NodeId(0)), heap, 256 << 20, 4)) {
            new StorageBenchmark(replicas).run(Integer.parseInt(arguments[0]), folder.resolve("shard-0"));
        } finally {
            Disk.delete(folder);
        }
    }

    private void run(int checkpoints, Path shard) throws IOException {
        long writtenBefore = bytesWritten();
        for (int checkpoint = 0; checkpoint < checkpoints; checkpoint++) {
            if (checkpoint == checkpoints / 2) {
                timings.clear();
            }
            for (int epoch = 0; epoch < 5; epoch++) {
                epoch();
            }
            checkpoint(shard);
        }
        readFromDisk();
        timings.forEach((name, timing) -> System.out.printf(
                Locale.ROOT,
                "%-26s %,10d ns each, longest batch %,d ms%n",
                name,
                timing[0] / timing[1],
                timing[2] / 1_000_000));
        System.out.printf(
                Locale.ROOT,
                "%,d MiB of checkpoints, %,d MiB written, %,d MiB on disk%n",
                writtenBySaves >> 20,
                (bytesWritten() - writtenBefore) >> 20,
                bytesIn(shard.resolve("db-1")) >> 20);
    }

    private void epoch() {
        for (int space = 0; space < GROUP_SPACES; space++) {
            update("group", space, batch(200, _ -> key(skewed(GROUPS_EACH))), 24);
        }
        update("append", TABLE, batch(4000, _ -> key(rows++)), 80);
        for (int space = FIRST_INDEX; space < FIRST_INDEX + INDEXES; space++) {
            update("index", space, batch(200, _ -> key(random.nextInt(JOIN_KEYS), random.nextInt())), 2);
            int index = space;
            List<byte[]> prefixes = batch(100, _ -> key(skewed(JOIN_KEYS)));
            time("probe", prefixes.size(), () -> prefixes.forEach(prefix -> count(state, index, prefix)));
        }
        time("seal, an entry", 20_000, () -> state.seal().close());
        time("seal, nothing changed", 1, () -> state.seal().close());
    }

    private void update(String name, int space, List<byte[]> keys, int valueBytes) {
        List<byte[]> values = batch(keys.size(), _ -> value(valueBytes));
        time(name + " getAll", keys.size(), () -> state.getAll(space, keys));
        time(name + " put", keys.size(), () -> {
            for (int i = 0; i < keys.size(); i++) {
                state.put(space, keys.get(i), values.get(i));
            }
        });
    }

    private void checkpoint(Path shard) throws IOException {
        CheckpointId next = new CheckpointId(1, recorded.number() + 1);
        time(
                "save, an entry",
                100_000,
                () -> replicas.save(SHARD, recorded, next, Set.of()).join());
        writtenBySaves += bytesIn(shard);
        time("install", 1, () -> replicas.install(next).join());
        recorded = next;
    }

    private void readFromDisk() {
        state = replicas.lead(SHARD, recorded).join();
        try (StateSnapshot snapshot = state.seal()) {
            for (int round = 0; round < 20; round++) {
                List<byte[]> groups = batch(5000, _ -> key(random.nextInt(GROUPS_EACH)));
                time("disk get, group", 5000, () -> groups.forEach(key -> snapshot.get(5, key)));
                List<byte[]> table = batch(5000, _ -> key(random.nextInt(rows)));
                time("disk getAll, table", 5000, () -> snapshot.getAll(TABLE, table));
                List<byte[]> absent = batch(5000, _ -> key(random.nextInt(JOIN_KEYS), random.nextInt()));
                time("disk getAll, absent", 5000, () -> snapshot.getAll(FIRST_INDEX, absent));
                List<byte[]> prefixes = batch(5000, _ -> key(random.nextInt(JOIN_KEYS)));
                time("disk probe", 5000, () -> prefixes.forEach(prefix -> count(snapshot, FIRST_INDEX, prefix)));
            }
            time("disk scan, table", rows, () -> count(snapshot, TABLE, EMPTY));
        }
    }

    private static long count(StateReader reader, int space, byte[] prefix) {
        long bytes = 0;
        try (StateReader.Entries entries = reader.scan(space, prefix, prefix)) {
            while (entries.next()) {
                bytes += entries.key().length + entries.value().length;
            }
        }
        return bytes;
    }

    private void time(String name, int operations, Runnable work) {
        long start = System.nanoTime();
        work.run();
        long nanos = System.nanoTime() - start;
        long[] timing = timings.computeIfAbsent(name, _ -> new long[3]);
        timing[0] += nanos;
        timing[1] += operations;
        timing[2] = Math.max(timing[2], nanos);
    }

    private static List<byte[]> batch(int size, IntFunction<byte[]> maker) {
        List<byte[]> batch = new ArrayList<>(size);
        for (int i = 0; i < size; i++) {
            batch.add(maker.apply(i));
        }
        return batch;
    }

    private int skewed(int bound) {
        return (int) (Math.pow(random.nextDouble(), 3) * bound);
    }

    private static byte[] key(int... columns) {
        ByteBuffer key = ByteBuffer.allocate(5 * columns.length);
        for (int column : columns) {
            key.put((byte) 20).putInt(column);
        }
        return key.array();
    }

    /** Half of it can be compressed away. */
    private byte[] value(int bytes) {
        byte[] value = new byte[bytes];
        for (int i = 0; i < bytes / 2; i++) {
            value[i] = (byte) random.nextInt();
        }
        return value;
    }

    private static long bytesIn(Path folder) throws IOException {
        return Disk.list(folder).stream()
                .mapToLong(path -> path.toFile().length())
                .sum();
    }

    private static long bytesWritten() throws IOException {
        return Long.parseLong(
                Files.readAllLines(Path.of("/proc/self/io")).get(1).replace("wchar: ", ""));
    }
}
