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
import dev.shunt.storage.CheckpointId;
import dev.shunt.storage.StorageException;
import dev.shunt.storage.disk.DamagedDatabase;
import dev.shunt.storage.disk.ShardDatabase;
import dev.shunt.topology.NodeId;
import dev.shunt.topology.ShardId;
import dev.shunt.transport.Endpoint;
import dev.shunt.transport.Transport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes a sound replica out of several damaged ones, for when there is none to copy.
 *
 * <p>They may have stopped at different checkpoints, so the ranges that are taken from them may be of different ages. But a
 * checkpoint's file holds whole values and deletions. Once all the files since the oldest are ingested, every key that has
 * changed since has its last value, and every other was the same in all.
 */
final class Salvage {
    private static final Logger LOG = LoggerFactory.getLogger(Salvage.class);

    private static final Endpoint<ShardId, Offer> REMAINS =
            new Endpoint<>("replica.remains", ShardId.class, Offer.class);

    private static final long OFFER_PATIENCE_SECONDS = 10;

    private final Transport transport;
    private final Resources resources;
    private final FileServer server;
    private final Downloader downloader;

    /** {@code replicas} is empty for a shard that this node has none of. */
    Salvage(
            Transport transport,
            Resources resources,
            FileServer server,
            Function<ShardId, Optional<Replica>> replicas) {
        this.transport = transport;
        this.resources = resources;
        this.server = server;
        downloader = new Downloader(transport);
        transport.serve(
                REMAINS,
                (_, shard) -> resources.submit(() -> offer(replicas.apply(shard).orElseThrow())));
    }

    /** Blocks. If it throws, the replica is as it was. */
    void run(ShardId shard, Replica replica, List<NodeId> nodes)
            throws IOException, InterruptedException, ExecutionException {
        CheckpointId recorded = replica.newestRecorded();
        Map<NodeId, Offer> offers = offersOf(shard, nodes);
        try (Replica.Repair repair = replica.beginRepair();
                Scratch.Place remains = resources.scratch().newPlace();
                Scratch.Place whole = resources.scratch().newPlace()) {
            if (offers.size() < 2) {
                return;
            }
            Files.createDirectory(remains.path());
            var folders = new ArrayList<Path>();
            for (NodeId node : offers.keySet()) {
                Path folder = remains.path().resolve(Integer.toString(node.number()));
                try {
                    downloader.download(node, offers.get(node), folder);
                    folders.add(folder);
                } catch (IOException e) {
                    LOG.warn("Cannot read the damaged replica of {} on {}: {}", shard, node, e.toString());
                }
            }
            putTogether(folders, recorded, remains.path(), whole.path());
            repair.finish(whole, new Replica.Export(recorded, true)).get();
            LOG.warn("The replica of {} has been put together from {} damaged ones", shard, folders.size());
        } finally {
            offers.forEach((node, offer) -> {
                var _ = transport.send(node, Repairs.WITHDRAW, offer);
            });
        }
    }

    private Offer offer(Replica replica) throws IOException, InterruptedException, ExecutionException {
        Scratch.Place links = resources.scratch().newPlace();
        try {
            replica.exportDamaged(links.path()).get();
            return server.offerDamaged(links);
        } catch (IOException | ExecutionException e) {
            links.close();
            throw e;
        }
    }

    private Map<NodeId, Offer> offersOf(ShardId shard, List<NodeId> nodes) {
        var answers = new HashMap<NodeId, CompletableFuture<Optional<Offer>>>();
        nodes.forEach(node -> answers.put(
                node,
                transport
                        .call(node, REMAINS, shard)
                        .orTimeout(OFFER_PATIENCE_SECONDS, TimeUnit.SECONDS)
                        .handle((offer, _) -> Optional.ofNullable(offer))));
        var offers = new HashMap<NodeId, Offer>();
        answers.forEach((node, answer) -> answer.join().ifPresent(offer -> offers.put(node, offer)));
        return offers;
    }

    private void putTogether(List<Path> folders, CheckpointId recorded, Path work, Path target) throws IOException {
        Map<CheckpointId, StagedFile> staged = gatherStagedFiles(folders, work);
        Function<DamagedDatabase, Optional<List<StagedFile>>> path =
                copy -> new Holdings(copy.checkpoint(), staged).pathTo(recorded);
        List<DamagedDatabase> opened = open(folders);
        Path merged = work.resolve("merged");
        List<StagedFile> later;
        try {
            // One from which no files lead to the recorded checkpoint is too old, too new, or of another history.
            List<DamagedDatabase> oldestFirst = opened.stream()
                    .filter(copy -> path.apply(copy).isPresent())
                    .sorted(Comparator.comparingLong(copy -> copy.checkpoint().number()))
                    .toList();
            if (oldestFirst.isEmpty()) {
                throw new StorageException("No damaged replica can be brought to " + recorded);
            }
            later = path.apply(oldestFirst.getFirst()).orElseThrow();
            DamagedDatabase.merge(resources.rocks(), oldestFirst, merged);
        } finally {
            opened.forEach(DamagedDatabase::close);
        }
        ShardDatabase.create(resources.rocks(), target);
        try (ShardDatabase database = ShardDatabase.open(resources.rocks(), target, _ -> {})) {
            database.ingest(merged);
            later.forEach(file -> database.ingest(file.in(work)));
            database.verify();
            if (!database.checkpoint().equals(recorded)) {
                throw new StorageException("The files led to " + database.checkpoint() + ", and not to " + recorded);
            }
        }
        Disk.flush(target);
    }

    /** Moves a sound copy of each into one folder. */
    private static Map<CheckpointId, StagedFile> gatherStagedFiles(List<Path> folders, Path target) throws IOException {
        var staged = new HashMap<CheckpointId, StagedFile>();
        for (Path folder : folders) {
            for (Path path : Disk.list(folder)) {
                Optional<StagedFile> file = StagedFile.named(path);
                if (file.isPresent()
                        && file.get().isIntactIn(folder)
                        && staged.putIfAbsent(file.get().id(), file.get()) == null) {
                    Files.move(path, file.get().in(target));
                }
            }
        }
        return staged;
    }

    private List<DamagedDatabase> open(List<Path> folders) {
        var opened = new ArrayList<DamagedDatabase>();
        for (Path folder : folders) {
            try {
                opened.add(DamagedDatabase.open(resources.rocks(), folder));
            } catch (StorageException | IOException e) {
                LOG.warn("A damaged replica is of no use: {}", e.getMessage());
            }
        }
        return opened;
    }
}
