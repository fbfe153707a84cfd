package dev.shunt.client;

import dev.shunt.admin.Json;
import dev.shunt.admin.MembershipApi;
import dev.shunt.admin.SourceStatus;
import dev.shunt.admin.StatusApi;
import dev.shunt.node.CheckedFile;
import dev.shunt.node.NodeFolder;
import dev.shunt.topology.MembershipState;
import dev.shunt.value.SqlState;
import java.io.File;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** Starts and stops a cluster's nodes as background processes of this machine. */
public final class LocalNodes {
    private static final Duration START_TIMEOUT = Duration.ofMinutes(5);
    private static final Duration SETTLE_TIMEOUT = Duration.ofSeconds(30);

    /** FLUSH itself waits 30 s for a view that is set aside. */
    static final Duration FLUSH_TIMEOUT = Duration.ofSeconds(60);
    /** A node that was just killed may give up its folder a moment before its port. */
    private static final Duration PORT_TIMEOUT = Duration.ofSeconds(2);

    private static final Duration POLL = Duration.ofMillis(100);

    private final Path launcher;
    private final Path folder;

    public LocalNodes(Path launcher, Path folder) {
        this.launcher = launcher;
        this.folder = folder.toAbsolutePath();
    }

    public Optional<LocalLayout> layout() throws IOException {
        return Files.exists(layoutFile())
                ? Optional.of(Json.read(Files.readString(layoutFile()), LocalLayout.class))
                : Optional.empty();
    }

    public NodeFolder node(int number) {
        return new NodeFolder(folder.resolve("node-" + number));
    }

    /** Starts the nodes that are down and not drained, and returns when those serve. {@code memory} is each node's budget. */
    public List<Integer> up(LocalLayout layout, Optional<String> memory) throws IOException, InterruptedException {
        Set<Integer> drained = drained(layout);
        var down = new ArrayList<Integer>();
        for (int number = 0; number < layout.nodes(); number++) {
            if (!drained.contains(number) && !node(number).isInUse()) {
                requireFree(layout.port() + number);
                down.add(number);
            }
        }
        save(layout);
        var started = new TreeMap<Integer, Process>();
        for (int number : down) {
            started.put(number, start(layout, number, memory.orElseGet(layout::defaultMemory)));
        }
        long deadline = System.nanoTime() + START_TIMEOUT.toNanos();
        for (int number : started.keySet()) {
            awaitServing(layout, number, started, deadline);
        }
        save(layout.afterFirstStart());
        if (started.size() == layout.nodes() - drained.size()) {
            awaitSettled(layout);
        }
        return List.copyOf(started.keySet());
    }

    /** Adds nodes to a running cluster until it has had this many, and starts them. */
    public List<Integer> grow(LocalLayout layout, int nodes, Optional<String> memory)
            throws IOException, InterruptedException {
        LocalLayout grown = layout.grownTo(nodes);
        for (int number = layout.nodes(); number < nodes; number++) {
            if (!node(number).isInUse()) {
                requireFree(layout.port() + number);
            }
        }
        try (var client = new AdminClient(layout.url())) {
            List<StatusApi.NodeStatus> known = client.status().nodes();
            for (StatusApi.NodeStatus node : known) {
                if (!node.endpoint().equals(grown.endpoint(node.node()))) {
                    throw new IllegalStateException(
                            "Node " + node.node() + " was added by hand, so add further nodes with add-node too.");
                }
            }
            for (int number = known.size(); number < nodes; number++) {
                client.addNode(new MembershipApi.NewNode(grown.endpoint(number), Optional.empty()))
                        .problem()
                        .ifPresent(problem -> {
                            throw new IllegalStateException(problem.message());
                        });
            }
        }
        if (layout.nodes() == 1) {
            // A sole node shares the log only with nodes that its command line names.
            down(layout);
        }
        List<Integer> started = up(grown, memory);
        awaitSettled(grown);
        return started;
    }

    /** Read from the nodes' disks, so that it is known while they are down. */
    public Set<Integer> drained(LocalLayout layout) throws IOException {
        var drained = new TreeSet<Integer>();
        for (int number = 0; number < layout.nodes(); number++) {
            node(number)
                    .shape()
                    .ifPresent(
                            shape -> shape.nodes(MembershipState.REMOVED).forEach(node -> drained.add(node.number())));
        }
        drained.removeIf(number -> number >= layout.nodes());
        return drained;
    }

    /** Nodes keep nothing that a crash would lose, so there is no gentler way to stop them. */
    public int down(LocalLayout layout) throws IOException, InterruptedException {
        int stopped = 0;
        for (int number = 0; number < layout.nodes(); number++) {
            stopped +=
                    node(number).process().map(ProcessHandle::destroyForcibly).orElse(false) ? 1 : 0;
        }
        for (int number = 0; number < layout.nodes(); number++) {
            while (node(number).isInUse()) {
                Thread.sleep(POLL);
            }
        }
        return stopped;
    }

    /** Another cluster would answer in the node's place, and pass for it until the node had failed to listen. */
    private static void requireFree(int port) throws IOException, InterruptedException {
        long deadline = System.nanoTime() + PORT_TIMEOUT.toNanos();
        do {
            try {
                new Socket(InetAddress.getLoopbackAddress(), port).close();
            } catch (ConnectException _) {
                return;
            }
            Thread.sleep(POLL);
        } while (System.nanoTime() - deadline < 0);
        throw new IOException(
                "Port %d is taken, so nothing was started. Stop what listens there, or give a new cluster another --port."
                        .formatted(port));
    }

    private Process start(LocalLayout layout, int number, String memory) throws IOException {
        NodeFolder node = node(number);
        Files.createDirectories(node.path());
        var command = new ArrayList<>(List.of(
                launcher.toString(),
                "node",
                "--dir",
                node.path().toString(),
                "--id",
                Integer.toString(number),
                "--peers",
                String.join(",", layout.url().addresses()),
                "--founders",
                Integer.toString(layout.founders()),
                "--cluster",
                layout.name(),
                "--shards",
                Integer.toString(layout.shards()),
                "--memory",
                memory,
                "--cores",
                Integer.toString(layout.coresPerNode())));
        if (!layout.started() && !(layout.nodes() == 1 && node.hasLog())) {
            command.add("--first-start");
        }
        var process = new ProcessBuilder(command)
                .redirectInput(new File("/dev/null"))
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(node.output().toFile()));
        process.environment().put("SHUNT_DETACH", "1");
        if (layout.isCrowded()) {
            process.environment()
                    .merge("SHUNT_NODE_OPTIONS", "-XX:TieredStopAtLevel=1", (own, ours) -> ours + " " + own);
        }
        return process.start();
    }

    private void awaitServing(LocalLayout layout, int number, Map<Integer, Process> started, long deadline)
            throws IOException, InterruptedException {
        while (!wasDrained(started.get(number))) {
            try (Connection connection = layout.url().connect(number, SETTLE_TIMEOUT);
                    Statement statement = connection.createStatement()) {
                connection.setNetworkTimeout(Runnable::run, (int) FLUSH_TIMEOUT.toMillis());
                statement.execute("FLUSH");
                // Something else may be answering on its port.
                checkAlive(started);
                if (node(number).isInUse()) {
                    return;
                }
            } catch (SQLException notYet) {
                checkAlive(started);
                boolean isImporting = SqlState.NOT_IN_PREREQUISITE_STATE.code().equals(notYet.getSQLState());
                if (System.nanoTime() - deadline > 0 && !isImporting) {
                    throw new Unreachable("node " + number + " does not serve: " + notYet.getMessage() + "\nSee "
                            + node(number).output());
                }
            }
            Thread.sleep(POLL);
        }
    }

    /** A drain that was under way may end while its node is starting. Nothing else makes a node exit in good order. */
    private static boolean wasDrained(Process node) {
        return !node.isAlive() && node.exitValue() == 0;
    }

    private void checkAlive(Map<Integer, Process> started) throws IOException {
        for (var entry : started.entrySet()) {
            if (!entry.getValue().isAlive() && !wasDrained(entry.getValue())) {
                Path output = node(entry.getKey()).output();
                List<String> lines = Files.readAllLines(output);
                throw new IOException("node %d has stopped. %s ends:%n%s"
                        .formatted(
                                entry.getKey(),
                                output,
                                String.join("\n", lines.subList(Math.max(0, lines.size() - 5), lines.size()))));
            }
        }
    }

    /** Nodes that came up late are given their shards back, which would otherwise happen under the first clients. */
    private static void awaitSettled(LocalLayout layout) throws InterruptedException {
        long deadline = System.nanoTime() + SETTLE_TIMEOUT.toNanos();
        try (var client = new AdminClient(layout.url())) {
            while (!isSettled(client.status()) && System.nanoTime() - deadline < 0) {
                Thread.sleep(POLL);
            }
        }
    }

    /** A source that has failed keeps the cluster from being healthy, however long one waits. */
    private static boolean isSettled(StatusApi.Status status) {
        return status.healthy()
                || (status.sources().stream().anyMatch(SourceStatus::hasFailed)
                        && status.nodes().stream().allMatch(node -> node.up() && node.replicasBehind() == 0));
    }

    private void save(LocalLayout layout) throws IOException {
        Files.createDirectories(folder);
        CheckedFile.replace(layoutFile(), Json.write(layout));
    }

    private Path layoutFile() {
        return folder.resolve("cluster.json");
    }
}
