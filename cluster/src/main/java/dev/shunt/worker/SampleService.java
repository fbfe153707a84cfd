package dev.shunt.worker;

import dev.shunt.batch.Sizes;
import dev.shunt.dataflow.StoreId;
import dev.shunt.engine.guard.StoreTimes;
import dev.shunt.estimate.sample.HeavyKey;
import dev.shunt.estimate.sample.KeyHistogram;
import dev.shunt.estimate.sample.KeyScan;
import dev.shunt.estimate.sample.SampledRows;
import dev.shunt.estimate.sample.StoreUsage;
import dev.shunt.loop.Futures;
import dev.shunt.memory.NodeShare;
import dev.shunt.protocol.ToWorker;
import dev.shunt.storage.StorageException;
import dev.shunt.topology.ShardId;
import dev.shunt.transport.Transport;
import dev.shunt.work.WorkContext;
import dev.shunt.work.WorkFailure;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;

/** Samples stores, and counts their keys, for the coordinator's estimates and reports. Any recent state will do, so it pins none. */
final class SampleService {
    /** A heavy key makes its shard one of the fullest, so the others are not searched for one. */
    private static final int SHARDS_PROBED = 2;

    private final EpochStates epochs;
    private final StoreTimes times;
    private final Executor threads;

    SampleService(EpochStates epochs, StoreTimes times, Executor threads) {
        this.times = times;
        this.epochs = epochs;
        this.threads = threads;
    }

    void serve(Transport transport) {
        transport.serve(ToWorker.SAMPLE, (_, request) -> sample(request));
        transport.serve(ToWorker.COUNT_KEYS, (_, scan) -> count(scan));
        transport.serve(
                ToWorker.MEASURE_STORES,
                (_, request) -> CompletableFuture.supplyAsync(
                                () -> new TreeSet<>(epochs.newest().shards()), threads)
                        .thenCompose(shards -> measure(request, shards)));
    }

    /** One store follows another, each as a task of its own, so that it takes one thread and readers take turns with it. */
    private CompletableFuture<ToWorker.StoresMeasured> measure(ToWorker.MeasureStores request, Set<ShardId> shards) {
        var usages = new LinkedHashMap<StoreId, StoreUsage>();
        CompletableFuture<Void> done = CompletableFuture.completedFuture(null);
        for (StoreId store : request.stores()) {
            done = done.thenRunAsync(() -> usages.put(store, measure(store, shards, request.keys())), threads);
        }
        return done.thenApply(_ -> new ToWorker.StoresMeasured(shards.size(), usages));
    }

    private StoreUsage measure(StoreId store, Set<ShardId> shards, boolean keys) {
        var byShard = new TreeMap<ShardId, StoreUsage>();
        shards.forEach(shard -> byShard.put(shard, inNewestState(shard, state -> state.usage(shard, store))));
        Optional<HeavyKey> heaviest = shards.stream()
                .sorted(Comparator.comparingLong(shard -> -byShard.get(shard).rows()))
                .limit(keys ? SHARDS_PROBED : 0)
                .flatMap(shard -> inNewestState(shard, state -> state.heaviestKey(shard, store, newWork())).stream())
                .max(HeavyKey.BY_ROWS);
        return byShard.values().stream().reduce(new StoreUsage(0, 0, times.nanosOf(store), heaviest), StoreUsage::plus);
    }

    private static WorkContext newWork() {
        return WorkContext.ofNode(NodeShare.SAMPLES.limitBytes(), Sizes.STANDARD)
                .child("sampling such long rows", Long.MAX_VALUE);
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
        WorkContext work = newWork();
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
