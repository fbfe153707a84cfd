package dev.shunt.transport;

import dev.shunt.topology.NodeId;
import java.util.Optional;

/** Gives the transport this node's founding, and hears those of its peers. It is called on network threads. */
public interface FoundingSource {
    FoundingSource UNNAMED = () -> Founding.UNNAMED;

    Founding own();

    /** The id of the graph in this node's log, if it has one. Asked only while the founding has no name. */
    default Optional<String> graph() {
        return Optional.empty();
    }

    /** Called at each greeting, which is several times a second for a peer that is up and not admitted. */
    default void heard(NodeId peer, Founding theirs) {}
}
