package dev.shunt.engine.build;

import dev.shunt.topology.NodeId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * The pieces of a backfill's scans that began between two epochs, as one node sees them. Its {@link RunningBackfill} guards it.
 *
 * <p>One epoch closes the range on all nodes. No scan waits for that: later pieces belong to the next range, and their rows are kept
 * apart. Once every node has sorted all that this range's pieces sent it, another epoch saves the runs and the scans' points on every
 * shard. So any checkpoint has both or neither.
 */
final class ScanRange {
    /** The one that began it. */
    final long epoch;

    /** By shard, for each pass: the key after its last piece so far, and the rows that its pieces of this range have read. */
    final Map<Integer, ScanPoint[]> points = new HashMap<>();

    final Map<NodeId, Integer> messagesSent = new HashMap<>();
    final Map<NodeId, Integer> messagesReceived = new HashMap<>();
    final Map<NodeId, Integer> messagesExpected = new HashMap<>();
    private final Map<Long, ChunkPile> piles = new TreeMap<>();
    final HeldRows held = new HeldRows();

    int runningPieces;
    int runningSorts;

    /** Whether this node has sent its last row. */
    boolean sent;

    ScanRange(long epoch) {
        this.epoch = epoch;
    }

    void startAt(int shard, List<ScanPoint> reached) {
        points.put(
                shard,
                reached.stream()
                        .map(point -> new ScanPoint(point.position(), 0))
                        .toArray(ScanPoint[]::new));
    }

    ScanRange next(long nextEpoch) {
        var next = new ScanRange(nextEpoch);
        points.forEach((shard, own) -> next.startAt(shard, List.of(own)));
        return next;
    }

    ChunkPile pile(int shard, int part) {
        return piles.computeIfAbsent(key(shard, part), _ -> new ChunkPile(this, shard, part));
    }

    List<ChunkPile> piles() {
        return new ArrayList<>(piles.values());
    }

    void beginSort(ChunkPile pile) {
        piles.remove(key(pile.shard, pile.part));
        runningSorts++;
    }

    private static long key(int shard, int part) {
        return (long) shard << Integer.SIZE | part;
    }

    boolean hasAllRows(Set<NodeId> peers) {
        return sent
                && peers.stream()
                        .allMatch(peer -> messagesReceived.getOrDefault(peer, 0).equals(messagesExpected.get(peer)));
    }

    boolean isSorted(Set<NodeId> peers) {
        return runningSorts == 0 && piles.isEmpty() && hasAllRows(peers);
    }
}
