package dev.shunt.replica;

import dev.shunt.loop.LimitedExecutor;
import dev.shunt.replica.Replication.Receipt;
import dev.shunt.replica.files.Downloader;
import dev.shunt.replica.files.FileServer;
import dev.shunt.replica.files.Offer;
import dev.shunt.replica.local.Arrivals;
import dev.shunt.replica.local.Replica;
import dev.shunt.replica.local.Resources;
import dev.shunt.storage.CheckpointId;
import dev.shunt.storage.ShardState;
import dev.shunt.storage.StorageException;
import dev.shunt.storage.checkpoint.Manifest;
import dev.shunt.storage.checkpoint.ReplicaFiles;
import dev.shunt.storage.state.Cut;
import dev.shunt.storage.state.DiskAccount.Promise;
import dev.shunt.topology.NodeId;
import dev.shunt.topology.ShardId;
import dev.shunt.trace.files.RunFile;
import dev.shunt.transport.Endpoint;
import dev.shunt.transport.Transport;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Both sides of a save: the leader offers a checkpoint's new files, and each follower downloads them. Those of merges and backfills go ahead. */
final class Saves {
    private static final Logger LOG = LoggerFactory.getLogger(Saves.class);
    private static final Endpoint<Stage, Staged> STAGE = new Endpoint<>("replica.stage", Stage.class, Staged.class);
    private static final Endpoint<Ahead, Staged> AHEAD = new Endpoint<>("replica.ahead", Ahead.class, Staged.class);

    // A follower whose disk hangs still answers pings, so the transport alone would wait for it for ever.
    private static final long PATIENCE_MILLIS = 30_000;
    private static final long SLOWEST_BYTES_EACH_MILLISECOND = 2_000;

    /** Of one leader, so many wait for the disk or the network together. */
    private static final int SHARDS_AT_ONCE = 12;

    private final Transport transport;
    private final Resources resources;
    private final FileServer server;
    private final Function<ShardId, Replica> replicas;
    private final Semaphore writers;
    private final Executor savers;
    private final Downloader downloader;

    /** It has turns of its own, so that a checkpoint does not queue behind a large merge. */
    private final Downloader aheadDownloader;

    private final RoomForCopies room;
    private final Map<ShardId, Led> led = new ConcurrentHashMap<>();

    /** What the followers of one led state have been sent. */
    private static final class Led {
        /** Those of its last save. */
        volatile Followers followers = new Followers(new TreeSet<>(), new TreeSet<>());

        /** Sent ahead, and not yet named by a checkpoint. */
        final Set<RunFile> upcoming = ConcurrentHashMap.newKeySet();
    }

    Saves(
            Transport transport,
            Resources resources,
            FileServer server,
            Function<ShardId, Replica> replicas,
            int threads,
            RoomForCopies room) {
        this.transport = transport;
        this.resources = resources;
        this.server = server;
        this.replicas = replicas;
        this.room = room;
        downloader = new Downloader(transport);
        aheadDownloader = new Downloader(transport);
        writers = new Semaphore(threads);
        savers = new LimitedExecutor(resources.executor(), threads + SHARDS_AT_ONCE);
        serveInTurn(STAGE, (from, stage) -> () -> follow(from, stage));
        serveInTurn(AHEAD, (from, ahead) -> () -> follow(from, ahead));
    }

    /** Each leader has turns of its own, so that one which hangs holds up no other. */
    private <T> void serveInTurn(Endpoint<T, Staged> endpoint, BiFunction<NodeId, T, Callable<Staged>> work) {
        var turns = new ConcurrentHashMap<NodeId, Executor>();
        transport.serve(
                endpoint,
                (leader, request) -> Resources.submit(
                        work.apply(leader, request),
                        turns.computeIfAbsent(leader, _ -> new LimitedExecutor(resources.executor(), SHARDS_AT_ONCE))));
    }

    CompletableFuture<ShardState> lead(ShardId shard, CheckpointId recorded) {
        var state = new Led();
        led.put(shard, state);
        return replicas.apply(shard).lead(recorded, (files, file) -> sendAhead(shard, state, files, file));
    }

    /** Only the flush can fail it. A follower that misses the file fetches it with the checkpoint. */
    private CompletableFuture<?> sendAhead(ShardId shard, Led state, ReplicaFiles files, RunFile file) {
        state.upcoming.add(file);
        Offer offer = server.offer(files, List.of(file));
        Duration grace = Followers.GRACE.plusMillis(file.bytes() / SLOWEST_BYTES_EACH_MILLISECOND);
        return CompletableFuture.allOf(
                send(state.followers, AHEAD, _ -> new Ahead(shard, offer), offer, grace, file.name() + " of " + shard)
                        .enough(),
                CompletableFuture.runAsync(() -> files.flush(file), resources.executor()));
    }

    CompletableFuture<ShardReplicas.Save> save(
            ShardId shard, CheckpointId parent, CheckpointId checkpoint, Followers followers) {
        Cut cut;
        try {
            cut = replicas.apply(shard).cut(parent, checkpoint);
        } catch (StorageException e) {
            return CompletableFuture.failedFuture(e);
        }
        Led state = led.get(shard);
        state.followers = followers.withoutInsisting();
        return Resources.submit(() -> stageEverywhere(shard, write(cut), followers, state.upcoming), savers)
                .thenCompose(staged -> staged);
    }

    private Cut.Written write(Cut cut) throws InterruptedException {
        writers.acquire();
        try {
            return cut.write();
        } finally {
            writers.release();
        }
    }

    private CompletableFuture<ShardReplicas.Save> stageEverywhere(
            ShardId shard, Cut.Written written, Followers followers, Set<RunFile> upcoming)
            throws InterruptedException, ExecutionException {
        Manifest manifest = written.manifest();
        Replica replica = replicas.apply(shard);
        Supplier<StorageException> lost =
                () -> new StorageException("This node's replica of " + shard + " has lost files of " + manifest.id());
        ReplicaFiles files = replica.files().orElseThrow(lost);
        upcoming.removeIf(file -> !files.isPinned(file) || written.newFiles().contains(file));
        Offer offer = server.offer(files, written.newFiles());
        Set<RunFile> later = Set.copyOf(upcoming);
        Replication replication = send(
                followers,
                STAGE,
                node -> new Stage(
                        shard, manifest, offer, later, !followers.all().contains(node)),
                offer,
                Followers.GRACE,
                manifest.id() + " of " + shard);
        written.newFiles().forEach(files::flush);
        if (!replica.stage(manifest).get()) {
            throw lost.get();
        }
        return replication.enough().thenApply(_ -> {
            SortedSet<NodeId> holders = replication.holders();
            holders.add(transport.self());
            return new ShardReplicas.Save(holders, written.runs());
        });
    }

    /**
     * The offer stands until all followers have answered, as one that was not waited for goes on downloading. A spare that a late
     * follower overtakes is cut short, which is no failure.
     */
    private <T> Replication send(
            Followers followers,
            Endpoint<T, Staged> endpoint,
            Function<NodeId, T> request,
            Offer offer,
            Duration grace,
            String what) {
        Duration patience = Duration.ofMillis(PATIENCE_MILLIS + offer.bytes() / SLOWEST_BYTES_EACH_MILLISECOND);
        var withdrawn = new AtomicBoolean();
        var replication = new Replication(
                followers,
                node -> whileItReads(
                                node,
                                transport
                                        .call(node, endpoint, request.apply(node))
                                        .thenApply(Staged::receipt),
                                patience)
                        .exceptionally(failure -> {
                            if (!withdrawn.get()) {
                                LOG.info("{} did not stage {}: {}", node, what, failure.toString());
                            }
                            return Receipt.NOTHING;
                        }),
                CompletableFuture.delayedExecutor(grace.toMillis(), TimeUnit.MILLISECONDS)::execute);
        var _ = replication.ended().thenRun(() -> {
            withdrawn.set(true);
            server.withdraw(offer.id());
        });
        return replication;
    }

    /** All shards' files share the link, so a follower is not late for as long as it goes on fetching any of them. */
    private CompletableFuture<Receipt> whileItReads(
            NodeId follower, CompletableFuture<Receipt> reply, Duration patience) {
        return reply.copy()
                .orTimeout(patience.toMillis(), TimeUnit.MILLISECONDS)
                .exceptionallyCompose(
                        failure -> !reply.isCompletedExceptionally() && server.wasReadBy(follower, patience)
                                ? whileItReads(follower, reply, patience)
                                : CompletableFuture.failedFuture(failure));
    }

    private Staged follow(NodeId leader, Stage stage) throws IOException, InterruptedException, ExecutionException {
        Replica replica = replicas.apply(stage.shard());
        Optional<Promise> granted =
                room.forACheckpoint(stage.shard(), bytesLacking(replica, stage.offer()), stage.forASpare());
        if (granted.isEmpty()) {
            return new Staged(Receipt.NOTHING);
        }
        try (Promise promised = granted.get()) {
            Arrivals arrivals = replica.arrivals().get();
            arrivals.expect(stage.manifest());
            arrivals.keepAheadOnly(stage.upcoming());
            for (RunFile file : stage.offer().files()) {
                arrivals.fetch(file, RoomForCopies.within(promised, downloader.source(leader, stage.offer(), file)));
            }
        }
        if (replica.stage(stage.manifest()).get()) {
            return new Staged(Receipt.ALL);
        }
        return new Staged(
                replica.stagePart(stage.manifest(), stage.offer().files()).get() ? Receipt.NEW_FILES : Receipt.NOTHING);
    }

    /** Most of a checkpoint may have come ahead. */
    private static long bytesLacking(Replica replica, Offer offer) {
        return offer.files().stream()
                .filter(replica::lacks)
                .mapToLong(RunFile::bytes)
                .sum();
    }

    private Staged follow(NodeId leader, Ahead ahead) throws IOException, InterruptedException, ExecutionException {
        Optional<Promise> granted =
                room.beyondTheReplicas(ahead.shard(), ahead.offer().bytes());
        if (granted.isEmpty()) {
            return new Staged(Receipt.NOTHING);
        }
        try (Promise promised = granted.get()) {
            Arrivals arrivals = replicas.apply(ahead.shard()).arrivals().get();
            for (RunFile file : ahead.offer().files()) {
                arrivals.keepAhead(file);
                arrivals.fetch(
                        file, RoomForCopies.within(promised, aheadDownloader.source(leader, ahead.offer(), file)));
            }
        }
        return new Staged(Receipt.ALL);
    }

    /** @param upcoming the files that went ahead, and that a later checkpoint may still name */
    record Stage(ShardId shard, Manifest manifest, Offer offer, Set<RunFile> upcoming, boolean forASpare) {}

    record Ahead(ShardId shard, Offer offer) {}

    record Staged(Receipt receipt) {}
}
