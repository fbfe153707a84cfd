package dev.shunt.referee;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/** One thing done to a local cluster, and then undone. */
enum Fault {
    KILL_COORDINATOR,
    PAUSE_COORDINATOR,
    KILL_NODE,
    PAUSE_NODE,
    EMPTY_DISK,
    OLD_DISK,
    KILL_ALL;

    private static final int OUTAGE_MILLIS = 15_000;
    private static final int PAUSE_MILLIS = 30_000;
    private static final int HEALING_SECONDS = 600;

    /** Chooses the victim now, so that {@code strike} can land in the middle of a short migration. */
    Findings.Task prepare(Cluster cluster, RandomGenerator random) throws Exception {
        boolean aimed = this == KILL_COORDINATOR || this == PAUSE_COORDINATOR || this == EMPTY_DISK || this == OLD_DISK;
        int node = aimed ? cluster.json("status").get("coordinator").getAsInt() : random.nextInt(cluster.size());
        String pid = cluster.pidOf(node);
        String disk = cluster.folderOf(node).toString();
        Path oldDisk = cluster.folder().resolveSibling("old-disk");
        if (this == OLD_DISK) {
            signal("STOP", List.of(pid));
            Shell.require(List.of("cp", "-a", disk, oldDisk.toString()));
            signal("CONT", List.of(pid));
            Thread.sleep(OUTAGE_MILLIS);
        }
        var victims = new ArrayList<String>();
        for (int i = 0; i < cluster.size(); i++) if (i == node || this == KILL_ALL) victims.add(cluster.pidOf(i));
        return () -> {
            boolean pause = this == PAUSE_COORDINATOR || this == PAUSE_NODE;
            signal(pause ? "STOP" : "KILL", victims);
            Thread.sleep(pause ? PAUSE_MILLIS : this == KILL_ALL ? 2_000 : OUTAGE_MILLIS);
            if (pause) signal("CONT", victims);
            if (this == EMPTY_DISK || this == OLD_DISK) Shell.require(List.of("rm", "-rf", disk));
            if (this == OLD_DISK) Shell.require(List.of("mv", oldDisk.toString(), disk));
            cluster.up();
            awaitHealth(cluster);
        };
    }

    private static void signal(String name, List<String> pids) throws IOException, InterruptedException {
        Shell.require(List.of("sh", "-c", "kill -" + name + " " + String.join(" ", pids)));
    }

    private static void awaitHealth(Cluster cluster) throws IOException, InterruptedException {
        for (int waited = 0; waited < HEALING_SECONDS; waited++, Thread.sleep(1000)) {
            if (cluster.json("status").get("healthy").getAsBoolean()) return;
        }
        throw new IOException("the cluster was not healthy " + HEALING_SECONDS + " s after the fault ended");
    }
}
