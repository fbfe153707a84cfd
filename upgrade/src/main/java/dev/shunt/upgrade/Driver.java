package dev.shunt.upgrade;

import dev.shunt.database.Database;
import dev.shunt.database.SourceOffset;
import dev.shunt.ledger.Import;
import dev.shunt.ledger.Step;
import dev.shunt.topology.NodeId;
import dev.shunt.transport.Transport;
import dev.shunt.upgrade.ConversionCalls.Fence;
import dev.shunt.upgrade.ConversionCalls.ShardRows;
import dev.shunt.upgrade.ConversionCalls.WriteShard;
import dev.shunt.upgrade.agree.Attempt;
import dev.shunt.upgrade.agree.Headcount;
import dev.shunt.upgrade.released.CommittedTail.FileOfLoad;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the import, on a node that has the chosen log. How far that is, it learns from the new ledger alone. */
final class Driver {
    private static final Logger LOG = LoggerFactory.getLogger(Driver.class);

    private final Attempt attempt;
    private final Seed seed;
    private final Transport transport;
    private final Database database;
    private final Set<NodeId> recognised = ConcurrentHashMap.newKeySet();
    private final Map<Inventory.Copy, String> damage = new ConcurrentHashMap<>();

    /** The transport reaches only nodes of this attempt. */
    Driver(Attempt attempt, Seed seed, Transport transport, Database database) {
        this.attempt = attempt;
        this.seed = seed;
        this.transport = transport;
        this.database = database;
    }

    /** Does the next part of the work. */
    void advance(NodeId coordinator, Import.Progress progress, Headcount headcount) throws IOException {
        List<Integer> shards = IntStream.range(0, seed.begin().shape().shardCount())
                .filter(shard -> !Seed.isEmpty(seed.baseRows()) && !isDone(progress, PieceWriter.streamOf(shard)))
                .boxed()
                .toList();
        if (progress.stage() == Import.Stage.AWAITED || progress.isCorrectedBy(seed.begin())) {
            take(coordinator, seed.begin());
            LOG.info("The graph, the users and the history are imported.");
        } else if (!shards.isEmpty()) {
            var inventory =
                    new Inventory(transport, headcount, membersIn(headcount), attempt.provenance(), seed.baseRows());
            ConversionCalls.awaitAll(shards.stream()
                    .map(shard ->
                            ConversionCalls.on(Thread::startVirtualThread, () -> write(shard, inventory, progress)))
                    .toList());
        } else if (!isDone(progress, PieceWriter.TAIL)) {
            writeTail(progress, headcount);
            LOG.info("The old log's tail is imported.");
        } else if (progress.isSaved()) {
            fence(headcount);
            LOG.info("A checkpoint has all rows, and the old release is shut out.");
            take(coordinator, seed.end());
        }
    }

    /** A copy that proves damaged is passed over the next time. */
    private Void write(int shard, Inventory inventory, Import.Progress progress) throws IOException {
        Inventory.Copy copy = inventory.verified(shard, recognised).stream()
                .filter(usable -> !damage.containsKey(usable))
                .findFirst()
                .orElseThrow(() -> inventory.lackOf(shard, List.copyOf(damage.values())));
        var request = new WriteShard(
                new ShardRows(copy.files(), seed.baseRows()),
                seed.tables(),
                versionOf(progress, PieceWriter.streamOf(shard)));
        Optional<String> found = transport
                .call(copy.node(), ConversionCalls.WRITE, request)
                .join()
                .damage();
        if (found.isPresent()) {
            LOG.warn("On {}, {}", copy.node(), found.get());
            damage.put(copy, found.get());
        } else {
            LOG.info("Shard {} is imported, from {}.", shard, copy.node());
        }
        return null;
    }

    private void writeTail(Import.Progress progress, Headcount headcount) throws IOException {
        try (var writer =
                new PieceWriter(database, seed.tables(), PieceWriter.TAIL, versionOf(progress, PieceWriter.TAIL))) {
            seed.tail().forEach(file -> fetch(file, headcount), writer::add);
            writer.finish();
        }
    }

    private byte[] fetch(FileOfLoad file, Headcount headcount) throws IOException {
        List<NodeId> nodes = membersIn(headcount).stream()
                .sorted(Comparator.comparing(node -> !file.holders().contains(node.number())))
                .toList();
        for (NodeId node : nodes) {
            Optional<byte[]> contents =
                    transport.call(node, ConversionCalls.FILE, file).join().contents();
            if (contents.isPresent()) {
                return contents.get();
            }
        }
        throw Inventory.lackOf(
                headcount,
                "no node has a sound copy of loads/%s-%s, which has rows that were committed"
                        .formatted(file.name().load(), file.name().number()));
    }

    /** Only if that lets the import end, and never a node with a longer log, which the old release may yet need. */
    private void fence(Headcount headcount) throws IOException {
        if (!attempt.voters().hasMajorityIn(headcount.those(node -> node.canConfirm(attempt)))) {
            throw new IOException("most of the old voters %s must start"
                    .formatted(attempt.voters().all()));
        }
        for (NodeId node : membersIn(headcount)) {
            if (!headcount.standings().get(node).isBeyond(attempt)) {
                transport
                        .call(node, ConversionCalls.FENCE, new Fence(recognised.contains(node)))
                        .join();
            }
        }
    }

    /** One that has yet to join is waited for, as it may have the only copy of something. */
    private Set<NodeId> membersIn(Headcount headcount) {
        return headcount.kinOf(attempt.provenance());
    }

    private void take(NodeId coordinator, Step step) throws IOException {
        if (!transport
                .call(coordinator, Import.STEP, new Import.Request(step))
                .join()
                .applied()) {
            throw new IOException("the new log has moved on");
        }
    }

    private static boolean isDone(Import.Progress progress, String stream) {
        return offsetOf(progress, stream).text().equals(PieceWriter.DONE);
    }

    private static long versionOf(Import.Progress progress, String stream) {
        return offsetOf(progress, stream).version();
    }

    private static SourceOffset offsetOf(Import.Progress progress, String stream) {
        return progress.offsets().stream()
                .filter(offset -> offset.name().equals(stream))
                .findFirst()
                .orElse(new SourceOffset(stream, 0, ""));
    }
}
