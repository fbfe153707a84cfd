package dev.shunt.cli.operate;

import dev.shunt.cli.common.Exit;
import dev.shunt.node.Node;
import dev.shunt.node.NodeFolder;
import dev.shunt.node.NodeSettings;
import dev.shunt.security.tls.Credentials;
import dev.shunt.topology.ClusterShape;
import dev.shunt.topology.NodeId;
import dev.shunt.topology.Peer;
import dev.shunt.upgrade.Conversion;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "node",
        description =
                "Run one node in the foreground. All founders take the same --cluster, --peers, --hosts and --shards;"
                        + " add-node prints them for a later node.")
public final class NodeCommand implements Callable<Integer> {
    private static final int DEFAULT_SHARDS_PER_NODE = 4;

    @Option(names = "--dir", required = true, description = "Where this node keeps its data.")
    private Path folder;

    @Option(names = "--id", required = true, description = "This node's position in --peers, from 0.")
    private int id;

    @Option(
            names = "--peers",
            required = true,
            split = ",",
            paramLabel = "ADDRESS:PORT",
            description =
                    "Every node's SQL port. Nodes talk to each other 300 ports above it, and serve the console 600 above.")
    private List<String> peers;

    @Option(
            names = "--hosts",
            split = ",",
            paramLabel = "NAME",
            description = "The machine of each peer, so that copies are kept apart. The default is its address.")
    private List<String> hosts = List.of();

    @Option(names = "--founders", description = "How many of the peers the cluster began with. The default is all.")
    private Optional<Integer> founders = Optional.empty();

    @Option(names = "--cluster", defaultValue = ClusterShape.DEFAULT_NAME, description = "The cluster's name.")
    private String cluster;

    @Option(
            names = "--shards",
            description = "How many shards, for good; about one for each core in the cluster. The default is "
                    + DEFAULT_SHARDS_PER_NODE + " for each founder.")
    private Optional<Integer> shards = Optional.empty();

    // Lets empty disks found a cluster; there is no gain to measure. Off, so that a cluster whose disks are all missing
    // waits, and does not come up empty. Turn it on for a new cluster. See
    // journal/bugs/first-start-left-in-a-script.md.
    @Option(
            names = "--first-start",
            description =
                    "Found a new cluster if the folders of all its voters are empty. A sole node refuses it once it has one.")
    private boolean firstStart;

    @Option(
            names = "--listen",
            defaultValue = "127.0.0.1",
            description = "The address to listen on. Beyond loopback, --credentials are needed.")
    private String listen;

    @Option(
            names = "--max-connections",
            paramLabel = "COUNT",
            description =
                    "How many SQL clients it takes. The default is 5000, or fewer with little memory or few file descriptors.")
    private Optional<Integer> maxConnections = Optional.empty();

    // Encrypts every connection, and checks who makes it. Off, so that a trial on loopback needs no keys. TLS between
    // nodes costs about one CPU second for each GB; its cost to a cluster at full rate is not known. Turn it on beyond
    // loopback, or on a machine shared with people whom you do not trust. See journal/tls-provider.md and
    // journal/users-and-roles.md.
    @Option(
            names = "--credentials",
            paramLabel = "DIR",
            description = "This node's folder from `shunt credentials`. With it, all connections need TLS and a proof.")
    private Optional<Path> credentialsFolder = Optional.empty();

    // A way back in; there is no gain to measure. Off, as whoever knows the first password would be an admin again.
    // Turn it on for one node when all admins' passwords are lost, and restart without it afterwards. No journal entry
    // covers that; see docs/security.md. It also allows a vouch: see journal/bugs/logins-outlive-their-rights.md.
    @Option(
            names = "--allow-first-password",
            description = "For a lost password: on this node, user shunt logs in with the first one in --credentials.")
    private boolean allowFirstPassword;

    // Lets a secured cluster be vouched for while nodes are missing; there is no gain to measure. Off, as only those
    // nodes may know that the admin was dropped. Turn it on for the one node that takes the vouch, and off again
    // afterwards. See journal/bugs/logins-outlive-their-rights.md.
    @Option(
            names = "--allow-vouch",
            description =
                    "With --credentials: an admin may run `shunt vouch` on this node while others are missing or empty.")
    private boolean allowVouch;

    // The launcher turns these two into options of the JVM, and the node sizes itself from what it finds.
    @SuppressWarnings("unused")
    @Option(
            names = "--memory",
            description =
                    "Heap and native memory together, such as 8g. The default is three quarters of the machine's.")
    private String memory;

    @SuppressWarnings("unused")
    @Option(names = "--cores", description = "How many cores to use. The default is all.")
    private int cores;

    @Override
    public Integer call() throws IOException {
        if (id < 0 || id >= peers.size() || (!hosts.isEmpty() && hosts.size() != peers.size())) {
            throw new IllegalArgumentException(
                    "--id must be a position in --peers, and --hosts must name one host for each peer");
        }
        int founderCount = founders.orElse(peers.size());
        if (founderCount < 1 || founderCount > peers.size()) {
            throw new IllegalArgumentException("--founders must be from 1 to the number of --peers");
        }
        List<Peer> named = IntStream.range(0, peers.size()).mapToObj(this::peer).toList();
        List<Peer> known = new NodeFolder(folder).renumber(named, new NodeId(id));
        var founding = new ClusterShape(
                cluster, known.subList(0, founderCount), shards.orElse(DEFAULT_SHARDS_PER_NODE * founderCount));
        Node.run(
                new NodeSettings(
                        folder,
                        new NodeId(id),
                        founding,
                        known,
                        listen,
                        maxConnections,
                        credentials(),
                        firstStart,
                        allowFirstPassword,
                        allowVouch),
                new Conversion());
        return Exit.DONE;
    }

    private Peer peer(int number) {
        return Peer.parse(
                new NodeId(number),
                peers.get(number),
                hosts.isEmpty() ? Optional.empty() : Optional.of(hosts.get(number)));
    }

    private Optional<Credentials> credentials() throws IOException {
        return credentialsFolder.isPresent()
                ? Optional.of(Credentials.read(credentialsFolder.get()))
                : Optional.empty();
    }
}
