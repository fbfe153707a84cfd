package dev.shunt.releases;

import static dev.shunt.testing.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.shunt.testing.LocalCluster;
import dev.shunt.testing.NodeLogs;
import dev.shunt.testing.Ports;
import dev.shunt.testing.ReleaseFixture;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Three nodes of a released build. Unlike {@link LocalCluster}, it uses that build's command line and none of today's records. */
final class ReleasedCluster implements AutoCloseable {
    private final Path work;
    private final int port = Ports.reserve(ReleaseFixture.NODES);
    private Path launcher;

    ReleasedCluster(Path work, Path launcher) {
        this.work = work;
        this.launcher = launcher;
    }

    Path data() {
        return work.resolve("cluster");
    }

    Path folderOf(int node) {
        return data().resolve("node-" + node);
    }

    void up() {
        NodeLogs.OF_THIS_JVM.watch(data());
        require(command("up", "--dir=" + data(), "--port=" + port, "--shards=" + ReleaseFixture.SHARDS, "--memory=1g"));
    }

    void restartWith(Path next) throws IOException {
        kill();
        launcher = next;
        up();
        eventually(() -> assertThat(status().get("healthy").asBoolean()).isTrue());
    }

    void kill() throws IOException {
        var nodes = new ArrayList<ProcessHandle>();
        for (int node = 0; node < ReleaseFixture.NODES; node++) {
            String pid = Files.readString(folderOf(node).resolve("pid")).strip();
            nodes.add(ProcessHandle.of(Long.parseLong(pid)).orElseThrow());
        }
        nodes.forEach(ProcessHandle::destroyForcibly);
        nodes.forEach(node -> node.onExit().join());
    }

    Connection connect() throws SQLException {
        return DriverManager.getConnection("jdbc:postgresql://127.0.0.1:%d/shunt?user=shunt".formatted(port));
    }

    JsonNode status() {
        return json("status");
    }

    JsonNode json(String command) {
        try {
            return new ObjectMapper().readTree(shunt(command, "--json"));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    String shunt(String... arguments) {
        return require(clientCommand(arguments));
    }

    /** For a command that will not end. */
    Process begin(String... arguments) throws IOException {
        return new ProcessBuilder(clientCommand(arguments))
                .redirectErrorStream(true)
                .redirectOutput(work.resolve("begun.out").toFile())
                .start();
    }

    @Override
    public void close() {
        NodeLogs.OF_THIS_JVM.beforeDown(data());
        require(command("down", "--dir=" + data()));
    }

    private List<String> clientCommand(String... arguments) {
        List<String> command = command(arguments);
        command.add("--url=postgresql://shunt@127.0.0.1:%d/shunt".formatted(port));
        return command;
    }

    private List<String> command(String... arguments) {
        var command = new ArrayList<>(List.of(launcher.toString()));
        command.addAll(List.of(arguments));
        return command;
    }

    String require(List<String> command) {
        LocalCluster.Result result = LocalCluster.run(work, Map.of(), command);
        assertThat(result.exit())
                .as("%s: %s%s", command, result.err(), result.out())
                .isZero();
        return result.out();
    }
}
