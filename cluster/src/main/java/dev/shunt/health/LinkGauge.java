package dev.shunt.health;

import dev.shunt.topology.NodeId;
import dev.shunt.transport.Traffic;
import dev.shunt.transport.Transport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** Measures a node's {@link Throughput}. */
final class LinkGauge {
    private record Reading(Duration at, Traffic total) {}

    private final Transport transport;
    private final Supplier<List<NodeId>> nodes;
    private final LinkTrial trial;
    private final Duration span;
    private final List<Reading> readings = new ArrayList<>();
    private final MovingMedian rates;
    private long latestRate;
    private final RecentPeak peak;

    /** Each sample spans two ticks, as a round trip shows in the sample after the traffic that held it up. */
    LinkGauge(
            Transport transport,
            Supplier<List<NodeId>> nodes,
            LinkTrial trial,
            RecentPeak peak,
            Duration tick,
            int ticksInWindow) {
        this.transport = transport;
        this.nodes = nodes;
        this.trial = trial;
        this.peak = peak;
        span = tick.multipliedBy(2);
        rates = new MovingMedian(ticksInWindow);
    }

    Throughput sample(Duration now) {
        Traffic total = nodes.get().stream().map(transport::trafficWith).reduce(Traffic.NONE, Traffic::plus);
        readings.add(new Reading(now, total));
        while (readings.size() > 1 && now.minus(readings.get(1).at).compareTo(span) >= 0) {
            readings.removeFirst();
        }
        Reading first = readings.getFirst();
        long millis = Math.max(now.minus(first.at).toMillis(), span.toMillis());
        long sent = (total.sent() - first.total.sent()) * 1_000 / millis;
        long received = (total.received() - first.total.received()) * 1_000 / millis;
        // The totals fall when a node leaves the cluster.
        latestRate = Math.max(0, Math.max(sent, received));
        rates.add(latestRate);
        if (latestRate >= Throughput.NOTABLE_BYTES_PER_SECOND) {
            trial.beginOnce();
        }
        peak.add(received, now);
        return new Throughput(rates.median(), peak.get());
    }

    /** Does nothing unless the link still carries enough to be excused. */
    void tellAllIfBusy() {
        if (latestRate >= Throughput.NOTABLE_BYTES_PER_SECOND) {
            var throughput = new Throughput(rates.median(), peak.get());
            for (NodeId node : nodes.get()) {
                var _ = transport.send(node, LateReports.BUSY, throughput);
            }
        }
    }
}
