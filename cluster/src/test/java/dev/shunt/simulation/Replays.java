package dev.shunt.simulation;

import dev.shunt.protocol.ToWorker;
import dev.shunt.simulation.world.Observer;
import dev.shunt.storage.CheckpointId;
import dev.shunt.topology.NodeId;
import dev.shunt.transport.Endpoint;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;

/** Counts the generations that start from a checkpoint which lacks an epoch that had begun. */
final class Replays implements Observer {
    private final Set<Long> generations = new HashSet<>();
    private final Set<Long> replaying = new HashSet<>();
    private Optional<CheckpointId> cutSinceTheLastEpoch = Optional.empty();

    static Replays from(SimulatedCluster cluster) {
        var replays = new Replays();
        cluster.world.watch(replays);
        return replays;
    }

    int count() {
        return replaying.size();
    }

    @Override
    public <Q> void sending(NodeId from, NodeId to, Endpoint<Q, ?> endpoint, Q request) {
        switch (request) {
            case ToWorker.RunEpoch _ -> cutSinceTheLastEpoch = Optional.empty();
            case ToWorker.CutCheckpoint cut -> cutSinceTheLastEpoch = Optional.of(cut.checkpoint());
            case ToWorker.StartGeneration start -> {
                if (generations.add(start.generation())
                        && !cutSinceTheLastEpoch.equals(Optional.of(start.checkpoint()))) {
                    replaying.add(start.generation());
                }
            }
            case null, default -> {}
        }
    }
}
