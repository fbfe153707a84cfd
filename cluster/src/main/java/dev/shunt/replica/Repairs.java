package dev.shunt.replica;

import dev.shunt.replica.files.Disk;
import dev.shunt.replica.files.Downloader;
import dev.shunt.replica.files.FileServer;
import dev.shunt.replica.files.Offer;
import dev.shunt.replica.files.Scratch;
import dev.shunt.replica.local.Holdings;
import dev.shunt.replica.local.Replica;
import dev.shunt.replica.local.Resources;
import dev.shunt.replica.local.StagedFile;
import dev.shunt.storage.StorageException;
import dev.shunt.storage.disk.ShardDatabase;
import dev.shunt.topology.NodeId;
import dev.shunt.topology.ShardId;
import dev.shunt.transport.Endpoint;
import dev.shunt.transport.Transport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Both sides of a repair: the source offers hard links to what the target lacks, and the target downloads and verifies them. */
final class Repairs {
    private static final Logger LOG = LoggerFactory.getLogger(Repairs.class);
    private static final Endpoint<Request, Offered> EXPORT =
            new Endpoint<>("replica.export", Request.class, Offered.class);
    static final Endpoint<Offer, Void> WITHDRAW = new Endpoint<>("replica.withdraw", Offer.class, Void.class);
    private static final Endpoint<ShardId, Void> VERIFY = new Endpoint<>("replica.verify", ShardId.class, Void.class);
    private static final long EXPORT_PATIENCE_SECONDS = 60;
    private static final Duration WAIT_FOR_A_TURN = Duration.ofMillis(500);
    private static final Duration WAIT_FOR_ROOM = Duration.ofSeconds(5);

    private final Transport transport;
    private final Resources resources;
    private final FileServer server;
    private final CopyLimits limits;
    private final Function<ShardId, Replica> replicas;
    private final Downloader downloader;
    private volatile boolean gentle;

    Repairs(
            Transport transport,
            Resources resources,
            FileServer server,
            CopyLimits limits,
            Function<ShardId, Replica> replicas) {
        this.transport = transport;
        this.resources = resources;
        this.server = server;
        this.limits = limits;
        this.replicas = replicas;
        downloader = new Downloader(transport, () -> gentle);
        transport.serve(EXPORT, (from, request) -> resources.submit(() -> export(request)));
        transport.serve(VERIFY, (from, shard) -> replicas.apply(shard).verify());
        transport.serve(
                WITHDRAW,
                (from, offer) -> CompletableFuture.runAsync(() -> server.withdraw(offer.id()), resources.executor()));
    }

    void spareTheNetwork(boolean spare) {
        gentle = spare;
    }

    /** It does not ask for the files that are {@code arriving} already. */
    CompletableFuture<Void> repair(ShardId shard, NodeId source, List<StagedFile> arriving) {
        Replica.Repair repair = replicas.apply(shard).beginRepair();
        return resources.submit(() -> {
            try (repair;
                    Scratch.Place copy = resources.scratch().newPlace()) {
                var request = new Request(
                        shard, replicas.apply(shard).holdings().get().with(arriving));
                Replica.Export export = download(request, source, copy.path());
                dropDamagedFiles(shard, source, copy.path());
                return repair.finish(copy, export.whole() ? verify(shard, source, copy.path()) : export)
                        .get();
            }
        });
    }

    private Offered export(Request request) throws IOException, InterruptedException, ExecutionException {
        Scratch.Place links = resources.scratch().newPlace();
        try {
            Replica.Export export = replicas.apply(request.shard())
                    .export(links.path(), request.holdings())
                    .get();
            Offer offer = server.offer(links);
            if (export.whole() && !limits.startSending(offer)) {
                server.withdraw(offer.id());
                return new Offered(Optional.empty(), export);
            }
            return new Offered(Optional.of(offer), export);
        } catch (IOException | ExecutionException e) {
            links.close();
            throw e;
        }
    }

    @SuppressWarnings("FutureReturnValueIgnored") // An offer that is not withdrawn expires.
    private Replica.Export download(Request request, NodeId source, Path folder)
            throws IOException, InterruptedException, ExecutionException, TimeoutException {
        Offered offered = transport.call(source, EXPORT, request).get(EXPORT_PATIENCE_SECONDS, TimeUnit.SECONDS);
        Offer offer = offered.offer()
                .orElseThrow(() -> new CopyPostponedException(source + " is sending other copies", WAIT_FOR_A_TURN));
        try {
            if (offered.export().whole()) {
                beginWholeCopy(request.shard(), source, offer);
            }
            downloader.download(source, offer, folder);
        } finally {
            limits.endReceiving(offer);
            transport.send(source, WITHDRAW, offer);
        }
        Disk.flush(folder);
        return offered.export();
    }

    private void beginWholeCopy(ShardId shard, NodeId source, Offer offer) throws CopyPostponedException {
        if (!limits.startReceiving(offer, replicas.apply(shard).hasDatabase())) {
            String reason =
                    "%s needs %d MiB, for which this disk has no room now".formatted(shard, offer.bytes() >> 20);
            LOG.warn("A copy of {}. It waits for other copies to end, or for room to be made.", reason);
            throw new CopyPostponedException(reason, WAIT_FOR_ROOM);
        }
        LOG.info("copying {} from {}", shard, source);
    }

    /** The chunks' checksums vouch only for the way here; the source's own disk may have rotted unnoticed. */
    @SuppressWarnings("FutureReturnValueIgnored") // If the source does not hear of it, the next repair tells it again.
    private void dropDamagedFiles(ShardId shard, NodeId source, Path copy) throws IOException {
        for (Path path : Disk.list(copy)) {
            Optional<StagedFile> staged = StagedFile.named(path);
            if (staged.isPresent() && !staged.get().isIntactIn(copy)) {
                Files.delete(path);
                transport.send(source, VERIFY, shard);
            }
        }
    }

    @SuppressWarnings("FutureReturnValueIgnored") // As above.
    private Replica.Export verify(ShardId shard, NodeId source, Path copy) {
        try (ShardDatabase database = ShardDatabase.open(resources.rocks(), copy, damage -> {})) {
            database.verify();
            return new Replica.Export(database.checkpoint(), true);
        } catch (StorageException e) {
            if (e.isDamage()) {
                transport.send(source, VERIFY, shard);
            }
            throw e;
        }
    }

    record Request(ShardId shard, Holdings holdings) {}

    /** There is no offer while the source is sending all the whole copies that it may. */
    record Offered(Optional<Offer> offer, Replica.Export export) {}
}
