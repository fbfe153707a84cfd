package dev.shunt.upgrade;

import dev.shunt.change.Units;
import dev.shunt.topology.ClusterShape;
import dev.shunt.topology.NodeId;
import dev.shunt.transport.Transport;
import dev.shunt.upgrade.ConversionCalls.BaseRows;
import dev.shunt.upgrade.ConversionCalls.Digest;
import dev.shunt.upgrade.ConversionCalls.Holdings;
import dev.shunt.upgrade.ConversionCalls.ShardRows;
import dev.shunt.upgrade.agree.Headcount;
import dev.shunt.upgrade.agree.Provenance;
import dev.shunt.upgrade.agree.Provenance.Kinship;
import dev.shunt.upgrade.released.ReleasedFolder.ShardCopy;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Which nodes hold which shards at the old cluster's last checkpoint, and how much room they have. */
final class Inventory {
    /** Rows lie in the files of loads, and in checkpoints that are not yet packed, before they take what they do now. */
    private static final int ROOM_FOR_EACH_BYTE = 3;

    /** The cluster takes no write with less. */
    private static final long RESERVE_BYTES = 256 << 20;

    /** @param isProven whether its folder shows that it is this cluster's */
    record Copy(NodeId node, ShardCopy files, long bytes, boolean isProven) {}

    private final Transport transport;
    private final Headcount headcount;
    private final BaseRows rows;
    private final SortedMap<NodeId, Holdings> holdings = new TreeMap<>();
    private final List<Copy> copies = new ArrayList<>();

    /** Asks the nodes, which must not be of another cluster. */
    Inventory(Transport transport, Headcount headcount, Collection<NodeId> nodes, Provenance provenance, BaseRows rows)
            throws Unconvertible {
        this.transport = transport;
        this.headcount = headcount;
        this.rows = rows;
        Map<NodeId, CompletableFuture<Holdings>> answers = nodes.stream()
                .collect(Collectors.toMap(node -> node, node -> transport.call(node, ConversionCalls.HOLDINGS, rows)));
        answers.forEach((node, answer) -> holdings.put(node, answer.join()));
        for (NodeId node : holdings.keySet()) {
            Holdings own = holdings.get(node);
            boolean proven = headcount.standings().get(node).provenance().to(provenance) == Kinship.SAME;
            if (proven && own.isAhead()) {
                throw new Unconvertible("the log lacks writes that %s has saved, so the voters' disks are old copies%s"
                        .formatted(node, listOf(own.faults().stream())));
            }
            own.held()
                    .forEach(held -> copies.add(new Copy(
                            node,
                            held.copy(),
                            held.bytes(),
                            proven && !held.copy().doubted())));
        }
    }

    /** Throws unless every shard has a copy, and every node has room for its share. */
    void check(ClusterShape shape, long tailBytes) throws IOException {
        long bytes = tailBytes;
        for (int shard = 0; shard < shape.shardCount(); shard++) {
            if (of(shard).isEmpty() && !Seed.isEmpty(rows)) {
                throw lackOf(shard, List.of());
            }
            bytes += of(shard).stream().mapToLong(Copy::bytes).max().orElse(0);
        }
        long needed = RESERVE_BYTES
                + ROOM_FOR_EACH_BYTE * bytes * shape.replicaCount() / Math.max(shape.replicaCount(), holdings.size());
        for (Map.Entry<NodeId, Holdings> node : holdings.entrySet()) {
            if (node.getValue().freeBytes() < needed) {
                throw new Unconvertible("%s has %s of free disk, and needs %s for a second copy of its tables"
                        .formatted(node.getKey(), Units.size(node.getValue().freeBytes()), Units.size(needed)));
            }
        }
    }

    /**
     * The copies that may be used, first that whose turn it is. One that is not proven counts only if another node's has the same
     * rows.
     *
     * @param recognised gets the nodes whose copies have shown in this way whose they are
     */
    List<Copy> verified(int shard, Collection<NodeId> recognised) {
        List<Copy> all = of(shard);
        List<Copy> usable = all;
        if (!all.stream().allMatch(Copy::isProven)) {
            Map<Copy, CompletableFuture<Digest>> digests = all.stream()
                    .collect(Collectors.toMap(
                            copy -> copy,
                            copy -> transport.call(
                                    copy.node, ConversionCalls.DIGEST, new ShardRows(copy.files, rows))));
            usable = all.stream()
                    .filter(copy -> copy.isProven || isConfirmed(copy, digests))
                    .toList();
            usable.stream()
                    .filter(copy -> digests.get(copy).join().hasRows())
                    .forEach(copy -> recognised.add(copy.node));
        }
        int nodes = headcount.nodes().last().number() + 1;
        return usable.stream()
                .sorted(Comparator.comparing(copy -> Math.floorMod(copy.node.number() - shard, nodes)))
                .toList();
    }

    /** A copy that is proven outweighs any number of others. */
    private static boolean isConfirmed(Copy copy, Map<Copy, CompletableFuture<Digest>> digests) {
        List<Copy> others = digests.keySet().stream()
                .filter(other -> !other.node.equals(copy.node)
                        && digests.get(other).join().hash().isPresent())
                .toList();
        boolean anyIsProven = others.stream().anyMatch(Copy::isProven);
        Optional<String> hash = digests.get(copy).join().hash();
        return others.stream()
                .filter(other -> other.isProven || !anyIsProven)
                .anyMatch(other -> digests.get(other).join().hash().equals(hash));
    }

    /** @param damage what was found in its copies as they were read */
    IOException lackOf(int shard, List<String> damage) {
        String faults = listOf(
                Stream.concat(damage.stream(), holdings.values().stream().flatMap(own -> own.faults().stream())));
        return lackOf(
                headcount,
                "no node has a copy of shard %s that is sound, and known to be this cluster's%s"
                        .formatted(shard, faults));
    }

    /** It is final only if no other node could come. */
    static IOException lackOf(Headcount headcount, String what) {
        return headcount.absent().isEmpty()
                ? new Unconvertible(what)
                : new IOException("%s must start, as %s".formatted(headcount.absent(), what));
    }

    private static String listOf(Stream<String> faults) {
        return faults.map(fault -> "\n  " + fault).collect(Collectors.joining());
    }

    private List<Copy> of(int shard) {
        return copies.stream().filter(copy -> copy.files.shard() == shard).toList();
    }
}
