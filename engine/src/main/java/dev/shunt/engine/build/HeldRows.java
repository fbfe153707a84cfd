package dev.shunt.engine.build;

import dev.shunt.topology.NodeId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The rows for each peer that are too few for a message so far. */
final class HeldRows {
    private final Map<NodeId, List<ShuffleMessage.Rows>> rows = new HashMap<>();
    private final Map<NodeId, Long> bytes = new HashMap<>();

    /** Returns how many bytes are now held for the peer. */
    long add(NodeId peer, ShuffleMessage.Rows more) {
        rows.computeIfAbsent(peer, _ -> new ArrayList<>()).add(more);
        return bytes.merge(peer, (long) more.packed().length, Long::sum);
    }

    List<ShuffleMessage.Rows> take(NodeId peer) {
        return bytes.remove(peer) == null ? List.of() : rows.remove(peer);
    }
}
