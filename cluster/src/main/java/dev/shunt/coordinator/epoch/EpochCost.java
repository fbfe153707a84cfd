package dev.shunt.coordinator.epoch;

import dev.shunt.protocol.EpochWork;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/**
 * What an epoch has cost so far, on the node that it cost most.
 *
 * @param busySeconds its time without the barriers
 * @param workSeconds its processor time. The write window leaves room for cores that are four times slower, so a node that waits for
 *     its cores or its disk counts by the clock only once that has used up half of the room
 * @param measured false below feature level 6, where both are guessed from the clock
 */
record EpochCost(double seconds, double busySeconds, double workSeconds, boolean measured) {
    /** Any more is taken for the cost of rows that no node measures, such as their time on a slow link. */
    private static final double LONGEST_BARRIERS_SECONDS = 4;

    /** What barriers have been seen to take at least, for an epoch that is not measured. Each waits for the slowest of the nodes. */
    private static final double BARRIER_SECONDS_A_NODE = 0.05;

    private static final int MOST_NODES_COUNTED = 10;

    static EpochCost of(Duration took, List<Optional<EpochWork>> byNode) {
        double seconds = seconds(took);
        if (byNode.stream().anyMatch(Optional::isEmpty)) {
            double rest = rest(seconds, BARRIER_SECONDS_A_NODE * Math.min(byNode.size(), MOST_NODES_COUNTED));
            return new EpochCost(seconds, rest, rest, false);
        }
        double busy = Math.max(0, seconds - LONGEST_BARRIERS_SECONDS);
        double work = busy;
        for (Optional<EpochWork> node : byNode) {
            double nodeBusy = seconds(node.orElseThrow().busy());
            busy = Math.max(busy, nodeBusy);
            work = Math.max(work, Math.max(seconds(node.orElseThrow().processor()), nodeBusy / 2));
        }
        return new EpochCost(seconds, busy, work, true);
    }

    /** What is left for some of its rows, if the others are thought to have taken so long. A wrong guess leaves them a quarter. */
    EpochCost without(double otherSeconds) {
        return new EpochCost(
                rest(seconds, otherSeconds),
                rest(busySeconds, otherSeconds),
                rest(workSeconds, otherSeconds),
                measured);
    }

    private static double rest(double whole, double part) {
        return Math.max(whole - part, whole / 4);
    }

    private static double seconds(Duration time) {
        return Math.max(1, time.toNanos()) / 1e9;
    }
}
