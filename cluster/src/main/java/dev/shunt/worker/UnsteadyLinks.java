package dev.shunt.worker;

import dev.shunt.loop.BackOff;
import dev.shunt.topology.NodeId;
import dev.shunt.transport.Transport;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Counts a link that keeps breaking as cut, for a growing time. Such a link connects again at once, so its peer is never
 * silent, and yet no generation that needs it gets anywhere.
 */
final class UnsteadyLinks {
    private static final Logger LOG = LoggerFactory.getLogger(UnsteadyLinks.class);
    private static final int BREAKS = 4;
    private static final Duration WITHIN = Duration.ofSeconds(8);
    private static final BackOff CUTS = new BackOff(Duration.ofSeconds(10), Duration.ofSeconds(40));

    private final Transport transport;
    private final Map<NodeId, History> histories = new TreeMap<>();

    private static final class History {
        final Deque<Duration> breaks = new ArrayDeque<>();
        long broken;
        Duration nextCut = CUTS.first();
        Duration cutUntil;

        History(long broken, Duration now) {
            this.broken = broken;
            cutUntil = now;
        }
    }

    UnsteadyLinks(Transport transport) {
        this.transport = transport;
    }

    void watch(Collection<NodeId> peers, Duration now) {
        peers.forEach(peer -> histories.putIfAbsent(peer, new History(transport.brokenConnections(peer), now)));
    }

    /** The peers that are silent, and those whose links count as cut. It must be called several times a second. */
    SortedSet<NodeId> unreachable(Duration now) {
        Set<NodeId> silent = transport.silentPeers();
        var unreachable = new TreeSet<>(silent);
        for (Map.Entry<NodeId, History> entry : histories.entrySet()) {
            NodeId peer = entry.getKey();
            if (silent.contains(peer) || transport.isRefusedBy(peer)) {
                // The peer itself is down, which explains the breaks. It starts afresh when it is back.
                entry.setValue(new History(transport.brokenConnections(peer), now));
            } else if (isCut(peer, entry.getValue(), now)) {
                unreachable.add(peer);
            }
        }
        return unreachable;
    }

    private boolean isCut(NodeId peer, History history, Duration now) {
        long broken = transport.brokenConnections(peer);
        if (broken != history.broken) {
            history.broken = broken;
            history.breaks.add(now);
        }
        history.breaks.removeIf(at -> now.minus(at).compareTo(WITHIN) > 0);
        Duration sinceCut = now.minus(history.cutUntil);
        if (history.breaks.size() >= BREAKS && !sinceCut.isNegative()) {
            Duration cut = sinceCut.compareTo(CUTS.longest()) > 0 ? CUTS.first() : history.nextCut;
            LOG.warn("The connection to {} keeps breaking, so it counts as cut for {} s", peer, cut.toSeconds());
            history.cutUntil = now.plus(cut);
            history.nextCut = CUTS.after(cut);
        }
        return now.compareTo(history.cutUntil) < 0;
    }
}
