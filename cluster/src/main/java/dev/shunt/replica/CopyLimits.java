package dev.shunt.replica;

import dev.shunt.replica.files.FileServer;
import dev.shunt.replica.files.Offer;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;

/** Bounds the whole copies that a node sends at once. */
final class CopyLimits {
    /** As many as one node fetches at once, so that many together load the source's link no more than that. */
    static final int SENT_AT_ONCE = 4;

    /** A node that has asked for nothing in this time has probably died, and must not keep others waiting. */
    private static final Duration IDLE = Duration.ofSeconds(5);

    private final FileServer server;
    private final Set<Long> sending = new HashSet<>();

    CopyLimits(FileServer server) {
        this.server = server;
    }

    /** The turn ends when the offer is withdrawn. */
    synchronized boolean startSending(Offer offer) {
        sending.removeIf(other -> !server.isInUse(other, IDLE));
        return sending.size() < SENT_AT_ONCE && sending.add(offer.id());
    }
}
