package dev.shunt.node;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FolderLockTest {
    @TempDir
    private Path path;

    /** Holds a lock until its input ends. Only another process can contend for one. */
    static final class Holder {
        private Holder() {}

        public static void main(String[] arguments) throws IOException {
            try (var channel = FileChannel.open(Path.of(arguments[0]), READ, WRITE);
                    var _ = channel.lock(0, Long.MAX_VALUE, Boolean.parseBoolean(arguments[1]))) {
                System.out.println("held");
                var _ = System.in.readAllBytes();
            }
        }
    }

    @Test
    void aNodeStartsThoughSomebodyIsJustLookingWhetherItRuns() throws Exception {
        Process looking = hold(/* shared= */ true);
        try {
            var folder = new NodeFolder(path);
            assertThat(folder.isInUse()).isFalse();
            var start = new FutureTask<>(folder::lock);
            Thread.ofPlatform().daemon().start(start);
            Thread.sleep(200);

            looking.getOutputStream().close();

            FileLock lock = start.get();
            assertThat(lock.isShared()).isFalse();
            lock.channel().close();
        } finally {
            looking.destroyForcibly();
        }
    }

    @Test
    void butNotBesideAnotherNode() throws IOException {
        Process node = hold(/* shared= */ false);
        try {
            assertThat(new NodeFolder(path).isInUse()).isTrue();
            assertThatThrownBy(new NodeFolder(path)::lock).hasMessageContaining("another node is running");
        } finally {
            node.destroyForcibly();
        }
    }

    private Process hold(boolean shared) throws IOException {
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-cp",
                        System.getProperty("java.class.path"),
                        Holder.class.getName(),
                        Files.createFile(path.resolve("lock")).toString(),
                        Boolean.toString(shared))
                .start();
        assertThat(process.inputReader().readLine()).isEqualTo("held");
        return process;
    }
}
