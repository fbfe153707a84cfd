package dev.shunt.client;

import com.sun.management.OperatingSystemMXBean;
import dev.shunt.topology.Peer;
import java.lang.management.ManagementFactory;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.IntStream;

/**
 * What {@code up} remembers of a cluster on this machine.
 *
 * @param nodes how many it has ever had, drained ones too
 * @param started whether it has ever served; from then on no node may format its disk as new
 */
public record LocalLayout(String name, int founders, int nodes, int port, int shards, boolean started) {
    /** The transport's ports start this far above the SQL ports. */
    private static final int MOST_NODES = 300;

    private static final int MOST_SHARDS_PER_NODE = 16;

    public static LocalLayout fresh(int nodes, int port, Optional<Integer> shards) {
        requireSize(nodes, shards.orElse(nodes));
        int shardsPerNode = Math.clamp(Math.round((float) machineCores() / nodes), 1, MOST_SHARDS_PER_NODE);
        return new LocalLayout(
                "local-" + UUID.randomUUID(), nodes, nodes, port, shards.orElse(nodes * shardsPerNode), false);
    }

    public ClusterUrl url() {
        return new ClusterUrl(
                "shunt",
                Optional.empty(),
                IntStream.range(0, nodes).mapToObj(this::endpoint).toList(),
                TlsOptions.forLocalCluster());
    }

    /** Every node serves the same one. */
    public String consoleUrl(int node) {
        return "http://127.0.0.1:" + Peer.consolePort(port + node);
    }

    String endpoint(int node) {
        return "127.0.0.1:" + (port + node);
    }

    LocalLayout afterFirstStart() {
        return new LocalLayout(name, founders, nodes, port, shards, true);
    }

    LocalLayout grownTo(int more) {
        requireSize(more, shards);
        return new LocalLayout(name, founders, more, port, shards, started);
    }

    /** More than a fair share, because the nodes are seldom all busy at the same moment. */
    int coresPerNode() {
        return Math.min(machineCores(), Math.max(2, 3 * machineCores() / (2 * nodes)));
    }

    /** With so many JVMs, the optimising compiler would take more of the machine than it gives back. */
    boolean isCrowded() {
        return nodes > Math.max(8, machineCores() / 2);
    }

    String defaultMemory() {
        long machineMegabytes =
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize() >> 20;
        return Math.clamp(machineMegabytes * 3 / 5 / nodes, 640, nodes == 1 ? 24 << 10 : 8 << 10) + "m";
    }

    private static void requireSize(int nodes, int shards) {
        if (nodes < 1 || nodes > MOST_NODES || shards < 1) {
            throw new IllegalArgumentException(
                    "a local cluster has 1 to " + MOST_NODES + " nodes, and at least one shard");
        }
    }

    private static int machineCores() {
        return Runtime.getRuntime().availableProcessors();
    }
}
