package dev.shunt.replica;

import dev.shunt.loop.Futures;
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
import dev.shunt.topology.NodeId;
import dev.shunt.topology.ShardId;
import dev.shunt.trace.files.RunFile;
import dev.shunt.transport.Endpoint;
import dev.shunt.transport.Transport;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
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

    private final Transport transport;
    private final Resources resources;
    private final FileServer server;
    private final Function<ShardId, Replica> replicas;
    private final Semaphore writers;
    private final Downloader downloader;

    /** It has turns of its own, so that a checkpoint does not queue behind a large merge. */
    private final Downloader aheadDownloader;

    private final LongSupplier freeDiskBytes;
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
            LongSupplier freeDiskBytes) {
        this.transport = transport;
        this.resources = resources;
        this.server = server;
        this.replicas = replicas;
        this.freeDiskBytes = freeDiskBytes;
        downloader = new Downloader(transport);
        aheadDownloader = new Downloader(transport);
        writers = new Semaphore(threads);
        transport.serve(STAGE, (from, stage) -> resources.submit(() -> follow(from, stage)));
        transport.serve(AHEAD, (from, ahead) -> resources.submit(() -> follow(from, ahead)));
    }

    CompletableFuture<ShardState> lead(ShardId shard, CheckpointId recorded) {
        var state = new Led();
        led.put(shard, state);
        return replicas.apply(shard).lead(recorded, (files, file) -> sendAhead(shard, state, files, file));
    }

    /** Only the flush can fail it. A follower that misses the file fetches it with the checkpoint. */
    private CompletableFuture<?> sendAhead(ShardId shard, Led state, ReplicaFiles files, RunFile file) {
        state.upcoming.add(file);
        Followers followers = state.followers;
        Offer offer = server.offer(files, List.of(file));
        return CompletableFuture.allOf(
                followers.awaitEnough(
                        ask(followers, AHEAD, new Ahead(shard, offer), offer, file.name() + " of " + shard),
                        after(Followers.GRACE.plusMillis(file.bytes() / SLOWEST_BYTES_EACH_MILLISECOND))),
                CompletableFuture.runAsync(() -> files.flush(file), resources.executor()));
    }

    private static Consumer<Runnable> after(Duration delay) {
        return CompletableFuture.delayedExecutor(delay.toMillis(), TimeUnit.MILLISECONDS)::execute;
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
        state.followers = followers;
        return resources.submit(() -> {
            Cut.Written written = write(cut);
            return new ShardReplicas.Save(
                    stageEverywhere(shard, written, followers, state.upcoming), written.bytesBySpace());
        });
    }

    private Cut.Written write(Cut cut) throws InterruptedException {
        writers.acquire();
        try {
            return cut.write();
        } finally {
            writers.release();
        }
    }

    private SortedSet<NodeId> stageEverywhere(
            ShardId shard, Cut.Written written, Followers followers, Set<RunFile> upcoming)
            throws InterruptedException, ExecutionException {
        Manifest manifest = written.manifest();
        Replica replica = replicas.apply(shard);
        Supplier<StorageException> lost =
                () -> new StorageException("This node's replica of " + shard + " has lost files of " + manifest.id());
        ReplicaFiles files = replica.files().orElseThrow(lost);
        upcoming.removeIf(file -> !files.isPinned(file) || written.newFiles().contains(file));
        Offer offer = server.offer(files, written.newFiles());
        Map<NodeId, CompletableFuture<Boolean>> replies = ask(
                followers,
                STAGE,
                new Stage(shard, manifest, offer, Set.copyOf(upcoming)),
                offer,
                manifest.id() + " of " + shard);
        CompletableFuture<?> waited = followers.awaitEnough(replies, after(Followers.GRACE));
        written.newFiles().forEach(files::flush);
        if (!replica.stage(manifest).get()) {
            throw lost.get();
        }
        waited.get();
        SortedSet<NodeId> holders = Followers.holders(replies);
        holders.add(transport.self());
        return holders;
    }

    /** The offer stands until all have answered, as a follower that was not waited for goes on downloading. */
    private <T> Map<NodeId, CompletableFuture<Boolean>> ask(
            Followers followers, Endpoint<T, Staged> endpoint, T request, Offer offer, String what) {
        Duration patience = Duration.ofMillis(PATIENCE_MILLIS + offer.bytes() / SLOWEST_BYTES_EACH_MILLISECOND);
        Map<NodeId, CompletableFuture<Boolean>> replies = new TreeMap<>();
        for (NodeId follower : followers.all()) {
            replies.put(
                    follower,
                    whileItReads(
                                    follower,
                                    transport.call(follower, endpoint, request).thenApply(Staged::holds),
                                    patience)
                            .exceptionally(failure -> {
                                LOG.info("{} did not stage {}: {}", follower, what, failure.toString());
                                return false;
                            }));
        }
        var _ = Futures.all(replies.values()).thenRun(() -> server.withdraw(offer.id()));
        return replies;
    }

    /** All shards' files share the link, so a follower is not late for as long as it goes on fetching any of them. */
    private CompletableFuture<Boolean> whileItReads(
            NodeId follower, CompletableFuture<Boolean> reply, Duration patience) {
        return reply.copy()
                .orTimeout(patience.toMillis(), TimeUnit.MILLISECONDS)
                .exceptionallyCompose(
                        failure -> !reply.isCompletedExceptionally() && server.wasReadBy(follower, patience)
                                ? whileItReads(follower, reply, patience)
                                : CompletableFuture.failedFuture(failure));
    }

    private Staged follow(NodeId leader, Stage stage) throws IOException, InterruptedException, ExecutionException {
        Replica replica = replicas.apply(stage.shard());
        Arrivals arrivals = replica.arrivals().get();
        arrivals.expect(stage.manifest());
        arrivals.keepAheadOnly(stage.upcoming());
        for (RunFile file : stage.offer().files()) {
            arrivals.fetch(file, downloader.source(leader, stage.offer(), file));
        }
        return new Staged(replica.stage(stage.manifest()).get());
    }

    private Staged follow(NodeId leader, Ahead ahead) throws IOException, InterruptedException, ExecutionException {
        if (ahead.offer().bytes() + ShardReplicas.Pressure.LEAST_FREE_DISK_BYTES > freeDiskBytes.getAsLong()) {
            return new Staged(false);
        }
        Arrivals arrivals = replicas.apply(ahead.shard()).arrivals().get();
        for (RunFile file : ahead.offer().files()) {
            arrivals.keepAhead(file);
            arrivals.fetch(file, aheadDownloader.source(leader, ahead.offer(), file));
        }
        return new Staged(true);
    }

    /** @param upcoming the files that went ahead, and that a later checkpoint may still name */
    record Stage(ShardId shard, Manifest manifest, Offer offer, Set<RunFile> upcoming) {}

    record Ahead(ShardId shard, Offer offer) {}

    record Staged(boolean holds) {}
}
