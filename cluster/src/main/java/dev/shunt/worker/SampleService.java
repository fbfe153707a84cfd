package dev.shunt.worker;

import dev.shunt.batch.Sizes;
import dev.shunt.dataflow.StoreId;
import dev.shunt.estimate.sample.KeyHistogram;
import dev.shunt.estimate.sample.KeyScan;
import dev.shunt.estimate.sample.SampledRows;
import dev.shunt.loop.Futures;
import dev.shunt.protocol.ToWorker;
import dev.shunt.storage.StorageException;
import dev.shunt.topology.ShardId;
import dev.shunt.transport.Transport;
import dev.shunt.work.WorkContext;
import dev.shunt.work.WorkFailure;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;

/** Samples stores, and counts their keys, for the coordinator's estimates. Any recent state will do, so it pins none. */
final class SampleService {
    private final EpochStates epochs;
    private final Executor threads;

    SampleService(EpochStates epochs, Executor threads) {
        this.epochs = epochs;
        this.threads = threads;
    }

    void serve(Transport transport) {
        transport.serve(ToWorker.SAMPLE, (_, request) -> sample(request));
        transport.serve(ToWorker.COUNT_KEYS, (_, scan) -> count(scan));
    }

    private CompletableFuture<ToWorker.KeysCounted> count(KeyScan scan) {
        return CompletableFuture.supplyAsync(() -> new TreeSet<>(epochs.newest().shards()), threads)
                .thenCompose(shards -> Futures.all(
                                shards.stream().map(shard -> count(shard, scan)).toList())
                        .thenApply(counts -> new ToWorker.KeysCounted(
                                shards,
                                counts.stream()
                                        .reduce(new KeyHistogram(), KeyHistogram::plus)
                                        .encode())));
    }

    private CompletableFuture<KeyHistogram> count(ShardId shard, KeyScan scan) {
        var counted = new CompletableFuture<KeyHistogram>();
        countFrom(KeyScan.Progress.start(), shard, scan, counted);
        return counted;
    }

    /** Each piece is a task of its own, so that readers take turns with it. */
    private void countFrom(
            KeyScan.Progress soFar, ShardId shard, KeyScan scan, CompletableFuture<KeyHistogram> counted) {
        var _ = CompletableFuture.supplyAsync(
                        () -> inNewestState(shard, state -> scan.advance(state.of(shard), soFar)), threads)
                .thenAccept(progress -> {
                    if (progress.next().isPresent()) {
                        countFrom(progress, shard, scan, counted);
                    } else {
                        counted.complete(progress.keys());
                    }
                })
                .exceptionally(failure -> {
                    counted.completeExceptionally(Futures.cause(failure));
                    return null;
                });
    }

    private CompletableFuture<ToWorker.Samples> sample(ToWorker.TakeSamples request) {
        WorkContext work = WorkContext.ofNode(Runtime.getRuntime().maxMemory() / 8, Sizes.STANDARD)
                .child("sampling such long rows", Long.MAX_VALUE);
        return CompletableFuture.supplyAsync(() -> new TreeSet<>(epochs.newest().shards()), threads)
                .thenCompose(shards -> Futures.all(shards.stream()
                        .map(shard -> CompletableFuture.supplyAsync(
                                () -> Map.entry(shard, sample(shard, request, work)), threads))
                        .toList()))
                .thenApply(SampleService::reply);
    }

    private static ToWorker.Samples reply(List<Map.Entry<ShardId, Map<StoreId, List<SampledRows>>>> shards) {
        var samples = new TreeMap<ShardId, Map<StoreId, List<SampledRows>>>();
        shards.forEach(shard -> samples.put(shard.getKey(), shard.getValue()));
        return new ToWorker.Samples(samples);
    }

    private Map<StoreId, List<SampledRows>> sample(ShardId shard, ToWorker.TakeSamples request, WorkContext work) {
        var samples = new LinkedHashMap<StoreId, List<SampledRows>>();
        request.stores()
                .forEach(store -> samples.put(
                        store, inNewestState(shard, state -> state.sample(shard, store, request.depth(), work))));
        return samples;
    }

    private <T> T inNewestState(ShardId shard, Function<EpochState, T> reading) {
        EpochState state = epochs.newest();
        if (!state.shards().contains(shard)) {
            throw EpochState.lost();
        }
        try {
            return reading.apply(state);
        } catch (StorageException | WorkFailure released) {
            if (epochs.newest() == state) {
                throw released;
            }
            return inNewestState(shard, reading);
        }
    }
}
