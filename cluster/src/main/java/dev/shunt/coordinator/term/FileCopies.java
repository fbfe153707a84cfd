package dev.shunt.coordinator.term;

import dev.shunt.protocol.LoadFile;
import dev.shunt.topology.NodeId;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * What the coordinator last found of the files of committed loads.
 *
 * @param waiting whether there are any that no checkpoint holds yet
 * @param complete the nodes that have all that they should, each with the incarnation that this is known of
 * @param standIns the nodes that hold a file though the log does not say so
 */
public record FileCopies(boolean waiting, Map<NodeId, Long> complete, Map<LoadFile.Name, List<NodeId>> standIns) {
    public static final FileCopies NONE = new FileCopies(false, Map.of(), Map.of());

    /** The file with every node from which it might be read. */
    public LoadFile locate(LoadFile file) {
        List<NodeId> more = standIns.get(file.name());
        return more == null
                ? file
                : file.heldBy(
                        Stream.concat(more.stream(), file.holders().stream()).toList());
    }
}
