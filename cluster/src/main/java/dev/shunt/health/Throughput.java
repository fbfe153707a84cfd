package dev.shunt.health;

/**
 * What a node's link carries of the cluster's own traffic.
 *
 * @param bytesPerSecond in its busier direction, over the same time as the round trips that are reported with it
 * @param peakBytesPerSecond the most that it has lately received, or has shown in a {@link LinkTrial}, and so a lower bound of its capacity.
 *     What it has sent would be none, as its sockets take megabytes each at once
 */
public record Throughput(long bytesPerSecond, long peakBytesPerSecond) {
    public static final Throughput NONE = new Throughput(0, 0);

    /** A node that has carried this much tries what its link can do. A link that carries less is never busy. */
    static final long NOTABLE_BYTES_PER_SECOND = 500_000;

    /** 400 Mbit/s, which a link is taken to carry until it has been tried. A trial shows no more, as it is too short to. */
    static final long AMPLE_BYTES_PER_SECOND = 50_000_000;

    /**
     * 160 Mbit/s, several times what a node's epochs and checkpoints need. A link that carries as much only lengthens a backfill, however
     * fast the others are, and moving its shards would cost more.
     */
    static final long HARMLESS_BYTES_PER_SECOND = 20_000_000;

    /** In bytes a second. */
    long capacity() {
        return peakBytesPerSecond < NOTABLE_BYTES_PER_SECOND ? AMPLE_BYTES_PER_SECOND : peakBytesPerSecond;
    }

    Throughput idle() {
        return new Throughput(0, peakBytesPerSecond);
    }

    Throughput max(Throughput other) {
        return new Throughput(
                Math.max(bytesPerSecond, other.bytesPerSecond), Math.max(peakBytesPerSecond, other.peakBytesPerSecond));
    }
}
