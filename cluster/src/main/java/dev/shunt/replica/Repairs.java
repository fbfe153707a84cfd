package dev.shunt.replica;

import dev.shunt.replica.files.Downloader;
import dev.shunt.replica.files.FileServer;
import dev.shunt.replica.files.Offer;
import dev.shunt.replica.local.Replica;
import dev.shunt.replica.local.Resources;
import dev.shunt.storage.CheckpointId;
import dev.shunt.storage.ReserveReachedException;
import dev.shunt.storage.StorageException;
import dev.shunt.storage.checkpoint.Manifest;
import dev.shunt.storage.checkpoint.ReplicaFiles;
import dev.shunt.storage.state.DiskAccount.Promise;
import dev.shunt.topology.NodeId;
import dev.shunt.topology.ShardId;
import dev.shunt.trace.files.ColdReads;
import dev.shunt.trace.files.RunFile;
import dev.shunt.transport.Endpoint;
import dev.shunt.transport.Transport;
import dev.shunt.work.Credits;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Both sides of a repair: the source offers the files of its checkpoints, and the target downloads those that it lacks. */
final class Repairs {
    private static final Logger LOG = LoggerFactory.getLogger(Repairs.class);
    private static final Endpoint<Request, Offered> EXPORT =
            new Endpoint<>("replica.export", Request.class, Offered.class);
    static final Endpoint<Offer, Void> WITHDRAW = new Endpoint<>("replica.withdraw", Offer.class, Void.class);
    private static final long EXPORT_PATIENCE_SECONDS = 60;
    private static final Duration WAIT_FOR_A_TURN = Duration.ofMillis(500);
    private static final Duration WAIT_FOR_ROOM = Duration.ofSeconds(5);

    private final Transport transport;
    private final Resources resources;
    private final FileServer server;
    private final CopyLimits limits;
    private final RoomForCopies room;
    private final Function<ShardId, Replica> replicas;
    private final Downloader downloader;
    private final CopyPace pace = new CopyPace(
            Runtime.getRuntime().availableProcessors(),
            () -> Credits.OF_NODE.areEpochsLate() || ColdReads.OF_NODE.leadersUseTheDisk());
    private volatile boolean gentle;

    Repairs(
            Transport transport,
            Resources resources,
            FileServer server,
            RoomForCopies room,
            Function<ShardId, Replica> replicas) {
        this.transport = transport;
        this.resources = resources;
        this.server = server;
        this.room = room;
        limits = new CopyLimits(server);
        this.replicas = replicas;
        downloader = new Downloader(transport, () -> gentle);
        transport.serve(
                EXPORT, (_, request) -> replicas.apply(request.shard()).inspect((files, _) -> export(files, request)));
        transport.serve(WITHDRAW, (_, offer) -> {
            server.withdraw(offer.id());
            return CompletableFuture.completedFuture(null);
        });
    }

    void spareTheNetwork(boolean spare) {
        gentle = spare;
    }

    CompletableFuture<Void> repair(ShardId shard, NodeId source) {
        Replica replica = replicas.apply(shard);
        Replica.Repair repair = replica.beginRepair();
        return resources.submit(() -> {
            try (repair) {
                repair.findAllDamage();
                var request = new Request(
                        shard, replica.files().map(ReplicaFiles::soundFiles).orElse(List.of()));
                Offered offered =
                        transport.call(source, EXPORT, request).get(EXPORT_PATIENCE_SECONDS, TimeUnit.SECONDS);
                Offer offer = offered.offer()
                        .orElseThrow(
                                () -> new CopyPostponedException(source + " is sending other copies", WAIT_FOR_A_TURN));
                List<RunFile> onlyForThis = recordedFilesLacking(replica, offered);
                try (Promise promised =
                        room.forARepair(shard, offer.bytes()).orElseThrow(() -> noRoomFor(shard, offer))) {
                    if (offered.whole()) {
                        LOG.info("copying {} from {}", shard, source);
                    }
                    repair.copy(
                            offered.manifests(),
                            offered.installed(),
                            file -> sparingTheCache(
                                    offered.whole(),
                                    RoomForCopies.within(
                                            promised,
                                            givingWay(
                                                    shard, offered.whole(), downloader.source(source, offer, file)))));
                } catch (ReserveReachedException _) {
                    replica.files().ifPresent(files -> files.deleteUnnamed(onlyForThis));
                    throw noRoomFor(shard, offer);
                } finally {
                    var _ = transport.send(source, WITHDRAW, offer);
                }
                return null;
            }
        });
    }

    /** A whole replica would push as much of the leaders' pages out of memory. */
    private static ReplicaFiles.Source sparingTheCache(boolean whole, ReplicaFiles.Source download) {
        return new ReplicaFiles.Source() {
            @Override
            public void copyTo(Consumer<byte[]> pieces) throws IOException, InterruptedException {
                download.copyTo(pieces);
            }

            @Override
            public boolean sparesTheCache() {
                return whole && ColdReads.OF_NODE.leadersAreAtWork();
            }
        };
    }

    /** While it waits it asks for no further chunk, which spares the source, the link and the disk too. */
    private ReplicaFiles.Source givingWay(ShardId shard, boolean whole, ReplicaFiles.Source download) {
        return pieces -> download.copyTo(piece -> {
            pieces.accept(piece);
            if (room.isThirdCopy(shard)) {
                Credits.OF_NODE.giveWay();
                if (whole) {
                    var _ = pace.took(piece.length);
                }
            }
        });
    }

    private Offered export(ReplicaFiles files, Request request) {
        List<Manifest> held = files.manifests().stream()
                .filter(manifest -> files.holds(manifest.id()))
                .toList();
        if (held.isEmpty()) {
            throw new StorageException("The replica of " + request.shard() + " is damaged");
        }
        Offer all = server.offer(files, Manifest.filesOf(held));
        var lacking = new ArrayList<>(all.files());
        lacking.removeAll(Set.copyOf(request.present()));
        var offer = new Offer(all.id(), lacking);
        boolean whole = 2 * offer.bytes() > all.bytes();
        boolean admitted = !whole || limits.startSending(offer);
        if (!admitted) {
            server.withdraw(offer.id());
        } else if (whole) {
            server.markWhole(offer.id());
        }
        return new Offered(
                admitted ? Optional.of(offer) : Optional.empty(),
                held,
                files.installed().orElse(Manifest.ORIGIN).id(),
                whole);
    }

    /** Of any other file, this node may have told the leader that it keeps the third copy. */
    private static List<RunFile> recordedFilesLacking(Replica replica, Offered offered) {
        return offered.manifests().stream()
                .filter(manifest -> manifest.id().equals(offered.installed()))
                .flatMap(manifest -> manifest.files().stream())
                .filter(replica::lacks)
                .toList();
    }

    private static CopyPostponedException noRoomFor(ShardId shard, Offer offer) {
        String reason = "%s needs %d MiB, for which this disk has no room now".formatted(shard, offer.bytes() >> 20);
        LOG.warn("A copy of {}. It waits for other copies to end, or for room to be made.", reason);
        return new CopyPostponedException(reason, WAIT_FOR_ROOM);
    }

    record Request(ShardId shard, List<RunFile> present) {}

    /**
     * @param offer lists what the target lacks; there is none while the source is sending all the whole copies that it may
     * @param whole whether the target lacks most of the replica
     */
    record Offered(Optional<Offer> offer, List<Manifest> manifests, CheckpointId installed, boolean whole) {}
}
