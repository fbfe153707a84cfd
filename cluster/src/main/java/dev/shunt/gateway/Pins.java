package dev.shunt.gateway;

import dev.shunt.protocol.EpochId;
import dev.shunt.protocol.Retention;
import dev.shunt.protocol.ToWorker;
import dev.shunt.topology.NodeId;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * The epochs that this node's reads use. A read that is still asking for its point will be given one no older than the
 * newest that this node knew of when it began, so holding that floor closes the gap without a round trip or a timer.
 */
final class Pins {
    private final TreeMap<EpochId, Integer> floors = new TreeMap<>();
    private final TreeMap<EpochId, Integer> pinned = new TreeMap<>();
    private EpochId published = EpochId.NONE;
    private EpochId newest = EpochId.NONE;
    private Set<NodeId> relieved = Set.of();

    /** What is held for a read that is asking. During a large load it may be given the published epoch beside a newer one. */
    record Asking(EpochId floor, EpochId published) {}

    synchronized void observe(ToWorker.Probe probe) {
        published = Collections.max(List.of(published, probe.published()));
        newest = Collections.max(List.of(newest, published, probe.latest()));
        relieved = probe.relieved();
    }

    /** Whether the node is slow and others have taken over its shards, so that a read there is better begun again. */
    synchronized boolean isRelieved(NodeId node) {
        return relieved.contains(node);
    }

    synchronized boolean knowsNoneAfter(EpochId epoch) {
        return newest.compareTo(epoch) <= 0;
    }

    synchronized Asking beginAsking() {
        floors.merge(newest, 1, Integer::sum);
        pin(published);
        return new Asking(newest, published);
    }

    synchronized void endAsking(Asking asking) {
        decrement(floors, asking.floor);
        release(asking.published);
    }

    synchronized void pin(EpochId epoch) {
        pinned.merge(epoch, 1, Integer::sum);
    }

    synchronized void release(EpochId epoch) {
        decrement(pinned, epoch);
    }

    synchronized Retention retention() {
        return new Retention(floors.isEmpty() ? newest : floors.firstKey(), new TreeSet<>(pinned.keySet()))
                .and(Retention.of(published, newest));
    }

    private static void decrement(Map<EpochId, Integer> counts, EpochId epoch) {
        counts.computeIfPresent(epoch, (_, count) -> count == 1 ? null : count - 1);
    }
}
