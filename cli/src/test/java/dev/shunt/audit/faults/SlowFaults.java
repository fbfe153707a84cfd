package dev.shunt.audit.faults;

import dev.shunt.audit.clients.Pause;
import java.time.Duration;
import java.util.Set;

/** A node answers, but slowly. The others owe full service, and the cluster must say which node it is. */
record SlowFaults(Stage stage, String name) {
    private static final Duration LENGTH = Duration.ofSeconds(30);
    private static final int RUNNING_MILLIS = 60;

    /** Each stop is too short to count as silence. */
    void stutter(int node) {
        Fleet fleet = stage.fleet();
        limp(node, () -> alternate(() -> fleet.freeze(node), () -> fleet.wake(node)), () -> {});
    }

    void slowDisk(int node) {
        Disk disk = stage.fleet().disk(node);
        limp(node, () -> alternate(disk::stall, disk::resume), () -> {});
    }

    void slowNetwork(int node) {
        Fleet fleet = stage.fleet();
        limp(
                node,
                () -> {
                    fleet.throttle(node);
                    Pause.seconds(1);
                },
                fleet::heal);
    }

    private void alternate(Runnable stop, Runnable resume) {
        stop.run();
        try {
            Pause.millis(700 + stage.random().nextInt(1200));
        } finally {
            resume.run();
        }
        Pause.millis(RUNNING_MILLIS);
    }

    private void limp(int node, Runnable aMoment, Runnable undo) {
        stage.strike(name, Set.of(node), () -> {
            for (long start = System.nanoTime(); System.nanoTime() - start < LENGTH.toNanos(); ) {
                aMoment.run();
            }
            checkStatus(node);
            undo.run();
        });
    }

    /** Its probation is far longer than this takes. */
    private void checkStatus(int node) {
        var status = stage.fleet().target().status(stage.anyOf(stage.othersThan(Set.of(node))));
        boolean truthful = status.filter(seen -> !seen.get("healthy").asBoolean()
                        && seen.get("coordinator").asInt() != node
                        && seen.get("nodes").get(node).get("shards_led").asInt() == 0
                        && seen.get("nodes")
                                .valueStream()
                                .allMatch(each -> each.hasNonNull("slow")
                                        == (each.get("node").asInt() == node)))
                .isPresent();
        if (!truthful) {
            stage.recorder().complain("node " + node + " alone should count as slow, and have no work: " + status);
        }
    }
}
