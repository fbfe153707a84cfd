package dev.shunt.transport;

import dev.shunt.topology.NodeId;

/** Gives the transport this node's founding, and hears those of its peers. It is called on network threads. */
public interface FoundingSource {

    Founding own();

    /** Called at each greeting, which is several times a second for a peer that is up and not admitted. */
    default void heard(NodeId peer, Founding theirs) {}
}
