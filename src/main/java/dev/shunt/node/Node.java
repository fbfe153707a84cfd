package dev.shunt.node;

import dev.shunt.coordinator.CoordinatorService;
import dev.shunt.gateway.Gateway;
import dev.shunt.log.RatisLog;
import dev.shunt.loop.ThreadLoop;
import dev.shunt.pgwire.SqlServer;
import dev.shunt.replica.DiskReplicas;
import dev.shunt.topology.ClusterShape;
import dev.shunt.transport.NettyTransport;
import dev.shunt.worker.Worker;
import java.io.IOException;
import java.lang.ref.Reference;
import java.nio.channels.FileLock;
import java.security.SecureRandom;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One node: gateway, worker, perhaps a seat in the log, and the coordinator while it leads. It stops only by crashing. */
public final class Node {
    private static final Logger LOG = LoggerFactory.getLogger(Node.class);

    private static final int EXIT_ON_BUG = 70;

    private Node() {}

    /** Serves until the process is ended. */
    public static void run(NodeSettings settings) throws IOException, InterruptedException {
        Thread.setDefaultUncaughtExceptionHandler(Node::halt);
        var folder = new NodeFolder(settings.folder());
        FileLock lock = folder.claim(settings);
        start(settings, folder);
        LOG.info(
                "{} serves SQL on {}:{}",
                settings.self(),
                settings.listenAddress(),
                settings.peer().sqlPort());
        try {
            new CountDownLatch(1).await();
        } finally {
            Reference.reachabilityFence(lock);
        }
    }

    private static void start(NodeSettings settings, NodeFolder folder) throws IOException {
        ClusterShape shape = settings.shape();
        MemoryBudget memory = MemoryBudget.ofThisProcess();
        int cores = Runtime.getRuntime().availableProcessors();
        long incarnation = new SecureRandom().nextLong();
        ExecutorService background = Executors.newCachedThreadPool(
                Thread.ofPlatform().name("background-", 0).daemon().factory());
        ExecutorService compute = Executors.newFixedThreadPool(
                cores, Thread.ofPlatform().name("shard-", 0).daemon().factory());

        var transport =
                new NettyTransport(settings.self(), shape.peers(), settings.listenAddress(), settings.clusterId());
        var replicas =
                new DiskReplicas(folder.shards(), transport, memory.shardHeapBytes(), memory.shardNativeBytes(), cores);
        var gateway = new Gateway(incarnation, transport, memory.maxWriteBytes());
        new Worker(
                        incarnation,
                        new Worker.Threads(new ThreadLoop("worker"), compute, background),
                        transport,
                        replicas,
                        gateway)
                .start();

        var coordinator = new CoordinatorService(new ThreadLoop("coordinator"));
        var log = new RatisLog(
                folder.log(),
                transport,
                shape.peers(),
                shape.firstSeats(),
                settings.firstStart(),
                coordinator.ledger(),
                memory.logBytes());
        coordinator.attach(log, transport, shape, memory.limits(shape), background);

        transport.start();
        log.start();
        new SqlServer(gateway, settings.listenAddress(), settings.peer().sqlPort(), settings.password()).start();
    }

    /** The other nodes carry on without a dead one, but cannot tell a half-working one from a sound one. */
    private static void halt(Thread thread, Throwable bug) {
        try {
            LOG.error("stopping, because thread {} failed", thread.getName(), bug);
        } finally {
            Runtime.getRuntime().halt(EXIT_ON_BUG);
        }
    }
}
