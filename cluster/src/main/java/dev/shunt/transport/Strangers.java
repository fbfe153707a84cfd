package dev.shunt.transport;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.SocketChannel;
import java.net.InetAddress;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;

/**
 * Bounds the accepted connections that have not yet greeted as a node, so that nobody can use up this one's files without
 * a certificate. The address with most loses its oldest, which leaves a peer the time to finish its handshake.
 */
final class Strangers extends ChannelInboundHandlerAdapter {
    static final int MOST = 256;

    /** Oldest first. */
    private final Map<Channel, InetAddress> waiting = new LinkedHashMap<>();

    /** Another thread closes them, and each holds its file until then. */
    private final Set<Channel> closing = new HashSet<>();

    @Override
    public void channelRead(ChannelHandlerContext context, Object accepted) {
        var channel = (SocketChannel) accepted;
        if (admit(channel)) {
            context.fireChannelRead(channel);
            var _ = channel.closeFuture().addListener(_ -> forget(channel));
        } else {
            channel.unsafe().closeForcibly();
        }
    }

    /** For a connection that has greeted, or is closed. */
    synchronized void forget(Channel channel) {
        waiting.remove(channel);
        closing.remove(channel);
    }

    private synchronized boolean admit(SocketChannel channel) {
        if (closing.size() >= MOST || channel.remoteAddress() == null) {
            return false;
        }
        if (waiting.size() >= MOST) {
            Channel oldest = oldestOfGreediest();
            waiting.remove(oldest);
            closing.add(oldest);
            var _ = oldest.close();
        }
        waiting.put(channel, channel.remoteAddress().getAddress());
        return true;
    }

    private Channel oldestOfGreediest() {
        var counts = new HashMap<InetAddress, Integer>();
        waiting.values().forEach(address -> counts.merge(address, 1, Integer::sum));
        int most = Collections.max(counts.values());
        return waiting.keySet().stream()
                .filter(channel -> counts.get(waiting.get(channel)) == most)
                .findFirst()
                .orElseThrow();
    }
}
