package dev.shunt.coordinator.epoch;

import dev.shunt.protocol.EpochWork;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/**
 * What an epoch has cost so far.
 *
 * @param busySeconds its time without the barriers, on the node that it took longest
 * @param ordinarySeconds its processor time on the busier of the ordinary nodes, which are all but the busiest quarter. Waiting for cores or a disk
 *     counts by half
 * @param ownSeconds its time on the busiest node, had that never waited for a core or a disk
 * @param usualStretch how many times as long as its processor time the median node was busy
 * @param measured false below feature level 6, where all are guessed from the clock
 */
record EpochCost(
        double seconds,
        double busySeconds,
        double ordinarySeconds,
        double ownSeconds,
        double usualStretch,
        boolean measured) {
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
            return new EpochCost(seconds, rest, rest, rest, 1, false);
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
                Math.max(unexplained, ordinary),
                nodes.stream()
                        .mapToDouble(node -> seconds(node.processor()))
                        .max()
                        .orElse(0),
                nodes.stream()
                        .mapToDouble(node -> seconds(node.busy()) / seconds(node.processor()))
                        .sorted()
                        .skip(Math.max(0, nodes.size() - 1) / 2)
                        .findFirst()
                        .orElse(1),
                true);
    }

    /**
     * The write window leaves room for cores that are four times slower, which must not be asked again of a node that is slow already. So
     * the busiest node counts for less than the ordinary ones.
     */
    double workSeconds() {
        return Math.max(ordinarySeconds, busySeconds / ROOM_FOR_THE_BUSIEST);
    }

    /** The same, had the busiest node been busy for no more than so many times its processor time. */
    double workSecondsAt(double stretch) {
        return Math.max(ordinarySeconds, Math.min(busySeconds, stretch * ownSeconds) / ROOM_FOR_THE_BUSIEST);
    }

    double stretchOfTheBusiest() {
        return ownSeconds == 0 ? 1 : busySeconds / ownSeconds;
    }

    /** What is left for some of its rows, if the others are thought to have taken so long. A wrong guess leaves them a quarter. */
    EpochCost without(double otherSeconds) {
        return new EpochCost(
                rest(seconds, otherSeconds),
                rest(busySeconds, otherSeconds),
                rest(ordinarySeconds, otherSeconds),
                rest(ownSeconds, otherSeconds),
                usualStretch,
                measured);
    }

    static double rest(double whole, double part) {
        return Math.max(whole - part, whole / 4);
    }

    private static double seconds(Duration time) {
        return Math.max(1, time.toNanos()) / 1e9;
    }
}
