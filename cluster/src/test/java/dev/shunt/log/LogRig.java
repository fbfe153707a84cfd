package dev.shunt.log;

import static dev.shunt.testing.Eventually.eventually;
import static java.util.stream.Collectors.toCollection;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.log.raft.LogMessages;
import dev.shunt.log.trust.LogReport;
import dev.shunt.log.trust.Stalemate;
import dev.shunt.testing.Switchboard;
import dev.shunt.topology.ClusterShape;
import dev.shunt.topology.NodeId;
import dev.shunt.topology.Peer;
import dev.shunt.transport.NettyTransport;
import dev.shunt.transport.Transport;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** Real servers, sockets and files in one process, and a record of every entry that was acknowledged. */
final class LogRig implements AutoCloseable {
    /** So small that half a mebibyte of entries makes a snapshot. */
    static final long BUDGET_BYTES = 1 << 20;

    final Switchboard network;
    final Queue<Throwable> halts = new ConcurrentLinkedQueue<>();
    private final Path folder;
    private final List<Peer> peers;
    private final SortedSet<NodeId> firstVoters;
    private final Map<Integer, Running> running = new TreeMap<>();
    private final Map<Integer, Long> acknowledged = new TreeMap<>();
    private long nextNumber;
    volatile boolean losesMovesOfVoters;

    /** What lies between the log and its transport, on the nodes that start from now on. */
    UnaryOperator<Transport> wiring = UnaryOperator.identity();
    /** What nodes are told as they start. */
    Optional<SortedSet<NodeId>> members = Optional.empty();
    /** What they are told by any other node that they meet. */
    Optional<SortedSet<NodeId>> membersKnownToOthers = Optional.empty();

    private record Running(NettyTransport transport, RatisLog log, Ledger ledger, HeldAppends appends) {}

    /** Starts a new cluster, whose voters are the first nodes. */
    LogRig(Path folder, int nodes, int voters) {
        this.folder = folder;
        peers = Switchboard.freePeers(nodes);
        network = new Switchboard(peers);
        firstVoters = nodes(IntStream.range(0, voters).toArray());
        IntStream.range(0, nodes).forEach(node -> start(node, true));
    }

    static SortedSet<NodeId> nodes(int... numbers) {
        return IntStream.of(numbers).mapToObj(NodeId::new).collect(toCollection(TreeSet::new));
    }

    Path diskOf(int node) {
        return folder.resolve("node-" + node);
    }

    RatisLog log(int node) {
        return running.get(node).log();
    }

    /** For the very survivors that were seen, as an operator does. A second survey may miss one that is slow to answer. */
    void vouchFor(int survivors) {
        var seen = new AtomicReference<Stalemate>();
        eventually(() -> {
            stalemateSeenBy(0).ifPresent(seen::set);
            assertThat(seen.get()).isNotNull();
            assertThat(seen.get().survivors()).hasSize(survivors);
        });
        var _ = recovery(0).vouchFor(seen.get()).join();
    }

    LogRecovery recovery(int node) {
        return new LogRecovery(running.get(node).transport());
    }

    Optional<Stalemate> stalemateSeenBy(int node) {
        return recovery(node).findStalemate(new ClusterShape(peers, 1)).join();
    }

    Ledger ledger(int node) {
        return running.get(node).ledger();
    }

    void start(int... nodes) {
        IntStream.of(nodes).forEach(node -> start(node, false));
    }

    void start(int node, boolean firstStart) {
        start(node, firstStart, peers);
    }

    /** With the command line that it had as the only node. */
    void startAsIfAlone(int node) {
        start(node, false, List.of(peers.get(node)));
    }

    private void start(int node, boolean firstStart, List<Peer> named) {
        var transport = new NettyTransport(new NodeId(node), peers, Switchboard.BIND_ADDRESS, new UUID(1, 1));
        var ledger = new Ledger();
        var appends = new HeldAppends(wiring.apply(transport), new ConcurrentHashMap<>());
        var log = new RatisLog(
                diskOf(node),
                new HeldVoterSet(appends, () -> losesMovesOfVoters),
                named,
                firstVoters,
                ledger,
                BUDGET_BYTES);
        log.insteadOfHalting(halts::add);
        // Tests count on a log that grows only by their own entries.
        log.compareLedgersEvery(Duration.ofDays(1));
        members.ifPresent(log::setMembers);
        membersKnownToOthers.ifPresent(
                known -> log.learnMembersThrough(_ -> CompletableFuture.runAsync(() -> log.setMembers(known))));
        running.put(node, new Running(transport, log, ledger, appends));
        log.start(firstStart);
        transport.start();
    }

    void stop(int... nodes) {
        List<Running> stopped = IntStream.of(nodes).mapToObj(running::remove).toList();
        stopped.forEach(node -> node.transport().close());
        stopped.parallelStream().forEach(node -> node.log().close());
    }

    /** Returns once the leader has had the answers to all its earlier appends. The next waits until the result is completed. */
    CompletableFuture<Void> holdAppends(int leader, int follower) {
        var gate = new CompletableFuture<Void>();
        running.get(leader).appends().gates().put(new NodeId(follower), gate);
        eventually(() -> assertThat(gate.getNumberOfDependents()).isPositive());
        return gate;
    }

    /** Waits until there is exactly one. */
    int leader() {
        var leaders = new ArrayList<Integer>();
        eventually(() -> {
            leaders.clear();
            running.keySet().stream().filter(node -> ledger(node).leads()).forEach(leaders::add);
            assertThat(leaders).hasSize(1);
        });
        return leaders.getFirst();
    }

    /** Waits until {@code voters} are healthy and {@code node} leads them. */
    void lead(int node, int... voters) {
        eventually(() -> {
            assertHealthy(voters);
            int leader = leader();
            if (leader != node) {
                log(leader).handOver(new NodeId(node)).exceptionally(_ -> null).join();
            }
            assertThat(leader).isEqualTo(node);
        });
    }

    /** One at a time: first the additions, and last the removal of the leader. */
    void moveVoters(int... numbers) {
        int leader = leader();
        SortedSet<NodeId> wanted = nodes(numbers);
        var voters = new TreeSet<>(log(leader).voters());
        for (NodeId node : wanted) {
            if (voters.add(node)) {
                log(leader).changeVoters(new TreeSet<>(voters)).join();
            }
        }
        for (NodeId node : voters.stream()
                .filter(voter -> !wanted.contains(voter))
                .sorted(Comparator.comparing(voter -> voter.number() == leader))
                .toList()) {
            voters.remove(node);
            log(leader).changeVoters(new TreeSet<>(voters)).join();
        }
    }

    /** What the node would tell another. */
    LogReport reportOf(int node) {
        var report = new AtomicReference<LogReport>();
        eventually(() -> {
            report.set(running.get(node)
                    .transport()
                    .call(new NodeId(node), LogMessages.REPORT, null)
                    .exceptionally(_ -> null)
                    .join());
            assertThat(report.get()).isNotNull();
        });
        return report.get();
    }

    /** Appends through the leader, all at once, and requires every entry to be acknowledged in order. */
    void write(int count, int bytesEach) {
        RatisLog log = log(leader());
        var replies = new TreeMap<Long, CompletableFuture<byte[]>>();
        for (int i = 0; i < count; i++, nextNumber++) {
            replies.put(nextNumber, log.append(Ledger.entry(nextNumber, bytesEach)));
        }
        replies.forEach((number, reply) -> assertThat(acknowledged.put(Ledger.placeIn(reply.join()), number))
                .isNull());
        assertThat(List.copyOf(acknowledged.values())).isSorted();
    }

    void writeLittle() {
        write(10, 20);
    }

    /** Enough that the log is purged of all that came before. */
    void writePastSnapshots() {
        IntStream.range(0, 8).forEach(_ -> write(30, 10_000));
    }

    /** Waits until these are the voters, each may vote, and each holds every acknowledged entry in its place. */
    void assertHealthy(int... voters) {
        eventually(() -> assertThat(log(leader()).votersCaughtUp()).isEqualTo(nodes(voters)));
        for (int voter : voters) {
            eventually(() -> {
                List<Long> numbers = ledger(voter).numbers();
                acknowledged.forEach((place, number) -> assertThat(place < numbers.size() ? numbers.get(place) : null)
                        .as("place %d on node %d", place, voter)
                        .isEqualTo(number));
            });
        }
    }

    /** Gives the running nodes time for several elections. */
    void assertNobodyServes() throws InterruptedException {
        Thread.sleep(4_000);
        assertThat(running.values()).noneMatch(node -> node.ledger().everLed());
    }

    @Override
    public void close() throws IOException {
        stop(running.keySet().stream().mapToInt(node -> node).toArray());
        network.close();
        assertThat(halts).isEmpty();
    }
}
