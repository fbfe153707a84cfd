package dev.shunt.replica;

import dev.shunt.loop.Futures;
import dev.shunt.replica.files.Disk;
import dev.shunt.replica.files.Downloader;
import dev.shunt.replica.files.FileServer;
import dev.shunt.replica.files.Offer;
import dev.shunt.replica.files.Scratch;
import dev.shunt.replica.local.Replica;
import dev.shunt.replica.local.Resources;
import dev.shunt.replica.local.StagedFile;
import dev.shunt.storage.CheckpointId;
import dev.shunt.storage.StorageException;
import dev.shunt.storage.state.Cut;
import dev.shunt.topology.NodeId;
import dev.shunt.topology.ShardId;
import dev.shunt.transport.Endpoint;
import dev.shunt.transport.Transport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Both sides of a save: the leader writes a checkpoint's file and offers it, and each follower downloads it. */
final class Saves {
    private static final Logger LOG = LoggerFactory.getLogger(Saves.class);
    private static final Endpoint<Stage, Staged> STAGE = new Endpoint<>("replica.stage", Stage.class, Staged.class);

    private static final Executor AFTER_GRACE =
            CompletableFuture.delayedExecutor(Followers.GRACE.toMillis(), TimeUnit.MILLISECONDS);

    // A follower whose disk hangs still answers pings, so the transport alone would wait for it for ever.
    private static final long PATIENCE_MILLIS = 30_000;
    private static final long SLOWEST_BYTES_EACH_MILLISECOND = 2_000;

    private final Transport transport;
    private final Resources resources;
    private final FileServer server;
    private final Function<ShardId, Replica> replicas;
    private final Semaphore writers;
    private final Downloader downloader;
    private final Set<Stage> downloading = ConcurrentHashMap.newKeySet();

    Saves(
            Transport transport,
            Resources resources,
            FileServer server,
            Function<ShardId, Replica> replicas,
            int threads) {
        this.transport = transport;
        this.resources = resources;
        this.server = server;
        this.replicas = replicas;
        this.downloader = new Downloader(transport);
        this.writers = new Semaphore(threads);
        transport.serve(STAGE, (from, stage) -> {
            downloading.add(stage);
            return resources.submit(() -> follow(from, stage)).whenComplete((_, _) -> downloading.remove(stage));
        });
    }

    /** The files that leaders have offered to this node, and that it has yet to stage. */
    List<StagedFile> downloadsUnderWay(ShardId shard) {
        return downloading.stream()
                .filter(stage -> stage.shard().equals(shard))
                .map(Stage::file)
                .toList();
    }

    CompletableFuture<ShardReplicas.Save> save(
            ShardId shard, CheckpointId parent, CheckpointId checkpoint, Followers followers) {
        Cut cut;
        try {
            cut = replicas.apply(shard).cut(parent, checkpoint);
        } catch (StorageException e) {
            return CompletableFuture.failedFuture(e);
        }
        return resources.submit(() -> {
            try (Scratch.Place own = resources.scratch().newPlace()) {
                Path written = Files.createDirectory(own.path()).resolve("checkpoint");
                Map<Integer, Long> bytesBySpace = write(cut, written);
                StagedFile file = new StagedFile(checkpoint, parent, Disk.checksum(written));
                Files.move(written, file.in(own.path()));
                var stage = new Stage(shard, file, offer(file, own.path()));
                return new ShardReplicas.Save(stageEverywhere(stage, own.path(), followers), bytesBySpace);
            }
        });
    }

    /** The offer is a link of its own, as the staged file may be installed while a late follower reads. */
    private Offer offer(StagedFile file, Path folder) throws IOException {
        Scratch.Place offered = resources.scratch().newPlace();
        try {
            Files.createLink(file.in(Files.createDirectory(offered.path())), file.in(folder));
            return server.offer(offered);
        } catch (IOException e) {
            offered.close();
            throw e;
        }
    }

    private Map<Integer, Long> write(Cut cut, Path file) throws InterruptedException {
        writers.acquire();
        try {
            return cut.write(resources.rocks(), file);
        } finally {
            writers.release();
        }
    }

    private SortedSet<NodeId> stageEverywhere(Stage stage, Path ownFolder, Followers followers)
            throws InterruptedException, ExecutionException {
        Map<NodeId, CompletableFuture<Boolean>> replies = new TreeMap<>();
        followers.all().forEach(follower -> replies.put(follower, ask(follower, stage)));
        try {
            CompletableFuture<?> waited = followers.awaitEnough(replies, AFTER_GRACE::execute);
            Replica replica = replicas.apply(stage.shard());
            replica.stage(stage.file(), ownFolder).get();
            if (!replica.holds(stage.file().id())) {
                throw new StorageException("This node's replica of " + stage.shard() + " no longer holds "
                        + stage.file().parent());
            }
            waited.get();
            SortedSet<NodeId> holders = Followers.holders(replies);
            holders.add(transport.self());
            return holders;
        } finally {
            withdrawOnceAnswered(stage.offer(), replies.values());
        }
    }

    /** A follower that was not waited for goes on downloading. */
    private void withdrawOnceAnswered(Offer offer, Collection<CompletableFuture<Boolean>> replies) {
        CompletableFuture<?> answered = Futures.all(replies);
        if (answered.isDone()) {
            server.withdraw(offer.id());
        } else {
            var _ = answered.thenRunAsync(() -> server.withdraw(offer.id()), resources.executor());
        }
    }

    private CompletableFuture<Boolean> ask(NodeId follower, Stage stage) {
        long bytes = stage.offer().files().getFirst().bytes();
        return whileItReads(
                        follower,
                        transport.call(follower, STAGE, stage).thenApply(Staged::holds),
                        Duration.ofMillis(PATIENCE_MILLIS + bytes / SLOWEST_BYTES_EACH_MILLISECOND))
                .exceptionally(failure -> {
                    LOG.info(
                            "{} did not stage {} of {}: {}",
                            follower,
                            stage.file().id(),
                            stage.shard(),
                            failure.toString());
                    return false;
                });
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
        try (Scratch.Place download = resources.scratch().newPlace()) {
            downloader.download(leader, stage.offer(), download.path());
            if (!stage.file().isIntactIn(download.path())) {
                throw new IOException("The file of " + stage.file().id() + " from " + leader + " is damaged");
            }
            Replica replica = replicas.apply(stage.shard());
            replica.stage(stage.file(), download.path()).get();
            return new Staged(replica.holds(stage.file().id()));
        }
    }

    record Stage(ShardId shard, StagedFile file, Offer offer) {}

    record Staged(boolean holds) {}
}
