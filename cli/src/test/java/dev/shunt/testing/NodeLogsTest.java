package dev.shunt.testing;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NodeLogsTest {
    private final NodeLogs logs = new NodeLogs();

    @TempDir
    private Path folder;

    @Test
    void aDeadNodesStatusAndLastLinesAreTold() throws IOException {
        logs.start(List.of("sh", "-c", "echo its reason >&2; exit 70"), folder.resolve("node-0.log"))
                .onExit()
                .join();

        assertThat(logs.keep(folder.resolve("kept"), "test").orElseThrow())
                .contains(folder.resolve("kept/test-").toString(), "exit status 70", "its reason");
        assertThat(kept()).singleElement().satisfies(copy -> assertThat(copy).hasContent("its reason"));
    }

    @Test
    void theLogsOfNodesThatUpStartedAreKeptWithTheirRotatedParts() throws IOException {
        Path node = Files.createDirectories(folder.resolve("cluster/node-0"));
        Files.writeString(node.resolve("node.log"), "its reason");
        Files.writeString(node.resolve("node.log.1"), "its start");
        logs.watch(node.getParent());
        logs.beforeDown(node.getParent());

        assertThat(logs.keep(folder.resolve("kept"), "test").orElseThrow()).contains("it has ended", "its reason");
        assertThat(kept()).hasSize(2);
    }

    private List<Path> kept() throws IOException {
        try (Stream<Path> files = Files.walk(folder.resolve("kept"))) {
            return files.filter(Files::isRegularFile).toList();
        }
    }
}
