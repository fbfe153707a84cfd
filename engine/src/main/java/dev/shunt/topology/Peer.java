package dev.shunt.topology;

import java.util.Optional;

/**
 * Where a node listens.
 *
 * @param host the machine that it shares its fate with, which need not be its address
 */
public record Peer(NodeId id, String host, String address, int sqlPort) {
    private static final int TRANSPORT_OFFSET = 300;
    private static final int CONSOLE_OFFSET = 600;
    private static final int HIGHEST_PORT = 65_535;

    /** Reads {@code ADDRESS:PORT}. Without a host, the address stands for it. */
    public static Peer parse(NodeId id, String endpoint, Optional<String> host) {
        int colon = endpoint.lastIndexOf(':');
        int port = endpoint.matches("[^\\s,]+:\\d{1,5}") ? Integer.parseInt(endpoint.substring(colon + 1)) : 0;
        if (port < 1 || port > HIGHEST_PORT - CONSOLE_OFFSET) {
            throw new IllegalArgumentException("a node is ADDRESS:PORT, and not " + endpoint);
        }
        if (host.isPresent() && !host.get().matches("[^\\s,]+")) {
            throw new IllegalArgumentException(
                    "a host's name is one word without commas, and not '" + host.get() + "'");
        }
        String address = endpoint.substring(0, colon);
        return new Peer(id, host.orElse(address), address, port);
    }

    public String endpoint() {
        return address + ":" + sqlPort;
    }

    /** Where the node that speaks SQL on this port serves the console, its metrics and its health. */
    public static int consolePort(int sqlPort) {
        return sqlPort + CONSOLE_OFFSET;
    }

    public int transportPort() {
        return sqlPort + TRANSPORT_OFFSET;
    }
}
