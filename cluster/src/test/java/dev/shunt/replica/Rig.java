package dev.shunt.replica;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.storage.CheckpointId;
import dev.shunt.storage.ShardState;
import dev.shunt.storage.StateReader;
import dev.shunt.topology.NodeId;
import dev.shunt.topology.ShardId;
import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;

/** Three nodes with one shard, which the first leads. It stands in for the log, and fills a space with known rows. */
final class Rig implements AutoCloseable {
    static final ShardId SHARD = new ShardId(7);
    static final NodeId A = new NodeId(0);
    static final NodeId B = new NodeId(1);
    static final NodeId C = new NodeId(2);
    static final int SPACE = 1;
    static final byte[] EMPTY = new byte[0];

    private static final int VALUE_BYTES = 100;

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
        lead(A).create(SPACE);
    }

    DiskReplicas node(NodeId node) {
        return nodes.get(node);
    }

    Path folder(NodeId node) {
        return folder.resolve(node.toString());
    }

    void start(NodeId node) {
        nodes.put(node, new DiskReplicas(folder(node), network.join(node), heapBudget, 4 << 20, 2));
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
        for (int row = from; row < to; row++) {
            state.put(SPACE, key(row), value(row));
        }
    }

    static byte[] key(int row) {
        return ByteBuffer.allocate(Integer.BYTES).putInt(row).array();
    }

    static byte[] value(int row) {
        byte[] value = new byte[VALUE_BYTES];
        new Random(row).nextBytes(value);
        return value;
    }

    /** Checks that the space holds exactly the first rows. */
    static void assertRows(StateReader reader, int space, int rows) {
        int row = 0;
        try (StateReader.Entries entries = reader.scan(space, EMPTY, EMPTY)) {
            for (; entries.next(); row++) {
                if (!Arrays.equals(entries.key(), key(row)) || !Arrays.equals(entries.value(), value(row))) {
                    throw new AssertionError("Row " + row + " is wrong");
                }
            }
        }
        assertThat(row).isEqualTo(rows);
    }

    /** The node's files whose names match, largest first. */
    List<Path> files(NodeId node, String pattern) {
        List<Path> found = new ArrayList<>();
        collect(folder(node).toFile(), pattern, found);
        found.sort(Comparator.comparingLong(path -> -path.toFile().length()));
        return found;
    }

    /** Unlike {@code Files.walk}, this does not mind a file that a compaction deletes meanwhile. */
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
