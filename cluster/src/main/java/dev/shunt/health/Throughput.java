package dev.shunt.health;

/**
 * What a node's link carries of the cluster's own traffic.
 *
 * @param bytesPerSecond in its busier direction, over the same time as the round trips that are reported with it
 * @param peakBytesPerSecond the most that it has received since the node started, and so a lower bound of its capacity.
 *     What it has sent would be none, as its sockets take megabytes each at once
 */
public record Throughput(long bytesPerSecond, long peakBytesPerSecond) {
    public static final Throughput NONE = new Throughput(0, 0);

    /** 80 Mbit/s. A slow link sets the pace of all, so the others may never have had the chance to show more than it does. */
    static final long LEAST_NORMAL_BYTES_PER_SECOND = 10_000_000;

    Throughput idle() {
        return new Throughput(0, peakBytesPerSecond);
    }

    Throughput max(Throughput other) {
        return new Throughput(
                Math.max(bytesPerSecond, other.bytesPerSecond), Math.max(peakBytesPerSecond, other.peakBytesPerSecond));
    }
}
