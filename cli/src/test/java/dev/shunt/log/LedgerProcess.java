package dev.shunt.log;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.shunt.testing.Switchboard;
import dev.shunt.topology.NodeId;
import dev.shunt.topology.Peer;
import dev.shunt.transport.NettyTransport;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * A voter in a process of its own, which writes for as long as it leads and prints what is acknowledged. An entry's number
 * is its term and then a count, so every ledger must be in ascending order. It ends when its input does.
 */
final class LedgerProcess {
    private static final long BUDGET_BYTES = 8 << 20;
    private static final int ENTRIES_IN_FLIGHT = 16;

    private LedgerProcess() {}

    /** Takes the node's number, its folder, whether this is the first start, and each node's SQL port. */
    public static void main(String[] arguments) throws IOException {
        List<Peer> peers = IntStream.range(3, arguments.length)
                .mapToObj(i -> new Peer(new NodeId(i - 3), "host", Switchboard.ADDRESS, Integer.parseInt(arguments[i])))
                .toList();
        var self = new NodeId(Integer.parseInt(arguments[0]));
        var voters = new TreeSet<>(peers.stream().map(Peer::id).toList());
        var transport = new NettyTransport(self, peers, Switchboard.BIND_ADDRESS, new UUID(1, 1));
        var ledger = new Ledger();
        var log = new RatisLog(Path.of(arguments[1]), transport, peers, voters, ledger, BUDGET_BYTES);
        log.start(Boolean.parseBoolean(arguments[2]));
        transport.start();
        Thread.ofPlatform().daemon().start(() -> write(log, ledger));

        var commands = new BufferedReader(new InputStreamReader(System.in, UTF_8));
        while (commands.readLine() != null) {
            System.out.println(
                    ledger.numbers().stream().map(String::valueOf).collect(Collectors.joining(" ", "ledger ", " end")));
        }
        Runtime.getRuntime().halt(0);
    }

    private static void write(RatisLog log, Ledger ledger) {
        var room = new Semaphore(ENTRIES_IN_FLIGHT);
        var random = new Random(1);
        for (int count = 0; ; count++) {
            LockSupport.parkNanos(2_000_000);
            if (ledger.leads() && room.tryAcquire()) {
                long number = (ledger.term() << 32) + count;
                var _ = log.append(Ledger.entry(number, random.nextBoolean() ? 20 : 8 + random.nextInt(40_000)))
                        .whenComplete((_, _) -> room.release())
                        .thenAccept(reply -> System.out.println("acknowledged %d %d %d end"
                                .formatted(
                                        Ledger.placeIn(reply),
                                        number,
                                        log.votersCaughtUp().size())));
            }
        }
    }
}
