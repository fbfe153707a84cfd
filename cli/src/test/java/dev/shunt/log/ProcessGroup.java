package dev.shunt.log;

import static dev.shunt.testing.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.testing.Switchboard;
import dev.shunt.topology.Peer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;

/** Voters that are each a {@link LedgerProcess}, and the record of what they acknowledged. */
final class ProcessGroup implements AutoCloseable {
    final Switchboard network;
    private final Path folder;
    private final List<Peer> peers;
    private final Process[] processes;
    private final Map<Integer, Long> acknowledged = new ConcurrentHashMap<>();
    private final Queue<String> conflicts = new ConcurrentLinkedQueue<>();
    private final Map<Integer, List<Long>> ledgers = new ConcurrentHashMap<>();
    private final AtomicLong acknowledgedWhileHealthy = new AtomicLong();
    private volatile int leader;

    ProcessGroup(Path folder, int voters) throws IOException {
        this.folder = folder;
        peers = Switchboard.freePeers(voters);
        network = new Switchboard(peers);
        processes = new Process[voters];
        for (int node : nodes()) {
            start(node, true);
        }
    }

    int[] nodes() {
        return IntStream.range(0, peers.size()).toArray();
    }

    /** The node that last acknowledged something. */
    int leader() {
        return leader;
    }

    Path diskOf(int node) {
        return folder.resolve("node-" + node);
    }

    void start(int... nodes) throws IOException {
        for (int node : nodes) {
            start(node, false);
        }
    }

    void kill(int... nodes) throws InterruptedException {
        IntStream.of(nodes).forEach(node -> processes[node].toHandle().destroyForcibly());
        for (int node : nodes) {
            processes[node].waitFor();
        }
    }

    void signal(String name, int node) throws IOException, InterruptedException {
        String command = "kill -%s %d".formatted(name, processes[node].pid());
        assertThat(new ProcessBuilder("sh", "-c", command).start().waitFor()).isZero();
    }

    /** Waits for more acknowledgements than can already have been on their way. */
    void awaitWrites() {
        int before = acknowledged.size();
        eventually(() -> assertThat(acknowledged.size()).isGreaterThan(before + 100));
    }

    /** Waits until every voter has caught up, and then checks every ledger against all that was acknowledged. */
    void assertNothingLost() {
        awaitWrites();
        long before = acknowledgedWhileHealthy.get();
        eventually(() -> assertThat(acknowledgedWhileHealthy.get()).isGreaterThan(before + 100));
        Map<Integer, Long> promised = Map.copyOf(acknowledged);
        int lastPlace = promised.keySet().stream().max(Integer::compare).orElseThrow();
        for (int node : nodes()) {
            ledgers.put(node, List.of());
            eventually(() -> {
                assertThat(processes[node].isAlive()).as("node %d runs", node).isTrue();
                askForLedger(node);
                assertThat(ledgers.get(node).size()).as("node %d", node).isGreaterThan(lastPlace);
            });
            List<Long> ledger = ledgers.get(node);
            assertThat(IntStream.range(1, ledger.size()).filter(i -> ledger.get(i - 1) >= ledger.get(i)))
                    .as("places out of order on node %d", node)
                    .isEmpty();
            assertThat(promised.keySet().stream()
                            .filter(place -> !ledger.get(place).equals(promised.get(place))))
                    .as("places that lost their entry on node %d", node)
                    .isEmpty();
        }
        assertThat(conflicts).isEmpty();
    }

    @Override
    public void close() throws IOException {
        Arrays.stream(processes)
                .forEach(process -> process.destroyForcibly().onExit().join());
        network.close();
    }

    private void start(int node, boolean firstStart) throws IOException {
        var command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx256m",
                "-XX:TieredStopAtLevel=1",
                "-XX:+UseSerialGC",
                "--sun-misc-unsafe-memory-access=allow",
                "--enable-native-access=ALL-UNNAMED",
                "-cp",
                System.getProperty("java.class.path"),
                LedgerProcess.class.getName(),
                String.valueOf(node),
                diskOf(node).toString(),
                String.valueOf(firstStart)));
        peers.forEach(peer -> command.add(String.valueOf(peer.sqlPort())));
        Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
        processes[node] = process;
        Thread.ofPlatform().daemon().start(() -> {
            try {
                process.inputReader().lines().forEach(line -> record(node, line));
            } catch (UncheckedIOException _) {
                // The process was killed.
            }
        });
    }

    private void askForLedger(int node) {
        try {
            processes[node].getOutputStream().write('\n');
            processes[node].getOutputStream().flush();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void record(int node, String line) {
        List<String> words = List.of(line.split(" +", -1));
        boolean whole = words.getLast().equals("end");
        if (whole && words.getFirst().equals("acknowledged")) {
            leader = node;
            if (acknowledged.put(Integer.parseInt(words.get(1)), Long.parseLong(words.get(2))) != null) {
                conflicts.add(line);
            }
            if (Integer.parseInt(words.get(3)) == peers.size()) {
                acknowledgedWhileHealthy.incrementAndGet();
            }
        } else if (whole && words.getFirst().equals("ledger")) {
            ledgers.put(
                    node,
                    words.subList(1, words.size() - 1).stream()
                            .map(Long::valueOf)
                            .toList());
        } else if (!words.getFirst().equals("ledger")) {
            System.err.println("node-" + node + ": " + line);
        }
    }
}
