package dev.shunt.replica;

import dev.shunt.replica.files.Downloader;
import dev.shunt.replica.files.FileServer;
import dev.shunt.replica.files.Offer;
import dev.shunt.replica.local.Replica;
import dev.shunt.storage.CheckpointId;
import dev.shunt.storage.checkpoint.Manifest;
import dev.shunt.storage.checkpoint.ReplicaFiles;
import dev.shunt.topology.NodeId;
import dev.shunt.topology.ShardId;
import dev.shunt.trace.files.CheckedFiles;
import dev.shunt.trace.files.NewFile;
import dev.shunt.trace.files.RunFile;
import dev.shunt.transport.Endpoint;
import dev.shunt.transport.Transport;
import dev.shunt.value.ByteReader;
import dev.shunt.value.ByteWriter;
import dev.shunt.work.WorkFailure;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes a sound replica out of several damaged or partial ones, for when there is none to copy. A file has the same bytes on every replica, and
 * ends in a checksum of each page. So each page is taken from any copy in which it is sound, whichever checkpoint that replica is at.
 */
final class Salvage {
    private static final Logger LOG = LoggerFactory.getLogger(Salvage.class);
    private static final Endpoint<ShardId, Remains> REMAINS =
            new Endpoint<>("replica.remains", ShardId.class, Remains.class);
    private static final long OFFER_PATIENCE_SECONDS = 10;
    private static final Duration WAIT_FOR_NODES = Duration.ofSeconds(1);
    private static final Duration WAIT_AFTER_A_FAILURE = Duration.ofSeconds(5);
    private static final int PIECE_BYTES = 128 * NewFile.PAGE_BYTES;

    private final Transport transport;
    private final Downloader downloader;

    /**
     * @param held the checkpoints among the manifests that it has whole
     * @param names of all the files in its folder
     */
    record Remains(Offer offer, List<Manifest> manifests, List<CheckpointId> held, Set<String> names) {}

    /** {@code replicas} is empty for a shard that this node has none of. */
    Salvage(Transport transport, FileServer server, Function<ShardId, Optional<Replica>> replicas) {
        this.transport = transport;
        downloader = new Downloader(transport);
        transport.serve(
                REMAINS,
                (_, shard) -> replicas.apply(shard)
                        .orElseThrow()
                        .inspect((files, manifests) -> new Remains(
                                server.offer(files, Manifest.filesOf(manifests)),
                                manifests,
                                manifests.stream()
                                        .map(Manifest::id)
                                        .filter(files::holds)
                                        .toList(),
                                namesIn(files))));
    }

    private static Set<String> namesIn(ReplicaFiles files) {
        try {
            return Set.copyOf(files.checked().folder().names());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Blocks. If it throws, the replica has lost nothing. */
    void run(ShardId shard, Replica replica, List<NodeId> nodes) throws CopyPostponedException, InterruptedException {
        boolean done;
        try {
            done = attempt(shard, replica, nodes);
        } catch (IOException | ExecutionException | RuntimeException e) {
            LOG.error("The damaged replicas of {} cannot be put together: {}", shard, e.toString());
            throw new CopyPostponedException(e.toString(), WAIT_AFTER_A_FAILURE);
        }
        if (!done) {
            throw new CopyPostponedException("no node that is up has some file of " + shard, WAIT_FOR_NODES);
        }
    }

    /** False if there is no need, or it takes more nodes. */
    private boolean attempt(ShardId shard, Replica replica, List<NodeId> nodes)
            throws IOException, InterruptedException, ExecutionException {
        CheckpointId recorded = replica.newestRecorded();
        Map<NodeId, Remains> remains = remainsOf(shard, nodes);
        try (Replica.Repair repair = replica.beginRepair()) {
            Optional<Manifest> manifest = remains.values().stream()
                    .flatMap(each -> each.manifests.stream())
                    .filter(each -> each.id().equals(recorded))
                    .findFirst()
                    .filter(found -> found.files().stream()
                            .allMatch(file ->
                                    remains.values().stream().anyMatch(each -> each.names.contains(file.name()))));
            if (manifest.isEmpty() || remains.values().stream().anyMatch(each -> each.held.contains(recorded))) {
                return false;
            }
            repair.findAllDamage();
            repair.copy(List.of(manifest.get()), recorded, file -> pieces -> putTogether(file, remains, pieces));
            LOG.warn("The replica of {} has been put together from {} damaged or partial ones", shard, remains.size());
            return true;
        } finally {
            remains.forEach((node, each) -> {
                var _ = transport.send(node, Repairs.WITHDRAW, each.offer);
            });
        }
    }

    private Map<NodeId, Remains> remainsOf(ShardId shard, List<NodeId> nodes) {
        var answers = new TreeMap<NodeId, CompletableFuture<Optional<Remains>>>();
        nodes.forEach(node -> answers.put(
                node,
                transport
                        .call(node, REMAINS, shard)
                        .orTimeout(OFFER_PATIENCE_SECONDS, TimeUnit.SECONDS)
                        .handle((answer, _) -> Optional.ofNullable(answer))));
        var remains = new TreeMap<NodeId, Remains>();
        answers.forEach((node, answer) -> answer.join().ifPresent(each -> remains.put(node, each)));
        return remains;
    }

    private void putTogether(RunFile file, Map<NodeId, Remains> remains, Consumer<byte[]> pieces)
            throws InterruptedException {
        var sources = new TreeMap<>(remains);
        sources.values().removeIf(each -> !each.names.contains(file.name()));
        long contentBytes = NewFile.contentBytes(file);
        var checksums = new ByteWriter();
        for (long offset = 0; offset < contentBytes; offset += PIECE_BYTES) {
            var piece = new byte[(int) Math.min(PIECE_BYTES, contentBytes - offset)];
            int checksumBytes = Integer.BYTES * Math.ceilDiv(piece.length, NewFile.PAGE_BYTES);
            var copies = new ArrayList<byte[]>();
            var claims = new ArrayList<ByteReader>();
            for (NodeId node : List.copyOf(sources.keySet())) {
                Offer offer = sources.get(node).offer;
                try {
                    copies.add(downloader.readRemains(node, offer, file, offset, piece.length));
                    claims.add(new ByteReader(
                            downloader.readRemains(node, offer, file, contentBytes + checksums.size(), checksumBytes)));
                } catch (IOException e) {
                    LOG.warn("Cannot read what is left of {} on {}: {}", file.name(), node, e.toString());
                    sources.remove(node);
                }
            }
            for (int page = 0; page < piece.length; page += NewFile.PAGE_BYTES) {
                checksums.writeInt(takeSoundPage(
                                copies, claims.stream().map(ByteReader::readInt).toList(), piece, page)
                        .orElseThrow(
                                () -> new WorkFailure.DamagedFile(file.name(), "one page is bad in all its copies")));
            }
            pieces.accept(piece);
        }
        pieces.accept(checksums.toByteArray());
    }

    /** Gives its checksum. A copy's own checksum of it may be what is damaged, so any copy's will do. */
    private static OptionalInt takeSoundPage(List<byte[]> copies, List<Integer> claimed, byte[] piece, int from) {
        int length = Math.min(NewFile.PAGE_BYTES, piece.length - from);
        for (byte[] copy : copies) {
            int checksum = CheckedFiles.checksum(copy, from, length);
            if (claimed.contains(checksum)) {
                System.arraycopy(copy, from, piece, from, length);
                return OptionalInt.of(checksum);
            }
        }
        return OptionalInt.empty();
    }
}
