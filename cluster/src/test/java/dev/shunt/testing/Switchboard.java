package dev.shunt.testing;

import dev.shunt.topology.NodeId;
import dev.shunt.topology.Peer;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;

/**
 * Relays all traffic between nodes, the log's included, so that a test can cut links. The nodes must bind {@link
 * #BIND_ADDRESS} and know each other by {@link #ADDRESS}. A cut holds bytes back, as lost packets do, and closes nothing.
 */
public final class Switchboard implements AutoCloseable {
    public static final String BIND_ADDRESS = "127.0.0.1";
    public static final String ADDRESS = "127.0.0.2";

    /** A connection starts with a frame header and a version, and then the number of the node that opened it. */
    private static final int CALLER_OFFSET = 25;

    private final List<Peer> peers;
    private final Set<Direction> cuts = ConcurrentHashMap.newKeySet();
    private final Set<NodeId> throttled = ConcurrentHashMap.newKeySet();
    private final List<ServerSocket> listeners = new ArrayList<>();

    private record Direction(NodeId from, NodeId to) {}

    public Switchboard(List<Peer> peers) {
        this.peers = peers;
        for (Peer peer : peers) {
            try {
                var listener = new ServerSocket(peer.transportPort(), 200, InetAddress.ofLiteral(ADDRESS));
                listeners.add(listener);
                Thread.ofPlatform().daemon().start(() -> accept(listener, peer));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }

    /** Peers on ports that are reserved for them. */
    public static List<Peer> freePeers(int count) {
        int first = Ports.reserve(count);
        return IntStream.range(0, count)
                .mapToObj(node -> new Peer(new NodeId(node), "host-" + node, ADDRESS, first + node))
                .toList();
    }

    /** Nothing passes from one node to the other; the way back stays open. */
    public void cut(NodeId from, NodeId to) {
        cuts.add(new Direction(from, to));
    }

    public void isolate(NodeId node) {
        for (Peer peer : peers) {
            cut(node, peer.id());
            cut(peer.id(), node);
        }
    }

    public void heal(NodeId from, NodeId to) {
        cuts.remove(new Direction(from, to));
    }

    /** Each connection to or from the node waits 150 ms for each 64 KiB or less. */
    public void throttle(NodeId node) {
        throttled.add(node);
    }

    public void heal() {
        throttled.clear();
        cuts.clear();
    }

    @Override
    public void close() throws IOException {
        heal();
        for (ServerSocket listener : listeners) {
            listener.close();
        }
    }

    private void accept(ServerSocket listener, Peer callee) {
        while (!listener.isClosed()) {
            try {
                Socket caller = listener.accept();
                Thread.ofPlatform().daemon().start(() -> relay(caller, callee));
            } catch (IOException _) {
                return;
            }
        }
    }

    private void relay(Socket inbound, Peer callee) {
        try (inbound;
                var outbound = new Socket()) {
            byte[] start = inbound.getInputStream().readNBytes(CALLER_OFFSET + Integer.BYTES);
            if (start.length <= CALLER_OFFSET) {
                return;
            }
            var caller = new NodeId(ByteBuffer.wrap(start).getInt(CALLER_OFFSET));
            outbound.connect(new InetSocketAddress(InetAddress.ofLiteral(BIND_ADDRESS), callee.transportPort()));
            inbound.setTcpNoDelay(true);
            outbound.setTcpNoDelay(true);
            outbound.getOutputStream().write(start);
            Thread.ofPlatform().daemon().start(() -> pump(outbound, inbound, new Direction(callee.id(), caller)));
            pump(inbound, outbound, new Direction(caller, callee.id()));
        } catch (IOException _) {
            // The callee is down, which the caller learns as its connection closes.
        }
    }

    private void pump(Socket from, Socket to, Direction direction) {
        try (InputStream input = from.getInputStream();
                OutputStream output = to.getOutputStream()) {
            byte[] buffer = new byte[64 << 10];
            for (int count = 0; count >= 0; ) {
                output.write(buffer, 0, count);
                count = input.read(buffer);
                if (throttled.contains(direction.from()) || throttled.contains(direction.to())) {
                    Thread.sleep(150);
                }
                while (cuts.contains(direction)) {
                    Thread.sleep(20);
                }
            }
        } catch (IOException | InterruptedException _) {
            // Closing both sockets passes the break on.
        }
    }
}
