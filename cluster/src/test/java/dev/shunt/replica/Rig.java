package dev.shunt.replica;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.batch.BatchShape;
import dev.shunt.batch.Combine;
import dev.shunt.batch.Keys;
import dev.shunt.batch.PositionRange;
import dev.shunt.batch.RowOrder;
import dev.shunt.batch.Sizes;
import dev.shunt.batch.WeightedBatch;
import dev.shunt.dataflow.StoreId;
import dev.shunt.replica.files.FileServer;
import dev.shunt.storage.CheckpointId;
import dev.shunt.storage.ShardState;
import dev.shunt.storage.StateReader;
import dev.shunt.testing.Batches;
import dev.shunt.testing.Batches.Weighted;
import dev.shunt.topology.NodeId;
import dev.shunt.topology.ShardId;
import dev.shunt.trace.Run;
import dev.shunt.trace.RunFormat;
import dev.shunt.trace.RunStore;
import dev.shunt.trace.Space;
import dev.shunt.trace.Trace;
import dev.shunt.work.WorkContext;
import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Three nodes with one shard, which the first leads. It stands in for the log, and fills a space with known rows. */
final class Rig implements AutoCloseable {
    static final ShardId SHARD = new ShardId(7);
    static final NodeId A = new NodeId(0);
    static final NodeId B = new NodeId(1);
    static final NodeId C = new NodeId(2);
    static final Space SPACE = space(1);
    static final String RUNS = ".*runs";

    private static final int VALUE_BYTES = 75;
    private static final String PART = "rows";
    private static final Trace EMPTY = Trace.empty(new BatchShape(RowOrder.byKey(1), 2, 1, new Combine.KeepLatest()));

    final LocalNetwork network = new LocalNetwork();
    ShardState state;
    CheckpointId recorded = CheckpointId.ORIGIN;

    private final Path folder;
    private final long heapBudget;
    private final Map<NodeId, DiskReplicas> nodes = new TreeMap<>();
    private long generation;

    Rig(Path folder, long heapBudget) {
        this.folder = folder;
        this.heapBudget = heapBudget;
        List.of(A, B, C).forEach(this::start);
        lead(A).put(SPACE, Map.of());
    }

    DiskReplicas node(NodeId node) {
        return nodes.get(node);
    }

    Path folder(NodeId node) {
        return folder.resolve(node.toString());
    }

    void start(NodeId node) {
        nodes.put(
                node,
                new DiskReplicas(
                        folder(node), network.join(node), heapBudget, Sizes.STANDARD, () -> RunFormat.STRIPED, 2));
    }

    void stop(NodeId node) {
        network.leave(node);
        nodes.remove(node).close();
    }

    ShardState lead(NodeId node) {
        generation++;
        state = node(node).lead(SHARD, recorded).join();
        return state;
    }

    /** From all that are up, whether or not that succeeds. */
    void salvage(NodeId node) {
        node(node)
                .salvage(SHARD, List.copyOf(nodes.keySet()))
                .exceptionally(_ -> null)
                .join();
    }

    CheckpointId next() {
        return new CheckpointId(generation, recorded.number() + 1);
    }

    /** Seals, and saves from the first node, but records nothing. */
    SortedSet<NodeId> save(NodeId... followers) {
        state.seal().close();
        return node(A).save(SHARD, recorded, next(), Set.of(followers)).join().holders();
    }

    void recordAndInstall() {
        recorded = next();
        nodes.values().forEach(node -> node.install(recorded).join());
    }

    SortedSet<NodeId> checkpoint(NodeId... followers) {
        SortedSet<NodeId> holders = save(followers);
        recordAndInstall();
        return holders;
    }

    void write(int from, int to) {
        write(state, SPACE, IntStream.range(from, to).mapToObj(row -> row(row, row)));
    }

    void delete(int from, int to) {
        write(state, SPACE, IntStream.range(from, to).mapToObj(row -> Weighted.of(-1, (long) row, null)));
    }

    static void write(ShardState state, Space space, Stream<Weighted> rows) {
        state.put(space, Map.of(PART, trace(state, space).insert(Batches.of(rows.toList()), work())));
    }

    /** Adds the rows as a backfill does, but leaves the attaching to the caller. */
    static Run build(RunStore runs, int from, int to) {
        RunStore.Output output = runs.create(EMPTY.shape(), work());
        output.add(Batches.of(
                IntStream.range(from, to).mapToObj(row -> row(row, row)).toList()));
        return output.finish();
    }

    void attach(Run run) {
        state.put(SPACE, Map.of(PART, trace(state, SPACE).attach(run)));
    }

    static Trace trace(StateReader reader, Space space) {
        return reader.traces(space).getOrDefault(PART, EMPTY);
    }

    static WorkContext work() {
        return WorkContext.ofNode(Long.MAX_VALUE, Sizes.STANDARD);
    }

    static Space space(int store) {
        return Space.of(new StoreId(store));
    }

    static Weighted row(int key, int seed) {
        byte[] value = new byte[VALUE_BYTES];
        new Random(seed).nextBytes(value);
        return Weighted.of(1, (long) key, Base64.getEncoder().encodeToString(value));
    }

    static List<Weighted> rows(StateReader reader, Space space) {
        return Batches.rows(trace(reader, space).scan(PositionRange.ALL, Batches.allColumns(), work()));
    }

    static List<Weighted> lookUp(StateReader reader, IntStream keys) {
        WeightedBatch batch =
                Batches.of(keys.mapToObj(key -> Weighted.of(1, (long) key)).toList());
        return Batches.rows(
                trace(reader, SPACE).lookup(Keys.of(batch.columns(), batch.size()), Batches.allColumns(), work()));
    }

    /** Checks that the space holds exactly the first rows. */
    static void assertRows(StateReader reader, Space space, int count) {
        List<Weighted> rows = rows(reader, space);
        assertThat(rows.size()).isEqualTo(count);
        assertThat(IntStream.range(0, count).filter(row -> !rows.get(row).equals(row(row, row))))
                .isEmpty();
    }

    /** The names of the files that are sent from now on. */
    Set<String> watchTransfers() {
        Set<String> names = ConcurrentHashMap.newKeySet();
        network.watchRequests(
                "replica.read",
                request -> names.add(((FileServer.Read) request).file().name()));
        return names;
    }

    List<String> names(NodeId node) {
        return files(node, RUNS).stream()
                .map(file -> file.getFileName().toString())
                .toList();
    }

    long bytes(NodeId node) {
        return files(node, ".*").stream()
                .map(Path::toFile)
                .filter(File::isFile)
                .mapToLong(File::length)
                .sum();
    }

    /** The node's files whose names match, largest first. */
    List<Path> files(NodeId node, String pattern) {
        List<Path> found = new ArrayList<>();
        collect(folder(node).toFile(), pattern, found);
        found.sort(Comparator.comparingLong(path -> -path.toFile().length()));
        return found;
    }

    /** Unlike {@code Files.walk}, this does not mind a file that a checkpoint deletes meanwhile. */
    private static void collect(File folder, String pattern, List<Path> found) {
        for (File file : Objects.requireNonNullElse(folder.listFiles(), new File[0])) {
            if (file.getName().matches(pattern)) {
                found.add(file.toPath());
            }
            collect(file, pattern, found);
        }
    }

    static void flipMiddleByte(Path path) throws IOException {
        flipByte(path, path.toFile().length() / 2);
    }

    static void flipByte(Path path, long offset) throws IOException {
        try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
            file.seek(offset);
            int content = file.read();
            file.seek(offset);
            file.write(~content);
        }
    }

    @Override
    public void close() {
        nodes.values().forEach(DiskReplicas::close);
    }
}
