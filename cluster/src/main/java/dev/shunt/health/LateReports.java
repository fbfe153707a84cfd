package dev.shunt.health;

import dev.shunt.topology.NodeId;
import dev.shunt.transport.Endpoint;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * A clogged link also holds up the report that would tell of it, so an overdue report counts as a long round trip. But a
 * probe waits behind a shuffle too, in the coordinator's own socket. A busy node then says unasked what its link carries.
 */
public final class LateReports {
    /** It goes to every node, as a node that hears no probe cannot know which is the coordinator. */
    public static final Endpoint<Throughput, Void> BUSY = new Endpoint<>("busy", Throughput.class, Void.class);

    /** A busy node that has had no probe for this long sends {@link #BUSY} a few times a second. */
    static final Duration UNASKED = Duration.ofMillis(750);

    private static final Duration BELIEVED_FOR = UNASKED.multipliedBy(2);

    /** A node that had merely paused would count as down by then. */
    private static final Duration LONGEST_BETWEEN_REPORTS = Duration.ofMillis(3_500);

    private record Heard(Duration at, Throughput throughput) {
        boolean isBelieved(Duration now) {
            return now.minus(at).compareTo(BELIEVED_FOR) <= 0;
        }
    }

    private final Map<NodeId, List<Heard>> recent = new HashMap<>();

    /** In a report, or unasked. The two may overtake each other. */
    public void heard(NodeId node, Throughput throughput, Duration now) {
        List<Heard> all = recent.computeIfAbsent(node, _ -> new ArrayList<>());
        all.removeIf(heard -> !heard.isBelieved(now));
        all.add(new Heard(now, throughput));
    }

    /** What to assume of a node, given its last report. One that has just come may be as old as its question. */
    public Latencies assumed(NodeId node, Latencies reported, Duration askedAt, Duration now) {
        Duration overdue = now.minus(askedAt);
        if (overdue.compareTo(LONGEST_BETWEEN_REPORTS) <= 0) {
            return reported;
        }
        return reported.withNetwork(
                overdue,
                recent.getOrDefault(node, List.of()).stream()
                        .filter(heard -> heard.isBelieved(now))
                        .map(Heard::throughput)
                        .reduce(reported.throughput().idle(), Throughput::max));
    }
}
