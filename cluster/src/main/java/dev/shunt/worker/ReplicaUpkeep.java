package dev.shunt.worker;

import dev.shunt.health.Resource;
import dev.shunt.loop.EventLoop;
import dev.shunt.protocol.ToWorker;
import dev.shunt.replica.CopyPostponedException;
import dev.shunt.replica.ShardReplicas;
import dev.shunt.storage.CheckpointId;
import dev.shunt.topology.NodeId;
import dev.shunt.topology.ShardId;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Brings this node's replicas up to each recorded checkpoint, and copies those that cannot get there. */
final class ReplicaUpkeep {
    private static final Logger LOG = LoggerFactory.getLogger(ReplicaUpkeep.class);

    private static final int REPAIRS_AT_ONCE = 4;

    private final EventLoop loop;
    private final ShardReplicas replicas;
    private final Consumer<ShardId> onReplaced;
    private final Set<ShardId> repairing = new HashSet<>();
    private final Set<ShardId> postponed = new HashSet<>();
    private CheckpointId recorded = CheckpointId.ORIGIN;
    private Set<ShardId> assigned = Set.of();

    ReplicaUpkeep(EventLoop loop, ShardReplicas replicas, Consumer<ShardId> onReplaced) {
        this.loop = loop;
        this.replicas = replicas;
        this.onReplaced = onReplaced;
    }

    CheckpointId recorded() {
        return recorded;
    }

    void learn(CheckpointId checkpoint) {
        if (checkpoint.number() > recorded.number()) {
            recorded = checkpoint;
            install();
        }
    }

    void follow(ToWorker.Probe probe) {
        replicas.markLagging(probe.lagging());
        replicas.spareTheNetwork(probe.slowIn().equals(Optional.of(Resource.NETWORK)));
        replicas.reserveForMigrations(probe.reservedDiskBytes().orElse(0L));
        replicas.markThirdCopies(probe.thirdCopies().map(Set::copyOf).orElse(Set.of()));
        learn(probe.checkpoint());
        assigned = probe.assigned();
        probe.repairs()
                .forEach((shard, source) -> repair(shard, List.of(source), () -> replicas.repair(shard, source)));
        probe.remains().forEach((shard, sources) -> repair(shard, sources, () -> replicas.salvage(shard, sources)));
    }

    SortedSet<ShardId> held(Set<ShardId> wanted) {
        var held = new TreeSet<>(wanted);
        held.addAll(replicas.present());
        held.removeIf(shard -> !replicas.holds(shard, recorded));
        return held;
    }

    /** Whatever the order says, a replica that is wanted here or is still up to date is kept. */
    CompletableFuture<Void> discard(ShardId shard, CheckpointId replicated) {
        if (assigned.contains(shard)
                || repairing.contains(shard)
                || replicas.holds(shard, recorded)
                || replicas.hasPartAfter(shard, replicated)) {
            throw Worker.refusal(shard + " is still in use");
        }
        return replicas.discard(shard);
    }

    private void repair(ShardId shard, List<NodeId> sources, Supplier<CompletableFuture<Void>> copy) {
        if (repairing.size() >= REPAIRS_AT_ONCE
                || postponed.contains(shard)
                || replicas.holds(shard, recorded)
                || !repairing.add(shard)) {
            return;
        }
        loop.await(
                copy.get(),
                _ -> {
                    repairing.remove(shard);
                    onReplaced.accept(shard);
                    install();
                },
                failure -> {
                    repairing.remove(shard);
                    if (failure instanceof CopyPostponedException later) {
                        postponed.add(shard);
                        loop.schedule(later.retryAfter(), () -> postponed.remove(shard));
                    } else {
                        LOG.warn("could not copy {} from {}: {}", shard, sources, failure.toString());
                    }
                });
    }

    private void install() {
        loop.await(
                replicas.install(recorded),
                _ -> {},
                failure -> LOG.warn("could not install a checkpoint: {}", failure.toString()));
    }
}
