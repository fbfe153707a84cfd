package dev.shunt.simulation.audit;

import dev.shunt.ledger.Step;
import dev.shunt.protocol.ToWorker;
import dev.shunt.simulation.disk.Image;
import dev.shunt.simulation.disk.SimulatedReplicas;
import dev.shunt.simulation.world.NodeProcess;
import dev.shunt.simulation.world.Observer;
import dev.shunt.simulation.world.World;
import dev.shunt.storage.CheckpointId;
import dev.shunt.topology.NodeId;
import dev.shunt.topology.ShardId;
import dev.shunt.transport.Endpoint;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Only the current coordinator's steps take effect: in the log, on the workers and on their disks. */
final class FenceAudit implements Observer {
    private record FileName(ShardId shard, CheckpointId checkpoint) {}

    private final World world;
    private final Map<Long, Long> newestTermByProcess = new HashMap<>();
    private final Map<FileName, Image> files = new HashMap<>();

    FenceAudit(World world) {
        this.world = world;
    }

    @Override
    public void committed(Commit commit) {
        Step step = commit.entry().step();
        boolean stale = commit.entry().term() != commit.term();
        String fate = stale ? "fenced" : commit.verdict().applied() ? "applied" : "void";
        world.count(
                "step " + fate + ": " + step.getClass().getSimpleName(),
                commit.after().generation(),
                commit.after().checkpoint());
        world.check(
                !stale || !commit.verdict().applied(),
                "a stale %s took effect",
                step.getClass().getSimpleName());
    }

    @Override
    public <Q> void sending(NodeId from, NodeId to, Endpoint<Q, ?> endpoint, Q request) {
        if (request instanceof SimulatedReplicas.Stage(ShardId shard, Image file)) {
            var name = new FileName(shard, file.id());
            world.check(files.computeIfAbsent(name, _ -> file).equals(file), "%s cut a second %s", from, name);
        }
    }

    @Override
    public void handling(NodeProcess receiver, Object request, CompletableFuture<?> reply) {
        Optional<ToWorker.Fence> fence = request instanceof ToWorker.Probe probe
                ? Optional.of(new ToWorker.Fence(probe.term(), receiver.incarnation()))
                : Orders.fenceOf(request);
        if (fence.isEmpty()) {
            return;
        }
        long known = newestTermByProcess.getOrDefault(receiver.incarnation(), 0L);
        var _ = reply.thenRun(() -> {
            world.check(
                    fence.get().term() >= known && fence.get().incarnation() == receiver.incarnation(),
                    "%s obeyed %s after term %d",
                    receiver.node(),
                    request,
                    known);
            newestTermByProcess.merge(receiver.incarnation(), fence.get().term(), Math::max);
        });
    }
}
