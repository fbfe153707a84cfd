package dev.shunt.topology;

/**
 * Where a node listens.
 *
 * @param host the machine that it shares its fate with, which need not be its address
 */
public record Peer(NodeId id, String host, String address, int sqlPort) {
    private static final int TRANSPORT_OFFSET = 300;
    private static final int LOG_OFFSET = 600;

    public int transportPort() {
        return sqlPort + TRANSPORT_OFFSET;
    }

    public int logPort() {
        return sqlPort + LOG_OFFSET;
    }
}
