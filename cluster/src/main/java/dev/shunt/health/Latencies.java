package dev.shunt.health;

import java.time.Duration;

/** How long each of a node's {@link Canaries} has been taking: the median of the last four seconds. */
public record Latencies(long processorMicros, long diskMicros, long networkMicros) {
    public static final Latencies NONE = new Latencies(0, 0, 0);

    public Latencies withNetwork(Duration roundTrip) {
        return new Latencies(processorMicros, diskMicros, roundTrip.toNanos() / 1_000);
    }

    Latencies max(Latencies other) {
        return new Latencies(
                Math.max(processorMicros, other.processorMicros),
                Math.max(diskMicros, other.diskMicros),
                Math.max(networkMicros, other.networkMicros));
    }

    public long micros(Resource resource) {
        return switch (resource) {
            case PROCESSOR -> processorMicros;
            case DISK -> diskMicros;
            case NETWORK -> networkMicros;
        };
    }
}
