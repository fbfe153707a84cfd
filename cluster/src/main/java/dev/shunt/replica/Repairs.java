package dev.shunt.replica;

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
import dev.shunt.storage.disk.ShardDatabase;
import dev.shunt.topology.NodeId;
import dev.shunt.topology.ShardId;
import dev.shunt.transport.Endpoint;
import dev.shunt.transport.Transport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;

/** Both sides of a repair: the source offers hard links to its replica, and the target downloads and verifies them. */
final class Repairs {
    private static final Endpoint<ShardId, Offer> EXPORT = new Endpoint<>("replica.export", ShardId.class, Offer.class);
    private static final Endpoint<Offer, Void> WITHDRAW = new Endpoint<>("replica.withdraw", Offer.class, Void.class);
    private static final Endpoint<ShardId, Void> VERIFY = new Endpoint<>("replica.verify", ShardId.class, Void.class);
    private static final long EXPORT_PATIENCE_SECONDS = 60;

    private final Transport transport;
    private final Resources resources;
    private final FileServer server;
    private final Function<ShardId, Replica> replicas;

    Repairs(Transport transport, Resources resources, FileServer server, Function<ShardId, Replica> replicas) {
        this.transport = transport;
        this.resources = resources;
        this.server = server;
        this.replicas = replicas;
        transport.serve(EXPORT, (from, shard) -> resources.submit(() -> export(shard)));
        transport.serve(VERIFY, (from, shard) -> replicas.apply(shard).verify());
        transport.serve(
                WITHDRAW,
                (from, offer) -> CompletableFuture.runAsync(() -> server.withdraw(offer.id()), resources.executor()));
    }

    CompletableFuture<Void> repair(ShardId shard, NodeId source) {
        Replica.Repair repair = replicas.apply(shard).beginRepair();
        return resources.submit(() -> {
            try (repair;
                    Scratch.Place copy = resources.scratch().newPlace()) {
                download(shard, source, copy.path());
                return repair.finish(copy, verify(shard, source, copy.path())).get();
            }
        });
    }

    private Offer export(ShardId shard) throws IOException, InterruptedException, ExecutionException {
        Scratch.Place links = resources.scratch().newPlace();
        try {
            replicas.apply(shard).export(links.path()).get();
            return server.offer(links);
        } catch (IOException | ExecutionException e) {
            links.close();
            throw e;
        }
    }

    @SuppressWarnings("FutureReturnValueIgnored") // An offer that is not withdrawn expires.
    private void download(ShardId shard, NodeId source, Path folder)
            throws IOException, InterruptedException, ExecutionException, TimeoutException {
        Offer offer = transport.call(source, EXPORT, shard).get(EXPORT_PATIENCE_SECONDS, TimeUnit.SECONDS);
        try {
            new Downloader(transport).download(source, offer, folder);
        } finally {
            transport.send(source, WITHDRAW, offer);
        }
        Disk.flush(folder);
    }

    /** The chunks' checksums vouch only for the way here; the source's own disk may have rotted unnoticed. */
    @SuppressWarnings("FutureReturnValueIgnored") // If the source does not hear of it, the next repair tells it again.
    private CheckpointId verify(ShardId shard, NodeId source, Path copy) throws IOException {
        for (Path path : Disk.list(copy)) {
            Optional<StagedFile> staged = StagedFile.named(path);
            if (staged.isPresent() && !staged.get().isIntactIn(copy)) {
                Files.delete(path);
            }
        }
        try (ShardDatabase database = ShardDatabase.open(resources.rocks(), copy, damage -> {})) {
            database.verify();
            return database.checkpoint();
        } catch (StorageException e) {
            if (e.isDamage()) {
                transport.send(source, VERIFY, shard);
            }
            throw e;
        }
    }
}
