package dev.shunt.coordinator.placement;

import dev.shunt.protocol.LoadFile;
import dev.shunt.topology.NodeId;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/** Which files of committed loads one run of a node has. For a file that it has not been asked about, the log's word stands. */
final class FileStock {
    final NodeId node;
    final long incarnation;
    /** False until its first answer, as it may have started with another disk. */
    boolean known;

    boolean beingAsked;
    private final Map<LoadFile.Name, Boolean> whole = new HashMap<>();

    FileStock(NodeId node, long incarnation) {
        this.node = node;
        this.incarnation = incarnation;
    }

    boolean has(LoadFile file) {
        return whole.getOrDefault(file.name(), file.holders().contains(node));
    }

    boolean wasAskedAbout(LoadFile file) {
        return whole.containsKey(file.name());
    }

    /** A list says less than reading or writing the file has. */
    void listed(LoadFile file, boolean present) {
        whole.putIfAbsent(file.name(), present);
    }

    void found(LoadFile file, boolean isWhole) {
        whole.put(file.name(), isWhole);
    }

    void retain(Set<LoadFile.Name> needed) {
        whole.keySet().retainAll(needed);
    }
}
