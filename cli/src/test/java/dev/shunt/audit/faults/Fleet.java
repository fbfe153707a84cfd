package dev.shunt.audit.faults;

import dev.shunt.audit.clients.Target;
import dev.shunt.testing.NodeLogs;
import dev.shunt.testing.Switchboard;
import dev.shunt.topology.NodeId;
import dev.shunt.topology.Peer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Processes of {@code shunt node} that talk through a switchboard. Their logs are kept apart from their disks. */
public final class Fleet implements AutoCloseable {
    private final Path folder;
    private final int hosts;
    private final List<Peer> peers;
    private final Switchboard switchboard;
    private final List<Disk> disks = new ArrayList<>();
    private final Process[] processes;

    public Fleet(Path folder, int nodes, int hosts) throws IOException {
        this.folder = Files.createDirectories(folder);
        this.hosts = hosts;
        peers = Switchboard.freePeers(nodes);
        switchboard = new Switchboard(peers);
        processes = new Process[nodes];
        for (int node = 0; node < nodes; node++) {
            disks.add(new Disk(folder.resolve("disk-" + node)));
        }
    }

    public Target target() {
        return new Target(
                "shunt",
                peers.stream()
                        .map(peer -> Switchboard.BIND_ADDRESS + ":" + peer.sqlPort())
                        .toList());
    }

    Set<Integer> nodes() {
        return IntStream.range(0, peers.size()).boxed().collect(Collectors.toCollection(TreeSet::new));
    }

    int shards() {
        return 2 * peers.size();
    }

    int hostOf(int node) {
        return node % hosts;
    }

    Disk disk(int node) {
        return disks.get(node);
    }

    boolean isRunning(int node) {
        return processes[node] != null && processes[node].isAlive();
    }

    int exitCode(int node) {
        return processes[node].exitValue();
    }

    void start(int node) {
        var command = new ArrayList<>(List.of(
                Path.of("shunt").toAbsolutePath().toString(),
                "node",
                "--id=" + node,
                "--dir=" + disk(node).data(),
                "--listen=" + Switchboard.BIND_ADDRESS,
                "--cores=2",
                "--memory=1536m",
                "--shards=" + shards()));
        for (int peer : nodes()) {
            command.add("--peers=" + Switchboard.ADDRESS + ":" + peers.get(peer).sqlPort());
            command.add("--hosts=host-" + hostOf(peer));
        }
        if (processes[node] == null) {
            command.add("--first-start");
        }
        processes[node] = NodeLogs.OF_THIS_JVM.start(command, folder.resolve("node-" + node + ".log"));
    }

    void startThoseDown() {
        nodes().stream().filter(node -> !isRunning(node)).forEach(this::start);
    }

    /** All get the signal before any is waited for. */
    void kill(Set<Integer> nodes) {
        List<Process> running = nodes.stream()
                .filter(this::isRunning)
                .map(node -> processes[node])
                .toList();
        running.forEach(Process::destroyForcibly);
        running.forEach(process -> process.onExit().join());
    }

    void freeze(int node) {
        signal("STOP", node);
    }

    void wake(int node) {
        signal("CONT", node);
    }

    private void signal(String signal, int node) {
        if (isRunning(node)) {
            Shell.run("sh", "-c", "kill -" + signal + " " + processes[node].pid());
        }
    }

    void cut(Set<Integer> from, Set<Integer> to) {
        from.forEach(sender -> to.forEach(receiver -> switchboard.cut(new NodeId(sender), new NodeId(receiver))));
    }

    void throttle(int node) {
        switchboard.throttle(new NodeId(node));
    }

    void heal() {
        switchboard.heal();
    }

    @Override
    public void close() throws IOException {
        kill(nodes());
        switchboard.close();
        disks.forEach(Disk::unmount);
    }
}
