package dev.shunt.testing;

import dev.shunt.topology.ClusterShape;
import dev.shunt.topology.NodeId;
import dev.shunt.topology.Peer;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Clusters to reason about, which nothing listens for. */
public final class Shapes {
    private Shapes() {}

    /** One founder for each letter, which names its host. */
    public static ClusterShape onHosts(String hosts) {
        return new ClusterShape(
                IntStream.range(0, hosts.length())
                        .mapToObj(node -> peer(node, hosts.charAt(node)))
                        .toList(),
                6);
    }

    public static ClusterShape withJoiner(ClusterShape shape, char host) {
        return shape.withJoiner(peer(shape.nextNumber().number(), host));
    }

    /** One node for each digit. */
    public static SortedSet<NodeId> nodes(String digits) {
        return digits.chars().mapToObj(digit -> new NodeId(digit - '0')).collect(Collectors.toCollection(TreeSet::new));
    }

    private static Peer peer(int number, char host) {
        return new Peer(new NodeId(number), String.valueOf(host), "127.0.0.1", 1000 + number);
    }
}
