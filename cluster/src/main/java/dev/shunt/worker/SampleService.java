package dev.shunt.worker;

import dev.shunt.dataflow.StoreId;
import dev.shunt.estimate.sample.Depth;
import dev.shunt.estimate.sample.EntryRun;
import dev.shunt.estimate.sample.SampleAllowance;
import dev.shunt.loop.Futures;
import dev.shunt.protocol.ToWorker;
import dev.shunt.storage.StorageException;
import dev.shunt.topology.ShardId;
import dev.shunt.transport.Transport;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Samples stores for the coordinator's estimates. Any recent state will do, so it pins none. */
final class SampleService {
    private final EpochStates epochs;
    private final Executor threads;

    SampleService(EpochStates epochs, Executor threads) {
        this.epochs = epochs;
        this.threads = threads;
    }

    void serve(Transport transport) {
        transport.serve(ToWorker.SAMPLE, (_, request) -> sample(request));
    }

    private CompletableFuture<ToWorker.Samples> sample(ToWorker.TakeSamples request) {
        var allowance = new SampleAllowance(Runtime.getRuntime().maxMemory() / 8);
        return CompletableFuture.supplyAsync(() -> new TreeSet<>(epochs.newest().shards()), threads)
                .thenCompose(shards -> Futures.all(shards.stream()
                        .map(shard -> CompletableFuture.supplyAsync(
                                () -> Map.entry(shard, allowance.call(() -> sample(shard, request))), threads))
                        .toList()))
                .thenApply(SampleService::reply);
    }

    private static ToWorker.Samples reply(List<Map.Entry<ShardId, Map<StoreId, List<EntryRun>>>> shards) {
        var samples = new TreeMap<ShardId, Map<StoreId, List<EntryRun>>>();
        shards.forEach(shard -> samples.put(shard.getKey(), shard.getValue()));
        return new ToWorker.Samples(samples);
    }

    private Map<StoreId, List<EntryRun>> sample(ShardId shard, ToWorker.TakeSamples request) {
        var samples = new LinkedHashMap<StoreId, List<EntryRun>>();
        request.stores().forEach(store -> samples.put(store, sample(shard, store, request.depth())));
        return samples;
    }

    private List<EntryRun> sample(ShardId shard, StoreId store, Depth depth) {
        EpochState state = epochs.newest();
        if (!state.shards().contains(shard)) {
            throw EpochState.lost();
        }
        try {
            return state.sample(shard, store, depth);
        } catch (StorageException released) {
            if (epochs.newest() == state) {
                throw released;
            }
            return sample(shard, store, depth);
        }
    }
}
