package dev.shunt.topology;

/**
 * Where a node listens.
 *
 * @param host the machine that it shares its fate with, which need not be its address
 */
public record Peer(NodeId id, String host, String address, int sqlPort) {
    private static final int TRANSPORT_OFFSET = 300;

    public int transportPort() {
        return sqlPort + TRANSPORT_OFFSET;
    }
}
