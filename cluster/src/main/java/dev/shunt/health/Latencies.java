package dev.shunt.health;

import java.time.Duration;

/**
 * How long each of a node's {@link Canaries} has been taking: the median of the last four seconds. A round trip waits
 * behind the node's other traffic, so it means little without the {@code throughput}.
 */
public record Latencies(long processorMicros, long diskMicros, long networkMicros, Throughput throughput) {
    public static final Latencies NONE = new Latencies(0, 0, 0);

    /** Those of a node whose link is idle. */
    Latencies(long processorMicros, long diskMicros, long networkMicros) {
        this(processorMicros, diskMicros, networkMicros, Throughput.NONE);
    }

    Latencies withNetwork(Duration roundTrip, Throughput meanwhile) {
        return new Latencies(processorMicros, diskMicros, roundTrip.toNanos() / 1_000, meanwhile);
    }

    Latencies max(Latencies other) {
        return new Latencies(
                Math.max(processorMicros, other.processorMicros),
                Math.max(diskMicros, other.diskMicros),
                Math.max(networkMicros, other.networkMicros),
                throughput.max(other.throughput));
    }

    public long micros(Resource resource) {
        return switch (resource) {
            case PROCESSOR -> processorMicros;
            case DISK -> diskMicros;
            case NETWORK -> networkMicros;
        };
    }
}
