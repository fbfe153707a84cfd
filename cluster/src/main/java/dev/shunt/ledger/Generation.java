package dev.shunt.ledger;

import dev.shunt.topology.NodeId;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;

/** One unbroken run of epochs from a checkpoint, with a fixed leader for each shard. */
public record Generation(long number, List<NodeId> leaders) {
    public SortedSet<NodeId> members() {
        return new TreeSet<>(leaders);
    }
}
