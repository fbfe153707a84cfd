package dev.shunt.simulation;

import dev.shunt.engine.build.BuildStatus;
import dev.shunt.protocol.ToWorker;
import dev.shunt.simulation.world.NodeProcess;
import dev.shunt.simulation.world.Observer;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Makes each stage of a build or a catch-up take so long, however few rows it has. */
record SlowStages(SimulatedCluster cluster, Duration time) implements Observer {
    static void begin(SimulatedCluster cluster, Duration time) {
        cluster.world.watch(new SlowStages(cluster, time));
    }

    @Override
    public void handling(NodeProcess receiver, Object request, CompletableFuture<?> reply) {
        if (request instanceof ToWorker.RunEpoch epoch && epoch.builds().advances()) {
            BuildStatus before = epoch.builds().agreed();
            if (before.computed().containsAll(before.running())) {
                cluster.network.stall(ToWorker.SHUFFLE, time);
            }
        }
    }
}
