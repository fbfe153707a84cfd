package dev.shunt.node;

import dev.shunt.batch.Sizes;
import dev.shunt.change.Units;
import dev.shunt.console.Console;
import dev.shunt.coordinator.CoordinatorService;
import dev.shunt.engine.build.BuildResources;
import dev.shunt.engine.guard.NodeLimit;
import dev.shunt.engine.guard.ThreadMeter;
import dev.shunt.engine.guard.Trail;
import dev.shunt.gateway.Gateway;
import dev.shunt.gateway.RelayingTransport;
import dev.shunt.health.Canaries;
import dev.shunt.health.LocalHardware;
import dev.shunt.load.FolderLoadDisk;
import dev.shunt.load.HashFile;
import dev.shunt.load.KeyReader;
import dev.shunt.load.LoadFiles;
import dev.shunt.log.RatisLog;
import dev.shunt.log.Work;
import dev.shunt.log.disk.LogDisk;
import dev.shunt.loop.BurstPool;
import dev.shunt.loop.ThreadLoop;
import dev.shunt.loop.Urgency;
import dev.shunt.memory.MemoryPool;
import dev.shunt.pgwire.SqlServer;
import dev.shunt.query.spill.SpillSpace;
import dev.shunt.replica.DiskReplicas;
import dev.shunt.replica.files.Scratch;
import dev.shunt.security.Logins;
import dev.shunt.security.UserSource;
import dev.shunt.security.Users;
import dev.shunt.security.tls.Credentials;
import dev.shunt.sinks.SinkRunners;
import dev.shunt.sources.RunningChanges;
import dev.shunt.sources.Sources;
import dev.shunt.topology.ClusterShape;
import dev.shunt.topology.MembershipState;
import dev.shunt.topology.NodeId;
import dev.shunt.topology.Peer;
import dev.shunt.trace.RunFormat;
import dev.shunt.transport.Founding;
import dev.shunt.transport.NettyTransport;
import dev.shunt.work.Credits;
import dev.shunt.work.MergePacing;
import dev.shunt.work.WorkContext;
import dev.shunt.worker.EngineWarmUp;
import dev.shunt.worker.TaskTimes;
import dev.shunt.worker.Worker;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ref.Reference;
import java.net.InetSocketAddress;
import java.nio.channels.FileLock;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicReference;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One node: gateway, worker, perhaps a voter in the log, and the coordinator while it leads. */
public final class Node {
    private static final Logger LOG = LoggerFactory.getLogger(Node.class);

    private static final int EXIT_ON_BUG = 70;
    private static final long MOST_OUTPUT_BYTES = 16 << 20;

    private Node() {}

    /** Serves until the process is ended, and ends it once the node has been drained. */
    public static void run(NodeSettings settings, Importer importer) throws IOException {
        Thread.setDefaultUncaughtExceptionHandler(Node::halt);
        Urgency.PROMPT.adopt();
        var folder = new NodeFolder(settings.folder());
        FileLock lock = folder.lock();
        Optional<Importer.Start> imported = importer.prepare(settings);
        if (imported.isEmpty() && FolderIdentity.isOfThisFormat(folder)) {
            OlderPeers.requireNone(settings, folder);
        }
        Founding founding = imported.isPresent() ? imported.get().founding() : folder.claim(settings);
        new OutputRotation(folder.output(), MOST_OUTPUT_BYTES).repeatOn(new ThreadLoop("output"));
        try {
            start(settings, folder, founding, importer, imported).join();
        } finally {
            Reference.reachabilityFence(lock);
        }
        LOG.info("{} has been drained, and stops. Its folder can be deleted.", settings.self());
        Runtime.getRuntime().halt(0);
    }

    /** The future completes when the node has been removed from the cluster. */
    private static CompletableFuture<Void> start(
            NodeSettings settings,
            NodeFolder folder,
            Founding founding,
            Importer importer,
            Optional<Importer.Start> imported)
            throws IOException {
        ClusterShape shape = settings.founding();
        MemoryBudget memory = MemoryBudget.ofThisProcess();
        int cores = Runtime.getRuntime().availableProcessors();
        LOG.info(
                "starting {} of {}, in {}, with {} cores and {} of heap",
                settings.self(),
                settings.clusterIdentity(),
                folder.path(),
                cores,
                Units.size(memory.heapBytes()));
        long incarnation = new SecureRandom().nextLong();
        ExecutorService background = Executors.newCachedThreadPool(Urgency.PROMPT.daemons("background-"));
        // A person waits for its few threads, so they keep their priority, and give way only once epochs are late.
        ExecutorService elastic = Executors.newCachedThreadPool(Urgency.BULK.daemons("elastic-"));
        Executor compute = Credits.OF_NODE.prompt(new BurstPool(cores, Urgency.BULK.daemons("shard-")));

        var newestShape = new AtomicReference<>(shape);
        Trail trail = FileTrail.open(folder.path());
        WorkContext work = WorkContext.ofNode(memory.poolBytes(), Sizes.STANDARD, MemoryBudget::poolBytesBeforeSpills);
        var builds = new BuildResources(
                        MergePacing.OF_NODE.ofBackfills(
                                Executors.newFixedThreadPool(cores, Urgency.ELASTIC.daemons("build-"))),
                        cores,
                        memory.buildBytes())
                .drawingOn(work)
                .within(NodeLimit.of(memory.epochBytes(), ThreadMeter.ofThisProcess())
                        .leaving(trail));
        FoundingDiscovery discovery = discover(settings, folder, founding);
        NettyTransport transport = settings.transport(discovery);
        var replicas = new DiskReplicas(
                folder.shards(),
                transport,
                memory.shardHeapBytes(),
                Sizes.STANDARD,
                () -> RunFormat.atLevel(newestShape.get().featureLevel()),
                cores);

        replicas.startScrubbing(newestShape::get);
        var relaying = new RelayingTransport(transport, newestShape::get);
        var loadFiles = new LoadFiles(relaying, new FolderLoadDisk(folder.loads()), background);
        var scratch = new Scratch(folder.scratch());
        var gateway = new Gateway(
                incarnation,
                relaying,
                loadFiles,
                memory.maxWriteBytes(),
                new SpillSpace(folder.path()),
                scratch,
                newestShape::get);
        var canaries = new Canaries(
                new ThreadLoop("canaries"),
                new LocalHardware(folder.canary(), Node::haltForDisk),
                transport,
                () -> newestShape.get().nodes());
        canaries.start();
        var worker = new Worker(
                incarnation,
                new Worker.Threads(
                        new ThreadLoop("worker"),
                        compute,
                        background,
                        elastic,
                        builds,
                        Credits.OF_NODE,
                        TaskTimes.ofThisProcess()),
                transport,
                replicas,
                loadFiles,
                gateway,
                canaries,
                new EngineWarmUp(replicas::readInstalled));
        worker.start();

        var coordinator = new CoordinatorService(new ThreadLoop("coordinator"));
        MemoryPool.OF_PROCESS.count(
                () -> work.bytes() + replicas.heapBytes() + coordinator.ledger().recentlyHeldBytes());
        var log = new RatisLog(
                folder.log(),
                transport,
                settings.peers(),
                imported.map(Importer.Start::firstVoters).orElse(shape.firstVoters()),
                coordinator.ledger(),
                memory.logBytes());
        replicas.beforeDeleting(log::awaitSnapshotOfLastCheckpoint);
        loadFiles.beforeDeleting(log::awaitSnapshotOfLastCheckpoint);
        var sources = new Sources(
                gateway,
                coordinator.ledger()::sourceOffsets,
                () -> coordinator.ledger().state().catalogOfTheClock(),
                RunningChanges.in(() -> coordinator.ledger().state().journal()));
        var _ = sources.standBy();
        coordinator.readThrough(gateway::snapshotOf);
        coordinator.attach(
                log,
                transport,
                shape,
                memory.limits(folder.shape().orElse(shape)),
                background,
                elastic,
                sources,
                new SinkRunners(gateway, coordinator.ledger()),
                new KeyReader(loadFiles, () -> new HashFile(scratch), background));

        var directory = new Directory(settings, new ThreadLoop("directory"), transport, known -> {
            connect(known, transport, log);
            newestShape.set(known);
        });
        log.learnMembersThrough(directory::learnFrom);
        CompletableFuture<Void> removed = directory.start();
        if (removed.isDone()) {
            return removed;
        }
        var users = new SavedUsers(
                gateway,
                transport,
                newestShape::get,
                folder,
                new ThreadLoop("users"),
                settings.allowVouch() || settings.allowFirstPassword());
        coordinator.ledger().expectImportIf(() -> importer.hasFounded(discovery.own()));
        imported.ifPresent(start -> start.work().accept(transport, gateway));
        transport.start();
        imported.ifPresentOrElse(
                start -> log.start(start.beginsLog()),
                () -> discovery.hasFounded().thenAccept(log::start));
        users.start();
        var logins = new Logins(usersOf(users, settings), settings.credentials().map(Credentials::firstPassword));
        var sqlAddress =
                new InetSocketAddress(settings.listenAddress(), settings.peer().sqlPort());
        new SqlServer(
                        gateway,
                        logins,
                        settings.credentials(),
                        sqlAddress,
                        settings.maxConnections()
                                .orElse(SqlServer.defaultMaxConnections(
                                        Runtime.getRuntime().maxMemory())))
                .start();
        LOG.info(
                "{} serves SQL on {}:{}",
                settings.self(),
                settings.listenAddress(),
                settings.peer().sqlPort());
        serveConsole(settings, new Console(settings.self(), gateway, logins, settings.credentials()));
        Runtime.getRuntime()
                .addShutdownHook(new Thread(() -> handOver(settings.self(), worker, newestShape.get()), "stop"));
        return removed.acceptEither(transport.refusedAsDrained(), _ -> {});
    }

    private static void handOver(NodeId self, Worker worker, ClusterShape shape) {
        LOG.info("{} has been told to stop, and hands over its work", self);
        LOG.info("{} stops, as {}", self, worker.handOver(shape).join());
    }

    private static FoundingDiscovery discover(NodeSettings settings, NodeFolder folder, Founding saved) {
        var identity = new FolderIdentity(folder, settings);
        return new FoundingDiscovery(
                settings,
                saved,
                () -> Duration.ofNanos(System.nanoTime()),
                founding -> unchecked(() -> identity.save(founding)),
                () -> unchecked(new LogDisk(folder.log())::formatIfUnused));
    }

    private static void unchecked(Work work) {
        try {
            work.run();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** A node is of use without its console, and whoever scrapes its metrics will notice. */
    private static void serveConsole(NodeSettings settings, Console console) {
        int port = Peer.consolePort(settings.peer().sqlPort());
        try {
            console.serve(new InetSocketAddress(settings.listenAddress(), port));
            LOG.info("{} serves the console on {}:{}", settings.self(), settings.listenAddress(), port);
        } catch (IOException e) {
            LOG.error("{} has no console, metrics or health checks: {}", settings.self(), e.getMessage());
        }
    }

    private static UserSource usersOf(SavedUsers users, NodeSettings settings) {
        if (!settings.allowFirstPassword()) {
            return users;
        }
        LOG.warn(
                "user {} logs in here with the first password; restart without --allow-first-password when done",
                Users.FOUNDER);
        return new UserSource() {
            @Override
            public Users noOlderThan(Duration age) {
                return users.noOlderThan(age).withFirstPassword();
            }

            @Override
            public void confirm(Duration age, Duration patience) {
                users.confirm(age, patience);
            }

            @Override
            public Users newestAmongNodes() {
                return users.newestAmongNodes().withFirstPassword();
            }
        };
    }

    /** An address on the command line wins over the log's, so that a node can be moved by restarting the others. */
    private static void connect(ClusterShape shape, NettyTransport transport, RatisLog log) {
        transport.revokeCertificatesBy(shape);
        log.setMembers(shape.possibleVoters());
        for (ClusterShape.Place place : shape.places()) {
            if (place.membershipState() == MembershipState.REMOVED) {
                transport.removePeer(place.peer().id());
                log.removePeer(place.peer().id());
            } else {
                transport.addPeer(place.peer());
                log.addPeer(place.peer().id());
            }
        }
    }

    /** A voter's log would stop it. Any other node would live on, and its replicas would never be placed elsewhere. */
    private static void haltForDisk(IOException failure) {
        try {
            LOG.error("stopping, because its disk has failed: {}", failure.toString());
        } finally {
            Runtime.getRuntime().halt(EXIT_ON_BUG);
        }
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
