package dev.shunt.replica;

import com.google.common.util.concurrent.RateLimiter;
import dev.shunt.replica.CacheWarmer.UsedFile;
import dev.shunt.replica.local.Replica;
import dev.shunt.storage.checkpoint.ReplicaFiles;
import dev.shunt.topology.NodeId;
import dev.shunt.topology.ShardId;
import dev.shunt.trace.files.ColdReads;
import dev.shunt.trace.files.Folder;
import dev.shunt.trace.files.RunFile;
import dev.shunt.transport.Endpoint;
import dev.shunt.transport.Transport;
import dev.shunt.value.Since;
import java.time.Duration;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The page cache, for the replicas on this node's disk. */
final class DiskCache implements ShardCache {
    private static final Logger LOG = LoggerFactory.getLogger(DiskCache.class);

    @Since(7)
    private static final Endpoint<ShardId, Lookups> LOOKUPS =
            new Endpoint<>("replica.lookups", ShardId.class, Lookups.class);

    /** The rest is for the files that are being written. */
    private static final double SHARE_WITH_STANDBYS = 0.8;

    /** A quarter of an ordinary cloud disk. */
    private static final int STANDBY_BYTES_A_SECOND = 32 << 20;

    private static final Duration POLL = Duration.ofMillis(2);

    record Lookups(Map<String, Long> byFile) {}

    private final Transport transport;
    private final Map<ShardId, Replica> replicas;
    private final ExecutorService executor;
    private final Map<ShardId, FileUse> use = new ConcurrentHashMap<>();

    DiskCache(Transport transport, Map<ShardId, Replica> replicas, ExecutorService executor) {
        this.transport = transport;
        this.replicas = replicas;
        this.executor = executor;
        transport.serve(LOOKUPS, (_, shard) -> CompletableFuture.completedFuture(new Lookups(ownLookups(shard))));
    }

    @Override
    public long bytesOf(ShardId shard) {
        return namedFilesOf(shard).mapToLong(RunFile::bytes).sum();
    }

    @Override
    public CompletableFuture<Boolean> prepare(Set<ShardId> shards, Set<ShardId> sharing) {
        RateLimiter pace = RateLimiter.create(STANDBY_BYTES_A_SECOND);
        boolean besideOthers = !shards.containsAll(sharing);
        return reading(isOver -> read(
                new CacheWarmer(bytes -> {
                    if (besideOthers && ColdReads.OF_NODE.leadersAreAtWork()) {
                        pace.acquire(bytes);
                    }
                    return !isOver.getAsBoolean();
                }),
                shards,
                sharing,
                () -> {}));
    }

    @Override
    public CompletableFuture<Boolean> takeOver(Set<ShardId> shards, Set<ShardId> sharing) {
        List<ColdReads.Period> periods = shards.stream()
                .flatMap(shard -> folderOf(shard).stream())
                .map(Folder::readAround)
                .toList();
        CompletableFuture<Boolean> inMemory = reading(isOver -> read(
                new CacheWarmer(behindLookups(isOver)),
                shards,
                sharing,
                () -> shards.forEach(shard -> learn(shard, ownLookups(shard)))));
        var _ = inMemory.whenComplete((_, _) -> periods.forEach(ColdReads.Period::close));
        return inMemory;
    }

    /** Once lookups have filled the memory by themselves, any more would only push out what they use. */
    private static CacheWarmer.Turns behindLookups(BooleanSupplier isOver) {
        ColdReads lookups = ColdReads.OF_NODE;
        long fullAt = lookups.bytesOfLookups() + CacheWarmer.roomInMemory();
        return _ -> {
            while (!isOver.getAsBoolean() && lookups.bytesOfLookups() < fullAt) {
                if (!lookups.lookupsAreWaiting()) {
                    return true;
                }
                LockSupport.parkNanos(POLL.toNanos());
            }
            return false;
        };
    }

    private boolean read(CacheWarmer warmer, Set<ShardId> shards, Set<ShardId> sharing, Runnable beforeRanking) {
        long began = System.nanoTime();
        long room = CacheWarmer.roomInMemory();
        long read = warmer.read(() -> {
            beforeRanking.run();
            var wanted =
                    new HashSet<>(filesOf(shards).stream().map(UsedFile::path).toList());
            return CacheWarmer.within(room, filesOf(sharing)).stream()
                    .filter(file -> wanted.contains(file.path()))
                    .toList();
        });
        long missing =
                filesOf(shards).stream().mapToLong(CacheWarmer::missingBytes).sum();
        if (read + missing > 0) {
            LOG.info(
                    "read {} MB of {} into memory in {} ms, and {} MB are only on disk",
                    (bytesOf(shards) - missing) >> 20,
                    shards,
                    Duration.ofNanos(System.nanoTime() - began).toMillis(),
                    missing >> 20);
        }
        return CacheWarmer.willStay(bytesOf(shards), missing, bytesOf(sharing), room);
    }

    @Override
    public CompletableFuture<Long> keepWarm(Set<ShardId> shards, Set<ShardId> led) {
        return reading(isOver -> {
            long room = (long) (SHARE_WITH_STANDBYS * CacheWarmer.roomInMemory())
                    - usedFilesOf(led).stream().mapToLong(UsedFile::bytes).sum();
            List<UsedFile> files = CacheWarmer.within(room, usedFilesOf(shards));
            RateLimiter pace = RateLimiter.create(STANDBY_BYTES_A_SECOND);
            long read = new CacheWarmer(bytes -> {
                        pace.acquire(bytes);
                        return !isOver.getAsBoolean();
                    })
                    .read(() -> files);
            LOG.debug("read {} MB to stand by for {}, with {} MB to spare", read >> 20, shards, room >> 20);
            return read;
        });
    }

    private <T> CompletableFuture<T> reading(Function<BooleanSupplier, T> untilOver) {
        var result = new CompletableFuture<T>();
        return result.completeAsync(() -> untilOver.apply(() -> result.isDone() || executor.isShutdown()), executor);
    }

    @Override
    public CompletableFuture<Void> learnFrom(Map<ShardId, NodeId> leaders) {
        use.keySet().removeIf(shard -> folderOf(shard).isEmpty());
        return CompletableFuture.allOf(leaders.entrySet().stream()
                .map(leader -> transport
                        .call(leader.getValue(), LOOKUPS, leader.getKey())
                        .thenAccept(lookups -> learn(leader.getKey(), lookups.byFile))
                        .exceptionally(_ -> null))
                .toArray(CompletableFuture[]::new));
    }

    private void learn(ShardId shard, Map<String, Long> counts) {
        Duration now = Duration.ofNanos(System.nanoTime());
        use.compute(shard, (_, before) -> before == null ? FileUse.first(now, counts) : before.then(now, counts));
    }

    @Override
    public CompletableFuture<Map<ShardId, Long>> missesASecond(Set<ShardId> shards) {
        return CompletableFuture.supplyAsync(
                () -> {
                    var misses = new TreeMap<ShardId, Long>();
                    shards.forEach(shard -> misses.put(
                            shard,
                            Math.round(usedFilesOf(Set.of(shard)).stream()
                                    .mapToDouble(file -> file.lookupsASecond() * CacheWarmer.missingShare(file))
                                    .sum())));
                    return misses;
                },
                executor);
    }

    private Map<String, Long> ownLookups(ShardId shard) {
        return folderOf(shard).map(Folder::lookups).orElse(Map.of());
    }

    private long bytesOf(Set<ShardId> shards) {
        return shards.stream().mapToLong(this::bytesOf).sum();
    }

    private List<UsedFile> usedFilesOf(Collection<ShardId> shards) {
        return filesOf(shards).stream()
                .filter(file -> file.lookupsASecond() > 0)
                .toList();
    }

    private List<UsedFile> filesOf(Collection<ShardId> shards) {
        return shards.stream()
                .flatMap(shard -> namedFilesOf(shard)
                        .map(file -> new UsedFile(
                                replicas.get(shard).pathOf(file.name()),
                                file.bytes(),
                                Optional.ofNullable(use.get(shard))
                                        .map(known -> known.of(file.name()))
                                        .orElse(0.0))))
                .toList();
    }

    private Stream<RunFile> namedFilesOf(ShardId shard) {
        return replicaFilesOf(shard).stream().flatMap(files -> files.namedFiles().stream());
    }

    private Optional<Folder> folderOf(ShardId shard) {
        return replicaFilesOf(shard).map(files -> files.checked().folder());
    }

    private Optional<ReplicaFiles> replicaFilesOf(ShardId shard) {
        return Optional.ofNullable(replicas.get(shard)).flatMap(Replica::files);
    }
}
