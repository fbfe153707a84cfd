package dev.shunt.trace.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunt.work.WorkFailure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiskFolderTest {
    private static final int FILE_BYTES = 1 << 18;
    private static final int BLOCK_BYTES = 100;

    @TempDir
    Path path;

    private DiskFolder folder;
    private CheckedFiles files;

    @BeforeEach
    void open() throws IOException {
        folder = new DiskFolder(path);
        files = new CheckedFiles(folder, _ -> {});
        write("runs", 1);
    }

    @AfterEach
    void close() {
        folder.close();
    }

    /** The reads before are so many that their code is compiled, where a fault is not thrown at once. */
    @Test
    void aFileThatShrinksUnderItsReadersIsDamaged() throws IOException {
        for (int read = 0; read < 2_000_000; read++) {
            lastByte();
        }
        Files.write(path.resolve("runs"), new byte[1]);

        for (int read = 0; read < 100; read++) {
            assertThatThrownBy(this::lastByte).isInstanceOf(WorkFailure.DamagedFile.class);
        }
        write("copy", 2);
        folder.rename("copy", "runs");
        assertThat(lastByte()).isEqualTo(2);
    }

    @Test
    void aReaderGoesOnWhileItsFileIsReplacedAndFailsOnceThatIsDeleted() throws IOException {
        var reader = CompletableFuture.runAsync(() -> {
            for (int seen = 1; seen != 100; seen = lastByte()) {
                assertThat(seen).isBetween(1, 99);
            }
        });
        for (int version = 2; version <= 100; version++) {
            write("copy", version);
            folder.rename("copy", "runs");
        }
        reader.join();
        folder.delete("runs");

        assertThatThrownBy(this::lastByte).isInstanceOf(WorkFailure.DamagedFile.class);
    }

    @Test
    void aClosedFolderIsNotRead() {
        assertThat(lastByte()).isOne();
        folder.close();

        assertThatThrownBy(this::lastByte).isInstanceOf(WorkFailure.DiskError.class);
    }

    private int lastByte() {
        var block = new byte[BLOCK_BYTES];

        return files.reading("runs", () -> {
            folder.readBlocks(
                    "runs", new long[] {0, FILE_BYTES - BLOCK_BYTES + 1}, new int[] {1, BLOCK_BYTES - 1}, 2, block, 0);
            return block[BLOCK_BYTES - 1];
        });
    }

    private void write(String name, int value) throws IOException {
        var bytes = new byte[FILE_BYTES];
        Arrays.fill(bytes, (byte) value);
        Files.write(path.resolve(name), bytes);
    }
}
