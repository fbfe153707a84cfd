package dev.shunt.engine;

import dev.shunt.topology.NodeId;

/** Carries a message to another node's {@link Engine#receive}. It is called from any thread and must not block. */
public interface Outbox {
    void send(NodeId to, byte[] message);
}
