package dev.shunt.upgrade.released;

import dev.shunt.dataflow.Partitioner;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * The committed writes that the recorded checkpoint does not hold, in the order in which they apply. It ends at the end of a
 * transaction, and has all of a large load that was under way. Of several writes to one key, the last counts.
 *
 * @param tables the stores of the live tables. Writes to any other, such as a table that was dropped since, are left out
 * @param end the last commit point that was given out
 */
public record CommittedTail(List<Run> runs, Set<Integer> tables, long end) {
    /** Some writes that lie together. */
    public sealed interface Run {}

    /** Writes that came through the log. */
    public record Logged(byte[] changes) implements Run {}

    /** The writes of a load's file from one index up to another. */
    public record Filed(FileOfLoad file, int from, int until) implements Run {}

    /** {@code holders} flushed it before the load committed. Other nodes may have been given a copy since. */
    public record FileOfLoad(
            FileName name, int rows, int bytes, int checksum, List<Integer> shards, List<Integer> holders) {
        public boolean matches(byte[] contents) {
            return contents.length == bytes && OldFiles.checksum(contents, 0, bytes) == checksum;
        }
    }

    public record FileName(long load, int number) {}

    /**
     * @param key the primary key, from {@link KeyCodec}
     * @param row the slots, from {@link RowCodec}, or empty for a deletion
     */
    public record RowWrite(int table, byte[] key, byte[] row) {
        public boolean deletes() {
            return row.length == 0;
        }

        public int shard(int shardCount) {
            return Partitioner.shardOf(key, key.length, shardCount);
        }
    }

    /** Gives a file from whichever node has a sound copy: see {@link ReleasedFolder#read}. */
    public interface FileSource {
        byte[] read(FileOfLoad file) throws IOException;
    }

    /** All that {@link #forEach} will ask for, each once. */
    public List<FileOfLoad> files() {
        return runs.stream()
                .flatMap(run -> run instanceof Filed filed ? Stream.of(filed.file) : Stream.empty())
                .distinct()
                .toList();
    }

    /** It holds one file in memory at a time. */
    public void forEach(FileSource files, Consumer<RowWrite> action) throws IOException {
        for (Run run : runs) {
            forEachIn(run, files, action);
        }
    }

    /** The same for one of the runs. */
    public void forEachIn(Run run, FileSource files, Consumer<RowWrite> action) throws IOException {
        List<RowWrite> writes = switch (run) {
            case Logged logged -> unpack(logged.changes);
            case Filed filed -> {
                byte[] contents = files.read(filed.file);
                if (!filed.file.matches(contents)) {
                    throw UnreadableFolderException.damaged(pathOf(filed.file), "it fails its checksum");
                }
                yield unpack(contents).subList(filed.from, filed.until);
            }
        };
        writes.stream().filter(write -> tables.contains(write.table)).forEach(action);
    }

    /** Within a node's folder. */
    static Path pathOf(FileOfLoad file) {
        return Path.of("loads", file.name.load + "-" + file.name.number);
    }

    static List<RowWrite> unpack(byte[] changes) {
        var writes = new ArrayList<RowWrite>();
        for (ByteBuffer input = ByteBuffer.wrap(changes); input.hasRemaining(); ) {
            writes.add(new RowWrite(input.getInt(), OldFiles.sized(input), OldFiles.sized(input)));
        }
        return writes;
    }

    static byte[] pack(List<RowWrite> writes) {
        ByteBuffer output = ByteBuffer.allocate(writes.stream()
                .mapToInt(write -> 3 * Integer.BYTES + write.key.length + write.row.length)
                .sum());
        writes.forEach(write -> output.putInt(write.table)
                .putInt(write.key.length)
                .put(write.key)
                .putInt(write.row.length)
                .put(write.row));
        return output.array();
    }
}
