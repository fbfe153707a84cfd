package dev.shunt.simulation.audit;

import dev.shunt.ledger.Checkpoint;
import dev.shunt.protocol.ToWorker;
import dev.shunt.simulation.world.NodeProcess;
import dev.shunt.simulation.world.Observer;
import dev.shunt.simulation.world.World;
import dev.shunt.storage.CheckpointId;
import dev.shunt.topology.ClusterShape;
import dev.shunt.topology.MembershipState;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** The log is trimmed behind a checkpoint, so it counts only once two nodes have flushed each shard, if there are two. */
final class CopyAudit implements Observer {
    private final World world;
    private final Set<CheckpointId> atRisk = new HashSet<>();
    private ClusterShape shape;

    CopyAudit(World world, ClusterShape founders) {
        this.world = world;
        shape = founders;
    }

    @Override
    public void handling(NodeProcess receiver, Object request, CompletableFuture<?> reply) {
        if (request instanceof ToWorker.AwaitCheckpoint order
                && shape.nodes(MembershipState.MEMBER).size() > 1) {
            var _ = reply.thenAccept(saved -> {
                if (((ToWorker.Saved) saved).holders().values().stream().anyMatch(holders -> holders.size() < 2)) {
                    world.count("checkpoint: a shard has one copy");
                    atRisk.add(order.checkpoint());
                }
            });
        }
    }

    @Override
    public void committed(Commit commit) {
        shape = commit.after().shape().orElse(shape);
        Checkpoint recorded = commit.after().checkpoint();
        if (!recorded.equals(commit.before().checkpoint())) {
            world.check(!atRisk.contains(recorded.id()), "%s has one copy of a shard", recorded);
        }
    }
}
