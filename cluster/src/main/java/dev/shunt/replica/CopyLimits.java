package dev.shunt.replica;

import dev.shunt.replica.files.FileServer;
import dev.shunt.replica.files.Offer;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.function.LongSupplier;

/** Bounds the whole copies that a node sends at once, and takes in only those that fit on its disk. */
final class CopyLimits {
    /** As many as one node fetches at once, so that many together load the source's link no more than that. */
    static final int SENT_AT_ONCE = 4;

    /** A node that has asked for nothing in this time has probably died, and must not keep others waiting. */
    private static final Duration IDLE = Duration.ofSeconds(5);

    private final FileServer server;
    private final LongSupplier freeDiskBytes;
    private final Set<Long> sending = new HashSet<>();
    private final Set<Offer> receiving = new HashSet<>();

    CopyLimits(FileServer server, LongSupplier freeDiskBytes) {
        this.server = server;
        this.freeDiskBytes = freeDiskBytes;
    }

    /** The turn ends when the offer is withdrawn. */
    synchronized boolean startSending(Offer offer) {
        sending.removeIf(other -> !server.isInUse(other, IDLE));
        return sending.size() < SENT_AT_ONCE && sending.add(offer.id());
    }

    /**
     * A copy must not leave so little room that the cluster refuses writes. One that is {@code replacing} a replica gives
     * its room back, so it is always let in when it is the only one.
     */
    synchronized boolean startReceiving(Offer offer, boolean replacing) {
        long needed = offer.bytes() + receiving.stream().mapToLong(Offer::bytes).sum();
        boolean fits = needed + ShardReplicas.Pressure.LEAST_FREE_DISK_BYTES <= freeDiskBytes.getAsLong();
        return (fits || (replacing && receiving.isEmpty())) && receiving.add(offer);
    }

    synchronized void endReceiving(Offer offer) {
        receiving.remove(offer);
    }
}
