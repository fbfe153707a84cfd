package dev.shunt.simulation;

import static java.time.Duration.ofMillis;

import dev.shunt.topology.NodeId;
import java.time.Duration;
import java.util.function.BooleanSupplier;

/** The ways in which a machine limps. */
enum Slowness {
    /** Its process is stopped for a second or two at a time, which is too short to count as silent. */
    STUTTERING,
    PROCESSOR,
    DISK,
    NETWORK;

    private static final Duration RUNNING = ofMillis(60);

    /** The node stays slow, through restarts too, until {@code over}. */
    void inflict(SimulatedCluster cluster, NodeId node, BooleanSupplier over) {
        cluster.world.count("fault: slow, " + this, node);
        renew(cluster, node, over);
    }

    private void renew(SimulatedCluster cluster, NodeId node, BooleanSupplier over) {
        boolean slow = !over.getAsBoolean();
        Duration period = ofMillis(cluster.world.between(900, 2_000));
        switch (this) {
            case STUTTERING -> {
                Duration stopped = slow ? period.minus(RUNNING) : Duration.ZERO;
                cluster.member(node).process().threads().forEach(thread -> thread.stall(stopped));
            }
            case PROCESSOR -> cluster.member(node).process().delayTasks(ofMillis(slow ? 800 : 0));
            case DISK -> cluster.disk(node).delayOperations(ofMillis(slow ? 1_500 : 0));
            case NETWORK -> cluster.network.delay(node, ofMillis(slow ? 400 : 0));
        }
        if (slow) {
            cluster.world.after(period, () -> renew(cluster, node, over));
        }
    }
}
