package dev.shunt.engine.build;

import dev.shunt.topology.NodeId;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;

/** Numbers one backfill's messages of rows, so that each counts once, and as memory until it is acknowledged. */
final class ShuffleLinks {
    private record Sent(NodeId peer, int number) {}

    private final ShuffleMemory memory;
    private final Map<NodeId, Integer> counts = new HashMap<>();
    private final Map<Sent, Integer> unacknowledgedBytes = new HashMap<>();
    private final Map<NodeId, BitSet> received = new HashMap<>();

    ShuffleLinks(ShuffleMemory memory) {
        this.memory = memory;
    }

    /** Returns the message's number. */
    int send(NodeId peer, int bytes) {
        int number = counts.merge(peer, 1, Integer::sum) - 1;
        unacknowledgedBytes.put(new Sent(peer, number), bytes);
        memory.sent(bytes);
        return number;
    }

    void acknowledged(NodeId peer, int number) {
        Integer bytes = unacknowledgedBytes.remove(new Sent(peer, number));
        memory.sent(bytes == null ? 0 : -bytes);
    }

    /** False the second time. */
    boolean isNew(NodeId peer, int number) {
        BitSet numbers = received.computeIfAbsent(peer, _ -> new BitSet());
        boolean isNew = !numbers.get(number);
        numbers.set(number);
        return isNew;
    }

    void forget() {
        unacknowledgedBytes.values().forEach(bytes -> memory.sent(-bytes));
        unacknowledgedBytes.clear();
    }
}
