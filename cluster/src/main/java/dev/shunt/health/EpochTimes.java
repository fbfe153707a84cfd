package dev.shunt.health;

import dev.shunt.topology.NodeId;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * Tells whom one epoch has waited for. A leader that merely has the most to compute is not to blame, as its shards would take another
 * just as long. So something must also be wrong with its machine: a canary says so, or its tasks are seldom on a processor.
 */
public record EpochTimes(Duration took, SortedMap<NodeId, Leader> leaders) {
    /** Nobody minds a node that takes no longer, however quick the others are. */
    public static final Duration HARMLESS = Duration.ofMillis(750);

    /** The tasks of a machine that loses half its time to neighbours are on a processor for a quarter to a sixth of theirs. */
    private static final double HAMPERED_SHARE = 0.1;

    /** Than the median node's, as all may be crowded. */
    private static final int TIMES_LESS_ON_A_PROCESSOR = 4;

    /** A node that reads cold pages one by one computes for more of the time. */
    private static final double STUCK_SHARE = 0.01;

    /**
     * @param busy the time in which any of its tasks ran
     * @param processor the part of that in which they waited for no core and no disk
     * @param mayBeCold whether any other node would have to wait for its disk too
     */
    public record Leader(Duration busy, Duration processor, boolean mayBeCold) {
        double shareOnAProcessor() {
            return busy.isZero() ? 1 : (double) processor.toNanos() / busy.toNanos();
        }
    }

    /**
     * @param suspects what the canaries point to. They take seconds to tell, so that may be learnt after the epoch
     * @param usual what epochs take that wait for nobody
     * @param standsStill whether it has run for so long that a slow disk needs no further proof
     */
    SortedSet<NodeId> waitedFor(Map<NodeId, Resource> suspects, Duration usual, boolean standsStill) {
        var blamed = new TreeSet<NodeId>();
        if (took.compareTo(HARMLESS) <= 0 || leaders.size() < 2) {
            return blamed;
        }
        double usualShare = leaders.values().stream()
                .mapToDouble(Leader::shareOnAProcessor)
                .sorted()
                .toArray()[leaders.size() / 2];
        double leastShare = Math.min(HAMPERED_SHARE, usualShare / TIMES_LESS_ON_A_PROCESSOR);
        Map<Boolean, List<NodeId>> hampered = leaders.keySet().stream()
                .collect(Collectors.partitioningBy(
                        node -> suspects.containsKey(node) || leaders.get(node).shareOnAProcessor() < leastShare));
        Duration ofTheSound = hampered.get(false).stream()
                .map(node -> leaders.get(node).busy)
                .max(Comparator.naturalOrder())
                .orElse(took);
        Duration excused = Collections.max(List.of(HARMLESS, ofTheSound.multipliedBy(2)));
        for (NodeId node : hampered.get(true)) {
            Leader leader = leaders.get(node);
            boolean wasBusy = leader.busy.compareTo(Collections.max(List.of(excused, took.dividedBy(2)))) > 0;
            double share = leader.shareOnAProcessor();
            // Time on a link, or in which the process does not run, is in no task.
            boolean isToBlame = switch (suspects.get(node)) {
                case PROCESSOR -> wasBusy || took.compareTo(excused.plus(usual)) > 0;
                case NETWORK -> took.minus(leader.busy).compareTo(excused.plus(usual)) > 0;
                case DISK -> wasBusy && (leader.mayBeCold ? share < STUCK_SHARE : standsStill || share < leastShare);
                case null -> wasBusy && !leader.mayBeCold;
            };
            if (isToBlame) {
                blamed.add(node);
            }
        }
        return blamed;
    }
}
