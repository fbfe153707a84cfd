package dev.shunt.coordinator.migration;

import dev.shunt.change.MigrationReport;
import dev.shunt.coordinator.epoch.TrafficMeter;
import dev.shunt.coordinator.term.LeaderTerm;
import dev.shunt.coordinator.term.Roster;
import dev.shunt.dataflow.StoreId;
import dev.shunt.estimate.Observations;
import dev.shunt.estimate.Speed;
import dev.shunt.estimate.sample.Depth;
import dev.shunt.estimate.sample.SampledRows;
import dev.shunt.health.Capacity;
import dev.shunt.loop.Futures;
import dev.shunt.protocol.ToWorker;
import dev.shunt.topology.NodeId;
import dev.shunt.topology.ShardId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Gathers what an estimate needs to know of the cluster. */
public final class Surveyor {
    private static final Logger LOG = LoggerFactory.getLogger(Surveyor.class);

    private final LeaderTerm term;
    private final Roster roster;
    private final TrafficMeter meter;
    private volatile Map<NodeId, Capacity> capacities = Map.of();

    /** {@code complete} if every shard was sampled. Otherwise those that were stand for the others. */
    record Survey(Observations observations, boolean complete) {}

    public Surveyor(LeaderTerm term, Roster roster, TrafficMeter meter) {
        this.term = term;
        this.roster = roster;
        this.meter = meter;
    }

    /** Call it on the loop. It does not fail. */
    CompletableFuture<Survey> survey(List<StoreId> stores, Depth depth) {
        capacities = reportedCapacities();
        var request = new ToWorker.TakeSamples(stores, depth);
        var calls = new ArrayList<CompletableFuture<ToWorker.Samples>>();
        for (NodeId node : term.state().generation().members()) {
            if (!stores.isEmpty() && roster.reports().containsKey(node)) {
                calls.add(term.transport().call(node, ToWorker.SAMPLE, request).exceptionally(failure -> {
                    LOG.warn(
                            "{} gave no samples: {}",
                            node,
                            Futures.cause(failure).getMessage());
                    return new ToWorker.Samples(Map.of());
                }));
            }
        }
        return Futures.all(calls).thenApplyAsync(replies -> combine(stores, replies), term.loop());
    }

    KeyCounter newCounter() {
        return new KeyCounter(term, roster);
    }

    /** Call it on the loop. */
    Observations.Traffic traffic() {
        return meter.traffic(term.loop().now());
    }

    /** On the machines as the last survey found them. Safe from any thread. */
    Speed speedAfter(List<MigrationReport> history) {
        return MachineSpeed.of(history, term.shape(), term.loop().cores(), capacities);
    }

    private Map<NodeId, Capacity> reportedCapacities() {
        var reported = new TreeMap<NodeId, Capacity>();
        roster.reports().forEach((node, report) -> report.capacity().ifPresent(own -> reported.put(node, own)));
        return reported;
    }

    /** On the node that has least. */
    long freeDiskBytes() {
        return roster.reports().values().stream()
                .mapToLong(report -> report.pressure().freeDiskBytes())
                .min()
                .orElse(Long.MAX_VALUE);
    }

    private Survey combine(List<StoreId> stores, List<ToWorker.Samples> replies) {
        var shards = new TreeMap<ShardId, Map<StoreId, List<SampledRows>>>();
        replies.forEach(reply -> shards.putAll(reply.shards()));
        double scale = (double) term.shape().shardCount() / shards.size();
        var samples = new HashMap<StoreId, List<SampledRows>>();
        for (StoreId store : stores) {
            samples.put(
                    store,
                    shards.values().stream()
                            .flatMap(shard -> shard.get(store).stream())
                            .map(run -> run.scaled(scale))
                            .toList());
        }

        return new Survey(
                new Observations(samples, traffic(), term.shape(), freeDiskBytes()),
                stores.isEmpty() || shards.size() == term.shape().shardCount());
    }
}
