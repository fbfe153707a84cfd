package dev.shunt.upgrade;

import static dev.shunt.testing.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.admin.Json;
import dev.shunt.client.LocalLayout;
import dev.shunt.testing.LocalCluster;
import dev.shunt.testing.ReleaseFixture;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A fixture's folders, whose nodes are started with {@code shunt node}, so that a test can stop them at any moment. */
final class OldCluster implements AutoCloseable {
    static final int[] ALL = IntStream.range(0, ReleaseFixture.NODES).toArray();

    private static final List<String> OLD_FILES =
            List.of("identity", "founding", "founding.copy", "log", "shards", "loads", "shape", "users", "graph");

    private final LocalCluster cluster;
    private final FixtureChecks checks;
    private final LocalLayout layout;
    private final Map<Integer, Process> running = new HashMap<>();

    OldCluster(ReleaseFixture fixture, Path folder) throws IOException {
        cluster = LocalCluster.unpack(fixture, folder);
        checks = new FixtureChecks(cluster, fixture.expected());
        layout = Json.read(Files.readString(folderOf(0).resolveSibling("cluster.json")), LocalLayout.class);
    }

    LocalCluster cluster() {
        return cluster;
    }

    FixtureChecks checks() {
        return checks;
    }

    Path folderOf(int node) {
        return cluster.folderOf(node);
    }

    void start(int... nodes) throws IOException {
        for (int node : nodes) {
            running.put(
                    node,
                    cluster.startByHand(
                            node,
                            List.of(
                                    "node",
                                    "--dir=" + folderOf(node),
                                    "--id=" + node,
                                    "--peers=" + String.join(",", layout.url().addresses()),
                                    "--cluster=" + layout.name(),
                                    "--shards=" + layout.shards(),
                                    "--cores=2",
                                    "--memory=1g")));
        }
    }

    void kill(int... nodes) {
        List<Process> killed = Arrays.stream(nodes)
                .mapToObj(running::remove)
                .map(Process::destroyForcibly)
                .toList();
        killed.forEach(process -> process.onExit().join());
    }

    /** Waits until some node has stopped by itself, and gives what it printed. */
    String awaitRefusal() {
        eventually(() -> assertThat(running.values()).as(output(ALL)).anyMatch(process -> !process.isAlive()));
        int node = running.keySet().stream()
                .filter(number -> !running.get(number).isAlive())
                .findFirst()
                .orElseThrow();
        assertThat(running.remove(node).exitValue()).isNotZero();
        return output(node);
    }

    void awaitOutput(List<String> anyOf, int... nodes) {
        eventually(() -> assertThat(output(nodes)).containsAnyOf(anyOf.toArray(String[]::new)));
    }

    void awaitConverted(int... nodes) {
        for (int node : nodes) {
            eventually(() ->
                    assertThat(folderOf(node).resolve("shards")).as(output(ALL)).doesNotExist());
        }
    }

    String output(int... nodes) {
        return Arrays.stream(nodes)
                .mapToObj(node -> folderOf(node).resolve("node.log"))
                .filter(Files::exists)
                .map(file -> new String(bytesOf(file), StandardCharsets.UTF_8))
                .collect(Collectors.joining());
    }

    /** A hash of each file that the old release reads. */
    Map<Path, Integer> oldFiles(int... nodes) throws IOException {
        var hashes = new TreeMap<Path, Integer>();
        for (int node : nodes) {
            for (String name : OLD_FILES) {
                filesIn(folderOf(node).resolve(name)).forEach(file -> hashes.put(file, Arrays.hashCode(bytesOf(file))));
            }
        }
        return hashes;
    }

    static List<Path> filesIn(Path folder) throws IOException {
        if (!Files.exists(folder)) {
            return List.of();
        }
        try (Stream<Path> files = Files.walk(folder)) {
            return files.filter(Files::isRegularFile).sorted().toList();
        }
    }

    private static byte[] bytesOf(Path file) {
        try {
            return Files.readAllBytes(file);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    void killAll() {
        kill(running.keySet().stream().mapToInt(Integer::intValue).toArray());
    }

    @Override
    public void close() {
        killAll();
        cluster.close();
    }
}
