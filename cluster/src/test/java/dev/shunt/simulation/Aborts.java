package dev.shunt.simulation;

import dev.shunt.protocol.EpochId;
import dev.shunt.protocol.ToWorker;
import dev.shunt.simulation.world.NodeProcess;
import dev.shunt.simulation.world.Observer;
import dev.shunt.simulation.world.World;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Counts the epochs whose writes were taken back. */
final class Aborts implements Observer {
    private final World world;
    private final Set<EpochId> epochs = new HashSet<>();

    Aborts(World world) {
        this.world = world;
        world.watch(this);
    }

    long count() {
        return epochs.size();
    }

    @Override
    public void handling(NodeProcess receiver, Object request, CompletableFuture<?> reply) {
        if (request instanceof ToWorker.RunEpoch order) {
            var _ = reply.thenAccept(report -> {
                if (((ToWorker.EpochReport) report).aborted().isPresent() && epochs.add(order.epoch())) {
                    world.count("epoch: aborted");
                }
            });
        }
    }
}
