package dev.shunt.releases;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.testing.ReleaseFixture;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;

/** Looks in a killed node's files for what a fixture is meant to hold. The maker puts these texts into the rows. */
final class FolderAudit {
    static final String PENDING_UPDATE = "a pending update";
    static final String IN_THE_TAIL = "only in the tail";
    static final String IN_THE_LOAD = "only in the load";

    /** The key of a pending change starts with the numbers of its layer and of its block. */
    private record Entry(int layer, long block, String value) {}

    private FolderAudit() {}

    static void checkLogAndLoads(Path node) throws IOException {
        assertThat(isTrimmed(node.resolve("log")))
                .as("a snapshot in place of the log's start")
                .isTrue();
        assertThat(text(node.resolve("log")).contains(IN_THE_TAIL))
                .as("a tail of the log")
                .isTrue();
        assertThat(find(node.resolve("loads"), _ -> true)).as("files of a load").isNotEmpty();
    }

    static void checkBlocks(Path node) throws IOException, RocksDBException {
        List<Path> databases = find(node.resolve("shards"), name -> name.equals("CURRENT"));
        assertThat(databases).hasSize(ReleaseFixture.SHARDS);
        for (Path current : databases) {
            checkReplica(entries(current.getParent()));
        }
        assertThat(find(node.resolve("shards"), name -> name.endsWith(".sst")))
                .as("no checkpoint is on its way")
                .allMatch(file -> databases.contains(file.resolveSibling("CURRENT")));
    }

    static boolean isTrimmed(Path log) throws IOException {
        return !find(log, name -> name.startsWith("snapshot-")).isEmpty()
                && find(log, name -> name.startsWith("log_0-") || name.equals("log_inprogress_0"))
                        .isEmpty();
    }

    private static void checkReplica(List<Entry> entries) {
        List<Entry> updates = entries.stream()
                .filter(entry -> entry.value.contains(PENDING_UPDATE) && entry.value.length() < 100)
                .toList();
        assertThat(updates.stream().map(Entry::block).distinct())
                .as("blocks with pending updates")
                .hasSizeGreaterThan(2);
        assertThat(entries.stream()
                        .filter(entry -> entry.layer == updates.getFirst().layer && entry.value.isEmpty())
                        .map(Entry::block)
                        .distinct())
                .as("blocks with pending deletes")
                .hasSizeGreaterThan(2);
        assertThat(entries.stream().anyMatch(e -> e.value.contains(IN_THE_TAIL) || e.value.contains(IN_THE_LOAD)))
                .as("a checkpoint holds the tail or the load")
                .isFalse();
    }

    private static List<Entry> entries(Path database) throws RocksDBException {
        RocksDB.loadLibrary();
        var entries = new ArrayList<Entry>();
        try (var options = new Options();
                RocksDB rocks = RocksDB.openReadOnly(options, database.toString());
                RocksIterator all = rocks.newIterator()) {
            for (all.seekToFirst(); all.isValid(); all.next()) {
                var key = ByteBuffer.wrap(all.key());
                if (key.remaining() >= Integer.BYTES + Long.BYTES) {
                    entries.add(new Entry(key.getInt(), key.getLong(), new String(all.value(), ISO_8859_1)));
                }
            }
        }
        return entries;
    }

    private static String text(Path folder) throws IOException {
        var text = new StringBuilder();
        for (Path file : find(folder, name -> name.startsWith("log_"))) {
            text.append(Files.readString(file, ISO_8859_1));
        }
        return text.toString();
    }

    private static List<Path> find(Path folder, Predicate<String> name) throws IOException {
        try (Stream<Path> files = Files.walk(folder)) {
            return files.filter(file -> Files.isRegularFile(file)
                            && name.test(file.getFileName().toString()))
                    .toList();
        }
    }
}
