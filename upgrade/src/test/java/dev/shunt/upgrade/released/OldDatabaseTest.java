package dev.shunt.upgrade.released;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunt.upgrade.released.ReleasedState.CheckpointName;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.CompactionStyle;
import org.rocksdb.EnvOptions;
import org.rocksdb.IngestExternalFileOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileWriter;

/** The fixtures have neither a checkpoint that is only staged nor a table that is forked, so these are written here. */
class OldDatabaseTest {
    private static final int SPACE = 7;
    private static final int BASE = 1;
    private static final int OVERLAY = 2;

    @TempDir
    Path replica;

    @TempDir
    Path scratch;

    /** A null value is a deletion. */
    private record Stored(int layer, String key, String value) {}

    @BeforeAll
    static void loadLibrary() {
        RocksDB.loadLibrary();
    }

    @Test
    void stagedFilesCountWithTheirDeletions() throws Exception {
        install(stage(
                1, List.of(BASE), new Stored(BASE, "a", "1"), new Stored(BASE, "b", "1"), new Stored(BASE, "c", "1")));
        stage(2, List.of(BASE), new Stored(BASE, "a", null), new Stored(BASE, "b", "2"));
        stage(3, List.of(BASE), new Stored(BASE, "d", "3"));
        stage(4, List.of(BASE), new Stored(BASE, "c", "never recorded"));
        Map<Path, String> before = new UnpackedFixture(replica, scratch).listing();

        assertThat(entriesAt(3)).containsExactly("b=2", "c=1", "d=3");
        assertThat(entriesAt(1)).containsExactly("a=1", "b=1", "c=1");
        assertThat(new UnpackedFixture(replica, scratch).listing()).isEqualTo(before);
        assertThat(scratch).isDirectoryNotContaining("glob:**/replica-*");
    }

    @Test
    void aNewReplicaMayHaveOnlyStagedFiles() throws Exception {
        Path file = stage(1, List.of(BASE), new Stored(BASE, "a", "1"));
        assertThat(entriesAt(1)).containsExactly("a=1");

        Files.write(file, new byte[1], StandardOpenOption.APPEND);
        assertThatThrownBy(() -> entriesAt(1))
                .isInstanceOfSatisfying(
                        UnreadableFolderException.class,
                        failure -> assertThat(failure.file()).isEqualTo(file));
    }

    @Test
    void anOverlayHidesAndReplacesWhatItsBaseHas() throws Exception {
        install(stage(
                1,
                List.of(OVERLAY, BASE),
                new Stored(BASE, "a", "1"),
                new Stored(BASE, "b", "1"),
                new Stored(BASE, "c", "1"),
                new Stored(BASE, "d", ""),
                new Stored(OVERLAY, "a", ""),
                new Stored(OVERLAY, "b", "\0002"),
                new Stored(OVERLAY, "e", "\0"),
                new Stored(OVERLAY + 1, "f", "of another space")));

        assertThat(entriesAt(1)).containsExactly("b=2", "c=1", "d=", "e=");
        try (OldDatabase database = OldDatabase.open(replica, new CheckpointName(1, 1), scratch)) {
            assertThat(database.get(SPACE, bytes("a"))).isEmpty();
            assertThat(database.get(SPACE, bytes("b")).map(OldDatabaseTest::text))
                    .contains("2");
            assertThat(database.get(SPACE, bytes("c")).map(OldDatabaseTest::text))
                    .contains("1");
        }
    }

    private List<String> entriesAt(long checkpoint) throws IOException {
        var entries = new ArrayList<String>();
        try (OldDatabase database = OldDatabase.open(replica, new CheckpointName(1, checkpoint), scratch);
                OldDatabase.SpaceScan scan = database.scan(SPACE, new byte[0])) {
            for (var entry = scan.next(); entry != null; entry = scan.next()) {
                entries.add(text(entry.getKey()) + "=" + text(entry.getValue()));
            }
        }
        return entries;
    }

    private Path stage(long number, List<Integer> layers, Stored... entries) throws RocksDBException, IOException {
        ByteBuffer manifest = ByteBuffer.allocate(64)
                .putInt(5)
                .putLong(1)
                .putLong(number)
                .putInt(9)
                .putInt(1)
                .putInt(SPACE)
                .putInt(layers.size());
        layers.forEach(manifest::putInt);
        Path draft = replica.resolve("draft");
        try (var options = new Options();
                var files = new EnvOptions();
                var writer = new SstFileWriter(files, options)) {
            writer.open(draft.toString());
            writer.put(new byte[Integer.BYTES], manifest.array());
            for (Stored entry : entries) {
                byte[] key = ByteBuffer.allocate(Integer.BYTES + 1)
                        .putInt(entry.layer)
                        .put(bytes(entry.key))
                        .array();
                if (entry.value == null) {
                    writer.delete(key);
                } else {
                    writer.put(key, bytes(entry.value));
                }
            }
            writer.finish();
        }
        byte[] written = Files.readAllBytes(draft);
        return Files.move(
                draft,
                replica.resolve("g1n%d-after-g%dn%d-%08x.staged"
                        .formatted(
                                number,
                                Math.min(1, number - 1),
                                number - 1,
                                OldFiles.checksum(written, 0, written.length))));
    }

    private void install(Path staged) throws RocksDBException {
        try (var options = new Options();
                var ingestion = new IngestExternalFileOptions();
                RocksDB database = RocksDB.open(
                        options.setCreateIfMissing(true).setCompactionStyle(CompactionStyle.UNIVERSAL),
                        replica.resolve("db-1").toString())) {
            database.ingestExternalFile(List.of(staged.toString()), ingestion.setMoveFiles(true));
        }
    }

    private static byte[] bytes(String text) {
        return text.getBytes(StandardCharsets.UTF_8);
    }

    private static String text(byte[] bytes) {
        return new String(bytes, StandardCharsets.UTF_8);
    }
}
