package dev.shunt.testing;

import dev.shunt.admin.Json;
import dev.shunt.admin.StatusApi;
import dev.shunt.change.MigrationReport;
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
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Real node processes, driven through the launcher as a user would. It needs the jar, so use it in tests named *IT. */
public final class LocalCluster implements AutoCloseable {
    public record Result(int exit, String out, String err) {}

    private static final Path LAUNCHER = Path.of("shunt").toAbsolutePath();
    private static final int ROOM_TO_GROW = 5;

    private final Path folder;
    private volatile int nodes;
    private final int port;
    private final List<String> options;

    private LocalCluster(Path folder, int nodes, List<String> options) {
        this.folder = folder;
        this.nodes = nodes;
        this.options = options;
        port = Ports.reserve(nodes + ROOM_TO_GROW);
    }

    /** Two shards and 2 GB a node, which suits a small machine. */
    public static LocalCluster start(Path folder, int nodes) {
        return start(LAUNCHER, folder, nodes);
    }

    /** The nodes run the release that this launcher belongs to. */
    public static LocalCluster start(Path launcher, Path folder, int nodes) {
        return start(launcher, folder, nodes, "--shards", Integer.toString(2 * nodes), "--memory", "2g");
    }

    public static LocalCluster start(Path folder, int nodes, String... upOptions) {
        return start(LAUNCHER, folder, nodes, upOptions);
    }

    /** A copy of a released build's folders, on ports of its own. No node runs until {@link #up}. */
    public static LocalCluster unpack(ReleaseFixture fixture, Path folder) throws IOException {
        var cluster = new LocalCluster(folder, ReleaseFixture.NODES, List.of("--memory", "1g"));
        fixture.unpack(cluster.data(), cluster.port);
        return cluster;
    }

    private static LocalCluster start(Path launcher, Path folder, int nodes, String... upOptions) {
        return started(new LocalCluster(folder, nodes, List.of(upOptions)), launcher);
    }

    private static LocalCluster started(LocalCluster cluster, Path launcher) {
        try {
            cluster.up(launcher);
        } catch (AssertionError failure) {
            cluster.close();
            throw failure;
        }
        return cluster;
    }

    /** Starts the nodes that are down. */
    public void up() {
        up(LAUNCHER);
    }

    public void up(Path launcher) {
        var command = new ArrayList<>(List.of(
                launcher.toString(),
                "up",
                "--dir",
                data().toString(),
                "--nodes",
                Integer.toString(nodes),
                "--port",
                Integer.toString(port)));
        command.addAll(options);
        NodeLogs.OF_THIS_JVM.watch(data());
        require(run(command));
    }

    /** Adds nodes until there have been this many, and starts all that are down. */
    public void growTo(int more) {
        nodes = more;
        up();
    }

    public int size() {
        return nodes;
    }

    public int port(int node) {
        return port + node;
    }

    public Path folderOf(int node) {
        return data().resolve("node-" + node);
    }

    public String url() {
        return IntStream.range(0, nodes)
                .mapToObj(node -> "127.0.0.1:" + port(node))
                .collect(Collectors.joining(",", "postgresql://shunt@", "/shunt"));
    }

    public String jdbcUrl(int node) {
        return "jdbc:postgresql://127.0.0.1:" + port(node) + "/shunt?user=shunt";
    }

    public Connection connect(int node) throws SQLException {
        return DriverManager.getConnection(jdbcUrl(node));
    }

    /** Runs a command that talks to the cluster; the URL is added. */
    public Result shunt(String... arguments) {
        var command = new ArrayList<>(List.of(arguments));
        command.addAll(List.of("--url", url()));
        return launch(command);
    }

    /** Writes the definitions as the one file of a new folder. */
    public Path graph(String definitions) {
        try {
            Path graph = Files.createTempDirectory(folder, "graph");
            Files.writeString(graph.resolve("graph.sql"), definitions);
            return graph;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Makes these definitions the whole graph, and fails the test if that does not work. */
    public MigrationReport apply(String definitions, String... flags) {
        var command = new ArrayList<>(List.of("apply", graph(definitions).toString(), "--yes", "--json"));
        command.addAll(List.of(flags));
        return Json.read(require(shunt(command.toArray(String[]::new))), MigrationReport.class);
    }

    public StatusApi.Status status() {
        return Json.read(require(shunt("status", "--json")), StatusApi.Status.class);
    }

    public long pid(int node) {
        try {
            return Long.parseLong(
                    Files.readString(folderOf(node).resolve("pid")).strip());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** The arguments that a running node was started with. */
    public List<String> commandOf(int node) {
        List<String> arguments = List.of(ProcessHandle.of(pid(node))
                .flatMap(process -> process.info().arguments())
                .orElseThrow());
        return arguments.subList(arguments.indexOf("node"), arguments.size());
    }

    /** Starts a node as an operator would, and does not wait for it. */
    public Process startByHand(int node, List<String> arguments) throws IOException {
        var command = new ArrayList<>(List.of(LAUNCHER.toString()));
        command.addAll(arguments);
        Files.createDirectories(folderOf(node));
        return NodeLogs.OF_THIS_JVM.start(command, folderOf(node).resolve("node.log"));
    }

    /** Sends KILL, STOP or CONT. */
    public void signal(String signal, int node) {
        require(run(List.of("sh", "-c", "kill -" + signal + " " + pid(node))));
    }

    @Override
    public void close() {
        NodeLogs.OF_THIS_JVM.beforeDown(data());
        launch(List.of("down", "--dir", data().toString()));
    }

    private Path data() {
        return folder.resolve("cluster");
    }

    private Result launch(List<String> arguments) {
        var command = new ArrayList<>(List.of(LAUNCHER.toString()));
        command.addAll(arguments);
        return run(command);
    }

    private Result run(List<String> command) {
        return run(folder, Map.of(), command);
    }

    /** Keeps the command's output in {@code folder}. */
    public static Result run(Path folder, Map<String, String> environment, List<String> command) {
        try {
            Files.createDirectories(folder);
            Path out = Files.createTempFile(folder, "command", ".out");
            Path err = Files.createTempFile(folder, "command", ".err");
            var builder = new ProcessBuilder(command);
            builder.environment().putAll(environment);
            Process process = builder.redirectOutput(out.toFile())
                    .redirectError(err.toFile())
                    .start();
            process.getOutputStream().close();
            if (!process.waitFor(10, TimeUnit.MINUTES)) {
                process.destroyForcibly();
                throw new AssertionError(command + " did not end");
            }
            return new Result(process.exitValue(), Files.readString(out), Files.readString(err));
        } catch (IOException | InterruptedException e) {
            throw new AssertionError(command + " could not be run", e);
        }
    }

    private static String require(Result result) {
        if (result.exit != 0) {
            throw new AssertionError("exit " + result.exit + ": " + result.err + result.out);
        }
        return result.out;
    }
}
