package dev.shunt.coordinator.epoch;

import dev.shunt.protocol.EpochWork;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/**
 * What an epoch has cost so far.
 *
 * @param busySeconds its time without the barriers, on the node that it took longest
 * @param workSeconds its processor time on the busier of the ordinary nodes. The write window leaves room for cores that are four times
 *     slower, which must not be asked again of a node that is slow already. So waiting for cores or a disk counts by half, and the busiest
 *     quarter of the nodes by less
 * @param ownSeconds its time on the busiest node, had that never waited for a core or a disk
 * @param measured false below feature level 6, where both are guessed from the clock
 */
record EpochCost(double seconds, double busySeconds, double workSeconds, double ownSeconds, boolean measured) {
    /** Any more is taken for the cost of rows that no node measures, such as their time on a slow link. */
    private static final double LONGEST_BARRIERS_SECONDS = 4;

    /** With more, two epochs of a saturated node, a frozen peer and the replay no longer fit into the 10 s. */
    private static final double ROOM_FOR_THE_BUSIEST = 2.5;

    /** What barriers have been seen to take at least, for an epoch that is not measured. Each waits for the slowest of the nodes. */
    private static final double BARRIER_SECONDS_A_NODE = 0.05;

    private static final int MOST_NODES_COUNTED = 10;

    static EpochCost of(Duration took, List<Optional<EpochWork>> byNode) {
        double seconds = seconds(took);
        if (byNode.stream().anyMatch(Optional::isEmpty)) {
            double rest = rest(seconds, BARRIER_SECONDS_A_NODE * Math.min(byNode.size(), MOST_NODES_COUNTED));
            return new EpochCost(seconds, rest, rest, rest, false);
        }
        double unexplained = Math.max(0, seconds - LONGEST_BARRIERS_SECONDS);
        List<EpochWork> nodes = byNode.stream().map(Optional::orElseThrow).toList();
        double busy =
                nodes.stream().mapToDouble(node -> seconds(node.busy())).max().orElse(0);
        double ordinary = nodes.stream()
                .mapToDouble(node -> Math.max(seconds(node.processor()), seconds(node.busy()) / 2))
                .sorted()
                .limit(nodes.size() - nodes.size() / 4)
                .max()
                .orElse(0);
        return new EpochCost(
                seconds,
                Math.max(unexplained, busy),
                Math.max(unexplained, Math.max(ordinary, busy / ROOM_FOR_THE_BUSIEST)),
                nodes.stream()
                        .mapToDouble(node -> seconds(node.processor()))
                        .max()
                        .orElse(0),
                true);
    }

    /** What is left for some of its rows, if the others are thought to have taken so long. A wrong guess leaves them a quarter. */
    EpochCost without(double otherSeconds) {
        return new EpochCost(
                rest(seconds, otherSeconds),
                rest(busySeconds, otherSeconds),
                rest(workSeconds, otherSeconds),
                rest(ownSeconds, otherSeconds),
                measured);
    }

    static double rest(double whole, double part) {
        return Math.max(whole - part, whole / 4);
    }

    private static double seconds(Duration time) {
        return Math.max(1, time.toNanos()) / 1e9;
    }
}
