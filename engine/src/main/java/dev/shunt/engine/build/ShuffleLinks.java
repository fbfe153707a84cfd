package dev.shunt.engine.build;

import dev.shunt.topology.NodeId;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Numbers one backfill's messages of rows, so that each counts once, and as memory until it is acknowledged. */
final class ShuffleLinks {
    private record Sent(NodeId peer, int number) {}

    private record Unacknowledged(int bytes, Runnable then) {}

    private final ShuffleMemory memory;
    private final Map<NodeId, Integer> counts = new HashMap<>();
    private final Map<Sent, Unacknowledged> unacknowledged = new HashMap<>();
    private final Map<NodeId, BitSet> received = new HashMap<>();

    ShuffleLinks(ShuffleMemory memory) {
        this.memory = memory;
    }

    /** Returns the message's number. */
    int send(NodeId peer, int bytes, Runnable whenAcknowledged) {
        int number = counts.merge(peer, 1, Integer::sum) - 1;
        unacknowledged.put(new Sent(peer, number), new Unacknowledged(bytes, whenAcknowledged));
        memory.sent(bytes);
        return number;
    }

    /** Returns what has waited for that. */
    Runnable acknowledged(NodeId peer, int number) {
        Unacknowledged message = unacknowledged.remove(new Sent(peer, number));
        memory.sent(message == null ? 0 : -message.bytes);
        return message == null ? () -> {} : message.then;
    }

    /** False the second time. */
    boolean isNew(NodeId peer, int number) {
        BitSet numbers = received.computeIfAbsent(peer, _ -> new BitSet());
        boolean isNew = !numbers.get(number);
        numbers.set(number);
        return isNew;
    }

    /** Returns all that has waited for an acknowledgement. */
    List<Runnable> forget() {
        unacknowledged.values().forEach(message -> memory.sent(-message.bytes));
        List<Runnable> waiting =
                unacknowledged.values().stream().map(Unacknowledged::then).toList();
        unacknowledged.clear();
        return waiting;
    }
}
